package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// otherExtent is in the block after valueExtent.
var otherExtent = Extent{Offset: BlockSize, Size: 8}

// repairValue replaces the value with that of the other copy.
func (c *testCopy) repairValue(ctx context.Context) error {
	var value int64
	return c.RepairLocal(ctx, valueExtent, func(_ context.Context, session Session) error {
		return c.other.ApplyWrite(session, func() error {
			value = c.other.value.Load()
			return nil
		})
	}, func() error { return c.buildWrite(value)() })
}

// startSoleTerm returns a term that has answered a read of otherExtent, and whose resynchronization does not end.
func (c *testCopy) startSoleTerm() (term *Term, stop func()) {
	c.t.Helper()
	c.config.Resynchronize = func(ctx context.Context, _ Session) error {
		<-ctx.Done()
		return ctx.Err()
	}
	stop = c.startRunning()
	term = c.waitForTerm()
	requireError(c.t, term.Read(c.t.Context(), otherExtent, doNothing), nil)
	c.waitForPeerSession(term)
	return term, stop
}

func (c *testCopy) waitForPeerSession(term *Term) {
	c.t.Helper()
	testenv.WaitUntil(c.t, testTimeout, "the term has a session with the other copy", func() bool { return term.peerSession.Load() != nil })
}

// The other copy was current until the new term's first read, and has the block that this one cannot read.
func TestCopyWithUnreadableBlockRepairsItAfterFirstRead(t *testing.T) {
	_, a, b := createCopies(t)
	b.value.Store(1)
	hasRead := make(chan struct{})
	a.config.Resynchronize = func(ctx context.Context, session Session) error {
		<-hasRead
		requireError(t, a.ReadLocal(func() error { return syscall.EIO }), syscall.EIO)
		if err := a.repairValue(ctx); err != nil {
			return err
		}
		a.config.Resynchronize = a.copyValue
		return a.copyValue(ctx, session)
	}
	a.startRunning()
	err := a.waitForTerm().Read(t.Context(), otherExtent, doNothing)
	close(hasRead)
	requireError(t, err, nil)
	testenv.WaitUntil(t, testTimeout, "the states are equal", func() bool { return a.getState() == b.getState() })
	if a.value.Load() != 1 || b.value.Load() != 1 {
		t.Fatalf("the values are %d and %d, expected 1", a.value.Load(), b.value.Load())
	}
}

func TestRepairIsRefusedForServedBlocks(t *testing.T) {
	for name, serveRequest := range map[string]func(*testCopy, *Term) error{
		"write": func(a *testCopy, term *Term) error { return a.writeValue(term, 1) },
		"read of the block's last byte": func(a *testCopy, term *Term) error {
			return term.Read(a.t.Context(), Extent{Offset: BlockSize - 1, Size: 2}, doNothing)
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, a, _ := createCopies(t)
			term, stop := a.startSoleTerm()
			requireError(t, a.repairValue(t.Context()), nil)
			requireError(t, serveRequest(a, term), nil)
			requireError(t, a.repairValue(t.Context()), ErrNoCurrentData)
			stop()
			a.startSoleTerm()
			requireError(t, a.repairValue(t.Context()), ErrNoCurrentData)
		})
	}
}

func TestRepairIsRefusedFromEmptyCopy(t *testing.T) {
	_, a, b := createCopies(t)
	_, stop := a.startSoleTerm()
	stop()
	b.wipeState()
	a.startSoleTerm()
	requireError(t, a.repairValue(t.Context()), ErrNoCurrentData)
}

func TestReadIsRepeatedAfterConcurrentRepair(t *testing.T) {
	_, a, _ := createCopies(t)
	a.value.Store(1) // A crash has left this write on one copy.
	term, _ := a.startSoleTerm()
	var value int64
	var hasRepaired atomic.Bool
	requireError(t, term.Read(t.Context(), valueExtent, func() error {
		if value = a.value.Load(); hasRepaired.Swap(true) {
			return nil
		}
		return a.repairValue(t.Context())
	}), nil)
	if value != a.value.Load() {
		t.Fatalf("the read returned %d, and the next one returns %d", value, a.value.Load())
	}
}

func TestRepairIsFencedByNextPrimary(t *testing.T) {
	_, a, _ := createCopies(t)
	term, _ := a.startSoleTerm()
	requireError(t, a.RepairLocal(t.Context(), valueExtent, func(ctx context.Context, _ Session) error {
		_, err := a.OpenSession(ctx, term.Lease().Token()+1)
		return err
	}, doNothing), ErrFenced)
}

// restartSoleCopy restarts a after it has served otherExtent alone, and after its write of value unless that is 0.
func restartSoleCopy(t *testing.T, value int64) *testCopy {
	t.Helper()
	_, a, _ := createCopies(t)
	term, stop := a.startSoleTerm()
	if value != 0 {
		requireError(t, a.writeValue(term, value), nil)
	}
	stop()
	a.reopenDirectory()
	a.startSoleTerm()
	return a
}

// reopenDirectory discards the state in memory, as a restart does.
func (c *testCopy) reopenDirectory() {
	c.t.Helper()
	requireError(c.t, c.Close(), nil)
	var err error
	c.Copy, err = Open(c.config)
	requireError(c.t, err, nil)
}

func TestRestartedSoleCopyRefusesRepairOfWrittenBlock(t *testing.T) {
	requireError(t, restartSoleCopy(t, 1).repairValue(t.Context()), ErrNoCurrentData)
}

