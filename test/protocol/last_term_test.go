package protocol

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// checkRankAfterHandover hands the volume from a to b, and restarts a majority after restartDelay, when b fails.
func (c *cell) checkRankAfterHandover(first *testbed.Claim, restartDelay time.Duration) error {
	c.t.Helper()
	second := c.b.Acquire(volume, setStandbyRank)
	c.RunFor(renewInterval)
	first.Release()
	return c.checkRankAfterRelease(second, restartDelay)
}

func (c *cell) checkRankAfterRelease(second *testbed.Claim, restartDelay time.Duration) error {
	c.t.Helper()
	earlierHolder := c.a.Acquire(volume)
	c.requireWinner(second, earlierHolder)
	rival := c.AddServer("c").Acquire(volume, setStandbyRank)
	c.RunFor(restartDelay)
	c.Block(involving(c.b))
	restartAcceptors(c.Acceptors[:2])
	return c.checkWinner(earlierHolder, rival)
}

// Bug 293.
func TestReleaserKeepsItsRankIfMajorityRestartsAfterHandover(t *testing.T) {
	for _, restartDelay := range []time.Duration{timing.ReviewInterval, 4 * time.Second} {
		t.Run(fmt.Sprint(restartDelay), func(t *testing.T) {
			runOnCells(t, func(c *cell) {
				if err := c.checkRankAfterHandover(c.holdSteadily(), restartDelay); err != nil {
					c.t.Fatal(err)
				}
			})
		})
	}
}

func TestReleaserKeepsItsRankIfMemberMissedRelease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		first := c.holdSteadily()
		c.Block(involving(c.Acceptors[2]))
		if err := c.checkRankAfterHandover(first, 4*time.Second); err != nil {
			c.t.Fatal(err)
		}
	})
}

// The prepare arrives after the successor's propose, so no acceptance follows it.
func TestReleaserKeepsItsRankIfItsPrepareFollowsHandover(t *testing.T) {
	runOnCells(t, func(c *cell) {
		first, second := c.holdSteadily(), c.b.Acquire(volume, setStandbyRank)
		c.delayLinks(c.a, 20*time.Millisecond)
		c.RunFor(renewInterval)
		first.Release()
		c.RunUntilTrue("b holds", time.Second, second.IsHeld)
		if err := c.checkRankAfterRelease(second, 4*time.Second); err != nil {
			c.t.Fatal(err)
		}
	})
}

// checkOrderAfterInterruptedHandover restarts the cell after all members have the release, and before the standby proposes.
func (c *cell) checkOrderAfterInterruptedHandover(hasFailed bool) error {
	c.t.Helper()
	holder := c.holdSteadily()
	standby := c.b.Acquire(volume, setStandbyRank)
	c.RunFor(renewInterval)
	partition := c.Block(involving(c.b))
	if hasFailed {
		holder.MarkFailed()
	}
	holder.Release()
	releaser := c.a.Acquire(volume)
	c.RunFor(timing.ReviewInterval)
	restartAcceptors(c.Acceptors)
	partition.Remove()
	return c.checkWinner(standby, releaser)
}

func TestFailedReleaserYieldsIfCellRestartsDuringHandover(t *testing.T) {
	runOnCells(t, func(c *cell) {
		if err := c.checkOrderAfterInterruptedHandover(true); err != nil {
			c.t.Fatal(err)
		}
	})
}

func TestReleaserYieldsIfCellRestartsDuringHandover(t *testing.T) {
	runOnCells(t, func(c *cell) {
		if err := c.checkOrderAfterInterruptedHandover(false); err != nil {
			c.t.Fatal(err)
		}
	})
}

