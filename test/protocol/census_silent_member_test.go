package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func (c *cell) requireVerifiedVacancies(members []*testbed.Acceptor, expectedCount int) {
	c.t.Helper()
	for _, member := range members {
		verifiedCount := 0
		rows, _ := member.Engine.AppendCensusPage(member.Host().Now(), 0, nil)
		for _, row := range rows {
			verifiedCount += row.VerifiedVacantCount
		}
		if verifiedCount != expectedCount {
			c.t.Fatalf("acceptor %d counts %d verified vacancies, expected %d", slices.Index(c.Acceptors, member), verifiedCount, expectedCount)
		}
	}
}

func TestVacancyOfBareMajorityIsVerifiedWhileMemberIsDown(t *testing.T) {
	t.Parallel()
	for _, isCheckedBeforeStop := range []bool{false, true} {
		c, _ := newMonitoredCell(t)
		c.failTermWithout(0, c.Acceptors[:2]...)
		c.a.Stop()
		if isCheckedBeforeStop {
			c.runExpiryChecks(c.Acceptors, leaseDuration)
		}
		c.Acceptors[4].Stop()
		c.runExpiryChecks(c.Acceptors[:4], longPartition)
		c.requireVerifiedVacancies(c.Acceptors[2:4], 1)
	}
}

// The tombstones have expired before the first check.
func TestMissedReleaseIsNotVerifiedWhileMemberIsDown(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	holder := c.holdSteadily()
	c.Block(involving(c.Acceptors[0]))
	c.Block(involving(c.Acceptors[1]))
	holder.Release()
	c.runExpiryChecks(c.Acceptors[:2], longPartition)
	c.requireExpirations(c.Acceptors[:2], 1, 1)
	c.requireVerifiedVacancies(c.Acceptors, 0)
	c.Acceptors[4].Stop()
	c.runExpiryChecks(c.Acceptors[:4], leaseDuration)
	c.requireExpirations(c.Acceptors[:4], 0, 0)
}

func TestVacancyOfBareMajoritySurvivesReleaseWithSamePrefix(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.Block(involving(c.a), involving(c.Acceptors[0]))
	c.Block(involving(c.a), involving(c.Acceptors[1]))
	release := wire.Entry{Kind: wire.KindRelease, Key: volume.Key, Counter: c.holdSteadily().Token() + 1}
	release.Key[len(release.Key)-1]++
	c.a.Stop()
	c.askAll(c.AddPeer("other"), release, wire.KindReleased)
	c.Acceptors[4].Stop()
	c.runExpiryChecks(c.Acceptors[:4], longPartition)
	var err error
	if _, vacantCount := countExpirations(c.Acceptors[2]); vacantCount != 1 {
		err = fmt.Errorf("acceptor 2 counts %d vacant volumes, expected 1", vacantCount)
	}
	testenv.ExpectFailure(t, 261, err)
}

// Acceptors 2 and 3 acknowledge the release, and lose their release bounds in a restart.
func TestMissedReleaseIsNotCountedAfterRestartOfOtherMembers(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	holder := c.holdSteadily()
	c.Block(involving(c.Acceptors[0]))
	c.Block(involving(c.Acceptors[1]))
	holder.Release()
	c.RunFor(leaseDuration / 10)
	c.a.Stop()
	for _, member := range c.Acceptors[2:4] {
		member.Restart()
		c.copyExpiryLog(member) // A node reports wire.EvidenceComplete only after its copy.
	}
	c.runExpiryChecks(c.Acceptors[:2], longPartition)
	c.requireExpirations(c.Acceptors[:2], 1, 1)
	c.Acceptors[4].Stop()
	c.runExpiryChecks(c.Acceptors[:4], leaseDuration)
	c.requireExpirations(c.Acceptors[:4], 0, 0)
}

// Acceptors 0 and 1 miss the term, and copy the release of another volume's later term.
func TestVacancyOfBareMajorityIsVerifiedAfterRestartOfOtherMembers(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.Block(involving(c.a), involving(c.Acceptors[0]))
	c.Block(involving(c.a), involving(c.Acceptors[1]))
	c.holdSteadily()
	c.b.Hold(testbed.MakeVolume(7)).Release()
	c.RunFor(leaseDuration)
	for _, member := range c.Acceptors[:2] {
		member.Restart()
		c.copyExpiryLog(member)
	}
	c.a.Stop()
	c.Acceptors[4].Stop()
	c.runExpiryChecks(c.Acceptors[:4], longPartition)
	c.requireVerifiedVacancies(c.Acceptors[2:4], 1)
}

// Acceptors 2 to 4 log volume 0, and all acceptors log volume 1.
func TestOnlyVacancyWithoutAnsweringMajorityIsTied(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.failTermWithout(1)
	c.failTermWithout(0, c.Acceptors[:2]...)
	c.a.Stop()
	for _, expectedCounts := range [][]int{{0, 0, 0, 0, 0}, {0, 0, 1, 1}, {0, 0, 0, 0, 0}} {
		members := c.Acceptors[:len(expectedCounts)]
		c.runExpiryChecks(members, leaseDuration)
		tiedCounts := make([]int, len(members))
		for index, member := range members {
			rows, _ := member.Engine.AppendCensusPage(member.Host().Now(), 0, nil)
			for _, row := range rows {
				tiedCounts[index] += row.TiedVacantCount
			}
		}
		if !slices.Equal(tiedCounts, expectedCounts) {
			t.Fatalf("the members count %v tied vacancies, expected %v", tiedCounts, expectedCounts)
		}
	}
}

// Acceptor 4 misses the term, and acceptors 0 and 1 miss its last renewals.
func TestExpiryCountsWhileOnlyMinorityHasLiveRecord(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.Block(involving(c.a), involving(c.Acceptors[4]))
	c.holdSteadily()
	c.Block(involving(c.a), involving(c.Acceptors[0]))
	c.Block(involving(c.a), involving(c.Acceptors[1]))
	c.RunFor(2 * renewInterval)
	c.a.Stop()
	c.RunUntilTrue("acceptor 1 has logged the expiry", leaseDuration, func() bool {
		expiredCount, _ := countExpirations(c.Acceptors[1])
		return expiredCount == 1
	})
	c.runExpiryChecks(c.Acceptors, 2*time.Second)
	c.requireExpirations(c.Acceptors[2:], 0, 0)
	c.requireExpirations(c.Acceptors[:2], 1, 1)
}

// Acceptors 2 to 4 acknowledge the release and restart together, so no source of their copies has a release bound.
func TestMissedReleaseIsNotCountedAfterRestartOfMajority(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	holder := c.holdSteadily()
	c.Block(involving(c.Acceptors[0]))
	c.Block(involving(c.Acceptors[1]))
	holder.Release()
	c.RunFor(leaseDuration / 10)
	c.a.Stop()
	for _, member := range c.Acceptors[2:] {
		member.Restart()
	}
	for _, member := range c.Acceptors[2:] {
		c.copyExpiryLog(member)
	}
	c.runExpiryChecks(c.Acceptors[:2], longPartition)
	c.requireExpirations(c.Acceptors[:2], 1, 1)
	c.Acceptors[4].Stop()
	c.runExpiryChecks(c.Acceptors[:4], leaseDuration)
	var err error
	if _, vacantCount := countExpirations(c.Acceptors[0]); vacantCount != 0 {
		err = fmt.Errorf("acceptor 0 counts %d vacant volumes, expected 0", vacantCount)
	}
	testenv.ExpectFailure(t, 309, err)
}
