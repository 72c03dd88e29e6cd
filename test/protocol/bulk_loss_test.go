package protocol

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// maxPromisedLossShare is the largest share of lost datagrams with which nodes can talk.
const maxPromisedLossShare = 0.1

// checkGrantDelay runs for duration, and returns an error unless all claims were granted within timeout of start.
func (c *cell) checkGrantDelay(claims []*testbed.Claim, start, timeout, duration time.Duration) error {
	c.t.Helper()
	c.RunFor(duration)
	c.requireHeld(claims...)
	last := slices.MaxFunc(claims, func(a, b *testbed.Claim) int { return int(a.GrantedAt - b.GrantedAt) })
	if delay := last.GrantedAt - start; delay > timeout {
		return fmt.Errorf("the last of %d grants took %s, expected at most %s", len(claims), delay, timeout)
	}
	return nil
}

// addContendedVolumes lets a hold volumeCount volumes with b as the standby, and then impairs all links.
func (c *cell) addContendedVolumes(volumeCount int, lossShare float64, delay time.Duration) (holders, standbys []*testbed.Claim) {
	holders = acquireVolumes(c.a, 0, volumeCount)
	c.RunFor(leaseDuration)
	standbys = acquireVolumes(c.b, 0, volumeCount)
	c.RunFor(leaseDuration)
	c.impairLinks(lossShare, delay, delay)
	c.RunFor(2 * leaseDuration)
	c.requireHeld(holders...)
	return holders, standbys
}

func TestMassTakeoverUnderLossIsTimely(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	holders, standbys := c.addContendedVolumes(20_000, maxPromisedLossShare, 5*time.Millisecond)
	c.a.Stop()
	if err := c.checkGrantDelay(standbys, holders[0].GetReferenceDeadline(), grantTimeout, 4*leaseDuration); err != nil {
		t.Error(err)
	}
}

func TestDrainUnderLossIsTimely(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	holders, standbys := c.addContendedVolumes(5000, maxPromisedLossShare, 5*time.Millisecond)
	for _, holder := range holders {
		holder.Release()
	}
	if err := c.checkGrantDelay(standbys, c.Now(), handoverTimeout, leaseDuration); err != nil {
		t.Error(err)
	}
}

func TestBulkAcquisitionOnLongPathIsTimely(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	c.impairLinks(0, 50*time.Millisecond, 50*time.Millisecond)
	c.RunFor(2 * leaseDuration)
	testenv.ExpectFailure(t, 189, c.checkGrantDelay(acquireVolumes(c.a, 0, 30_000), c.Now(), grantTimeout, 2*leaseDuration))
}

// Jitter that reorders no datagrams counts as a queue (N4). Most seeds exceed the limit, and all must meet it before the mark goes.
func TestMassTakeoverUnderLossAndJitterIsTimely(t *testing.T) {
	t.Parallel()
	var lateGrants error
	for seed := range 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newCellOfFive(t)
			holders := acquireVolumes(c.a, 0, 20_000)
			c.RunFor(leaseDuration)
			standbys := acquireVolumes(c.b, 0, len(holders))
			c.RunFor(leaseDuration)
			c.impairLinks(maxPromisedLossShare, 5*time.Millisecond, 45*time.Millisecond)
			c.RunFor(2 * leaseDuration)
			c.a.Stop()
			lateGrants = errors.Join(lateGrants, c.checkGrantDelay(standbys, holders[0].GetReferenceDeadline(), grantTimeout, 4*leaseDuration))
		})
	}
	testenv.ExpectFailure(t, 189, lateGrants)
}

func TestChangeOfCellUnderLossKeepsManyLeases(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	members := c.Map.Cells[0].Members
	c.changeMembers(members[:3], members[2:])
	c.changeMembers(members[:3], nil)
	claims := acquireVolumes(c.a, 0, 120_000)
	c.RunFor(2 * leaseDuration)
	c.impairLinks(maxPromisedLossShare, 5*time.Millisecond, 5*time.Millisecond)
	c.RunFor(2 * leaseDuration)
	c.changeMembers(members[:3], members[2:])
	c.RunFor(2 * leaseDuration)
	if count := c.a.GetStatus().Counters.Expirations; count > 0 {
		t.Errorf("%d of %d terms expired", count, len(claims))
	}
}

// Only three heartbeats of a server without bulk work raise the base round trip. Until then the delay counts as a queue (N4).
func TestBulkAcquisitionAfterDelayIncreaseIsTimely(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	acquireVolumes(c.a, 0, 1)
	c.RunFor(2 * leaseDuration)
	c.impairLinks(maxPromisedLossShare, 20*time.Millisecond, 20*time.Millisecond)
	testenv.ExpectFailure(t, 189, c.checkGrantDelay(acquireVolumes(c.a, 1, 10_000), c.Now(), grantTimeout, 6*leaseDuration))
}
