package protocol

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// setUnsharedMinToken gives claim a token that raises no other volume's counter.
func setUnsharedMinToken(claim *proposer.Claim) { claim.MinToken = 5_000_000_000_000_000 }

func setStandbyRank(claim *proposer.Claim) { claim.Rank = 1 }

func (c *cell) waitForExpiry(holder *testbed.Claim) {
	c.t.Helper()
	c.RunUntilTrue("the term expires", 2*leaseDuration, func() bool { return holder.EndReason == proposer.EndExpired })
}

// requireWinner checks that expected, and not rival, gets the next term.
func (c *cell) requireWinner(expected, rival *testbed.Claim) {
	c.t.Helper()
	if err := c.checkWinner(expected, rival); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cell) checkWinner(expected, rival *testbed.Claim) error {
	c.t.Helper()
	c.RunUntilTrue("a candidate holds", c.GetRestartWait()+grantTimeout, func() bool { return expected.IsHeld() || rival.IsHeld() })
	if rival.Token() != 0 {
		return fmt.Errorf("wrong order: the rival with rank %d won, expected the candidate with rank %d", rival.Rank, expected.Rank)
	}
	return nil
}

func restartAcceptors(acceptors []*testbed.Acceptor) {
	for _, acceptor := range acceptors {
		acceptor.Restart()
	}
}

// Bug 245.
func TestReleaseAfterCellRestartKeepsUnsharedTokenOrder(t *testing.T) {
	for name, isExpired := range map[string]bool{"expired": true, "released": false} {
		t.Run(name, func(t *testing.T) {
			runOnCells(t, func(c *cell) {
				first := c.a.Hold(volume, setUnsharedMinToken)
				second := c.b.Acquire(volume, setStandbyRank)
				c.RunFor(leaseDuration)
				restartAcceptors(c.Acceptors)
				if isExpired {
					c.waitForExpiry(first)
				} else {
					first.Release()
				}
				c.RunUntilTrue("the standby holds", c.GetRestartWait()+grantTimeout, second.IsHeld)
				if second.Token() <= first.Token() {
					c.t.Fatalf("token %d follows token %d", second.Token(), first.Token())
				}
				third := c.a.Acquire(volume)
				c.delayLinks(c.a, 20*time.Millisecond)
				c.RunFor(time.Second)
				second.Release()
				c.requireWinner(third, c.b.Acquire(volume, setStandbyRank))
			})
		})
	}
}

func TestLateReleaseOfHigherTokenKeepsCurrentTerm(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runOnCells(t, func(c *cell) {
				first := c.a.Hold(volume, setUnsharedMinToken)
				c.RunFor(leaseDuration)
				partition := c.Block(involving(c.a))
				c.RestartCell()
				missedProposes := c.Block(from(c.b), to(c.Acceptors[2]))
				second := c.b.Hold(volume)
				c.RunFor(delay)
				releases := c.Capture(from(c.a), withKind(wire.KindRelease))
				partition.Remove()
				releases.WaitForMatch(leaseDuration)
				releases.Remove()
				releases.Deliver()
				missedProposes.Remove()
				c.RunFor(leaseDuration)
				if second.Token() >= first.Token() {
					c.t.Fatalf("the current token is %d, expected one below the released token %d", second.Token(), first.Token())
				}
				// The term now depends on the member that had the release before the propose.
				c.Block(involving(c.Acceptors[0]))
				c.RunFor(3 * leaseDuration)
				c.requireHeld(second)
			})
		})
	}
}

// Bug 246.
func TestLastHolderYieldsToStandbyAfterMajorityRestart(t *testing.T) {
	for name, test := range map[string]struct {
		isAbandoned          bool
		outage, acquireDelay time.Duration
	}{
		"abandoned":               {isAbandoned: true},
		"abandoned, late acquire": {isAbandoned: true, outage: 3 * leaseDuration, acquireDelay: 2 * leaseDuration},
		"expired":                 {outage: time.Second},
		"expired, long outage":    {outage: 6 * leaseDuration},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCells(t, func(c *cell) {
				holder := c.holdSteadily()
				standby := c.b.Acquire(volume, setStandbyRank)
				c.RunFor(renewInterval)
				if test.isAbandoned {
					holder.Abandon()
				}
				outages := []*testbed.Rule{c.Block(involving(c.Acceptors[0])), c.Block(involving(c.Acceptors[1]))}
				c.waitForExpiry(holder)
				c.RunFor(test.acquireDelay)
				lastHolder := c.a.Acquire(volume)
				c.RunFor(test.outage - test.acquireDelay)
				restartAcceptors(c.Acceptors[:2])
				for _, outage := range outages {
					outage.Remove()
				}
				c.requireWinner(standby, lastHolder)
			})
		})
	}
}