func TestRestartedSoleCopyRepairsUnservedBlock(t *testing.T) {
	err := restartSoleCopy(t, 0).repairValue(t.Context())
	if !errors.Is(err, ErrNoCurrentData) {
		requireError(t, err, nil)
	}
	testenv.ExpectFailure(t, 188, err)
}

func TestRepairFromPrimaryThatStoppedDuringAdvance(t *testing.T) {
	_, a, b := createCopies(t)
	lease, err := b.acquireAs(t.Context(), volease.Replica{Generation: b.getState().Generation, AskPeer: b.askPeer})
	requireError(t, err, nil)
	term := &Term{owner: b.Copy, lease: lease}
	_, err = term.storeNextGeneration()
	requireError(t, err, nil)
	term.release()
	a.startSoleTerm()
	requireError(t, a.repairValue(t.Context()), nil)
}

func TestRepairFromSecondaryThatStoppedDuringAdvance(t *testing.T) {
	_, a, b := createCopies(t)
	a.config.Peer = adoptionHook{b, func(generation volease.Generation, adopt func() error) error {
		if err := adopt(); err != nil || generation.Token == 0 {
			return err
		}
		return errUnreachable
	}}
	var hasSecondSession atomic.Bool
	a.config.Resynchronize = func(ctx context.Context, _ Session) error {
		if b.getState().Generation.Token != 0 {
			hasSecondSession.Store(true)
			<-ctx.Done()
		}
		return ctx.Err()
	}
	term, session := a.startResynchronizedTerm()
	requireError(t, term.Write(t.Context(), session, otherExtent, doNothing, a.buildPeerWrite(0)), nil)
	testenv.WaitUntil(t, testTimeout, "the second session has begun", hasSecondSession.Load)
	requireError(t, a.repairValue(t.Context()), nil)
	requireError(t, a.writeValue(term, 1), nil)
	requireError(t, a.repairValue(t.Context()), ErrNoCurrentData)
}

func TestRepairAfterRestartDuringOwnAdvance(t *testing.T) {
	_, a, _ := createCopies(t)
	for range 2 {
		lease, err := a.acquireAs(t.Context(), volease.Replica{Generation: a.getState().Generation, AskPeer: a.askPeer})
		requireError(t, err, nil)
		term := &Term{owner: a.Copy, lease: lease}
		_, err = term.storeNextGeneration()
		requireError(t, err, nil)
		term.release()
		a.reopenDirectory()
	}
	term, _ := a.startSoleTerm()
	requireError(t, a.repairValue(t.Context()), nil)
	requireError(t, a.writeValue(term, 1), nil)
	requireError(t, a.repairValue(t.Context()), ErrNoCurrentData)
}

func TestRestartedCopyRefusesRepairFromSnapshotBeforeMirroredWrite(t *testing.T) {
	_, a, b := createCopies(t)
	snapshot := b.getState()
	stop := a.startRunning()
	term := a.waitForTerm()
	waitForEqualData(t, term)
	requireError(t, a.writeValue(term, 1), nil)
	stop()
	_, err := b.state.update(func(s *state) error { *s = snapshot; return nil })
	requireError(t, err, nil)
	a.reopenDirectory()
	a.startSoleTerm()
	requireError(t, a.repairValue(t.Context()), ErrNoCurrentData)
}

func waitForEqualData(t *testing.T, term *Term) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, "the other copy is resynchronized", func() bool {
		term.mutex.RLock()
		defer term.mutex.RUnlock()
		return term.mirror.hasEqualData()
	})
}

// interruptResynchronization returns a copy whose term has ended after it cleared its flag, and before the other copy stored
// the generation. In between, it has mirrored a write of value unless that is 0.
func interruptResynchronization(t *testing.T, value int64) *testCopy {
	t.Helper()
	_, a, b := createCopies(t)
	_, stop := a.startSoleTerm()
	stop()
	b.losesGenerations.Store(true)
	a.config.Resynchronize, a.config.PeerTimeout = a.copyValue, testTimeout
	stop = a.startRunning()
	term := a.waitForTerm()
	waitForEqualData(t, term)
	if value != 0 {
		requireError(t, a.writeValue(term, value), nil)
	}
	stop()
	return a
}

func TestRepairFromCopyThatMissedGenerationOfResynchronization(t *testing.T) {
	a := interruptResynchronization(t, 0)
	term, _ := a.startSoleTerm()
	requireError(t, a.repairValue(t.Context()), nil)
	requireError(t, a.writeValue(term, 1), nil)
	requireError(t, a.repairValue(t.Context()), ErrNoCurrentData)
}

// A snapshot of the other copy from before the session has the same generation, and lacks the write.
func TestOlderGenerationDoesNotRepairMirroredWrite(t *testing.T) {
	a := interruptResynchronization(t, 1)
	a.startSoleTerm()
	requireError(t, a.repairValue(t.Context()), ErrNoCurrentData)
}

func TestRestartedCopyRepairsAfterInterruptedResynchronization(t *testing.T) {
	a := interruptResynchronization(t, 0)
	a.reopenDirectory()
	a.startSoleTerm()
	err := a.repairValue(t.Context())
	if !errors.Is(err, ErrNoCurrentData) {
		requireError(t, err, nil)
	}
	testenv.ExpectFailure(t, 188, err)
}
