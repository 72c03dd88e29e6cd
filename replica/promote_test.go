package replica

import (
	"context"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Bug 901. The copy keeps its generation, and gets a later write without an earlier one.
func TestPromoteRefusesPartlyResynchronizedRollback(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"resynchronization", "client"} {
		t.Run(source, func(t *testing.T) {
			runPairTest(t, func(t *testing.T, a, b *testServer) {
				term := a.waitForCompleteTerm()
				term.requireWrite(0, 1)
				restore := b.takeSnapshot()
				term.requireWrite(2, 2)
				term.requireWrite(0, 2)
				restore()
				b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
					if r.Method == methodWrite {
						defer b.isUnreachable.Store(true)
					}
					return handle()
				})
				if source == "client" {
					term.reconnectPeer(b).requireWrite(0, 2)
				} else {
					b.openCopy()
				}
				a.waitUntil("one block is written", b.isUnreachable.Load)
				a.crashProcess()
				b.crashProcess()
				requireEqual(t, "the data of b", b.getBlocks(), [blockCount]int64{2})
				requireError(t, b.openCopy().Promote(t.Context()), ErrRebuilding)
			})
		})
	}
}

// Bug 903. A secondary syncs its write counter, so it does not look like a rollback.
func TestSecondaryCanBePromotedAfterPowerLossAndWrite(t *testing.T) {
	a, b := createPair(t, modeFiles)
	cutPower := b.trackCounterSyncs()
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	term.requireWrite(0, 2)
	cutPower()
	term.reconnectPeer(b).requireWrite(2, 1)
	a.crashProcess()
	requireError(t, b.getCopy().Promote(t.Context()), nil)
	b.waitForTerm().requireBlock(0, 2)
}

// Bug 903. A primary syncs its last acknowledgment, so it does not look like a rollback either.
func TestIdlePrimaryCanBePromotedAfterPowerLossAndWrite(t *testing.T) {
	a, b := createPair(t, modeFiles)
	cutPower := a.trackCounterSyncs()
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	term.requireWrite(0, 2)
	term.sendUpdate(term.listCurrentMirrors([]string{b.name}), update{}, func(*mirrorState, error) {})
	cutPower()
	b.waitForTerm().reconnectPeer(a).requireWrite(2, 1)
	b.crashProcess()
	requireError(t, a.getCopy().Promote(t.Context()), nil)
	a.waitForTerm().requireBlock(0, 2)
}

// Bug 903. The copy's state equals that of a rollback, after which the mirrored write would leave data of no single time.
func TestCompleteCopyCanBePromotedAfterWriteDuringComparison(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	cutPower := b.saveCounter()
	term.requireWrite(0, 2)
	cutPower()
	term.reconnectPeer(b).requireWrite(2, 1)
	a.crashProcess()
	requireEqual(t, "the data of b", b.getBlocks(), a.getBlocks())
	testenv.ExpectFailure(t, 903, b.getCopy().Promote(t.Context()))
}
