package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// N5.
func TestPushDoesNotMakeUnreachableMemberResponsive(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.b.Acquire(volume)
		c.RunFor(leaseDuration)
		active, _ := c.splitMembers()
		lost := c.Block(from(c.b), to(active[0]))
		c.b.Acquire(testbed.MakeVolume(1))
		c.RunFor(time.Second)
		lost.Packets = nil
		pushes := c.Capture(from(active[0]), to(c.b))
		holder.Release()
		pushes.WaitForMatch(time.Second)
		c.RunUntilTrue("b holds", time.Second, standby.IsHeld)
		c.RunFor(time.Second)
		for _, packet := range lost.Packets {
			if header, _ := packet.Decode(); header.Layer == wire.LayerLease && header.Packet != 0 && !header.IsProbe {
				c.t.Fatal("the unreachable member got a request inside the window, expected only probes")
			}
		}
	})
}

// R7. Terms of different ages share a merged group, and have different deadlines there.
func TestExpiredTermIsNotRenewedWithItsGroup(t *testing.T) {
	for count := 30; count < 100; count++ {
		c := newCell(t)
		var claims []*testbed.Claim
		for index := range count {
			claims = append(claims, c.a.Hold(testbed.MakeVolume(index)))
			c.RunFor(170 * time.Millisecond)
		}
		c.Block(to(c.a))
		for range 30 {
			c.RunFor(500 * time.Millisecond)
			for index, claim := range claims {
				timeLeft := c.Acceptors[0].Inspect(testbed.MakeVolume(index)).TimeLeft
				if overhang := c.Now() + timeLeft - claim.GetReferenceDeadline(); timeLeft > 0 && overhang > maxOverhang {
					t.Fatalf("record %d of %d outlasts its term by %s, expected at most %s", index, count, overhang, maxOverhang)
				}
			}
		}
	}
}
