package volease_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/voleasetest"
)

func TestOpenNamesWhatIsWrongWithConfig(t *testing.T) {
	f := newParallelFixture(t)
	missing := filepath.Join(t.TempDir(), "missing")
	cases := map[string]func(*volease.Config){
		"cluster_public_key":    func(c *volease.Config) { c.ClusterPublicKey = "" },
		"keyring_file":          func(c *volease.Config) { c.KeyringFile = "" },
		"map_file or acceptors": func(c *volease.Config) { c.MapFile, c.Acceptors = "", nil },
		"KeepAliveTimeout":      func(c *volease.Config) { c.KeepAliveTimeout = -1 },
		"name":                  func(c *volease.Config) { c.Name = strings.Repeat("n", 64) },
		"listen":                func(c *volease.Config) { c.Listen = "127.0.0.1" },
		"number of levels":      func(c *volease.Config) { c.Location = "p0/r1" },
		missing:                 func(c *volease.Config) { c.KeyringFile = missing },
	}
	for expected, change := range cases {
		config := f.NewConfig("c")
		change(&config)
		if _, err := volease.Open(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Open returned error %v, expected one that names %q", err, expected)
		}
	}
	if _, err := volease.LoadConfig(missing); err == nil {
		t.Error("LoadConfig accepted a missing file")
	}
}

func TestOpenFetchesMapFromAcceptors(t *testing.T) {
	f := newParallelFixture(t)
	f.acquire(f.openClient("c", func(config *volease.Config) { config.MapFile = "" }))
}

func TestVolumeIDsAreUniqueAndChecked(t *testing.T) {
	f := newParallelFixture(t)
	first, firstError := f.a.GenerateVolumeID("vol-1", nil)
	second, secondError := f.a.GenerateVolumeID("vol-1", nil)
	parsed, parseError := volease.ParseVolumeID(first.String())
	if err := errors.Join(firstError, secondError, parseError, f.b.CheckVolumeID(parsed)); err != nil || first == second || parsed != first {
		t.Fatalf("IDs %s and %s, parsed %s, error %v", first, second, parsed, err)
	}
	_, err := volease.ParseVolumeID("vol-1")
	f.requireError("ParseVolumeID of a bare name", err, volease.ErrInvalidVolumeID)
	foreign := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3)).GenerateVolumeID("vol-1")
	for id, expected := range map[volease.VolumeID]error{{}: volease.ErrInvalidVolumeID, foreign: volease.ErrOtherCluster} {
		f.requireError("CheckVolumeID", f.a.CheckVolumeID(id), expected)
		f.requireErrorFromEveryCall(f.a, id, expected)
	}
}

func (f *fixture) requireErrorFromEveryCall(client *volease.Client, id volease.VolumeID, expected error) {
	f.t.Helper()
	_, err := client.Acquire(f.ctx, id)
	f.requireError("Acquire", err, expected)
	_, err = client.TryAcquire(f.ctx, id)
	f.requireError("TryAcquire", err, expected)
	_, err = client.Lookup(f.ctx, id)
	f.requireError("Lookup", err, expected)
	_, err = lookUpAsync(client, id, 0)
	f.requireError("LookupAsync", err, expected)
	_, err = client.Watch(f.ctx, []volease.VolumeID{id})
	f.requireError("Watch", err, expected)
	set := client.NewLeaseSet()
	for range 2 {
		f.requireError("LeaseSet.Add", set.Add(id), expected)
	}
}

func TestCloseEndsEveryCallAndReleasesNothing(t *testing.T) {
	f := newParallelFixture(t)
	lease := f.acquire(f.a)
	waitForGrant, watcher := f.startAcquire(f.ctx, f.a), f.watch(f.a)
	set, _ := f.holdAll(f.a, f.generateIDs(1))
	f.waitUntil("the second Acquire waits", func() bool { return f.a.Stats().WaitingCount == 1 })
	f.requireError("Close", f.a.Close(), nil)
	f.requireEnd(lease, volease.ErrClosed)

	_, err := waitForGrant()
	f.requireError("the waiting Acquire", err, volease.ErrClosed)
	_, err = watcher.Next(f.ctx)
	f.requireError("Watcher.Next", err, volease.ErrClosed)
	f.requireError("the set's final event", f.collectEvents(set, 1)[0].Err, volease.ErrClosed)
	_, err = set.Next(f.ctx)
	f.requireError("LeaseSet.Next", err, volease.ErrClosed)
	f.requireError("Release", lease.Release(f.ctx), volease.ErrClosed)
	f.requireError("Transfer", lease.Transfer(f.ctx, ""), volease.ErrClosed)
	f.requireErrorFromEveryCall(f.a, f.id, volease.ErrClosed)

	// A new process with the same name inherits nothing.
	f.acquire(f.NewClient("a"))
	if now := f.a.Now(); now < lease.Deadline() || f.a.Stats().HeldCount != 0 {
		t.Errorf("the successor won %s before the deadline; Stats() = %+v", lease.Deadline().Sub(now), f.a.Stats())
	}
}
