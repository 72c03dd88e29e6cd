package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// loseConfirmations lets b stand by for many volumes of a, and then drops all their confirmations.
func (c *cell) loseConfirmations() (holders, standbys []*testbed.Claim) {
	holders = acquireRange(c.a, 0, bulkCount)
	c.RunFor(leaseDuration)
	standbys = acquireRange(c.b, 0, bulkCount)
	c.RunFor(leaseDuration)
	c.Block(to(c.b), withKind(wire.KindReport, wire.KindHeld, wire.KindHeldRelayed))
	return holders, standbys
}

func TestStandbysOfRunningHolderSampleOneMember(t *testing.T) {
	c := newCellOfFive(t)
	holders, standbys := c.loseConfirmations()
	prepares := c.Capture(from(c.b), withKind(wire.KindPrepare))
	c.RunFor(time.Minute)
	// Polls of all five members every 6 s would be 50 per volume.
	if count := countEntries(prepares, wire.KindPrepare); count < bulkCount || count > 16*bulkCount {
		t.Errorf("%d prepares for %d volumes in a minute, expected 1 to 16 each", count, bulkCount)
	}
	c.requireHeld(holders...)
	holders[bulkCount-1].Release()
	c.RunUntilTrue("the standby holds", 10*time.Millisecond, standbys[bulkCount-1].IsHeld)
}

func TestSamplingDoesNotDelayTakeover(t *testing.T) {
	for stopAfter := time.Duration(0); stopAfter < 5*renewInterval; stopAfter += 700 * time.Millisecond {
		c := newCellOfFive(t)
		holders, standbys := c.loseConfirmations()
		c.RunFor(stopAfter)
		// The records of a renewal that is in flight would outlast the holder's deadline by an interval.
		c.Block(from(c.a))
		c.RunFor(time.Millisecond)
		c.Acceptors[int(stopAfter/time.Second)%5].Stop()
		c.RunFor(leaseDuration + time.Second)
		for index, standby := range standbys {
			if lag := standby.GrantedAt - holders[index].GetReferenceDeadline(); !standby.IsHeld() || lag > 210*time.Millisecond {
				t.Fatalf("a stopped after %s: volume %d has token %d and lag %s, expected at most 210ms", stopAfter, index, standby.Token(), lag)
			}
		}
	}
}

// The holder of the new term does not know the standby, so the standby must register with the acceptors.
func TestSampleTellsNewTermOfSameHolderApart(t *testing.T) {
	c := newCellOfFive(t)
	holders, standbys := c.loseConfirmations()
	c.Block(involving(c.a), involving(c.b))
	notices := c.Block(to(c.b), withKind(wire.KindNotice))
	c.RunFor(leaseDuration)
	last := holders[bulkCount-1]
	last.Release()
	next := c.a.Acquire(last.Volume)
	c.RunFor(2 * leaseDuration)
	c.requireHeld(next)
	notices.Remove()
	next.Release()
	c.RunUntilTrue("the standby holds", 100*time.Millisecond, standbys[bulkCount-1].IsHeld)
}

// A watch keeps the volume's state across claims, but the holder has forgotten the withdrawn standby.
func TestNewClaimRegistersInsteadOfSampling(t *testing.T) {
	c := newCellOfFive(t)
	holders := acquireRange(c.a, 0, bulkCount)
	c.RunFor(leaseDuration)
	for _, standby := range acquireRange(c.b, 0, bulkCount) {
		c.b.Watch(standby.Volume)
		c.RunFor(10 * time.Millisecond)
		standby.Release()
	}
	c.RunFor(leaseDuration)
	acquireRange(c.b, 0, bulkCount)
	c.RunFor(time.Second)
	for index, holder := range holders {
		if !holder.HasStandby() {
			t.Fatalf("the holder of volume %d has no standby", index)
		}
	}
}

func TestVouchEndsSampling(t *testing.T) {
	c := newCellOfFive(t)
	acquireRange(c.a, 0, bulkCount)
	c.RunFor(leaseDuration)
	acquireRange(c.b, 0, bulkCount)
	c.RunFor(leaseDuration)
	c.Block(to(c.b), isConfirmation)
	lost := c.Block(withKind(wire.KindVouch))
	c.Capture(from(c.b), withKind(wire.KindPrepare)).WaitForMatch(2 * renewInterval)
	lost.Remove()
	c.RunFor(2 * renewInterval)
	samples := c.Capture(from(c.b), withEntry(func(entry wire.Entry) bool { return entry.Kind == wire.KindPrepare && entry.Flags == 0 }))
	if c.RunFor(leaseDuration); len(samples.Packets) > 0 {
		t.Errorf("%d datagrams with samples after the vouch, expected none", len(samples.Packets))
	}
}

// The 30 holders' leases expire in the course of one renewal interval.
func TestMassTakeoverBatchesPreparesBeforeExpiry(t *testing.T) {
	c := newCellOfFive(t)
	var holders []*testbed.Server
	for index := range 30 {
		holders = append(holders, c.AddServer(fmt.Sprint("holder-", index)))
		holders[index].Hold(testbed.MakeVolume(index))
	}
	standbys := acquireRange(c.b, 0, len(holders))
	c.RunFor(leaseDuration)
	for _, holder := range holders {
		holder.Stop()
	}
	c.RunUntilTrue("the first takeover", leaseDuration+time.Second, func() bool { return slices.ContainsFunc(standbys, (*testbed.Claim).IsHeld) })
	prepares := c.Capture(from(c.b), to(c.Acceptors[0]), withKind(wire.KindPrepare))
	c.RunFor(renewInterval + time.Second)
	if c.requireHeld(standbys...); len(prepares.Packets) > 6 {
		t.Errorf("%d datagrams with prepares for one member, expected at most 6", len(prepares.Packets))
	}
}

func TestOnlyFirstStandbyConfirmsYoungTermBeforeItsTick(t *testing.T) {
	c := newCellOfFive(t)
	growth := c.Block(withKind(wire.KindRenew))
	holder := c.a.Hold(volume)
	second, vm := c.AddServer("second"), c.AddReader("vm")
	c.b.Acquire(volume)
	c.RunFor(10 * time.Millisecond)
	second.Acquire(volume)
	vm.Watch(volume)
	c.RunFor(10 * time.Millisecond)
	growth.Remove()
	requests := c.Capture(withKind(wire.KindConfirm, wire.KindPrepare))
	// At the end of the first grant, every standby that knows of no renewal asks the cell.
	c.RunFor((holder.GetReferenceDeadline() - c.Now()) * 9 / 10)
	if len(requests.Packets) != 1 || !from(c.b)(requests.Packets[0]) {
		t.Errorf("%d requests during the first grant, expected 1 from b", len(requests.Packets))
	}
}
