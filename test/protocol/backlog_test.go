package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func (c *cell) waitForAllGrants(claims []*testbed.Claim, timeout time.Duration) {
	c.t.Helper()
	c.RunUntilTrue("all claims are held", timeout, func() bool {
		return !slices.ContainsFunc(claims, func(claim *testbed.Claim) bool { return !claim.IsHeld() })
	})
}

// The dead member keeps each release pending until its timeout, and the change makes the others acknowledge it again.
func TestChangeOfCellWithDeadMemberEndsNoHealthySession(t *testing.T) {
	t.Parallel()
	const releaseInterval = 10 * time.Millisecond
	c := newCellOfFive(t)
	c.delayLinks(c.a, 20*time.Millisecond)
	kept, released := acquireVolumes(c.a, 0, 1000), acquireVolumes(c.a, 1000, 4000)
	c.RunFor(2 * leaseDuration)
	c.Acceptors[4].Stop()
	for index, claim := range released {
		claim.Release()
		c.RunFor(releaseInterval)
		if index == 2500 {
			c.configureAcceptors(func(next *placement.Map) { next.Cells[0].NextMembers = next.Cells[0].Members[:3] })
			c.a.Submit(func(now clock.Instant) { c.a.Engine.SetMap(now, c.Map) })
		}
	}
	c.requireHeld(kept...)
	if count := c.a.GetStatus().Counters.Expirations; count > 0 {
		t.Errorf("%d terms expired, expected 0", count)
	}
}

func TestNewServerOnLongPathAcquiresManyVolumesInTime(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	c.delayLinks(c.a, 45*time.Millisecond)
	c.waitForAllGrants(acquireVolumes(c.a, 0, 6000), grantTimeout)
}

func TestLongLeaseReachesItsDuration(t *testing.T) {
	for _, duration := range []time.Duration{15 * time.Second, 25 * time.Second, 40 * time.Second, time.Minute, 85 * time.Second} {
		t.Run(fmt.Sprint(duration), func(t *testing.T) {
			c := newCellWithTiming(t, placement.Timing{LeaseDuration: duration})
			holder := c.a.Hold(volume)
			c.RunFor(duration * 2 / 3)
			for range 100 {
				c.RunFor(100 * time.Millisecond)
				if timeLeft, expected := holder.GetReferenceDeadline()-c.Now(), duration*9/10-renewInterval; timeLeft < expected {
					t.Fatalf("the term has %s left, expected at least %s", timeLeft, expected)
				}
			}
		})
	}
}

func TestVolumesWithSilentReplicaDoNotDelayOthers(t *testing.T) {
	t.Parallel()
	const waitingCount = 3000
	c := newCell(t)
	for index := range waitingCount {
		c.b.Acquire(testbed.MakeVolume(1+index), func(claim *proposer.Claim) {
			claim.Replica = &proposer.Replica{Candidate: paxoslease.Candidate{Generation: paxoslease.Generation{IsSet: true}}}
		})
	}
	for index := range 10 {
		c.RunFor(time.Second)
		c.b.Hold(testbed.MakeVolume(1 + waitingCount + index))
	}
}
