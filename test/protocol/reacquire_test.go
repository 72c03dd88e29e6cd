package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// The answer to a claim that was withdrawn since must not count as the registration of the next claim.
func TestStandbyRegistersAgainAfterAnswerToWithdrawnClaim(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for _, delay := range []time.Duration{0, time.Millisecond, 10 * time.Millisecond} {
			c := newCell(t)
			holder := c.holdSteadily()
			answers := c.Block(to(c.b), withKind(wire.KindPrepared))
			first := c.b.Acquire(volume)
			answers.WaitForMatch(time.Second)
			first.Release()
			c.RunFor(time.Millisecond)
			c.b.Acquire(volume)
			c.RunFor(delay)
			answers.Remove()
			answers.Deliver()
			c.RunFor(6 * leaseDuration)
			c.requireConfirmation(holder, nil)
		}
	})
}

func TestNewClaimRegistersAfterWithdrawal(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newCellOfFive(t)
		holders := acquireRange(c.a, 0, bulkCount)
		c.RunFor(leaseDuration)
		for _, standby := range acquireRange(c.b, 0, bulkCount) {
			c.b.Watch(standby.Volume)
			c.RunFor(10 * time.Millisecond)
			standby.Release()
		}
		c.RunFor(leaseDuration)
		acquireRange(c.b, 0, bulkCount)
		c.RunFor(renewInterval + time.Second) // So many changes are reported with the holder's heartbeat.
		for index, holder := range holders {
			if !holder.HasStandby() {
				t.Fatalf("the holder of volume %d has no standby", index)
			}
		}
	})
}
