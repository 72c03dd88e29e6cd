package keyring_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/voleasetest"
)

// rotationFleet has two servers that hold leases and a reader, each with its own keyring file.
type rotationFleet struct {
	servers [2]*volease.Client
	reader  *volease.Client
	// leases[i] is held by servers[i%2].
	leases []*volease.Lease
	// movingID changes its holder in every check.
	movingID volease.VolumeID
}

// checkUntilReload checks holding, lookups and handover until every node has polled its file.
func (f *rotationFleet) checkUntilReload(t *testing.T, stage string) {
	t.Helper()
	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	for end, round := time.Now().Add(keyring.PollInterval+time.Second), 0; time.Now().Before(end); round++ {
		for i, lease := range f.leases {
			if !lease.IsValid() {
				t.Fatalf("%s: lease %d was lost: %v", stage, i, lease.Err())
			}
		}
		index := round % len(f.leases)
		for _, observer := range []*volease.Client{f.reader, f.servers[(index+1)%2]} {
			if holder, err := observer.Lookup(t.Context(), f.leases[index].VolumeID()); err != nil || holder.Server != f.servers[index%2].Name() {
				t.Fatalf("%s: %s looked up %v, %v", stage, observer.Name(), holder, err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		lease, err := f.servers[round%2].Acquire(ctx, f.movingID)
		if err == nil {
			err = lease.Release(ctx)
		}
		cancel()
		if err != nil {
			t.Fatalf("%s: handover: %v", stage, err)
		}
		<-ticker.C
	}
}

func TestRotationUnderHeldLeasesLosesNone(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithLeaseDuration(3*time.Second))
	directory := t.TempDir()
	files := map[string]string{"acceptors": cluster.NewConfig("unused").KeyringFile}
	install := func(keys *keyring.Keyring, names ...string) {
		for _, name := range names {
			if name == "reader" {
				requireNoError(t, must(keys.DeriveReader(7)).Save(files[name]))
			} else {
				requireNoError(t, keys.Save(files[name]))
			}
		}
	}
	initial := must(keyring.Load(files["acceptors"]))
	open := func(name string) *volease.Client {
		config := cluster.NewConfig(name)
		files[name] = filepath.Join(directory, name+".yaml")
		config.KeyringFile = files[name]
		install(initial, name)
		return openClient(t, config)
	}
	fleet := &rotationFleet{
		servers: [2]*volease.Client{open("server-0"), open("server-1")}, reader: open("reader"), movingID: cluster.GenerateVolumeID("moving"),
	}
	for i := range 200 {
		fleet.leases = append(fleet.leases, must(fleet.servers[i%2].Acquire(t.Context(), cluster.GenerateVolumeID(fmt.Sprint("volume-", i)))))
	}

	added, newID, err := initial.AddKey()
	requireNoError(t, err)
	used := must(added.UseKey(newID))
	removed := must(used.RemoveKey(initial.PrimaryID))
	install(added, "acceptors", "server-0", "server-1", "reader")
	fleet.checkUntilReload(t, "key added")
	install(used, "server-0", "reader")
	fleet.checkUntilReload(t, "key used by some")
	install(used, "acceptors", "server-1")
	fleet.checkUntilReload(t, "key used by all")
	install(removed, "acceptors", "server-1")
	fleet.checkUntilReload(t, "old key removed by some")
	install(removed, "server-0", "reader")
	fleet.checkUntilReload(t, "old key removed by all")

	if _, err := open("stale").TryAcquire(t.Context(), fleet.movingID); !errors.Is(err, volease.ErrUnavailable) {
		t.Errorf("TryAcquire with the removed key returned %v, expected ErrUnavailable", err)
	}
}
