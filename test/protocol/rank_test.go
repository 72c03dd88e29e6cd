package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// rankedCell has the holder a, the standby b with rank 0, and the standby third with rank 1.
type rankedCell struct {
	*cell
	third                 *testbed.Server
	holder, first, second *testbed.Claim
}

func newRankedCell(t *testing.T) *rankedCell {
	t.Helper()
	c := &rankedCell{cell: newCell(t)}
	c.third, c.holder, c.first = c.AddServer("third"), c.holdSteadily(), c.b.Acquire(volume)
	c.second = c.third.Acquire(volume, func(claim *proposer.Claim) { claim.Rank = 1 })
	c.RunFor(leaseDuration)
	return c
}

func (c *rankedCell) transferTo(server string) {
	c.a.Submit(func(now clock.Instant) {
		c.a.Engine.Transfer(now, &c.holder.Claim, server, func(clock.Instant, error) {})
	})
}

func (c *rankedCell) requireFirstWins() {
	c.t.Helper()
	c.RunUntilTrue("a standby holds", 2*leaseDuration, func() bool { return c.first.IsHeld() || c.second.IsHeld() })
	if c.second.IsHeld() {
		c.t.Fatalf("rank 1 won %s after the term's end, expected rank 0", c.second.GrantedAt-c.holder.EndedAt)
	}
}

func TestRankSurvivesLostPromises(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		c.Schedule(c.Now()+100*time.Millisecond, c.Block(to(c.b)).Remove)
		c.holder.Release()
		c.requireFirstWins()
	})
}

func TestRankAppliesToStandbyThatJoinedJustBeforeCrash(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := &rankedCell{cell: newCell(t)}
		c.third, c.holder = c.AddServer("third"), c.holdSteadily()
		c.second = c.third.Acquire(volume, func(claim *proposer.Claim) { claim.Rank = 1 })
		c.RunFor(leaseDuration)
		c.first = c.b.Acquire(volume)
		c.RunFor(50 * time.Millisecond)
		c.a.Stop()
		// Rank 0 would lose a tie.
		delayed := c.Block(from(c.b), withKind(wire.KindPropose))
		delayed.WaitForMatch(2 * leaseDuration)
		c.RunFor(20 * time.Millisecond)
		delayed.Remove()
		delayed.Deliver()
		c.requireFirstWins()
	})
}

func TestRankReturnsAfterFailedProbe(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		cut := c.Block(from(c.a), to(c.b))
		c.transferTo("b")
		c.RunFor(400 * time.Millisecond)
		cut.Remove()
		c.RunFor(time.Minute)
		c.holder.Release()
		c.requireFirstWins()
	})
}

func TestHasStandbyReturnsAfterFailedProbe(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, _ := c.holdSteadily(), c.b.Acquire(volume)
		c.RunFor(leaseDuration)
		cut := c.Block(from(c.a), to(c.b))
		c.a.Submit(func(now clock.Instant) {
			c.a.Engine.ConfirmStandby(now, &holder.Claim, "", func(clock.Instant, error) {})
		})
		c.RunFor(400 * time.Millisecond)
		cut.Remove()
		if c.RunFor(time.Minute); !holder.HasStandby() {
			c.t.Fatal("HasStandby is false 1 minute after the standby became reachable again")
		}
	})
}

func TestRankSurvivesHolderThatCannotReceive(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		other := testbed.MakeVolume(1)
		c.b.Hold(other)
		c.a.Lookup(other)
		c.Block(to(c.a))
		for range 5 {
			c.a.Lookup(other)
		}
		c.requireFirstWins()
	})
}

func TestTransferIsNotDisturbedByWatch(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		c.transferTo("b")
		c.RunFor(5 * time.Millisecond)
		c.third.Watch(volume)
		c.requireFirstWins()
	})
}

func TestReplayedPromisesDoNotPostponeHandover(t *testing.T) {
	runOnCells(t, func(c *cell) {
		second := c.AddServer("second")
		promises := c.Capture(to(second), isPromise)
		for range 12 {
			holder, first, standby := c.holdSteadily(), c.addStandby(c.b, 0), c.addStandby(second, 1)
			holder.Release()
			c.RunUntilTrue("b holds", time.Second, first.IsHeld)
			first.Release()
			c.RunUntilTrue("second holds", time.Second, standby.IsHeld)
			standby.Release()
			c.RunFor(2 * time.Second)
		}
		promises.Remove()
		holder, _, later := c.holdSteadily(), c.addStandby(c.b, 0), c.addStandby(second, 1)
		c.b.Stop()
		holder.Release()
		for index := range 100 {
			c.Deliver(promises.Packets[index%len(promises.Packets)].Message, time.Duration(1+index)*10*time.Millisecond)
		}
		c.RunUntilTrue("second holds", time.Second, later.IsHeld)
	})
}

