package volease_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/voleasetest"
)

// A server waits for the lease of a volume on shared storage, and checks it before it acknowledges each write.
// A volume with two copies needs package replica.
func Example() {
	ctx := context.Background()
	cluster, stop := startExampleCluster()
	defer stop()

	config, err := volease.LoadConfig(cluster.ConfigFile())
	exitOnError(err)
	config.Name = "server-1"
	client, err := volease.Open(config)
	exitOnError(err)
	defer client.Close()

	id, err := client.GenerateVolumeID("vol-1", nil) // Once per volume; store id.String() with it.
	exitOnError(err)
	lease, err := client.Acquire(ctx, id)
	exitOnError(err)
	fmt.Println("may acknowledge a write:", lease.IsValid())

	exitOnError(lease.Release(ctx)) // Stop writing first.
	fmt.Println("may acknowledge a write:", lease.IsValid())
	// Output:
	// may acknowledge a write: true
	// may acknowledge a write: false
}

func ExampleClient_Lookup() {
	ctx := context.Background()
	cluster, stop := startExampleCluster()
	defer stop()
	id, vmHost := cluster.GenerateVolumeID("vol-1"), cluster.NewReadOnlyClient()

	if _, err := vmHost.Lookup(ctx, id); errors.Is(err, volease.ErrUnknown) {
		fmt.Println("no primary")
	}
	_, err := cluster.NewClient("server-1").Acquire(ctx, id)
	exitOnError(err)
	holder, err := vmHost.Lookup(ctx, id)
	exitOnError(err)
	fmt.Println("primary:", holder.Server)
	// Output:
	// no primary
	// primary: server-1
}

func ExampleClient_Watch() {
	ctx := context.Background()
	cluster, stop := startExampleCluster()
	defer stop()
	id := cluster.GenerateVolumeID("vol-1")
	_, err := cluster.NewClient("server-1").Acquire(ctx, id)
	exitOnError(err)

	watcher, err := cluster.NewReadOnlyClient().Watch(ctx, []volease.VolumeID{id})
	exitOnError(err)
	defer watcher.Close()
	for {
		observations, err := watcher.Next(ctx)
		exitOnError(err)
		if first := observations[0]; first.Holder.Server != "" {
			fmt.Println(first.ID.Name(), "is on", first.Holder.Server)
			break
		}
	}
	// Output: vol-1 is on server-1
}

func ExampleLeaseSet() {
	cluster, stop := startExampleCluster()
	defer stop()
	set := cluster.NewClient("server-1").NewLeaseSet()
	defer set.Close()

	for index := range 100 {
		exitOnError(set.Add(cluster.GenerateVolumeID(fmt.Sprint("vol-", index))))
	}
	held := map[volease.VolumeID]*volease.Lease{}
	for len(held) < 100 {
		events, err := set.Next(context.Background())
		exitOnError(err)
		for _, event := range events {
			if event.Err == nil {
				held[event.ID] = event.Lease
				continue
			}
			delete(held, event.ID)
			if errors.Is(event.Err, volease.ErrExpired) { // A cancelled or released volume stays withdrawn.
				exitOnError(set.Add(event.ID))
			}
		}
	}
	fmt.Println("primary for", len(held), "volumes")
	// Output: primary for 100 volumes
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// exampleTB gives voleasetest what it needs of a test, which an example does not have.
type exampleTB struct {
	testing.TB
	ctx      context.Context
	cleanups []func()
}

func (*exampleTB) Helper()                             {}
func (t *exampleTB) Context() context.Context          { return t.ctx }
func (*exampleTB) Errorf(format string, values ...any) { log.Fatalf(format, values...) }
func (*exampleTB) Fatalf(format string, values ...any) { log.Fatalf(format, values...) }
func (t *exampleTB) Cleanup(cleanup func())            { t.cleanups = append(t.cleanups, cleanup) }

func (t *exampleTB) TempDir() string {
	directory, err := os.MkdirTemp("", "volease-example")
	exitOnError(err)
	t.Cleanup(func() { exitOnError(os.RemoveAll(directory)) })
	return directory
}

func startExampleCluster() (cluster *voleasetest.Cluster, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	t := &exampleTB{ctx: ctx}
	return voleasetest.NewCluster(t), func() {
		cancel()
		for _, cleanup := range slices.Backward(t.cleanups) {
			cleanup()
		}
	}
}
