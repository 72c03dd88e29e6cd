// Package etcdsystem uses a three-member etcd cluster as a lease service: a volume is a
// key, created only if it is absent and attached to an etcd lease.
//
// Every choice favours etcd: data on the file system that the caller picks (tmpfs), no TLS,
// generated gRPC stubs instead of the client library, requests straight to the leader,
// batched transactions, and one watch for all standbys of the process.
package etcdsystem

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/jinhae-cloud/volease/peers/internal/process"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

const (
	memberCount          = 3
	connectionsPerMember = 16
	// defaultMinLeaseDuration is 1.5 default election timeouts, rounded up to seconds.
	defaultMinLeaseDuration = 2 * time.Second
)

// memberEnvironment gives more operations per core-second than the runtime's defaults.
var memberEnvironment = []string{"GOMAXPROCS=4", "GOGC=400"}

type cluster struct {
	process.Group
	connections       []*grpc.ClientConn
	leaderConnections []*grpc.ClientConn
}

func (c *cluster) start(ctx context.Context, environment workload.Environment) error {
	c.CPUList = environment.ServerCPUList
	addresses, err := process.FindFreeAddresses(2 * memberCount)
	if err != nil {
		return err
	}
	clientAddresses, peerAddresses := addresses[:memberCount], addresses[memberCount:]
	var members []string
	for index, address := range peerAddresses {
		members = append(members, fmt.Sprintf("%d=http://%s", index, address))
	}
	for index := range memberCount {
		name, clientURL, peerURL := strconv.Itoa(index), "http://"+clientAddresses[index], "http://"+peerAddresses[index]
		arguments := []string{
			"etcd", "--name=" + name, "--data-dir=" + filepath.Join(environment.Directory, name),
			"--initial-cluster=" + strings.Join(members, ","), "--log-level=fatal", "--quota-backend-bytes=" + strconv.Itoa(8<<30),
			"--listen-client-urls=" + clientURL, "--advertise-client-urls=" + clientURL,
			"--listen-peer-urls=" + peerURL, "--initial-advertise-peer-urls=" + peerURL,
		}
		if environment.LeaseDuration < defaultMinLeaseDuration {
			arguments = append(arguments, "--election-timeout=600", "--heartbeat-interval=60")
		}
		if err := c.Start(memberEnvironment, arguments...); err != nil {
			return err
		}
		if _, err := c.connect("passthrough:///"+clientAddresses[index], connectionsPerMember); err != nil {
			return err
		}
	}
	return c.findLeader(ctx)
}

// connect opens count connections to target, and returns them.
func (c *cluster) connect(target string, count int) ([]*grpc.ClientConn, error) {
	for range count {
		connection, err := grpc.NewClient(target, grpc.WithNoProxy(),
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithInitialWindowSize(4<<20), grpc.WithInitialConnWindowSize(16<<20),
			grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(256<<20)))
		if err != nil {
			return nil, err
		}
		c.connections = append(c.connections, connection)
	}
	return c.connections[len(c.connections)-count:], nil
}

func (c *cluster) findLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for member := 0; ; member = (member + 1) % memberCount {
		connections := c.connections[member*connectionsPerMember:][:connectionsPerMember]
		status, err := etcdserverpb.NewMaintenanceClient(connections[0]).Status(ctx, &etcdserverpb.StatusRequest{})
		if err != nil {
			return fmt.Errorf("find the etcd leader: %w", err)
		}
		if !strings.HasPrefix(status.Version, "3.7.") {
			return fmt.Errorf("the etcd on PATH has version %s, expected 3.7", status.Version)
		}
		if status.Leader == status.Header.MemberId {
			c.leaderConnections = connections
			return nil
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (c *cluster) pickLeaderConnection() *grpc.ClientConn {
	return c.leaderConnections[rand.IntN(len(c.leaderConnections))]
}

func (c *cluster) stop() {
	for _, connection := range c.connections {
		_ = connection.Close() // It fails only if it is already closed.
	}
	c.Kill()
}
