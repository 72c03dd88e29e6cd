package volease_test

import (
	"context"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/placement"
)

// listMoveSteps returns the four IDs of a move of the fixture's volume.
func (f *fixture) listMoveSteps() []volease.VolumeID {
	move := placement.Move{Source: f.id, Destination: f.GenerateVolumeID(f.id.Name())}
	return []volease.VolumeID{move.Source, move.GetPrepareID(), move.GetCommitID(), move.Destination}
}

func (f *fixture) requireFree(ids ...volease.VolumeID) {
	f.t.Helper()
	for _, id := range ids {
		lease, err := f.b.Acquire(f.ctx, id)
		f.requireError("Acquire", err, nil)
		f.requireError("Release", lease.Release(f.ctx), nil)
	}
}

func TestConsecutiveStepsExcludeEachOtherAndOrderTokens(t *testing.T) {
	f := newParallelFixture(t)
	steps := f.listMoveSteps()
	const minToken = 8_000_000_000_000_000 // It raises no other volume's tokens.
	holder := f.acquire(f.a, volease.WithMinToken(minToken))
	for index, step := range []int{1, 0, 1, 1, 2, 1, 2, 2, 3, 2, 3} {
		client := []*volease.Client{f.b, f.a}[index%2]
		f.id = steps[step]
		_, err := client.TryAcquire(f.ctx, f.id)
		f.requireError("TryAcquire", err, volease.ErrHeld)
		found, err := client.Lookup(f.ctx, f.id)
		f.requireError("Lookup", err, nil)
		waitForGrant := f.startAcquire(f.ctx, client)
		f.waitUntil("the holder has a standby", holder.HasStandby)
		f.waitUntil("the transfer succeeds", func() bool { return holder.Transfer(f.ctx, client.Name()) == nil })
		next, err := waitForGrant()
		f.requireError("Acquire", err, nil)
		if holder.IsValid() || next.Token() <= holder.Token() || found.Server == client.Name() {
			t.Fatalf("step %d: token %d follows %d, whose validity is %t; the lookup named %s", step, next.Token(), holder.Token(), holder.IsValid(), found.Server)
		}
		f.requireEnd(holder, volease.ErrReleased)
		holder = next
	}
}

func TestJointRequestEndsWithoutKeepingItsGuard(t *testing.T) {
	f := newParallelFixture(t)
	steps := f.listMoveSteps()
	f.acquire(f.a)
	f.id = steps[1]
	client := f.NewClient("c")
	waitForGuard := func() {
		f.waitUntil("c holds the guard", func() bool { return client.Stats().HeldCount == 1 })
		_, err := f.a.Lookup(f.ctx, steps[3])
		f.requireError("Lookup of a guard alone", err, volease.ErrUnknown)
	}

	ctx, cancel := context.WithCancel(f.ctx)
	waitForResult := f.startAcquire(ctx, client)
	waitForGuard()
	cancel()
	_, err := waitForResult()
	f.requireError("Acquire", err, context.Canceled)
	f.waitUntil("c has no claim", func() bool { return client.Stats().HeldCount+client.Stats().WaitingCount == 0 })

	set := client.NewLeaseSet()
	for _, wait := range []func(){func() {}, waitForGuard} {
		f.requireError("Add", set.Add(f.id), nil)
		wait()
		set.Cancel(f.id)
		events, err := set.Next(f.ctx)
		f.requireError("Next", err, nil)
		f.requireError("the request", events[0].Err, volease.ErrCancelled)
		f.requireFree(steps[3])
	}

	waitForResult = f.startAcquire(f.ctx, client)
	waitForGuard()
	f.requireError("Close", client.Close(), nil)
	_, err = waitForResult()
	f.requireError("Acquire", err, volease.ErrClosed)
}

func TestAbandonedJointLeaseExpiresAndFreesBothParts(t *testing.T) {
	f := newParallelFixture(t)
	steps := f.listMoveSteps()
	f.id = steps[2]
	lease := f.acquire(f.a)
	lease.Abandon()
	f.requireEnd(lease, volease.ErrExpired)
	f.requireFree(steps[0], steps[3])
}
