package volease_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// forkDetector is a log destination that notes the refusal of a forked map.
type forkDetector struct{ hasRefusal atomic.Bool }

func (d *forkDetector) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(placement.ErrForkedChain.Error())) {
		d.hasRefusal.Store(true)
	}
	return len(line), nil
}

func TestClientRefusesNewerMapOfAnotherChain(t *testing.T) {
	f := newReplacementFixture(t)
	fork, err := f.files.Map.DeriveNext(func(*placement.Map) {})
	f.requireError("DeriveNext", err, nil)
	for _, name := range []string{"a", "b", "c"} {
		_, err := f.files.Operator.SetServersDenied(f.ctx, []string{name}, true)
		f.requireError("SetServersDenied", err, nil)
	}
	mapFile := filepath.Join(t.TempDir(), "cluster.map")
	f.requireError("WriteFile", os.WriteFile(mapFile, placement.SignMap(fork, f.files.Operator.SigningKey), 0o600), nil)
	detector := &forkDetector{}
	client := f.openServer("server", func(settings *volease.Config) {
		settings.MapFile, settings.Logger = mapFile, slog.New(slog.NewTextHandler(detector, nil))
	})
	f.waitUntil("the client has refused the acceptors' map", func() bool {
		_, _ = client.Lookup(f.ctx, f.id) // The replies announce that map.
		return detector.hasRefusal.Load()
	})
	if version := client.Stats().MapVersion; version != fork.Version {
		t.Fatalf("the client has map version %d, expected %d", version, fork.Version)
	}
}

// writeFork returns a map_file with a map of the given version, whose chain shares only version 1 with that of the acceptors.
func (f *replacementFixture) writeFork(version uint64) (path string, document []byte) {
	fork := f.files.Map
	for fork.Version < version {
		var err error
		fork, err = fork.DeriveNext(func(*placement.Map) {})
		f.requireError("DeriveNext", err, nil)
	}
	path, document = filepath.Join(f.t.TempDir(), "cluster.map"), placement.SignMap(fork, f.files.Operator.SigningKey)
	f.requireError("WriteFile", os.WriteFile(path, document, 0o600), nil)
	return path, document
}

func (f *replacementFixture) denyOtherServer() *placement.Map {
	result, err := f.files.Operator.SetServersDenied(f.ctx, []string{"other"}, true)
	f.requireError("SetServersDenied", err, nil)
	return result.Map
}

func hasContent(path string, expected []byte) bool {
	actual, _ := os.ReadFile(path)
	return bytes.Equal(actual, expected)
}

// Bug 702. The cell has the same epoch and members in both chains, so only the maps' hashes tell them apart.
func TestServerOfAnotherChainGetsNoLeaseUntilItRestarts(t *testing.T) {
	for _, forkVersion := range []uint64{2, 3, 4} {
		t.Run(fmt.Sprint("server at version ", forkVersion, " and acceptors at version 3"), func(t *testing.T) {
			f := newReplacementFixture(t)
			current := placement.SignMap(f.denyOtherServer(), f.files.Operator.SigningKey)
			mapFile, fork := f.writeFork(forkVersion)
			useMapFile := func(settings *volease.Config) { settings.MapFile = mapFile }
			forked := f.openServer("forked", useMapFile)
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			waitForGrant := f.startAcquire(ctx, forked)
			requireNoLease := func() {
				if forked.Stats().HeldCount > 0 {
					t.Fatal("the server of another chain has a lease")
				}
			}
			f.waitUntil("an acceptor names the server, which has replaced its map_file", func() bool {
				requireNoLease()
				status, err := f.oldNodes[0].GetStatus(f.ctx)
				return err == nil && !status.IsHealthy() && strings.Contains(status.Describe(), "forked (version") && hasContent(mapFile, current)
			})
			f.requireError("Release", f.acquire(f.openServer("current", func(*volease.Config) {})).Release(f.ctx), nil)
			requireNoLease()
			cancel()
			_, err := waitForGrant()
			f.requireError("Acquire", err, context.Canceled)
			if !hasContent(mapFile+control.ForkedMapSuffix, fork) {
				t.Error("the replaced map is not kept")
			}
			f.requireError("Close", forked.Close(), nil)
			f.acquire(f.openServer("forked", useMapFile))
		})
	}
}

func TestLookupClientWithLaterVersionOfAnotherChainReplacesMapFile(t *testing.T) {
	f := newReplacementFixture(t)
	current := placement.SignMap(f.denyOtherServer(), f.files.Operator.SigningKey)
	mapFile, _ := f.writeFork(9)
	f.openServer("idle", func(settings *volease.Config) { settings.MapFile = mapFile })
	f.waitUntil("the client has replaced its map_file", func() bool { return hasContent(mapFile, current) })
}

// Bug 1224. No acceptor of the server's map runs, and its seeds have no higher version.
func TestServerOfAnotherChainFindsAcceptorsAtNewAddresses(t *testing.T) {
	f := newReplacementFixture(t)
	seeds := f.replaceAcceptors()
	f.stopOldAcceptors()
	mapFile, _ := f.writeFork(f.newMap.Version)
	configure := func(settings *volease.Config) { settings.MapFile, settings.Acceptors = mapFile, seeds }
	forked := f.openServer("forked", configure)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	waitForGrant := f.startAcquire(ctx, forked)
	current := placement.SignMap(f.newMap, f.files.Operator.SigningKey)
	f.waitUntil("the server has replaced its map_file", func() bool { return hasContent(mapFile, current) })
	keys, err := keyring.Load(f.loadSettings(bootstrap.ServerFile).KeyringFile)
	f.requireError("Load", err, nil)
	f.waitUntil("a seed names the server", func() bool {
		status, err := control.Client{Keyring: keys}.GetStatusAt(f.ctx, seeds[0])
		return err == nil && !status.IsHealthy() && strings.Contains(status.Describe(), "another chain on the host")
	})
	cancel()
	_, err = waitForGrant()
	f.requireError("Acquire", err, context.Canceled)
	f.requireError("Close", forked.Close(), nil)
	f.acquire(f.openServer("forked", configure))
}
