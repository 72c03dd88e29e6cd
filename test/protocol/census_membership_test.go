package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// newMonitoredCell returns a cell of five whose acceptors log expirations, and its members.
func newMonitoredCell(t *testing.T) (*cell, []placement.MemberID) {
	t.Helper()
	c := newCellOfFive(t)
	c.ExpiryRetention = time.Hour
	c.RestartCell()
	return c, c.Map.Cells[0].Members
}

// replaceMembers passes through the joint configuration.
func (c *cell) replaceMembers(members []placement.MemberID) {
	c.changeMembers(c.Map.Cells[0].Members, members)
	c.RunFor(time.Second)
	c.changeMembers(members, nil)
	c.RunFor(time.Second)
}

func countExpirations(member *testbed.Acceptor) (expiredCount, vacantCount int) {
	rows, _ := member.Engine.AppendCensusPage(member.Host().Now(), 0, nil)
	for _, row := range rows {
		expiredCount += row.ExpiredCount
		vacantCount += row.VacantCount
	}
	return expiredCount, vacantCount
}

func (c *cell) findMember(id placement.MemberID) *testbed.Acceptor {
	return c.Acceptors[slices.IndexFunc(c.Acceptors, func(member *testbed.Acceptor) bool { return member.GetIdentity() == wire.NewAcceptorIdentity(id) })]
}

func (c *cell) exportVacancies(sources []placement.MemberID, tally *acceptor.VacancyTally) {
	for _, id := range sources {
		source := c.findMember(id)
		batches, _ := source.Engine.ExportVacancies(source.Host().Now(), []placement.CellID{0}, 0, 1024)
		for _, batch := range batches {
			tally.AddBatch(id, batch)
		}
		tally.MarkComplete(id)
	}
}

// startExpiryCopy exports the logs of sources, as a node does. finishCopy imports them into target.
func (c *cell) startExpiryCopy(target placement.MemberID, sources []placement.MemberID) (finishCopy func()) {
	importer := c.findMember(target)
	importer.Engine.BeginVacancyImport()
	tally := acceptor.NewVacancyTally(map[placement.CellID][]placement.MemberID{0: sources})
	c.exportVacancies(sources, tally)
	for _, id := range sources {
		importer.Engine.ImportReleases(c.findMember(id).Engine.ExportReleases())
	}
	return func() {
		for _, batch := range tally.SelectBatches() {
			importer.Engine.ImportVacancies(importer.Host().Now(), batch)
		}
		importer.Engine.EndVacancyImport()
	}
}

func TestExpiryCopyOmitsVolumesAcquiredSinceExport(t *testing.T) {
	t.Parallel()
	c, members := newMonitoredCell(t)
	c.replaceMembers(members[:3])
	c.b.Submit(func(now clock.Instant) { c.b.Engine.SetMap(now, c.Map) })
	acquireVolumes(c.b, 0, 3)
	c.RunFor(leaseDuration)
	c.b.Stop()
	c.RunFor(2 * leaseDuration)
	c.replaceMembers(members)
	requireOneVacancy := func() {
		t.Helper()
		if _, vacantCount := countExpirations(c.findMember(members[4])); vacantCount != 1 {
			t.Fatalf("the new member counts %d vacant volumes, expected 1", vacantCount)
		}
	}
	finishCopy := c.startExpiryCopy(members[4], members[:3])
	claims := acquireVolumes(c.a, 0, 2)
	c.RunFor(leaseDuration)
	claims[0].Release()
	c.RunFor(2 * leaseDuration)
	finishCopy()
	requireOneVacancy()
	c.startExpiryCopy(members[4], members[:3])()
	requireOneVacancy()
}

func TestReturningMemberCountsOnlyLaterExpirations(t *testing.T) {
	t.Parallel()
	for _, absence := range []time.Duration{0, 2 * leaseDuration} {
		c, members := newMonitoredCell(t)
		claims := acquireVolumes(c.a, 0, 4)
		c.RunFor(2 * leaseDuration)
		c.replaceMembers(members[:3])
		claims[0].Release()
		c.RunFor(absence + 100*time.Millisecond)
		c.replaceMembers(members)
		c.RunFor(2 * leaseDuration)
		c.requireHeld(claims[1:]...)
		requireCounts := func(expected int) {
			t.Helper()
			for index, member := range c.Acceptors {
				if expiredCount, vacantCount := countExpirations(member); expiredCount != expected || vacantCount != expected {
					t.Errorf("absence %v: acceptor %d counts %d expired and %d vacant, expected %d", absence, index, expiredCount, vacantCount, expected)
				}
			}
		}
		requireCounts(0)
		c.a.Stop()
		c.RunFor(2 * leaseDuration)
		requireCounts(3)
	}
}

func TestReturningMemberOmitsVolumeThatWasAcquiredAndReleased(t *testing.T) {
	t.Parallel()
	c, members := newMonitoredCell(t)
	acquireVolumes(c.b, 0, 1)
	c.RunFor(leaseDuration)
	c.b.Stop()
	c.RunFor(2 * leaseDuration)
	c.replaceMembers(members[:3])
	claims := acquireVolumes(c.a, 0, 1)
	c.waitForAllGrants(claims, leaseDuration)
	claims[0].Release()
	c.RunFor(time.Second)
	c.replaceMembers(members)
	for index, member := range c.Acceptors {
		if _, vacantCount := countExpirations(member); vacantCount != 0 {
			t.Errorf("acceptor %d counts %d vacant volumes, expected 0", index, vacantCount)
		}
	}
}

func TestNewMembersCountEarlierVacancy(t *testing.T) {
	t.Parallel()
	c, members := newMonitoredCell(t)
	c.replaceMembers(members[:3])
	acquireVolumes(c.a, 0, 1)
	c.RunFor(leaseDuration)
	c.a.Stop()
	c.RunFor(2 * leaseDuration)
	countReports := func() (reportCount int) {
		for _, member := range c.Acceptors {
			isMember := func(id placement.MemberID) bool { return wire.NewAcceptorIdentity(id) == member.GetIdentity() }
			if _, vacantCount := countExpirations(member); vacantCount == 1 && slices.ContainsFunc(c.Map.Cells[0].Members, isMember) {
				reportCount++
			}
		}
		return reportCount
	}
	if reportCount := countReports(); reportCount != 3 {
		t.Fatalf("%d acceptors report the vacancy before the change, expected 3", reportCount)
	}
	c.configureAcceptors(func(next *placement.Map) { next.Cells[0].NextMembers = members[2:] })
	c.RunFor(leaseDuration)
	c.configureAcceptors(func(next *placement.Map) { next.Cells[0].Members, next.Cells[0].NextMembers = members[2:], nil })
	c.RunFor(leaseDuration)
	for _, joined := range members[3:] {
		c.startExpiryCopy(joined, members[:3])()
	}
	if reportCount := countReports(); reportCount < 2 {
		t.Errorf("%d of 3 members report the vacancy, expected a majority", reportCount)
	}
}