// pollAgainstRivals repeats a try of a every 200 ms, and returns an error if it has no grant at deadline. Each element
// of acquireFunctions starts a rival's claim. After each retryInterval, the next rival cancels its claim and starts another.
func (c *cell) pollAgainstRivals(deadline, retryInterval time.Duration, configure func(*proposer.Claim), acquireFunctions ...func() *testbed.Claim) error {
	var rivals []*testbed.Claim
	for _, acquire := range acquireFunctions {
		rivals = append(rivals, acquire())
	}
	for index, retryAt := 0, c.Now()+retryInterval; c.Now() < deadline; {
		c.RunFor(200 * time.Millisecond)
		try := c.a.Acquire(volume, configure, func(claim *proposer.Claim) { claim.Try = true })
		c.RunUntilTrue("the try is decided", grantTimeout, func() bool { return try.IsHeld() || try.EndReason != 0 })
		if try.IsHeld() {
			return nil
		}
		if c.Now() >= retryAt {
			rivals[index].Release()
			rivals[index] = acquireFunctions[index]()
			index, retryAt = (index+1)%len(rivals), c.Now()+retryInterval
		}
	}
	return errors.New("no try was granted before the deadline")
}

// Bug 292. The standbys are live, but cannot win.
func TestTryOfLastHolderWinsAgainstRetryingStandbys(t *testing.T) {
	for name, test := range map[string]struct {
		standbyCount             int
		isRestarted, isAbandoned bool
	}{"expiry": {1, false, true}, "release": {1, false, false}, "restart": {1, true, false}, "release, two standbys": {2, false, false}, "restart, two standbys": {2, true, false}} {
		t.Run(name, func(t *testing.T) {
			runOnCells(t, func(c *cell) {
				holder := c.holdSteadily()
				c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
					return !to(c.a)(packet) && (entry.Kind == wire.KindPromise || entry.Kind == wire.KindPrepared)
				})
				var acquireFunctions []func() *testbed.Claim
				for index := range test.standbyCount {
					standby := c.AddServer(fmt.Sprint("standby", index))
					acquireFunctions = append(acquireFunctions, func() *testbed.Claim {
						return standby.Acquire(volume, func(claim *proposer.Claim) { claim.Rank = uint8(index) })
					})
				}
				deadline := c.Now() + grantTimeout
				switch {
				case test.isRestarted:
					restartAcceptors(c.Acceptors)
					deadline += c.GetRestartWait()
					c.waitForExpiry(holder)
				case test.isAbandoned:
					holder.Abandon()
					c.waitForExpiry(holder)
					deadline = c.Now() + grantTimeout
				default:
					holder.MarkFailed()
					holder.Release()
				}
				c.Block(involving(c.Acceptors[2]), involving(c.a))
				if err := c.pollAgainstRivals(deadline, time.Second, setStandbyRank, acquireFunctions...); err != nil {
					c.t.Fatal(err)
				}
			})
		})
	}
}

// makeSoleCopy lets a advance its generation. The claims of acquireStale get no answer from their peer.
func (c *cell) makeSoleCopy() (holder *testbed.Claim, setSoleCopy func(*proposer.Claim), acquireStale func() *testbed.Claim) {
	c.t.Helper()
	current := c.holdNewVolume()
	stale := paxoslease.Candidate{Generation: current.Replica.Generation}
	c.advanceGeneration(current)
	setSoleCopy = func(claim *proposer.Claim) {
		claim.Replica = &proposer.Replica{Candidate: paxoslease.Candidate{Generation: current.Replica.Generation, IsSoleCopy: true}}
	}
	return current.Claim, setSoleCopy, func() *testbed.Claim { return acquireAsReplica(c.b, stale).Claim }
}

// Bug 294.
func TestSoleCopyPrecedesStaleCopyAfterCellRestart(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, setSoleCopy, acquireStale := c.makeSoleCopy()
		restartAcceptors(c.Acceptors)
		votingAt := c.Now() + c.GetRestartWait()
		c.waitForExpiry(holder)
		acquireStale()
		c.RunUntilTrue("the sole copy holds", votingAt+timing.ReviewInterval-c.Now(), c.a.Acquire(volume, setSoleCopy, setStandbyRank).IsHeld)
	})
}

func TestTryOfSoleCopyWinsAgainstStaleCopyAfterCellRestart(t *testing.T) {
	runOnCells(t, func(c *cell) {
		_, setSoleCopy, acquireStale := c.makeSoleCopy()
		c.RestartCell()
		testenv.ExpectFailure(c.t, 294, c.pollAgainstRivals(c.Now()+grantTimeout, time.Second, setSoleCopy, acquireStale))
	})
}
