package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// expireRecord cuts a off from member until member promises its record to b. It returns the cut.
func (c *cell) expireRecord(member *testbed.Acceptor) *testbed.Rule {
	cut := c.Block(from(c.a), to(member))
	c.Capture(from(member), to(c.b), isPromise).WaitForMatch(2 * leaseDuration)
	return cut
}

// restoreRecord removes cut, and runs until b has the revocation from member.
func (c *cell) restoreRecord(member *testbed.Acceptor, cut *testbed.Rule) {
	cut.Remove()
	c.Capture(from(member), to(c.b), withKind(wire.KindRevoke)).WaitForMatch(leaseDuration)
	c.RunFor(timing.AckDelay)
}

func TestTransferTargetGoesFirstAtRestoredRecord(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		member := c.Acceptors[0]
		c.restoreRecord(member, c.expireRecord(member))
		promises := c.Capture(to(c.b), isPromise)
		c.transferTo("third")
		c.RunUntilTrue("the target holds", time.Second, c.second.IsHeld)
		if len(promises.Packets) > 0 {
			t.Fatalf("the standby with rank 0 got %d promises, expected none before the target's turn has ended", len(promises.Packets))
		}
	})
}

func TestPromiseThatFollowsItsRevocationIsForgotten(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.holdSteadily()
		c.b.Acquire(volume)
		member := c.Acceptors[0]
		cut := c.expireRecord(member)
		replies := c.Capture(from(member), to(c.b), withKind(wire.KindPrepared), isPromise)
		replies.WaitForMatch(time.Second)
		replies.Remove()
		c.restoreRecord(member, cut)
		replies.Deliver()

		proposes := c.Capture(from(c.b), withKind(wire.KindPropose))
		c.expireRecord(c.Acceptors[1])
		c.RunFor(time.Second)
		if len(proposes.Packets) > 0 {
			c.t.Fatal("b proposed with one current promise, expected it to wait for a majority")
		}
	})
}

func TestCandidateDoesNotProposeToMembersThatOnlyPush(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.b.Acquire(volume)
		c.RunFor(time.Second)
		for _, member := range c.Acceptors[1:] {
			c.Block(from(c.b), to(member))
		}
		c.RunFor(2 * renewInterval)
		proposes := c.Capture(from(c.b), withKind(wire.KindPropose))
		holder.Release()
		c.RunFor(time.Second)
		if len(proposes.Packets) > 0 {
			c.t.Fatal("b proposed although only one member replies to it, expected it to leave that member free")
		}
	})
}

func TestRejectionAfterOldAcceptanceRaisesCounter(t *testing.T) {
	runOnCells(t, func(c *cell) {
		// The second acceptance comes so late that the first no longer suffices for a grant.
		late, stripped := c.Acceptors[1], c.Acceptors[2]
		late.Restart()
		c.RunFor(c.GetRestartWait() - 2*time.Second)
		c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
			return entry.Kind == wire.KindPropose && to(stripped)(packet)
		})
		claim := c.a.Acquire(volume)
		c.RunFor(time.Second)
		first := c.Acceptors[0]
		first.Engine.RaiseFloor(first.GetStatus().HighestCounter + 1)
		c.RunUntilTrue("a holds", 1500*time.Millisecond, claim.IsHeld)
	})
}
