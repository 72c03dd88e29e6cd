package replica

import (
	"context"
	"testing"
)

func TestFirstWriteOfEachSessionMakesEarlierStateStale(t *testing.T) {
	a, b := createPair(t, modePair)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	expected := b.getState().Generation.Next(term.Lease().Token())
	b.stopProcess()
	restore := b.takeSnapshot()
	a.waitUntil("the session has ended", func() bool { return a.getCopy().GetStatus().IsDegraded })
	b.openCopy()
	term.waitForPeers()
	term.requireWrite(0, 2)
	term.requireWrite(0, 3)
	requireEqual(t, "the generation of a", a.getState().Generation, expected)
	requireEqual(t, "the generation of b", b.getState().Generation, expected)
	a.stopProcess()
	restore()
	b.requireStale()
}

func TestFirstWriteOfRestartedSoleCopyMakesEarlierStateStale(t *testing.T) {
	runPairTest(t, func(_ *testing.T, a, b *testServer) {
		term := a.waitForTerm()
		b.stopProcess()
		term.requireWrite(0, 1)
		a.stopProcess()
		restore := a.takeSnapshot()
		a.waitForTerm().requireWrite(0, 2)
		restore()
		a.requireStale()
	})
}

func TestInterruptedAdvanceOfBothCopiesLeavesOtherCopyEligible(t *testing.T) {
	t.Parallel()
	for name, isAdopted := range map[string]bool{"before the adoption": false, "after the adoption": true} {
		t.Run(name, func(t *testing.T) {
			a, b := createPair(t, modeLog)
			a.waitForCompleteTerm().requireWrite(0, 1)
			requireError(t, a.stopRun(), context.Canceled)
			term := a.waitForCompleteTerm()
			b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
				if r.Update.Set != nil {
					defer term.Lease().StartRelease()
					if !isAdopted {
						return errUnreachable
					}
				}
				return handle()
			})
			requireError(t, term.writeBlock(1, 1), ErrNotPrimary)
			a.crashProcess()
			b.waitForTerm().requireBlock(0, 1)
		})
	}
}

// Bug 277. Both copies keep their generation, so only the write counters differ.
func TestRolledBackCopyYieldsToWitness(t *testing.T) {
	t.Parallel()
	for name, index := range map[string]int{"primary": 0, "secondary": 1} {
		t.Run(name, func(t *testing.T) {
			runPairTest(t, func(t *testing.T, a, _ *testServer) {
				restored, witness := a.servers[index], a.servers[1-index]
				term := a.waitForCompleteTerm()
				term.requireWrite(0, 1)
				restore := restored.takeSnapshot()
				term.requireWrite(0, 2)
				witness.crashProcess()
				restore()
				witness.openCopy()
				restored.startRun()
				a.waitUntil("the restored copy is stale", func() bool {
					if term := restored.findTerm(); term != nil {
						_, err := term.readBlock(0)
						requireError(t, err, ErrNotPrimary)
					}
					return restored.getCopy().GetStatus().Role == RoleStale
				})
				witness.waitForCompleteTerm()
				witness.stopProcess()
				restored.waitForTerm().requireBlock(0, 2)
			})
		})
	}
}

func TestRolledBackSecondaryCannotWinDuringItsResynchronization(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term := a.waitForCompleteTerm()
		term.requireWrite(0, 1)
		restore := b.takeSnapshot()
		term.requireWrite(0, 2)
		a.delaysResynchronization.Store(true)
		restore()
		b.startRun()
		a.waitUntil("b has stored that it is rolled back", func() bool { return b.getState().IsRolledBack })
		a.delaysResynchronization.Store(false)
		term.waitForPeers()
		a.stopProcess()
		b.waitForTerm().requireBlock(0, 2)
		requireEqual(t, "IsRolledBack", b.getState().IsRolledBack, false)
	})
}
