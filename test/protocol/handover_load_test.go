package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
)

// checkSteadyHandovers changes the cell under two servers that each hold half of the volumes, wait for the others, and
// release 55 per second. All members but one have a delay of 30 ms, which begins with the releases if isDelayNew is
// set. It returns an error if a handover exceeds handoverTimeout.
func checkSteadyHandovers(t *testing.T, isDelayNew bool) error {
	t.Helper()
	const (
		volumeCount     = 3600
		releaseInterval = 9 * time.Millisecond
		delay           = 30 * time.Millisecond
	)
	c := newCellOfFive(t)
	members := c.Map.Cells[0].Members
	former, next := members, members[2:]
	addDelay := func() {
		for _, member := range c.Acceptors[1:] {
			c.delayLinks(member, delay)
		}
	}
	if !isDelayNew {
		addDelay()
	}
	holders := slices.Concat(acquireVolumes(c.a, 0, volumeCount/2), acquireVolumes(c.b, volumeCount/2, volumeCount/2))
	c.RunFor(leaseDuration)
	standbys := slices.Concat(acquireVolumes(c.b, 0, volumeCount/2), acquireVolumes(c.a, volumeCount/2, volumeCount/2))
	c.RunFor(2 * leaseDuration)
	if isDelayNew {
		addDelay()
	}
	releasedAt := make([]time.Duration, volumeCount)
	for step := range volumeCount {
		if step == volumeCount/3 {
			c.changeMembers(former, next)
			c.adoptMap(c.b)
		}
		if step == 2*volumeCount/3 {
			c.changeMembers(next, nil)
			c.adoptMap(c.b)
		}
		index := step * 743 % volumeCount // The factor is coprime to volumeCount.
		releasedAt[index] = c.Now()
		holders[index].Release()
		[]*testbed.Server{c.a, c.b}[2*index/volumeCount].Acquire(holders[index].Volume)
		c.RunFor(releaseInterval)
	}
	c.RunFor(leaseDuration)
	lateCount := 0
	var longest time.Duration
	for index, standby := range standbys {
		longest = max(longest, standby.GrantedAt-releasedAt[index])
		if !standby.IsHeld() || standby.GrantedAt-releasedAt[index] > handoverTimeout {
			lateCount++
		}
	}
	if lateCount > 0 {
		return fmt.Errorf("%d of %d handovers exceeded %s, and the longest that completed took %s", lateCount, volumeCount, handoverTimeout, longest)
	}
	return nil
}

func TestHandoversDuringChangeOnMeasuredPathAreTimely(t *testing.T) {
	t.Parallel()
	if err := checkSteadyHandovers(t, false); err != nil {
		t.Error(err)
	}
}

// N4: a server that always has a few small requests in flight learns the longer path too.
func TestHandoversDuringChangeAfterDelayIncreaseAreTimely(t *testing.T) {
	t.Parallel()
	if err := checkSteadyHandovers(t, true); err != nil {
		t.Error(err)
	}
}
