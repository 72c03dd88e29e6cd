// Command replicated-volume is one of two replicas of a block volume. The replica that holds
// the lease is the primary, and the other one waits as a standby.
//
//	replicated-volume -config server.yaml -volume $ID -name a -data a -listen 127.0.0.1:8001 -peer 127.0.0.1:8002
//	replicated-volume -config server.yaml -volume $ID -name b -data b -listen 127.0.0.1:8002 -peer 127.0.0.1:8001
//	curl -X PUT -d hello 127.0.0.1:8001/blocks/0
//	curl 127.0.0.1:8001/blocks/0
//
// A write is acknowledged only when both replicas have stored it, so either can take over and
// a single replica serves only reads. Dropping and resynchronizing a replica, like
// authentication, is the storage layer's job and is left out.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"net"
	"net/http"
	"os/signal"
	"syscall"
	"time"

	"github.com/jinhae-cloud/volease"
)

func main() {
	if err := runReplica(); err != nil && !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func runReplica() error {
	var volume volease.VolumeID
	flag.TextVar(&volume, "volume", volume, "volume ID")
	configFile := flag.String("config", "", "volease configuration file")
	name := flag.String("name", "", "this server's name")
	dataDirectory := flag.String("data", "", "directory for blocks and the fencing token")
	listenAddress := flag.String("listen", "", "HTTP address of this replica")
	peerAddress := flag.String("peer", "", "HTTP address of the other replica")
	flag.Parse()

	config, err := volease.LoadConfig(*configFile)
	if err != nil {
		return err
	}
	config.Name = *name
	client, err := volease.Open(config)
	if err != nil {
		return err
	}
	defer client.Close()
	store, err := openStore(*dataDirectory)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", *listenAddress)
	if err != nil {
		return err
	}
	r := &replica{name: *name, store: store, peerURL: "http://" + *peerAddress}
	server := &http.Server{Handler: r.buildHandler(), ReadTimeout: 10 * time.Second}
	defer server.Close()

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	go func() {
		log.Print(server.Serve(listener))
		stop()
	}()
	for ctx.Err() == nil {
		if err := r.serveTerm(ctx, client, volume); err != nil {
			return err
		}
	}
	return nil
}
