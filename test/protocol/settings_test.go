package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// narrowLinkRate is 2 Mbit/s in full datagrams.
const narrowLinkRate = 200

func acquireVolumes(server *testbed.Server, firstIndex, count int) (claims []*testbed.Claim) {
	for index := range count {
		claims = append(claims, server.Acquire(testbed.MakeVolume(firstIndex+index)))
	}
	return claims
}

func (c *cell) limitBandwidth(server *testbed.Server) {
	c.AddBottleneck([]*kernel.Host{server.Host()}, narrowLinkRate, 200*time.Millisecond)
}

// configureAcceptors gives the acceptors the next map.
func (c *cell) configureAcceptors(edit func(next *placement.Map)) {
	c.t.Helper()
	next, err := c.Map.DeriveNext(edit)
	if err != nil {
		c.t.Fatal(err)
	}
	c.Map = next
	for _, member := range c.Acceptors {
		member.Engine.Configure(next, func(placement.CellID) bool { return true })
	}
}

func TestAcceptedTimingKeepsLeaseOnPromisedPath(t *testing.T) {
	for _, test := range []struct{ lease, interval, delay time.Duration }{
		{10 * time.Second, time.Second, 250 * time.Millisecond},
		{10 * time.Second, placement.MinRenewInterval, 250 * time.Millisecond},
		{placement.MinLeaseDuration, 0, 50 * time.Millisecond},
		{placement.MinLeaseDuration, placement.MinLeaseDuration / 3, 50 * time.Millisecond},
		{placement.MinLeaseDuration, placement.MinRenewInterval, 50 * time.Millisecond},
		{time.Minute, time.Second, 50 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.lease, " ", test.interval, " ", test.delay), func(t *testing.T) {
			testbed.RunSeeds(t, seedCount, func(t *testing.T) {
				c := newCellWithTiming(t, placement.Timing{LeaseDuration: test.lease, RenewInterval: test.interval})
				c.delayLinks(c.a, test.delay)
				claim := c.a.Acquire(volume)
				c.RunUntilTrue("the lease is granted", grantTimeout, claim.IsHeld)
				c.RunFor(30 * time.Second)
				c.requireHeld(claim)
			})
		})
	}
}

// A group is merged once it has been renewed as often as it has terms. Here that is the same tick for all.
func TestSmallGroupsThatAreDueTogetherKeepTheirLeasesOnNarrowLink(t *testing.T) {
	t.Parallel()
	const largestSize, groupCount = 250, 100
	c := newCellOfFive(t)
	var claims []*testbed.Claim
	for index := range groupCount {
		claims = append(claims, acquireVolumes(c.a, len(claims), largestSize-index)...)
		c.RunFor(renewInterval)
	}
	c.limitBandwidth(c.a)
	c.RunFor(largestSize * renewInterval)
	c.requireHeld(claims...)
	if count := c.a.GetStatus().Counters.GroupsDissolved; count < groupCount {
		t.Errorf("%d groups were merged, expected at least %d", count, groupCount)
	}
}

func TestShortenedLeaseIsRenewedAtAllMembersOnNarrowLink(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	claims := acquireVolumes(c.a, 0, 5000)
	c.RunFor(leaseDuration)
	c.limitBandwidth(c.a)
	c.configureAcceptors(func(next *placement.Map) {
		next.Timing = placement.Timing{LeaseDuration: time.Second, MaxLeaseDuration: leaseDuration}.ApplyDefaults()
	})
	c.a.Submit(func(now clock.Instant) { c.a.Engine.SetMap(now, c.Map) })
	c.RunFor(2 * leaseDuration)
	for _, stopped := range [][]*testbed.Acceptor{c.Acceptors[:2], c.Acceptors[3:]} {
		cut := c.Block(func(packet testbed.Packet) bool {
			return involving(stopped[0])(packet) || involving(stopped[1])(packet)
		})
		c.RunFor(3 * time.Second)
		c.requireHeld(claims...)
		cut.Remove()
		c.RunFor(2 * leaseDuration)
	}
}

func TestMembersAtRisingDistancesDoNotDelayMassHandover(t *testing.T) {
	t.Parallel()
	const volumeCount = 2000
	c := newCellOfFive(t)
	for index, member := range c.Acceptors {
		c.delayLinks(member, time.Duration(8+2*index)*time.Millisecond)
	}
	holders := acquireVolumes(c.a, 0, volumeCount)
	c.RunFor(leaseDuration)
	standbys := acquireVolumes(c.b, 0, volumeCount)
	c.RunFor(leaseDuration)
	c.requireHeld(holders...)
	for _, holder := range holders {
		holder.Release()
	}
	c.RunUntilTrue("the standby holds all volumes", time.Second, func() bool {
		return !slices.ContainsFunc(standbys, func(standby *testbed.Claim) bool { return !standby.IsHeld() })
	})
}
