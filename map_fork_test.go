package volease_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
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
