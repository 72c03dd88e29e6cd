package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// newShrunkenCell returns a cell of the first three of five acceptors, and the IDs of all five.
func newShrunkenCell(t *testing.T) (*cell, []placement.MemberID) {
	t.Helper()
	c := newCellOfFive(t)
	members := c.Map.Cells[0].Members
	c.changeMembers(members, members[:3])
	c.changeMembers(members[:3], nil)
	c.b = c.AddServer("standby")
	return c, members
}

func TestStandbyConfirmsBeforeItRegistersAtJoiningMembers(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c, members := newShrunkenCell(t)
		holder := c.holdSteadily()
		c.addStandby(c.b, 0)
		c.changeMembers(members[:3], members[2:])
		c.RunFor(10 * time.Millisecond)
		var results []error
		c.a.Submit(func(now clock.Instant) {
			c.a.Engine.ConfirmStandby(now, &holder.Claim, "", func(_ clock.Instant, err error) { results = append(results, err) })
		})
		c.RunFor(150 * time.Millisecond)
		c.adoptMap(c.b)
		c.RunUntilTrue("the check ends", 250*time.Millisecond, func() bool { return len(results) > 0 })
		if results[0] != nil {
			t.Fatalf("ConfirmStandby() = %v, expected nil", results[0])
		}
	})
}

func TestStandbyCheckSurvivesRemovalOfFirstMember(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c, members := newShrunkenCell(t)
		holder := c.holdSteadily()
		c.addStandby(c.b, 0)
		preferred := slices.Clone(c.Map.ListPreferredMembers(0))
		finalMembers := []placement.MemberID{preferred[2], members[3], members[4]}
		c.changeMembersAtServersFirst(members[:3], finalMembers, 0)
		c.RunFor(leaseDuration)
		c.configureAcceptors(func(next *placement.Map) {
			next.Cells[0].Members, next.Cells[0].NextMembers = finalMembers, nil
			next.Acceptors = slices.DeleteFunc(next.Acceptors, func(a placement.Acceptor) bool { return !slices.Contains(finalMembers, a.ID) })
		})
		c.adoptMap(c.b)
		startedAt := c.Now()
		err := c.runProbe(func(now clock.Instant, onDone func(clock.Instant, error)) {
			c.a.Engine.ConfirmStandby(now, &holder.Claim, "", onDone)
			c.a.Engine.SetMap(now, c.Map)
		})
		const maxDuration = 50 * time.Millisecond
		if elapsed := c.Now() - startedAt; err != nil || elapsed > maxDuration {
			t.Fatalf("ConfirmStandby() = %v after %s, expected nil within %s", err, elapsed, maxDuration)
		}
	})
}
