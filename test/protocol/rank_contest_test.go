package protocol

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// contest is one volume. The standby with rank 1 has asked before the one with rank 0.
type contest struct {
	holder   *testbed.Claim
	standbys [2]*testbed.Claim // indexed by rank
	// isKept is set if a transfer has failed, so that the holder keeps the lease.
	isKept bool
}

func (c *contest) isDecided() bool {
	return c.isKept || c.standbys[0].IsHeld() || c.standbys[1].IsHeld()
}

// termEnding is a way to end the holder's term, with the rank that is to win then.
type termEnding struct {
	expectedRank int
	endTerm      func(*cell, *contest)
}

var termEndings = map[string]termEnding{
	"release": {0, func(_ *cell, contest *contest) { contest.holder.Release() }},
	"crash":   {0, func(c *cell, _ *contest) { c.a.Stop() }},
	"transfer": {1, func(c *cell, contest *contest) {
		c.a.Submit(func(now clock.Instant) {
			c.a.Engine.Transfer(now, &contest.holder.Claim, "third", func(_ clock.Instant, err error) { contest.isKept = err != nil })
		})
	}},
}

// checkContests ends the terms of volumeCount contests together, and returns an error if the expected rank loses one.
func (c *cell) checkContests(volumeCount int, lossShare float64, ending termEnding) error {
	third := c.AddServer("third")
	contests := make([]*contest, volumeCount)
	for index := range contests {
		contests[index] = &contest{holder: c.a.Acquire(testbed.MakeVolume(index))}
	}
	for rank, server := range slices.Backward([]*testbed.Server{c.b, third}) {
		c.RunFor(time.Second)
		for index, contest := range contests {
			contest.standbys[rank] = server.Acquire(testbed.MakeVolume(index), func(claim *proposer.Claim) { claim.Rank = uint8(rank) })
		}
	}
	c.impairLinks(lossShare, 5*time.Millisecond, 50*time.Millisecond)
	c.RunFor(leaseDuration)
	for _, contest := range contests {
		ending.endTerm(c, contest)
	}
	c.RunUntilTrue("all contests are decided", leaseDuration+grantTimeout, func() bool {
		return !slices.ContainsFunc(contests, func(contest *contest) bool { return !contest.isDecided() })
	})
	lost := slices.DeleteFunc(contests, func(contest *contest) bool { return !contest.standbys[1-ending.expectedRank].IsHeld() })
	if maxCount := 1 + volumeCount/2; len(lost) > maxCount {
		c.t.Errorf("rank %d lost %d contests, expected at most %d despite known bug 63", ending.expectedRank, len(lost), maxCount)
	}
	if len(lost) > 0 {
		return fmt.Errorf("rank %d lost %d of %d contests, expected none", ending.expectedRank, len(lost), volumeCount)
	}
	return nil
}

func TestRanksAndTransferTargetsAreFollowed(t *testing.T) {
	for name, ending := range termEndings {
		for volumeCount, lossShare := range map[int]float64{1: 0.1, 300: 0.01} {
			t.Run(fmt.Sprintf("%s of %d", name, volumeCount), func(t *testing.T) {
				runOnCells(t, func(c *cell) {
					if err := c.checkContests(volumeCount, lossShare, ending); err != nil {
						c.t.Error(err)
					}
				})
			})
		}
	}
}

func TestRanksAreFollowedInMassChangeUnderHeavyLoss(t *testing.T) {
	t.Parallel()
	var failures []error
	// About 3.5% of the cases fail. Further seeds run until one has, so that no change of the datagrams hides the bug.
	for seed := 0; seed < 20 || (seed < 200 && errors.Join(failures...) == nil); seed++ {
		for name, ending := range termEndings {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				failures = append(failures, newCell(t).checkContests(300, 0.1, ending))
			})
		}
	}
	testenv.ExpectFailure(t, 63, errors.Join(failures...))
}
