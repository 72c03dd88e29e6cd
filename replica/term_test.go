package replica

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// startResynchronizedTerm returns a term of c in which both copies have equal data, and a client's session.
func (c *testCopy) startResynchronizedTerm() (*Term, Session) {
	c.t.Helper()
	c.startRunning()
	term := c.waitForTerm()
	testenv.WaitUntil(c.t, testTimeout, "the other copy is resynchronized", func() bool {
		term.mutex.RLock()
		defer term.mutex.RUnlock()
		return term.mirror.hasEqualData()
	})
	session, err := term.OpenSession()
	requireError(c.t, err, nil)
	return term, session
}

func TestReadOfInterruptedWriteMakesOtherCopyStale(t *testing.T) {
	_, a, b := createCopies(t)
	a.value.Store(1) // A crash has left this write on one copy.
	var isCopying atomic.Bool
	a.config.Resynchronize = func(ctx context.Context, _ Session) error {
		isCopying.Store(true)
		<-ctx.Done()
		return ctx.Err()
	}
	stop := a.startRunning()
	term := a.waitForTerm()
	testenv.WaitUntil(t, testTimeout, "the resynchronization has begun", isCopying.Load)
	requireError(t, term.Read(t.Context(), valueExtent, doNothing), nil)
	stop()
	_, err := b.acquireAs(t.Context(), volease.Replica{})
	requireError(t, err, volease.ErrStale)
}

func TestReadWaitsForUnmirroredWrite(t *testing.T) {
	_, a, _ := createCopies(t)
	term, session := a.startResynchronizedTerm()
	expected := state{HasGeneration: true, Generation: volease.Generation{}.Next(term.Lease().Token())}
	for _, value := range []int64{1, 2} { // Only a session's first write advances the generation.
		readContext, cancelRead := context.WithCancel(t.Context())
		var readError error
		requireError(t, term.Write(t.Context(), session, valueExtent, a.buildWrite(value), func(ctx context.Context, session Session) error {
			cancelRead()
			readError = term.Read(readContext, valueExtent, doNothing)
			return a.buildPeerWrite(value)(ctx, session)
		}), nil)
		requireError(t, readError, context.Canceled)
		requireError(t, term.Read(readContext, valueExtent, doNothing), nil)
		if stored := a.getState(); stored != expected {
			t.Errorf("the state is %v, expected %v while both copies work", stored, expected)
		}
	}
}

func TestFailedLocalWriteYieldsToOtherCopy(t *testing.T) {
	_, a, b := createCopies(t)
	err := a.Run(t.Context(), func(ctx context.Context, term *Term) error {
		session, err := term.OpenSession()
		requireError(t, err, nil)
		requireError(t, term.Write(ctx, session, valueExtent, func() error { return syscall.ENOSPC }, a.buildPeerWrite(1)), syscall.ENOSPC)
		requireError(t, term.Read(ctx, valueExtent, doNothing), ErrNotPrimary)
		return nil
	})
	requireError(t, err, syscall.ENOSPC)
	b.startRunning()
	b.waitForTerm()
}

func TestHungLocalWriteYieldsToOtherCopy(t *testing.T) {
	_, a, b := createCopies(t)
	term, session := a.startResynchronizedTerm()
	b.startRunning()
	requireError(t, term.Write(t.Context(), session, valueExtent, func() error {
		b.waitForTerm()
		return nil
	}, a.buildPeerWrite(1)), ErrNotPrimary)
}

func TestWriteOfEndedClientSessionReachesNoCopy(t *testing.T) {
	_, a, b := createCopies(t)
	term, first := a.startResynchronizedTerm()
	requireError(t, a.writeValue(term, 2), nil)
	requireError(t, term.Write(t.Context(), first, valueExtent, a.buildWrite(1), a.buildPeerWrite(1)), ErrFenced)
	if a.value.Load() != 2 || b.value.Load() != 2 {
		t.Errorf("the values are %d and %d, expected 2", a.value.Load(), b.value.Load())
	}
}
