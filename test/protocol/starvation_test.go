package protocol

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// shortRetryInterval is an Acquire timeout that ends before the second waiter's turn (S4).
const shortRetryInterval = timing.SecondWaiterDelay / 4

// dropPromisesToStandby keeps b live, but unable to win. It returns a function that starts a claim of b.
func (c *cell) dropPromisesToStandby() func() *testbed.Claim {
	c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
		return to(c.b)(packet) && (entry.Kind == wire.KindPromise || entry.Kind == wire.KindPrepared)
	})
	return func() *testbed.Claim { return c.b.Acquire(volume) }
}

// waitAgainstRival replaces rival after each shortRetryInterval, and returns an error if claim has no grant after timeout.
func (c *cell) waitAgainstRival(claim, rival *testbed.Claim, timeout time.Duration, acquireRival func() *testbed.Claim) error {
	for deadline := c.Now() + timeout; c.Now() < deadline; {
		c.RunFor(shortRetryInterval)
		if claim.IsHeld() {
			return nil
		}
		rival.Release()
		rival = acquireRival()
	}
	return errors.New("the claim was not granted before the timeout")
}

// Bug 300.
func TestRetryingFirstWaiterDoesNotStarveSecond(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		acquireRival := c.dropPromisesToStandby()
		rival := acquireRival()
		standby := c.AddServer("c").Acquire(volume, setStandbyRank)
		c.RunFor(renewInterval)
		holder.Release()
		if err := c.waitAgainstRival(standby, rival, timing.OtherWaitersDelay, acquireRival); err != nil {
			c.t.Fatal(err)
		}
	})
}

func TestRetryingWaiterDoesNotStarveTryOfLastHolder(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		acquireRival := c.dropPromisesToStandby()
		holder.Release()
		if err := c.pollAgainstRivals(c.Now()+grantTimeout, shortRetryInterval, setStandbyRank, acquireRival); err != nil {
			c.t.Fatal(err)
		}
	})
}

func TestRetryingWaiterDoesNotStarveTryForUnusedVolume(t *testing.T) {
	runOnCells(t, func(c *cell) {
		if err := c.pollAgainstRivals(c.Now()+grantTimeout, shortRetryInterval, setStandbyRank, c.dropPromisesToStandby()); err != nil {
			c.t.Fatal(err)
		}
	})
}

func TestRetryingStaleCopyDoesNotStarveDemotedSoleCopy(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, setSoleCopy, acquireStale := c.makeSoleCopy()
		restartAcceptors(c.Acceptors)
		c.waitForExpiry(holder)
		isDemoted := false
		c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
			if !from(c.a)(packet) {
				return false
			}
			isDemoted = isDemoted || (entry.Kind == wire.KindPrepare && entry.Flags.Has(wire.FlagDemoted))
			return !isDemoted && entry.Kind == wire.KindPropose
		})
		rival := acquireStale()
		soleCopy := c.a.Acquire(volume, setSoleCopy)
		c.RunUntilTrue("the sole copy's attempt fails", c.GetRestartWait()+grantTimeout, func() bool { return isDemoted })
		if err := c.waitAgainstRival(soleCopy, rival, time.Second, acquireStale); err != nil {
			c.t.Fatal(err)
		}
	})
}

func TestRetryingCopyWithoutPeerAnswerDoesNotStarveWorseRank(t *testing.T) {
	c := newCell(t)
	acquireRival := func() *testbed.Claim { return acquireAsReplica(c.b, newCopy).Claim }
	rival := acquireRival()
	c.RunFor(shortRetryInterval / 2)
	healthy := c.acquireWithPeerAnswer()
	failure := c.waitAgainstRival(healthy.Claim, rival, grantTimeout, acquireRival)
	c.RunUntilTrue("the healthy copy holds after the retries stop", grantTimeout, healthy.IsHeld)
	if failure != nil {
		t.Fatal(failure)
	}
}

