package replica

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
)

func TestReadOfInterruptedWriteMakesOtherCopyStale(t *testing.T) {
	runPairTest(t, func(_ *testing.T, a, b *testServer) {
		a.waitForCompleteTerm().interruptWrite(0, 1, a)
		a.delaysResynchronization.Store(true)
		term := a.waitForTerm()
		a.waitForResynchronization()
		term.requireBlock(0, 1)
		a.stopProcess()
		b.requireStale()
	})
}

func TestReadWaitsForUnmirroredWrite(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	for _, value := range []int64{1, 2} { // Only a session's first write advances the generation.
		readContext, cancelRead := context.WithCancel(t.Context())
		var readError error
		requireError(t, term.Write(t.Context(), term.session, getBlockExtent(0), a.buildWrite(0, value), func(ctx context.Context, session Session) error {
			cancelRead()
			readError = term.Read(readContext, getBlockExtent(0), doNothing)
			return term.buildPeerWrite(0, value)(ctx, session)
		}), nil)
		requireError(t, readError, context.Canceled)
		requireError(t, term.Read(readContext, getBlockExtent(0), doNothing), nil)
		requireEqual(t, "the generation", a.getState().Generation, volease.Generation{}.Next(term.Lease().Token()))
		a.requireMembers(a, b)
	}
}

func TestWriteOfEndedClientSessionReachesNoCopy(t *testing.T) {
	a, b := createPair(t, modeLog)
	first := a.waitForCompleteTerm()
	a.waitForTerm().requireWrite(0, 2)
	requireError(t, first.writeBlock(0, 1), ErrFenced)
	requireEqual(t, "block 0 of both copies", [2]int64{a.blocks[0].Load(), b.blocks[0].Load()}, [2]int64{2, 2})
}

func TestInvalidExtentCostsNoTerm(t *testing.T) {
	a, _ := createPair(t, modeLog)
	term := a.waitForTerm()
	for _, extent := range []Extent{{Offset: -1}, {Size: -1}, {Size: maxExtentSize + 1}, {Offset: maxVolumeSize}} {
		requireErrorText(t, term.Write(t.Context(), term.session, extent, nil, nil), "extent")
		requireErrorText(t, term.Read(t.Context(), extent, nil), "extent")
	}
	term.requireWrite(0, 1)
}

func TestFailedLocalWriteYieldsToOtherCopy(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term := a.waitForCompleteTerm()
		requireError(t, term.writeBlockWith(0, 1, func() error { return syscall.ENOSPC }), syscall.ENOSPC)
		_, err := term.readBlock(0)
		requireError(t, err, ErrNotPrimary)
		requireError(t, a.stopRun(), syscall.ENOSPC)
		b.waitForCompleteTerm()
		requireEqual(t, "the data of a", a.getBlocks(), b.getBlocks())
	})
}

func TestFailedStateWriteEndsRun(t *testing.T) {
	a, b := createPair(t, modeLog)
	a.getCopy().state.store = func(state, syncMode) error { return syscall.ENOSPC }
	term := a.waitForTerm()
	requireError(t, term.writeBlock(0, 1), syscall.ENOSPC)
	requireEqual(t, "the validity of the lease", term.Lease().IsValid(), false)
	requireError(t, a.stopRun(), syscall.ENOSPC)
	requireEqual(t, "the role", a.getCopy().GetStatus().Role, RoleFailed)
	a.stopProcess()
	a.openCopy()
	b.waitForTerm()
}

func (t *testTerm) waitForStandby() {
	t.server.t.Helper()
	t.server.waitUntil("a standby confirms", func() bool { return t.Lease().ConfirmStandby(context.Background()) == nil })
}

