package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

func TestProposeThatStalledAcrossCellRestartIsRefused(t *testing.T) {
	runOnCells(t, func(c *cell) {
		stalled := c.AddPeer("stalled")
		c.askAll(stalled, wire.Entry{Kind: wire.KindPrepare, Key: volume.Key, Counter: 9}, wire.KindPrepared)
		c.RestartCell()
		holder := c.a.Hold(volume)
		c.RunFor(renewInterval) // The member in reserve gets the ballot with the next heartbeat (R12).
		if holder.Token() >= 9 {
			c.t.Fatalf("token = %d; the trace needs one below 9", holder.Token())
		}
		c.askAll(stalled, wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 9, Duration: time.Second}, wire.KindBusy)
		c.requireProtected(holder)
	})
}

func TestShortRenewalDoesNotShortenRecord(t *testing.T) {
	runOnCells(t, func(c *cell) {
		peer := c.AddPeer("peer")
		for group, duration := range []time.Duration{leaseDuration, time.Second} {
			c.askAll(peer, wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Group: paxoslease.GroupID(group), Duration: duration}, wire.KindAccept)
		}
		c.RunFor(leaseDuration - time.Second)
		if rival := c.b.Try(volume); rival.Token() != 0 {
			c.t.Fatal("b won before the longer renewal expired")
		}
	})
}

func TestTokenRisesAcrossOwners(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		// After 30 s the acceptors have freed the record, and only their floor remains.
		for _, idleTime := range []time.Duration{time.Millisecond, 30 * time.Second} {
			c := newCell(t)
			first := c.a.Hold(volume)
			first.Release()
			c.RunFor(idleTime)
			if second := c.b.Hold(volume); second.Token() <= first.Token() {
				t.Errorf("after %s, token %d follows token %d", idleTime, second.Token(), first.Token())
			}
		}
	})
}

func TestPrepareRaisesNoPromise(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.askAll(c.AddPeer("high"), wire.Entry{Kind: wire.KindPrepare, Key: volume.Key, Counter: 2}, wire.KindPrepared)
		c.askAll(c.AddPeer("low"), wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 1, Duration: time.Second}, wire.KindAccept)
	})
}

func TestAcceptanceRaisesPromise(t *testing.T) {
	runOnCells(t, func(c *cell) {
		// With a tombstone, the store keeps the promise apart from the accepted ballot.
		c.askAll(c.AddPeer("earlier"), wire.Entry{Kind: wire.KindRelease, Key: volume.Key, Counter: 1}, wire.KindReleased)
		c.askAll(c.AddPeer("high"), wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 9, Duration: time.Second}, wire.KindAccept)
		c.RunFor(time.Second)
		c.askAll(c.AddPeer("low"), wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 9, Duration: time.Second}, wire.KindReject)
	})
}

func TestPrepareMeetsLiveRecordWithoutRaisingPromise(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.askAll(c.AddPeer("rival"), wire.Entry{Kind: wire.KindPrepare, Key: volume.Key, Counter: 99}, wire.KindPrepared)
		if promised := c.Acceptors[0].Inspect(volume).PromisedCounter; promised != holder.Token() {
			c.t.Errorf("promised counter = %d, expected the holder's %d", promised, holder.Token())
		}
	})
}

func TestProposeWaitsForMajorityOfPromises(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.Block(to(c.Acceptors[1]))
		c.Block(to(c.Acceptors[2]))
		promises, proposes := c.Capture(isPromise), c.Capture(withKind(wire.KindPropose))
		c.a.Acquire(volume)
		promises.WaitForMatch(time.Second)
		promises.Deliver()
		if c.RunFor(time.Second); len(proposes.Packets) > 0 {
			c.t.Error("a proposed after duplicated promises from one acceptor")
		}
	})
}

func TestSecondClaimLeavesLiveTermUntouched(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, waiting, try := c.a.Acquire(volume), c.a.Acquire(volume), c.a.StartTry(volume)
		c.RunFor(time.Second)
		waiting.Release()
		c.RunFor(time.Second)
		if waiting.EndReason != proposer.EndCancelled || try.EndReason != proposer.EndHeldElsewhere {
			c.t.Fatalf("the other claims ended with reasons %d and %d", waiting.EndReason, try.EndReason)
		}
		c.requireProtected(holder)
		c.RunFor(3 * leaseDuration)
		c.requireHeld(holder)
	})
}

