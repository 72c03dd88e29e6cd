package protocol

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/proposer"
	"github.com/jinhae-cloud/volease/internal/testenv"
	"github.com/jinhae-cloud/volease/internal/timing"
	"github.com/jinhae-cloud/volease/internal/wire"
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
	c.RunUntilTrue("a candidate holds", c.GetRestartWait()+grantTimeout, func() bool { return expected.IsHeld() || rival.IsHeld() })
	if rival.Token() != 0 {
		c.t.Fatalf("wrong order: the rival with rank %d won, expected the candidate with rank %d", rival.Rank, expected.Rank)
	}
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

// Only the flag of an expiry outlasts the repetitions of a release.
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
		c.RunUntilTrue("a candidate holds", c.GetRestartWait()+grantTimeout, func() bool { return standby.IsHeld() || releaser.IsHeld() })
		var failure error
		if releaser.IsHeld() {
			failure = errors.New("the releaser has won again, expected the standby")
		}
		testenv.ExpectFailure(c.t, 246, failure)
	})
}
