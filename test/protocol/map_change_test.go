package protocol

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// changeCellOnLongPath replaces two of three members under a holder with delay each way, changeDelay after its Acquire, or
// at its grant if changeDelay is 0. It returns an error if the term ends.
func changeCellOnLongPath(t *testing.T, duration, delay, changeDelay time.Duration) error {
	t.Helper()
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
	if changeDelay == 0 {
		c.RunUntilTrue("a holds", 2*grantTimeout, holder.IsHeld)
	}
	c.RunFor(changeDelay)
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
	const delay = 50 * time.Millisecond
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for _, duration := range []time.Duration{time.Second, leaseDuration} {
			if err := changeCellOnLongPath(t, duration, delay, grantTimeout+duration); err != nil {
				t.Error(err)
			}
		}
		testenv.ExpectFailure(t, 106, changeCellOnLongPath(t, placement.MinLeaseDuration, delay, grantTimeout+placement.MinLeaseDuration))
	})
}

func TestChangeOfCellOnLongestPathKeepsNewTerm(t *testing.T) {
	const maxDelay = 250 * time.Millisecond
	// The term survives with about 2 seeds in 100, so the mark covers all seeds together.
	var mutex sync.Mutex
	var firstFailure error
	t.Cleanup(func() { testenv.ExpectFailure(t, 106, firstFailure) })
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		if err := changeCellOnLongPath(t, leaseDuration, maxDelay, grantTimeout+leaseDuration); err != nil {
			t.Error("renewed term:", err)
		}
		if err := changeCellOnLongPath(t, leaseDuration, 200*time.Millisecond, 0); err != nil {
			t.Error("shorter path:", err)
		}
		err := changeCellOnLongPath(t, leaseDuration, maxDelay, 0)
		mutex.Lock()
		defer mutex.Unlock()
		firstFailure = cmp.Or(firstFailure, err)
	})
}

// changeMembers gives a and the acceptors a map with these member sets.
func (c *cell) changeMembers(members, nextMembers []placement.MemberID) {
	c.configureAcceptors(func(next *placement.Map) { next.Cells[0].Members, next.Cells[0].NextMembers = members, nextMembers })
	c.a.Submit(func(now clock.Instant) { c.a.Engine.SetMap(now, c.Map) })
}

func TestChangeOfCellSendsTermsOnlyToNewMembers(t *testing.T) {
	const termCount = 500
	c := newCellOfFive(t)
	members := c.Map.Cells[0].Members
	c.changeMembers(members[:3], members[2:])
	c.changeMembers(members[:3], nil)
	claims := acquireVolumes(c.a, 0, termCount)
	c.b = c.AddServer("standby")
	c.b.Acquire(volume)
	c.RunFor(2 * leaseDuration)
	renewals := c.Capture(from(c.a), withKind(wire.KindRenew))
	c.changeMembers(members[:3], members[2:])
	c.RunFor(leaseDuration)
	c.changeMembers(members[2:], nil)
	c.RunFor(leaseDuration)
	c.requireHeld(claims...)
	if count := countEntries(renewals, wire.KindRenew); count != 2*termCount || !claims[0].HasStandby() {
		t.Errorf("%d single renewals and HasStandby() = %t, expected %d and true", count, claims[0].HasStandby(), 2*termCount)
	}
	c.b = c.AddServer("rival")
	c.requireProtected(claims[1])
}

// N9, bug 1240. The renewals for the new members are too large for early repeats (N6), and the replies to the acquisitions
// keep those members responsive (N5).
func TestDeadRenewalPortEndsNoTermInChangeOfCell(t *testing.T) {
	const duration, interval, termCount = 2 * time.Second, 100 * time.Millisecond, 100
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := &cell{Testbed: testbed.New(t, 5, placement.Timing{LeaseDuration: duration}), t: t}
		c.a = c.AddServer("a")
		members := c.Map.Cells[0].Members
		c.changeMembers(members[:3], members[2:])
		c.changeMembers(members[:3], nil)
		claims := acquireVolumes(c.a, 0, termCount)
		c.RunFor(2 * duration)
		c.Block(from(c.a), func(packet testbed.Packet) bool { return packet.Class == transport.ClassRenewal })
		c.changeMembers(members[:3], members[2:])
		for index := range int(2 * duration / interval) {
			c.a.Acquire(testbed.MakeVolume(termCount + index))
			c.RunFor(interval)
		}
		c.requireHeld(claims...)
	})
}

