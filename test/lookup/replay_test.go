package lookup

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

var otherAddress = netip.MustParseAddrPort("127.9.0.1:7000")

func isToOtherAddress(packet testbed.Packet) bool { return packet.To == otherAddress }

// replay delivers packets again, from otherAddress.
func (c *cell) replay(packets []testbed.Packet) {
	for _, packet := range packets {
		packet.From = otherAddress
		c.Deliver(packet.Message, 0)
	}
	c.RunFor(time.Millisecond)
}

func TestReplaysChangeNoAddress(t *testing.T) {
	c := newCell(t)
	recording := c.Capture()
	holder, standby := c.a.Hold(volume), c.b.Acquire(volume)
	reader := c.AddReader("reader")
	vacant := testbed.MakeVolume(1)
	heldWatch, vacantWatch := reader.Watch(volume), reader.Watch(vacant)
	c.RunFor(leaseDuration)
	recording.Remove()
	redirected := c.Block(isToOtherAddress)
	c.replay(recording.Packets)
	redirected.Packets = nil

	c.b.Hold(vacant)
	holder.Release()
	c.RunUntilTrue("the standby holds", 10*time.Millisecond, standby.IsHeld)
	c.waitForAllAnswers([]*testbed.Answers{heldWatch, vacantWatch}, "b", 100*time.Millisecond)
	c.RunFor(leaseDuration)
	for _, packet := range redirected.Packets {
		// A replayed locate begins a wait at a member that has forgotten the reader, which does not rely on it.
		if _, entries := packet.Decode(); !withKind(wire.KindAccepted)(packet) {
			t.Errorf("%s sent %v to the source of the replays", packet.From, entries)
		}
	}
}

func TestReplayedNotificationBeginsNoQuery(t *testing.T) {
	c := newCell(t)
	holder, reader := c.holdSteadily(), c.AddReader("reader")
	c.waitForAllAnswers([]*testbed.Answers{reader.Watch(volume)}, "a", time.Second)
	notifications := c.Capture(withKind(wire.KindEnded))
	c.Block(to(reader), withKind(wire.KindNoRecord))
	holder.Release()
	notifications.WaitForMatch(time.Second)
	c.RunFor(2 * time.Second)
	c.Block(isToOtherAddress)
	locates := c.Capture(from(reader), withKind(wire.KindLocate))
	c.RunFor(renewInterval)
	expectedCount := len(locates.Packets)
	locates.Packets = nil
	for start := c.Now(); c.Now()-start < renewInterval; {
		c.replay(notifications.Packets[:1])
	}
	if count := len(locates.Packets); count > expectedCount {
		t.Errorf("the reader sent %d locates during the replays, expected at most %d as before", count, expectedCount)
	}
}

func TestReplayedHeartbeatRequestsDoNotHideFailedRelay(t *testing.T) {
	c := newCell(t)
	c.holdSteadily()
	requests := c.Capture(to(c.a), withKind(wire.KindAskHeartbeat))
	c.AddReader("reader").Watch(volume)
	c.RunFor(leaseDuration)
	recorded := requests.Packets
	relay := c.Acceptors[slices.IndexFunc(c.Acceptors, func(acceptor *testbed.Acceptor) bool { return from(acceptor)(recorded[0]) })]
	relay.Stop()
	c.Block(isToOtherAddress)
	for range 100 {
		c.replay(recorded)
		c.RunFor(leaseDuration / 100)
	}
	if len(requests.Packets) == len(recorded) {
		t.Error("the holder has not moved to another relay")
	}
}

func TestLookupsFollowHolderToNewAddress(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	watcher, caller := c.AddReader("watcher"), c.AddReader("caller")
	watch := watcher.Watch(volume)
	c.waitForAllAnswers([]*testbed.Answers{watch}, caller.Lookup(volume), time.Second)
	// From now on the holder's datagrams have the source otherAddress, and only that reaches it.
	c.Block(to(c.a))
	c.Block(func(packet testbed.Packet) bool {
		switch packet.Payload = slices.Clone(packet.Payload); {
		case from(c.a)(packet):
			packet.From = otherAddress
		case isToOtherAddress(packet):
			packet.To = c.a.Address()
		default:
			return false
		}
		c.Deliver(packet.Message, testbed.Delay)
		return true
	})
	c.RunFor(leaseDuration)
	watch.All = nil
	c.RunFor(leaseDuration)
	if name := caller.Lookup(volume); name != "a" || !holder.IsHeld() || len(watch.All) == 0 {
		t.Fatalf("the lookup names %q and the watch has %d answers, expected \"a\" and some", name, len(watch.All))
	}
	for _, answer := range watch.All {
		if answer.Holder != "a" {
			t.Errorf("the watch answered %+v, expected the holder a", answer)
		}
	}
}

func TestFormerWatchersDoNotDelayMassHandover(t *testing.T) {
	const volumeCount, readerCount = 2000, 16
	c := newCell(t)
	holders := acquireRange(c.a, 0, volumeCount)
	c.RunFor(time.Second)
	standbys := acquireRange(c.b, 0, volumeCount)
	c.RunFor(leaseDuration)
	for index := range readerCount {
		reader := c.AddReader(fmt.Sprint("reader-", index))
		c.waitForAllAnswers(watchAll(reader, holders), "a", leaseDuration)
		reader.Stop()
	}
	pushes := c.Capture(isPush)
	for _, holder := range holders {
		holder.Release()
	}
	c.RunUntilTrue("the standby holds all volumes", time.Second, func() bool {
		return !slices.ContainsFunc(standbys, func(standby *testbed.Claim) bool { return !standby.IsHeld() })
	})
	c.RunFor(2 * renewInterval)
	count := len(pushes.Packets)
	c.RunFor(leaseDuration)
	if slices.ContainsFunc(pushes.Packets, from(c.a)) {
		t.Error("the draining holder sent a push, expected none")
	}
	// Each of a reader's 2 members sends one datagram, and then one per 400 ms for a renewal interval and a watch timeout.
	if maxCount := readerCount * 2 * 10; count > maxCount || len(pushes.Packets) > count {
		t.Errorf("the cell sent %d pushes and later %d more, expected at most %d and 0", count, len(pushes.Packets)-count, maxCount)
	}
}