func TestSoleLastHolderWinsAtEndOfRestartWait(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		restartAcceptors(c.Acceptors)
		votingAt := c.Now() + c.GetRestartWait()
		c.waitForExpiry(holder)
		c.RunUntilTrue("the last holder holds", votingAt-c.Now()+timing.ReviewInterval, c.a.Acquire(volume).IsHeld)
	})
}

func TestEarlierHolderKeepsItsRankAfterAnotherTerm(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running cell": false, "restarted cell": true} {
		t.Run(name, func(t *testing.T) {
			runOnCells(t, func(c *cell) {
				first := c.holdSteadily()
				second := c.b.Acquire(volume, setStandbyRank)
				first.Abandon()
				c.waitForExpiry(first)
				earlierHolder := c.a.Acquire(volume)
				c.requireWinner(second, earlierHolder)
				rival := c.AddServer("c").Acquire(volume, setStandbyRank)
				c.RunFor(2 * leaseDuration)
				c.Block(involving(c.b))
				if isRestarted {
					restartAcceptors(c.Acceptors)
				}
				c.requireWinner(earlierHolder, rival)
			})
		})
	}
}

// No member reports the successor to a server without a claim, so it must forget its term by itself.
func TestEarlierHolderWithoutClaimKeepsItsRank(t *testing.T) {
	runOnCells(t, func(c *cell) {
		first := c.holdSteadily()
		second := c.b.Acquire(volume, setStandbyRank)
		first.Abandon()
		c.waitForExpiry(first)
		c.RunUntilTrue("the standby holds", grantTimeout, second.IsHeld)
		c.RunFor(2 * leaseDuration)
		c.Block(involving(c.b))
		restartAcceptors(c.Acceptors)
		rival := c.AddServer("c").Acquire(volume, setStandbyRank)
		c.requireWinner(c.a.Acquire(volume), rival)
	})
}

// The outage outlasts the repetitions of the release.
func TestFailedReleaserYieldsAfterLongOutageOfCell(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.b.Acquire(volume, setStandbyRank)
		c.RunFor(renewInterval)
		outages := []*testbed.Rule{c.Block(involving(c.a)), c.Block(involving(c.b))}
		holder.MarkFailed()
		holder.Release()
		releaser := c.a.Acquire(volume)
		c.RunFor(6 * leaseDuration)
		restartAcceptors(c.Acceptors)
		for _, outage := range outages {
			outage.Remove()
		}
		c.requireWinner(standby, releaser)
	})
}

func TestLastHolderYieldsAtMemberThatMissedItsTerm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		earlier := c.b.Hold(volume)
		holder := c.a.Acquire(volume)
		c.RunFor(leaseDuration)
		outage := c.Block(involving(c.Acceptors[0]))
		earlier.Release()
		c.RunUntilTrue("a holds", time.Second, holder.IsHeld)
		standby := c.b.Acquire(volume, setStandbyRank)
		holder.Abandon()
		c.Block(involving(c.Acceptors[1]))
		c.waitForExpiry(holder)
		lastHolder := c.a.Acquire(volume)
		// The member then gets the repeated release of the earlier term.
		c.Acceptors[0].Restart()
		outage.Remove()
		c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
			return from(c.a)(packet) && entry.Kind == wire.KindRelease
		})
		c.requireWinner(standby, lastHolder)
	})
}

// abandonBeforeMajorityRestart runs until the term of a has expired, and returns the end of the restart wait.
func (c *cell) abandonBeforeMajorityRestart() (standby *testbed.Claim, votingAt time.Duration) {
	c.t.Helper()
	holder := c.holdSteadily()
	standby = c.b.Acquire(volume, setStandbyRank)
	holder.Abandon()
	outage := c.Block(func(packet testbed.Packet) bool { return !involving(c.Acceptors[2])(packet) })
	c.waitForExpiry(holder)
	restartAcceptors(c.Acceptors[:2])
	outage.Remove()
	return standby, c.Now() + c.GetRestartWait()
}

// stripPromises keeps server live, but lets it use no turn, like one that a mass takeover delays.
func (c *cell) stripPromises(server *testbed.Server) {
	c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
		return to(server)(packet) && (entry.Kind == wire.KindPromise || entry.Kind == wire.KindPrepared)
	})
}

func TestLastHolderYieldsToSlowStandbyAfterRestartWait(t *testing.T) {
	runOnCells(t, func(c *cell) {
		standby, votingAt := c.abandonBeforeMajorityRestart()
		lastHolder := c.a.Acquire(volume)
		c.RunFor(votingAt - c.Now() - timing.ReviewInterval)
		c.stripPromises(c.b)
		c.RunFor(2 * time.Second)
		if lastHolder.Token() != 0 || standby.Token() != 0 {
			c.t.Fatalf("wrong order: the last holder has token %d and the standby %d, expected no grant", lastHolder.Token(), standby.Token())
		}
		// P4 holds if the standby never proposes.
		c.RunUntilTrue("the last holder holds", votingAt+timing.MaxBacklogWait+timing.ReviewInterval-c.Now(), lastHolder.IsHeld)
	})
}