func TestAcceptancesPastTheirDeadlineGrantNothing(t *testing.T) {
	runOnCells(t, func(c *cell) {
		acceptances := c.Block(to(c.a), withKind(wire.KindAccept))
		stalled := c.a.Acquire(volume)
		acceptances.WaitForMatch(time.Second)
		// The pause keeps the attempt from timing out, so a is still proposing when they arrive.
		c.a.Host().Pause(false)
		winner := c.b.Acquire(volume)
		c.RunUntilTrue("b holds", grantTimeout, winner.IsHeld)
		acceptances.Deliver()
		c.a.Host().Resume()
		if c.RunFor(leaseDuration); stalled.Token() != 0 {
			c.t.Fatalf("a reported a win at %s", stalled.GrantedAt)
		}
		c.requireHeld(winner)
	})
}

func TestAcceptancesOfGivenUpBallotAreIgnored(t *testing.T) {
	runOnCells(t, func(c *cell) {
		acceptances := c.Block(to(c.a), withKind(wire.KindAccept))
		first, second := c.a.Acquire(volume), c.a.Acquire(volume)
		acceptances.WaitForMatch(time.Second)
		proposes := c.Block(from(c.a), withKind(wire.KindPropose))
		first.Release()
		proposes.WaitForMatch(time.Second)
		// The first ballot is released, yet its acceptances would still support a term.
		if acceptances.Deliver(); second.Token() != 0 {
			c.t.Fatalf("a reported a win at %s", second.GrantedAt)
		}
	})
}

func TestProposerThatStopsReceivingDoesNotBlockRival(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.Block(from(c.a), withKind(wire.KindRelease))
		replies := c.Block(to(c.a), matchAfterFirst(isPromise))
		c.a.Acquire(volume)
		replies.WaitForMatch(time.Second)
		c.RunUntilTrue("a has a record", time.Second, func() bool { return c.Acceptors[0].Inspect(volume).Holder == "a" })
		c.RunUntilTrue("b holds", grantTimeout, c.b.Acquire(volume).IsHeld)
	})
}

// TestCancellationAtEveryStepLeavesNothingBehind cancels after each half message delay of an
// acquisition, up to the term's full duration, and of becoming a standby.
func TestCancellationAtEveryStepLeavesNothingBehind(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for _, isStandby := range []bool{false, true} {
			for step := range 30 {
				c := newCell(t)
				var holder *testbed.Claim
				if isStandby {
					holder = c.b.Hold(volume)
				}
				claim := c.a.Acquire(volume)
				c.RunFor(time.Duration(step) * testbed.Delay / 2)
				claim.Release()
				c.RunFor(10 * time.Millisecond)
				if isStandby {
					holder.Release()
				}
				c.RunUntilTrue("c holds", 10*time.Millisecond, c.AddServer("c").Acquire(volume).IsHeld)
				c.RunFor(time.Second)
				sent := c.Capture(from(c.a), withKind(wire.KindPrepare, wire.KindPropose, wire.KindRenew, wire.KindRenewGroup, wire.KindRelease, wire.KindConfirm))
				c.RunFor(2 * leaseDuration)
				if status := c.a.GetStatus(); len(sent.Packets) > 0 || status.HeldCount+status.WaitingCount > 0 || claim.EndReason == 0 {
					t.Errorf("step %d, isStandby %t: %d requests after the cancellation, status %+v", step, isStandby, len(sent.Packets), status)
				}
			}
		}
	})
}

// Delayed promises make the standby propose while another server holds.
func TestOutdatedPromisesCannotDisplaceHolder(t *testing.T) {
	runOnCells(t, func(c *cell) {
		earlier, standby := c.holdSteadily(), c.b.Acquire(volume)
		c.RunFor(time.Second)
		delayed := c.Block(to(c.b), isPromise)
		earlier.Release()
		c.RunFor(time.Millisecond)
		holder := c.AddServer("c").Hold(volume)
		c.RunFor(10 * time.Millisecond)
		proposes := c.Capture(from(c.b), withKind(wire.KindPropose))
		// The heartbeat's replies give b a counter above the holder's.
		c.RunFor(2 * renewInterval)
		delayed.Deliver()
		if c.RunFor(2 * leaseDuration); len(proposes.Packets) == 0 || standby.Token() != 0 {
			c.t.Errorf("b sent %d proposes and has token %d, expected some and 0", len(proposes.Packets), standby.Token())
		}
		c.requireHeld(holder)
	})
}

func TestFreedRecordKeepsItsPromise(t *testing.T) {
	runOnCells(t, func(c *cell) {
		propose := wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 9, Duration: time.Second}
		c.askAll(c.AddPeer("first"), propose, wire.KindAccept)
		c.RunFor(30 * time.Second)
		c.askAll(c.AddPeer("second"), propose, wire.KindReject)
	})
}
