package volease_test

import (
	"context"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
)

func TestLookupsAndWatchesReturnServiceAddress(t *testing.T) {
	f := newParallelFixture(t)
	address := "nbd://" + strings.Repeat("x", 122)
	server := f.openClient("c", func(config *volease.Config) { config.ServiceAddress = address })
	ids := f.generateIDs(300)
	for _, id := range ids {
		_, err := server.Acquire(f.ctx, id)
		f.requireError("Acquire", err, nil)
	}
	requireAddress := func(holder volease.Holder) {
		t.Helper()
		if holder.ServiceAddress != address {
			t.Fatalf("holder = %+v, expected ServiceAddress %q", holder, address)
		}
	}
	reader := f.NewReadOnlyClient()
	for _, client := range []*volease.Client{server, f.a, reader} {
		holders, err := client.LookupBatch(f.ctx, ids)
		f.requireError("LookupBatch", err, nil)
		for _, holder := range holders {
			requireAddress(holder)
		}
	}
	watcher, err := reader.Watch(f.ctx, ids[:1])
	f.requireError("Watch", err, nil)
	for reader.Stats().Counters.RelayedConfirmations < 2 {
		observations, err := watcher.Next(f.ctx)
		f.requireError("Next", err, nil)
		requireAddress(observations[0].Holder)
	}
}

func TestOpenRejectsInvalidServiceAddress(t *testing.T) {
	f := newParallelFixture(t)
	for _, address := range []string{"host 1", "host\x1b[0m", strings.Repeat("x", 129)} {
		config := f.NewConfig("c")
		config.ServiceAddress = address
		_, err := volease.Open(config)
		if err == nil || !strings.Contains(err.Error(), "service_address") {
			t.Errorf("Open with ServiceAddress %q returned error %v", address, err)
		}
	}
}

func TestWaitForHolderReturnsOnlyHigherToken(t *testing.T) {
	f := newParallelFixture(t)
	reader := f.NewReadOnlyClient()
	first := f.acquire(f.a)
	holder, err := reader.WaitForHolder(f.ctx, f.id, 0)
	if err != nil || holder.Token != first.Token() {
		t.Fatalf("WaitForHolder(0) = %+v, %v; expected token %d", holder, err, first.Token())
	}
	ctx, cancel := context.WithTimeout(f.ctx, leaseDuration/2)
	defer cancel()
	_, err = reader.WaitForHolder(ctx, f.id, first.Token())
	f.requireError("WaitForHolder with the current token", err, context.DeadlineExceeded)

	waitForLease := f.startAcquire(f.ctx, f.b)
	f.requireError("Close", f.a.Close(), nil)
	holder, err = reader.WaitForHolder(f.ctx, f.id, first.Token())
	f.requireError("WaitForHolder", err, nil)
	second, err := waitForLease()
	f.requireError("Acquire", err, nil)
	if expected := (volease.Holder{Server: "b", Token: second.Token()}); holder != expected {
		t.Fatalf("WaitForHolder = %+v, expected %+v", holder, expected)
	}
}
