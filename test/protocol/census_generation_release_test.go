package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
)

func (c *cell) listGenerationReleases() (rows []acceptor.CensusRow) {
	for _, member := range c.Acceptors {
		rows, _ = member.Engine.AppendCensusPage(member.Host().Now(), 0, rows)
	}
	return slices.DeleteFunc(rows, func(row acceptor.CensusRow) bool { return !row.IsGenerationRelease })
}

func TestCensusDatesGenerationReleaseByLastRenewal(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdNewVolume()
		c.waitForRenewal(holder.Claim)
		c.RunFor(2 * time.Second)
		holder.Release()
		c.RunFor(time.Second)
		rows := c.listGenerationReleases()
		if len(rows) != len(c.Acceptors) || slices.ContainsFunc(rows, func(row acceptor.CensusRow) bool { return (row.SilentFor - 3*time.Second).Abs() > time.Second/2 }) {
			c.t.Fatalf("rows = %+v, expected one per member with a SilentFor of about 3 s", rows)
		}
		c.RunFor(time.Minute)
		if rows := c.listGenerationReleases(); len(rows) > 0 {
			c.t.Fatalf("rows = %+v after a minute, expected none", rows)
		}
	})
}

func TestCensusOmitsReleaseWithoutGeneration(t *testing.T) {
	c := newCell(t)
	c.holdSteadily().Release()
	c.RunFor(time.Second)
	if rows := c.listGenerationReleases(); len(rows) > 0 {
		t.Fatalf("rows = %+v, expected none", rows)
	}
}
