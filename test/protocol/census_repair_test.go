package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// startRepair exports the logs of the other members, as a node does. finishRepair imports them into target.
func (c *cell) startRepair(target *testbed.Acceptor) (finishRepair func()) {
	sources := slices.DeleteFunc(slices.Clone(c.Map.Cells[0].Members), func(id placement.MemberID) bool { return c.findMember(id) == target })
	target.Engine.BeginVacancyImport()
	tally := acceptor.NewRepairTally(map[placement.CellID][]placement.MemberID{0: sources})
	c.exportVacancies(sources, tally)
	return func() {
		for _, batch := range tally.SelectBatches() {
			target.Engine.RepairVacancies(target.Host().Now(), batch)
		}
		target.Engine.EndVacancyImport()
	}
}

// runRepairPasses lets each member make passCount repair passes, and returns the number of downloads.
func (c *cell) runRepairPasses(passCount int) (downloadCount int) {
	schedules := make([]acceptor.RepairSchedule, len(c.Acceptors))
	for range passCount {
		c.runExpiryChecks(c.Acceptors, 10*time.Second)
		var digests []wire.ExpiryDigest
		for _, member := range c.Acceptors {
			digests = append(digests, member.Engine.GetExpiryDigest(0))
		}
		for index, member := range c.Acceptors {
			if _, isDue := schedules[index].ObserveDigests(digests[index], acceptor.NewCellDigests(digests, len(digests))); isDue {
				c.startRepair(member)()
				downloadCount++
			}
		}
	}
	return downloadCount
}

// failTermWithout lets a acquire the volume volumeIndex and fail, while members are partitioned.
func (c *cell) failTermWithout(volumeIndex int, members ...*testbed.Acceptor) {
	for _, member := range members {
		defer c.Block(involving(member)).Remove()
	}
	holder := c.a.Hold(testbed.MakeVolume(volumeIndex))
	holder.MarkFailed()
	c.RunFor(leaseDuration)
	holder.Release()
	c.RunFor(time.Second)
}

func TestRepairCompletesLogsWhenEveryMemberMissedTerms(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	for index, member := range c.Acceptors {
		c.failTermWithout(index, member, c.Acceptors[(index+1)%5])
		c.runExpiryChecks(c.Acceptors, leaseDuration)
	}
	c.requireExpirations(c.Acceptors, 3, 3)
	if downloadCount := c.runRepairPasses(20); downloadCount != 5 {
		t.Errorf("downloadCount = %d, expected 5", downloadCount)
	}
	c.requireExpirations(c.Acceptors, 5, 5)
}

func TestRepairReplacesVacancyOfEarlierTerm(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.failTermWithout(0)
	c.failTermWithout(0, c.Acceptors[0])
	c.runRepairPasses(3)
	c.requireExpirations(c.Acceptors, 2, 1)
}

func TestRepairOmitsEntriesOfMinority(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	holder := c.holdSteadily()
	c.Block(involving(c.Acceptors[0]))
	c.Block(involving(c.Acceptors[1]))
	holder.Release()
	c.RunFor(longPartition)
	c.requireExpirations(c.Acceptors[:2], 1, 1)
	c.startRepair(c.Acceptors[2])()
	c.requireExpirations(c.Acceptors[2:], 0, 0)
}

// Two members miss the release, so an import would give the vacancy a majority.
func TestRepairOmitsVolumeReleasedDuringOverlappingImports(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.failTermWithout(0, c.Acceptors[2])
	finishFirst, finishSecond := c.startRepair(c.Acceptors[2]), c.startRepair(c.Acceptors[2])
	c.Block(involving(c.Acceptors[0]))
	c.Block(involving(c.Acceptors[1]))
	c.b.Hold(testbed.MakeVolume(0)).Release()
	c.RunFor(time.Second)
	finishFirst()
	finishSecond()
	c.requireExpirations(c.Acceptors[2:3], 0, 0)
}

func TestPersistentDifferenceIsRepairedWithBackoff(t *testing.T) {
	t.Parallel()
	var persistent, changing acceptor.RepairSchedule
	var duePasses []uint64
	for pass := range uint64(300) {
		digests := acceptor.NewCellDigests(slices.Repeat([]wire.ExpiryDigest{{Vacancies: pass + 1}}, 3), 5)
		if _, isDue := persistent.ObserveDigests(wire.ExpiryDigest{Vacancies: pass}, digests); isDue {
			duePasses = append(duePasses, pass)
		}
		if _, isDue := changing.ObserveDigests(wire.ExpiryDigest{}, digests); isDue {
			t.Fatalf("a repair is due in pass %d, expected none while the difference changes", pass)
		}
	}
	if expected := []uint64{1, 8, 64}; !slices.Equal(duePasses, expected) {
		t.Errorf("duePasses = %v, expected %v", duePasses, expected)
	}
}

// Each volume has a primary again before a repair.
func TestMissedExpirationsWithSuccessorAreAllCounted(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	for index, member := range c.Acceptors[:3] {
		c.failTermWithout(index, member)
		c.b.Hold(testbed.MakeVolume(index))
		c.runRepairPasses(3)
	}
	var expiredCounts []int
	for _, member := range c.Acceptors {
		expiredCount, _ := countExpirations(member)
		expiredCounts = append(expiredCounts, expiredCount)
	}
	slices.Sort(expiredCounts)
	var err error
	if expiredCounts[2] != 3 {
		err = fmt.Errorf("the members count %v expirations, expected 3 at a majority", expiredCounts)
	}
	testenv.ExpectFailure(t, 225, err)
}

// TestVacancyOfBareMajoritySurvivesRestart has a check before the restart.
func TestVacancyOfBareMajoritySurvivesRestartBeforeFirstCheck(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.failTermWithout(0, c.Acceptors[:2]...)
	c.a.Stop()
	c.Acceptors[4].Restart()
	c.runExpiryChecks(c.Acceptors[:4], leaseDuration)
	c.copyExpiryLog(c.Acceptors[4])
	c.runRepairPasses(3)
	c.requireExpirations(c.Acceptors, 1, 1)
}
