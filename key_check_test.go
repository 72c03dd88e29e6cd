package volease_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func openRejectedClient(t *testing.T, f *fixture) *volease.Client {
	t.Helper()
	return f.openClient("rejected", func(config *volease.Config) {
		keys, err := keyring.Load(config.KeyringFile)
		f.requireError("Load", err, nil)
		keys.Keys[0].Secret[0]++
		config.KeyringFile = filepath.Join(t.TempDir(), "keyring.yaml")
		f.requireError("Save", keys.Save(config.KeyringFile), nil)
	})
}

func TestFirstAsyncLookupNamesARejectedKey(t *testing.T) {
	f := newParallelFixture(t)
	results := make(chan error, 1)
	openRejectedClient(t, f).LookupAsync(f.id, 3*time.Second, func(_ volease.Holder, err error) { results <- err })
	err := <-results
	f.requireError("LookupAsync", err, volease.ErrUnknown)
	f.requireError("LookupAsync", err, volease.ErrKeyRejected)
}

func TestWatchesNameARejectedKey(t *testing.T) {
	f := newParallelFixture(t)
	client := openRejectedClient(t, f)
	watcher, err := client.Watch(f.ctx, []volease.VolumeID{f.id})
	f.requireError("Watch", err, nil)
	for isRejected := false; !isRejected; {
		observations, err := watcher.Next(f.ctx)
		f.requireError("Next", err, nil)
		f.requireError("Observation.Err", observations[0].Err, volease.ErrUnknown)
		isRejected = errors.Is(observations[0].Err, volease.ErrKeyRejected)
	}
	ctx, cancel := context.WithTimeout(f.ctx, time.Millisecond)
	defer cancel()
	_, err = client.WaitForHolder(ctx, f.id, 0)
	f.requireError("WaitForHolder", err, context.DeadlineExceeded)
	f.requireError("WaitForHolder", err, volease.ErrKeyRejected)
}

func TestCallsNameARejectedKey(t *testing.T) {
	f := newParallelFixture(t)
	client := openRejectedClient(t, f)
	_, err := client.TryAcquire(f.ctx, f.id)
	f.requireError("TryAcquire", err, volease.ErrUnavailable)
	f.requireError("TryAcquire", err, volease.ErrKeyRejected)
	_, err = client.Lookup(f.ctx, f.id)
	f.requireError("Lookup", err, volease.ErrUnknown)
	f.requireError("Lookup", err, volease.ErrKeyRejected)
	f.requireError("CheckKey with a current key", f.a.CheckKey(f.ctx), nil)
}
