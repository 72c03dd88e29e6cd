package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// maxOverhang is the time by which a record may outlive its term (R7).
const maxOverhang = 3800 * time.Millisecond

// checkOverhangDuringMassChange lets a keep acquiring other volumes, and returns an error if a record of holder breaks R7.
func (c *cell) checkOverhangDuringMassChange(holder *testbed.Claim) error {
	const interval, batchSize = 100 * time.Millisecond, 20
	var overhang time.Duration
	for batch := range int(2 * leaseDuration / interval) {
		acquireVolumes(c.a, 1000+batch*batchSize, batchSize)
		c.RunFor(interval)
		for _, acceptor := range c.Acceptors {
			if timeLeft := acceptor.Inspect(holder.Volume).TimeLeft; timeLeft > 0 {
				overhang = max(overhang, c.Now()+timeLeft-holder.GetReferenceDeadline())
			}
		}
	}
	if overhang > maxOverhang {
		return fmt.Errorf("a record outlives its term by %s, expected at most %s", overhang, maxOverhang)
	}
	return nil
}

// Bug 573. The members attach one term to a merged group, but neither their acceptances nor its release arrive.
func TestGroupRenewalDoesNotOvertakeReleaseOfExpiredTerm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		claims := acquireVolumes(c.a, 0, 10)
		c.RunFor(leaseDuration)
		holder, abandoned, others := claims[0], claims[1], claims[2:]
		var handle uint32
		c.StripEntries(func(_ testbed.Packet, entry wire.Entry) bool {
			if entry.Kind == wire.KindRenew && entry.Key == holder.Volume.Key {
				handle = entry.Handle
			}
			return entry.Kind == wire.KindRelease || entry.Kind == wire.KindAccept && entry.Handle == handle
		})
		abandoned.Abandon()
		if err := c.checkOverhangDuringMassChange(holder); err != nil {
			c.t.Error(err)
		}
		if holder.IsHeld() {
			c.t.Error("the term is held, expected it to expire")
		}
		c.requireHeld(others...)
	})
}

func TestGroupRenewalDoesNotOvertakeReleaseOrDetachment(t *testing.T) {
	t.Parallel()
	for _, stopTerm := range []func(*testbed.Claim){(*testbed.Claim).Release, (*testbed.Claim).Abandon} {
		c := newCell(t)
		claims := acquireVolumes(c.a, 1, 100)
		c.RunFor(leaseDuration)
		c.StripEntries(func(_ testbed.Packet, entry wire.Entry) bool { return entry.Key == claims[0].Volume.Key })
		stopTerm(claims[0])
		testenv.ExpectFailure(t, 574, c.checkOverhangDuringMassChange(claims[0]))
		c.requireHeld(claims[1:]...)
	}
}

func TestRemovingQueuedReleaseRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R7 expired term ends its group", "TestGroupRenewalDoesNotOvertakeReleaseOfExpiredTerm", "outlives its term",
			replace("engine/proposer/release", "group.Retire()", "_ = group")),
	})
}
