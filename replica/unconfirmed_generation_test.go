package replica

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// runAfterFailedAdoption resynchronizes the other copy, which is unreachable from just before it would store the generation
// until the term ends. It calls serve after that failure, and returns the result of Run.
func (c *testCopy) runAfterFailedAdoption(serve func(*Term)) error {
	defer c.other.isUnreachable.Store(false)
	c.config.Resynchronize, c.config.PeerTimeout = c.copyValue, testTimeout
	c.config.Peer = adoptionHook{c.other, func(generation volease.Generation, adopt func() error) error {
		if generation.Token == 0 {
			return adopt()
		}
		c.other.isUnreachable.Store(true)
		return errUnreachable
	}}
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	err := c.Run(ctx, func(_ context.Context, term *Term) error {
		testenv.WaitUntil(c.t, testTimeout, "the adoption has failed", func() bool {
			term.mutex.RLock()
			defer term.mutex.RUnlock()
			return c.other.isUnreachable.Load() && !term.mirror.hasEqualData()
		})
		serve(term)
		if term.Lease().IsValid() {
			cancel()
		}
		return nil
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// failReadAfterFailedAdoption returns the result of Run after a failed read, which follows a write if hasPriorWrite is set.
func failReadAfterFailedAdoption(t *testing.T, hasPriorWrite bool) error {
	t.Helper()
	_, a, _ := createCopies(t)
	_, stop := a.startSoleTerm()
	stop()
	return a.runAfterFailedAdoption(func(term *Term) {
		if hasPriorWrite {
			requireError(t, a.writeValue(term, 1), nil)
		}
		requireError(t, term.Read(t.Context(), valueExtent, func() error { return syscall.EIO }), syscall.EIO)
	})
}

func TestFailedReadKeepsTermAfterFailedAdoption(t *testing.T) {
	err := failReadAfterFailedAdoption(t, false)
	if !errors.Is(err, syscall.EIO) {
		requireError(t, err, nil)
	}
	testenv.ExpectFailure(t, 428, err)
}

// The control for bug 428.
func TestFailedReadKeepsTermAfterFailedAdoptionAndWrite(t *testing.T) {
	requireError(t, failReadAfterFailedAdoption(t, true), nil)
}

func TestRepairFromResynchronizedCopyAfterFailedAdoption(t *testing.T) {
	for name, testCase := range map[string]struct{ isReplaced, isServed bool }{
		"control": {}, "replaced copy": {isReplaced: true}, "served block": {isServed: true},
	} {
		t.Run(name, func(t *testing.T) {
			_, a, b := createCopies(t)
			stop := a.startRunning()
			term := a.waitForTerm()
			waitForEqualData(t, term)
			requireError(t, a.writeValue(term, 1), nil) // Both copies advance beyond generation 0.0, which a replacement gets.
			testenv.WaitUntil(t, testTimeout, "the states are equal", func() bool { return a.getState() == b.getState() })
			stop()
			term, stop = a.startSoleTerm()
			if testCase.isServed {
				requireError(t, term.Read(t.Context(), valueExtent, doNothing), nil)
			}
			stop()
			if testCase.isReplaced {
				b.wipeState()
			}
			requireError(t, a.runAfterFailedAdoption(func(*Term) {}), nil)
			a.startSoleTerm()
			err := a.repairValue(t.Context())
			hasTrigger := testCase.isReplaced || testCase.isServed
			if !hasTrigger || !errors.Is(err, ErrNoCurrentData) {
				requireError(t, err, nil)
			}
			if hasTrigger {
				testenv.ExpectFailure(t, 429, err)
			}
		})
	}
}