// delayStandbyAfterRestartWait runs until a candidate holds. The standby's datagrams reach the restarted members after delay.
func (c *cell) delayStandbyAfterRestartWait(delay time.Duration) error {
	c.t.Helper()
	standby, votingAt := c.abandonBeforeMajorityRestart()
	lastHolder := c.a.Acquire(volume)
	c.RunFor(votingAt - c.Now() - timing.ReviewInterval)
	delayed := c.Block(from(c.b), func(packet testbed.Packet) bool { return !to(c.Acceptors[2])(packet) })
	c.RunFor(timing.ReviewInterval + delay)
	delayed.Remove()
	delayed.Deliver()
	c.RunUntilTrue("a candidate holds", grantTimeout-delay, func() bool { return standby.IsHeld() || lastHolder.IsHeld() })
	if lastHolder.IsHeld() {
		return errors.New("wrong order: the last holder has won again, expected the standby")
	}
	return nil
}

func TestStandbyKeepsAttemptWhileRestartedMembersAreSlow(t *testing.T) {
	runOnCells(t, func(c *cell) {
		if err := c.delayStandbyAfterRestartWait(550 * time.Millisecond); err != nil {
			c.t.Fatal(err)
		}
	})
}

// A standby that looks silent, or gives an attempt up, loses its position in the order.
func TestLastHolderYieldsWhileRestartedMembersStall(t *testing.T) {
	runOnCells(t, func(c *cell) { testenv.ExpectFailure(c.t, 246, c.delayStandbyAfterRestartWait(1500*time.Millisecond)) })
}

// Acceptor 0 has no record of the term, and acceptor 1 does not know the standby.
func TestLastHolderYieldsAfterPartialPartitions(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		holderPartition := c.Block(involving(c.a), involving(c.Acceptors[0]))
		c.Block(involving(c.b), involving(c.Acceptors[1]))
		standby := c.b.Acquire(volume, setStandbyRank)
		c.RunFor(2 * leaseDuration)
		holder.Abandon()
		c.waitForExpiry(holder)
		holderPartition.Remove()
		c.delayLinks(c.b, time.Millisecond)
		testenv.ExpectFailure(c.t, 1260, c.checkWinner(standby, c.a.Acquire(volume)))
	})
}

// P4: the last holder needs the only member that has accepted the standby's ballot.
func TestLastHolderWinsAfterRestartWaitIfStandbyHasMinority(t *testing.T) {
	runOnCells(t, func(c *cell) {
		_, votingAt := c.abandonBeforeMajorityRestart()
		c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
			return from(c.b)(packet) && !to(c.Acceptors[2])(packet) && entry.Kind == wire.KindPropose
		})
		c.Block(from(c.a), to(c.Acceptors[0]))
		c.RunUntilTrue("the last holder holds", votingAt+grantTimeout-c.Now(), c.a.Acquire(volume).IsHeld)
	})
}

func TestLastHolderDoesNotWaitForStandbyThatFailsInRestartWait(t *testing.T) {
	runOnCells(t, func(c *cell) {
		_, votingAt := c.abandonBeforeMajorityRestart()
		lastHolder := c.a.Acquire(volume)
		c.RunFor(votingAt - c.Now() - timing.ReviewInterval)
		c.b.Stop()
		c.RunUntilTrue("the last holder holds", time.Second, lastHolder.IsHeld)
	})
}

func TestTryOfLastHolderYieldsAfterMajorityRestart(t *testing.T) {
	runOnCells(t, func(c *cell) {
		_, votingAt := c.abandonBeforeMajorityRestart()
		c.stripPromises(c.b)
		c.RunFor(votingAt - c.Now() + time.Second)
		c.requireHeld(c.a.Try(volume))
		if delay := c.Now() - votingAt; delay < timing.MaxBacklogWait {
			c.t.Fatalf("wrong order: the try won %s after the restart wait, expected at least %s", delay, timing.MaxBacklogWait)
		}
	})
}

func TestPrepareOfLastHolderKeepsUnsharedTokenOrder(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.a.Hold(volume, setUnsharedMinToken)
		c.RunFor(leaseDuration)
		holder.Abandon()
		c.waitForExpiry(holder)
		restartAcceptors(c.Acceptors)
		standby := c.b.Acquire(volume, setStandbyRank)
		c.requireWinner(standby, c.a.Acquire(volume))
		if standby.Token() <= holder.Token() {
			c.t.Fatalf("token %d follows token %d", standby.Token(), holder.Token())
		}
	})
}