// acquireWithPeerAnswer starts a claim of a with a standby's rank, whose AskPeer succeeds.
func (c *cell) acquireWithPeerAnswer() *replicaClaim {
	healthy := &replicaClaim{server: c.a}
	healthy.Claim = c.a.Acquire(volume, setStandbyRank, func(claim *proposer.Claim) {
		claim.Replica = &proposer.Replica{Candidate: newCopy, AskPeer: func(_ clock.Instant, question proposer.PeerQuestion) {
			healthy.questions = append(healthy.questions, question)
			healthy.answerQuestion(len(healthy.questions)-1, firstGeneration)
		}}
	})
	return healthy
}

// The rival's release completes between its claims, and its next attempt arrives before the distant copy's.
func TestCopyInheritsDemotionAfterCompletedRelease(t *testing.T) {
	const retryDelay = 10 * time.Millisecond
	runOnCells(t, func(c *cell) {
		c.delayLinks(c.a, 2*retryDelay)
		rival := acquireAsReplica(c.b, newCopy)
		c.waitForQuestions(rival, 1)
		healthy := c.acquireWithPeerAnswer()
		err := c.waitAgainstRival(healthy.Claim, rival.Claim, time.Second, func() *testbed.Claim {
			c.RunFor(retryDelay)
			return acquireAsReplica(c.b, newCopy).Claim
		})
		if err != nil {
			c.t.Fatal(err)
		}
	})
}

func TestVolumeIsFreedAfterInheritableDemotion(t *testing.T) {
	c := newCell(t)
	cancelled := acquireAsReplica(c.b, newCopy)
	c.waitForQuestions(cancelled, 1)
	cancelled.Release()
	c.RunFor(2 * leaseDuration)
	heartbeats := c.Capture(from(c.b), withKind(wire.KindHeartbeat))
	c.RunFor(leaseDuration)
	if count := countEntries(heartbeats, wire.KindHeartbeat); count != 0 {
		t.Fatalf("a server without claims sent %d heartbeats, expected 0", count)
	}
}

// Bug 360: the rival's timeout is between one and two round trips, so each of its claims is cancelled while it proposes.
func TestCancelledAttemptsDoNotStarveWorseRank(t *testing.T) {
	const oneWayDelay = shortRetryInterval / 3
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		third := c.AddServer("c")
		c.delayLinks(c.b, oneWayDelay)
		c.delayLinks(third, oneWayDelay)
		acquireRival := func() *testbed.Claim { return c.b.Acquire(volume) }
		rival := acquireRival()
		standby := third.Acquire(volume, setStandbyRank)
		c.RunFor(leaseDuration)
		c.Schedule(c.Now()+oneWayDelay, holder.Release)
		if err := c.waitAgainstRival(standby, rival, time.Second, acquireRival); err != nil {
			c.t.Fatal(err)
		}
	})
}

func TestRankSurvivesOneCancelledAttempt(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		acceptances := c.Block(to(c.b), withKind(wire.KindAccept))
		c.holder.Release()
		acceptances.WaitForMatch(time.Second)
		c.first.Release()
		c.first = c.b.Acquire(volume)
		acceptances.Remove()
		c.requireFirstWins()
	})
}

// The rival is that of bug 360, but the other candidate polls with tries (bug 294).
func TestCancelledAttemptsDoNotStarveTry(t *testing.T) {
	const oneWayDelay = shortRetryInterval / 3
	c := newCell(t)
	c.delayLinks(c.a, oneWayDelay)
	c.delayLinks(c.b, oneWayDelay)
	holder := c.AddServer("c").Hold(volume)
	rival := c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	try := c.a.Try(volume)
	c.Schedule(c.Now()+oneWayDelay, holder.Release)
	err := errors.New("no claim was granted within grantTimeout")
	for deadline := c.Now() + grantTimeout; err != nil && c.Now() < deadline; {
		c.RunFor(shortRetryInterval)
		if try.IsHeld() || rival.IsHeld() {
			err = nil
		} else if try.EndReason != 0 {
			try = c.a.StartTry(volume)
		}
		rival.Release()
		rival = c.b.Acquire(volume)
	}
	testenv.ExpectFailure(t, 294, err)
}
