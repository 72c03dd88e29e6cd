package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// holdAfterFailedAttempt returns a new term of a, and a claim of b whose attempt has failed.
func (c *cell) holdAfterFailedAttempt() (holder, demoted *testbed.Claim) {
	c.t.Helper()
	proposes := c.Block(from(c.b), withKind(wire.KindPropose))
	prepares := c.Block(from(c.b), withEntry(func(entry wire.Entry) bool {
		return entry.Kind == wire.KindPrepare && entry.Flags.Has(wire.FlagDemoted)
	}))
	demoted = c.b.Acquire(volume)
	prepares.WaitForMatch(leaseDuration)
	holder = c.a.Acquire(volume)
	c.RunUntilTrue("a holds", time.Second, holder.IsHeld)
	proposes.Remove()
	prepares.Remove()
	return holder, demoted
}

func TestDemotedStandbyPrecedesLastHolderOfShortTerm(t *testing.T) {
	for _, termAge := range []time.Duration{0, time.Second, 2 * time.Second, 4 * time.Second} {
		t.Run(termAge.String(), func(t *testing.T) {
			runOnCells(t, func(c *cell) {
				holder, demoted := c.holdAfterFailedAttempt()
				c.RunFor(termAge)
				holder.Abandon()
				c.RunUntilTrue("the term expires", leaseDuration, func() bool { return holder.EndReason != 0 })
				c.requireEarlierGrant(demoted, c.a.Acquire(volume))
			})
		})
	}
}

func TestExpiryOfRenewedShortTermRestoresRanks(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, demoted := c.holdAfterFailedAttempt()
		rival := c.AddServer("c").Acquire(volume, withRank(1))
		c.waitForRenewal(holder)
		c.a.Stop()
		c.requireEarlierGrant(demoted, rival)
	})
}

// requireEarlierGrant fails unless expected is granted before rival.
func (c *cell) requireEarlierGrant(expected, rival *testbed.Claim) {
	c.t.Helper()
	c.RunUntilTrue("a candidate holds", 2*leaseDuration, func() bool { return expected.IsHeld() || rival.IsHeld() })
	if rival.IsHeld() {
		c.t.Fatalf("the rival holds token %d, expected a grant to the standby whose attempt failed before the last term", rival.Token())
	}
}
