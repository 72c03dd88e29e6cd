package snippets

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/replica"
	"github.com/jinhae-cloud/volease/voleasetest"
)

func runFailoverSnippet(config volease.Config) (*volease.Client, error) {
	config.FailoverTimeout = volease.DefaultFailoverTimeout // volumes move about 0.5 s after this server fails
	client, err := volease.Open(config)                     // once per process
	return client, err
}

func runReplicaSnippet(ctx context.Context, client *volease.Client, id volease.VolumeID, directory string, peer replica.Peer,
	copyToPeer func(context.Context, replica.Session) error, serveRequests func(context.Context, *replica.Term) error,
) error {
	local, err := replica.Open(replica.Config{
		Client:        client,
		Volume:        id,         // generated once, and stored with both copies
		Directory:     directory,  // on this copy's disk; call local.Initialize when the volume is created
		Peer:          peer,       // your transport to the other copy
		Resynchronize: copyToPeer, // your data path
	})
	if err != nil {
		return err
	}
	defer local.Close()
	// Waits as a standby, and renews the lease. A copy that lacks an acknowledged write gets no term.
	return local.Run(ctx, func(ctx context.Context, term *replica.Term) error {
		return serveRequests(ctx, term) // acknowledges each one only after term.Read or term.Write
	})
}

func runOpenSnippet(configFile string, useClient func(*volease.Client) error) error {
	config, err := volease.LoadConfig(configFile) // server.yaml, from `volease cluster init` or `volease dev`
	if err != nil {
		return err
	}
	config.Name = "server-1"
	config.Location = "a/p0/r1"
	client, err := volease.Open(config)
	if err != nil {
		return err
	}
	defer client.Close()
	return useClient(client)
}

func runHoldingSnippet(ctx context.Context, client *volease.Client, storedText string, getStoredToken func() uint64,
	serveUntil func(context.Context, <-chan struct{}, *volease.Lease),
) error {
	id, err := volease.ParseVolumeID(storedText) // from client.GenerateVolumeID(name, locations), called once
	if err != nil {
		return err
	}
	for {
		lease, err := client.Acquire(ctx, id, volease.WithMinToken(getStoredToken()))
		if err != nil {
			return err
		}
		if lease.Token() > getStoredToken() { // other terms can have raised it during the wait
			serveUntil(ctx, lease.Done(), lease) // checks lease.IsValid() before acknowledging each read and write
		}
		lease.StartRelease()
	}
}

func runLeaseSetSnippet(ctx context.Context, client leaseSetSource, ids []volease.VolumeID,
	startServing func(volease.VolumeID, *volease.Lease), stopServing func(volease.VolumeID),
) error {
	set := client.NewLeaseSet()
	defer set.Close()
	for _, id := range ids {
		if err := set.Add(id); err != nil {
			return err
		}
	}
	for {
		events, err := set.Next(ctx)
		if err != nil {
			return err
		}
		for _, event := range events {
			if event.Err == nil {
				startServing(event.ID, event.Lease) // releases the lease instead if the volume has been withdrawn
				continue
			}
			stopServing(event.ID)
			if errors.Is(event.Err, volease.ErrExpired) { // a cancelled or released volume stays withdrawn
				if err := set.Add(event.ID); err != nil {
					return err
				}
			}
		}
	}
}

func runSuspensionSnippet(ctx context.Context, lease *volease.Lease, acknowledge func() error) error {
	for !lease.IsValid() {
		if err := lease.WaitUntilValid(ctx); err != nil { // call it outside your locks
			return err // the term or ctx has ended
		}
	}
	return acknowledge()
}

func runRequestSnippet(ctx context.Context, client *volease.Client, id volease.VolumeID, holder volease.Holder,
	sendRequest func(context.Context, volease.Holder) error,
) (volease.Holder, error) {
	for {
		requestCtx, cancel := context.WithCancel(ctx)
		token := holder.Token
		slowTimer := time.AfterFunc(200*time.Millisecond, func() {
			defer cancel() // a slow request ends as soon as a later term is known
			_, _ = client.WaitForHolder(requestCtx, id, token)
		})
		err := sendRequest(requestCtx, holder)
		slowTimer.Stop()
		cancel()
		if err == nil {
			return holder, nil // for the next request
		}
		time.Sleep(20 * time.Millisecond)
		if holder, err = client.WaitForHolder(ctx, id, 0); err != nil { // the same holder, if it is healthy
			return holder, err
		}
	}
}

func runTestingSnippet(t *testing.T) (*volease.Client, *volease.Client, volease.VolumeID) {
	t.Helper()
	cluster := voleasetest.NewCluster(t)
	primary, standby := cluster.NewClient("server-1"), cluster.NewClient("server-2")
	id := cluster.GenerateVolumeID("vol-1")
	return primary, standby, id
}