// The other standby is known only to the acceptors, and remembers a failed attempt above the holder's ballot.
func TestTransferPromiseIsNotTakenForReplay(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for offset := time.Second; offset < 7*time.Second; offset += 40 * time.Millisecond {
			c := newCell(t)
			c.Block(from(c.a), to(c.Acceptors[2]))
			holder := c.holdSteadily()
			target, hidden, rival := c.addStandby(c.b, 0), c.AddServer("c"), c.AddPeer("rival")
			c.Block(from(hidden), to(c.a))
			rival.Ask(c.Acceptors[2], wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: holder.Token() + 5, Duration: time.Second})
			hidden.Acquire(volume, withRank(1))
			c.RunFor(100 * time.Millisecond)
			rival.Ask(c.Acceptors[2], wire.Entry{Kind: wire.KindRelease, Key: volume.Key, Counter: holder.Token() + 5})
			c.RunFor(offset)
			c.delayLinks(c.b, 45*time.Millisecond)
			c.requireTransfer(holder, "b", nil)
			c.RunUntilTrue("the target holds", time.Second, target.IsHeld)
		}
	})
}

// S3.
func TestCandidatesOfEqualRankTakeTurns(t *testing.T) {
	runOnCells(t, func(c *cell) {
		servers := []*testbed.Server{c.a, c.b, c.AddServer("c")}
		var claims []*testbed.Claim
		for _, server := range servers {
			claims = append(claims, server.Acquire(volume))
			c.RunFor(10 * time.Millisecond)
		}
		for turn := range 12 {
			c.RunFor(time.Second)
			index := slices.IndexFunc(claims, (*testbed.Claim).IsHeld)
			if index != turn%len(servers) {
				c.t.Fatalf("server %d holds in turn %d, expected the order of arrival", index, turn)
			}
			claims[index].Release()
			claims[index] = servers[index].Acquire(volume)
		}
	})
}

// S3.
func TestLastHolderGoesLastWhateverItsRank(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 5)
		proposes := c.Block(from(c.b), withKind(wire.KindPropose))
		holder.Release()
		c.a.Acquire(volume)
		c.RunFor(100 * time.Millisecond)
		proposes.Remove()
		c.RunUntilTrue("b holds", 100*time.Millisecond, standby.IsHeld)
	})
}

func TestWaiterThatTurnsSilentKeepsLaterTurnsApart(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		fourth := c.AddServer("fourth")
		fourth.Acquire(volume, func(claim *proposer.Claim) { claim.Rank = 2 })
		c.Capture(from(c.b), withKind(wire.KindHeartbeat)).WaitForMatch(2 * renewInterval)
		c.RunFor(10 * time.Millisecond)
		c.b.Stop()
		// b misses its heartbeat in the middle of its turn.
		c.RunFor(renewInterval + timing.MaxRoundTrip - timing.SecondWaiterDelay/2)
		promises := c.Capture(to(fourth), isPromise)
		c.holder.Release()
		c.RunUntilTrue("rank 1 holds", time.Second, c.second.IsHeld)
		if len(promises.Packets) > 0 {
			t.Fatalf("rank 2 got %d promises, expected none in the turn of rank 1", len(promises.Packets))
		}
	})
}

func TestTransferWaitsForLatePrepareOfTarget(t *testing.T) {
	runOnCells(t, func(c *cell) {
		active, _ := c.splitMembers()
		holder, other, late := c.holdSteadily(), c.addStandby(c.b, 0), c.AddServer("late")
		lost := c.Block(from(late), withKind(wire.KindPrepare), func(p testbed.Packet) bool { return !to(active[0])(p) })
		target := late.Acquire(volume)
		c.RunFor(10 * time.Millisecond)
		c.requireTransfer(holder, "late", nil)
		c.RunFor(10 * time.Millisecond)
		lost.Remove()
		c.RunUntilTrue("a standby holds", time.Second, func() bool { return target.IsHeld() || other.IsHeld() })
		if other.IsHeld() {
			c.t.Error("b holds, expected the target")
		}
	})
}