func TestFailedReadYieldsOnlyToCurrentStandby(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term := a.waitForCompleteTerm()
		requireError(t, term.failRead(), syscall.EIO) // b is current, but does not compete.
		b.isUnreachable.Store(true)
		b.startRun()
		term.requireWrite(0, 1)
		requireError(t, term.failRead(), syscall.EIO)
		term.requireBlock(0, 1)
		b.isUnreachable.Store(false)
		term.waitForPeers()
		term.waitForStandby()
		requireError(t, term.failRead(), syscall.EIO)
		_, err := term.readBlock(0)
		requireError(t, err, ErrNotPrimary)
		requireError(t, a.stopRun(), syscall.EIO)
		b.waitForTerm().requireBlock(0, 1)
	})
}

// Bug 428.
func TestFailedReadKeepsTermAfterFailedAdoption(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term := a.waitForCompleteTerm()
		b.stopProcess()
		term.requireWrite(0, 1)
		b.loseSets()
		b.startRun()
		a.waitUntil("the primary has sent the replica set", b.isUnreachable.Load)
		requireError(t, term.failRead(), syscall.EIO)
		requireEqual(t, "the validity of the lease", term.Lease().IsValid(), true)
		a.stopProcess()
		term = a.waitForTerm()
		requireError(t, term.failRead(), syscall.EIO)
		term.requireBlock(0, 1)
	})
}

func TestFailedReadKeepsTermAfterFailedAdoptionAndWrite(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	b.stopProcess()
	term.requireWrite(0, 1)
	b.loseSets()
	b.startRun()
	a.waitUntil("the primary has sent the replica set", b.isUnreachable.Load)
	term.requireWrite(0, 2)
	requireError(t, term.failRead(), syscall.EIO)
	term.requireBlock(0, 2)
}

func TestHungLocalWriteYieldsToOtherCopy(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		requireError(t, a.waitForCompleteTerm().writeBlockWith(0, 1, func() error {
			b.waitForTerm().requireWrite(0, 2)
			return nil
		}), ErrNotPrimary)
	})
}

func TestHungFenceYieldsToOtherCopy(t *testing.T) {
	a, b := createPair(t, modePair)
	session, err := a.getCopy().OpenSession(t.Context(), 1)
	requireError(t, err, nil)
	// A write that hangs keeps the next term from opening its session.
	requireError(t, a.getCopy().ApplyWrite(session, func() error {
		a.startRun()
		_, err := b.hostConfig.Client.WaitForHolder(t.Context(), b.id, 0)
		b.waitForTerm()
		return err
	}), nil)
}

func TestHungResynchronizationYieldsToOtherCopy(t *testing.T) {
	a, b := createPair(t, modePair)
	c, repaired := a.getCopy(), make(chan struct{})
	defer close(repaired)
	c.config.Resynchronize = func(context.Context, Session, []Extent) error {
		return c.ReadLocal(func() error { return waitForClose(context.Background(), repaired) })
	}
	lease := a.waitForTerm().Lease()
	b.waitForTerm()
	<-lease.Done()
	requireError(t, lease.Err(), volease.ErrReleased)
}

// Bug 453.
func TestSlowDisksAcknowledgeWrites(t *testing.T) {
	const diskTimeout = 100 * time.Millisecond
	writeSlowly := func(term *testTerm) error {
		return term.writeBlockWith(0, 0, func() error {
			time.Sleep(3 * diskTimeout)
			return nil
		})
	}
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		for _, s := range []*testServer{a, b} {
			s.stopProcess()
			s.hostConfig.DiskTimeout = diskTimeout
			s.openCopy()
		}
		term := a.waitForCompleteTerm()
		requireError(t, writeSlowly(term), nil) // There is no standby.
		b.stopProcess()
		term.requireWrite(0, 0)
		requireError(t, writeSlowly(term), nil) // This is the sole copy.

		b.openCopy()
		term.waitForPeers()
		b.startRun() // From now on, a real sync that exceeds diskTimeout can cause a handover too.
		a.waitUntil("b confirms or has taken over", func() bool { return term.Lease().ConfirmStandby(t.Context()) == nil || b.findTerm() != nil })
		a.waitUntil("one of two slow copies acknowledges a write", func() bool {
			for _, s := range []*testServer{a, b} {
				if term := s.findTerm(); term != nil && writeSlowly(term) == nil {
					return true
				}
			}
			return false
		})
	})
}
