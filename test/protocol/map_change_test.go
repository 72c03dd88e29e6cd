package protocol

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/clientengine"
	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

// changeCellOnLongPath replaces two of three members under a holder at the longest promised delay. It returns an
// error if the term ends.
func changeCellOnLongPath(t *testing.T, duration time.Duration) error {
	t.Helper()
	const delay = 50 * time.Millisecond
	c := &cell{Testbed: testbed.New(t, 5, placement.Timing{LeaseDuration: duration}), t: t}
	members := c.Map.Cells[0].Members
	setMembers := func(current, next []placement.MemberID) {
		c.configureAcceptors(func(edited *placement.Map) { edited.Cells[0].Members, edited.Cells[0].NextMembers = current, next })
	}
	setMembers(members[:3], members[2:])
	setMembers(members[:3], nil)
	c.a = c.AddServer("a", func(config *clientengine.Config) {
		config.OnNewerMap = func(netip.AddrPort) {
			// A fetch takes two round trips.
			c.Schedule(c.Now()+4*delay, func() { c.a.Submit(func(now clock.Instant) { c.a.Engine.SetMap(now, c.Map) }) })
		}
	})
	c.delayLinks(c.a, delay)
	holder := c.a.Acquire(volume)
	c.RunFor(grantTimeout + duration)
	c.requireHeld(holder)
	setMembers(members[:3], members[2:])
	c.RunFor(2 * duration)
	setMembers(members[2:], nil)
	c.RunFor(2 * duration)
	if !holder.IsHeld() {
		return fmt.Errorf("the term of a %s lease ended at %s", duration, holder.EndedAt)
	}
	return nil
}

func TestChangeOfCellOnLongPathKeepsLease(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for _, duration := range []time.Duration{time.Second, leaseDuration} {
			if err := changeCellOnLongPath(t, duration); err != nil {
				t.Error(err)
			}
		}
		testenv.ExpectFailure(t, 106, changeCellOnLongPath(t, placement.MinLeaseDuration))
	})
}