// Each term is attached at the same former members, but only the early one at a majority of the new set.
func TestTermThatNewMembersLackIsNotRenewed(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c = newCellOfFive(c.t)
		members := c.Map.Cells[0].Members
		c.changeMembers(members[:3], members[2:])
		c.changeMembers(members[:3], nil)
		claims := acquireVolumes(c.a, 0, 2)
		c.RunFor(2 * leaseDuration)
		c.StripEntries(func(_ testbed.Packet, entry wire.Entry) bool {
			return entry.Kind == wire.KindRenew && entry.Key == claims[1].Volume.Key
		})
		deadline := claims[1].Deadline()
		c.changeMembers(members[:3], members[2:])
		c.RunFor(renewInterval)
		c.changeMembers(members[2:], nil)
		c.RunFor(leaseDuration)
		c.requireHeld(claims[0])
		if claims[1].Deadline() != deadline {
			c.t.Errorf("the deadline moved by %s without a majority of the new members", claims[1].Deadline().Sub(deadline))
		}
	})
}

func TestChangeOfCellDoesNotRenewHungTerm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.a.Hold(volume, func(claim *proposer.Claim) { claim.KeepAliveTimeout = time.Second })
		for range 200 {
			holder.KeepAlive(c.a.Host().Now())
			c.RunFor(100 * time.Millisecond)
		}
		c.RunUntilTrue("the lease is renewed", renewInterval, func() bool {
			holder.KeepAlive(c.a.Host().Now())
			return holder.GetReferenceDeadline()-c.Now() > leaseDuration*97/100
		})
		c.RunFor(2 * time.Second)
		deadline := holder.Deadline()
		members := c.Map.Cells[0].Members
		c.changeMembers(members, slices.Clone(members))
		c.RunFor(renewInterval)
		if holder.Deadline() != deadline {
			c.t.Errorf("the deadline moved by %s after the keep-alive had lapsed", holder.Deadline().Sub(deadline))
		}
	})
}

// A new member needs more datagrams than the link carries in a lease duration. Two join one at a time, as under a controller.
func TestChangeOfCellKeepsManyLeasesOnNarrowLink(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	members := c.Map.Cells[0].Members
	c.changeMembers(members[:3], members[2:])
	c.changeMembers(members[:3], nil)
	claims := acquireVolumes(c.a, 0, 80_000)
	c.RunFor(2 * leaseDuration)
	c.limitBandwidth(c.a)
	c.RunFor(leaseDuration)
	c.requireHeld(claims...)
	for first := range 2 {
		c.changeMembers(members[first:first+3], members[first+1:first+4])
		c.RunFor(4 * leaseDuration)
		c.changeMembers(members[first+1:first+4], nil)
		c.RunFor(leaseDuration)
	}
	c.requireHeld(claims...)
}

// Bug 1081. Until its first round, a lapse could end a term in a changed cell (F7).
func TestNewTermIsRenewedRightAfterChangeOfItsCell(t *testing.T) {
	c := &cell{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
	c.a = c.AddServer("a", func(config *clientengine.Config) { config.FailoverTimeout = 450 * time.Millisecond })
	holder := c.a.Hold(volume)
	members := c.Map.Cells[0].Members
	c.changeMembers(members, members[:3])
	c.RunFor(10 * time.Millisecond)
	if timeLeft := holder.Expiry().Sub(c.a.Host().Now()); timeLeft < leaseDuration/2 {
		t.Errorf("the new term has %s left, expected at least %s", timeLeft, leaseDuration/2)
	}
}
