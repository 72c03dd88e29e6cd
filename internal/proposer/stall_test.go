package proposer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// newWatchedFleet returns a lookup client whose watches of one volume per holder are all relayed.
func newWatchedFleet(t *testing.T, holderCount int) (*testbed.Testbed, *testbed.Server) {
	t.Helper()
	bed := testbed.New(t, 5, placement.Timing{})
	vm := bed.AddReader("vm")
	for index := range holderCount {
		vm.Watch(bed.AddServer(fmt.Sprint("server-", index)).Hold(testbed.MakeVolume(index)).Volume)
	}
	bed.RunFor(10 * time.Second)
	return bed, vm
}

func TestHolderDoesNotRetractTermsWhoseRenewalIsLate(t *testing.T) {
	bed, _ := newWatchedFleet(t, 10)
	retractions := bed.Capture(testbed.MatchEntry(func(entry wire.Entry) bool { return entry.Kind == wire.KindVouch && entry.Value > 0 }))
	lost := bed.Block(testbed.MatchKind(wire.KindRenew, wire.KindRenewGroup))
	bed.RunFor(6 * time.Second)
	lost.Remove()
	if bed.RunFor(6 * time.Second); len(retractions.Packets) > 0 {
		t.Errorf("%d vouches with retractions, expected none", len(retractions.Packets))
	}
}

func TestHolderReturnsToRelayWhoseChallengeWasLate(t *testing.T) {
	bed, _ := newWatchedFleet(t, 1)
	vouches := bed.Capture(testbed.MatchKind(wire.KindVouch))
	vouches.WaitForMatch(4 * time.Second)
	relay := vouches.Packets[0].To
	delayed := bed.Block(testbed.MatchKind(wire.KindChallenge), func(p testbed.Packet) bool { return p.From == relay })
	if vouches.WaitForMatch(4 * time.Second); vouches.Packets[1].To == relay {
		t.Fatal("the holder has not moved to another relay")
	}
	delayed.Remove()
	delayed.Deliver()
	bed.RunFor(10 * time.Second)
	if last := vouches.Packets[len(vouches.Packets)-1].To; last != relay {
		t.Errorf("the holder vouches to %s, expected %s", last, relay)
	}
}

func TestSlowAnswersLimitRateOfDirectConfirmations(t *testing.T) {
	bed, vm := newWatchedFleet(t, 300)
	bed.Block(testbed.MatchKind(wire.KindReport))
	delayPackets(bed, testbed.MatchKind(wire.KindHeldRelayed), 250*time.Millisecond, false)
	direct := bed.Capture(testbed.MatchFrom(vm), testbed.MatchKind(wire.KindConfirm))
	direct.WaitForMatch(5 * time.Second)
	bed.RunFor(1500 * time.Millisecond)
	direct.Packets = nil
	// The smallest window is 3, and a round trip takes a quarter of a second.
	if bed.RunFor(time.Second); len(direct.Packets) == 0 || len(direct.Packets) > 20 {
		t.Errorf("%d direct confirmations in a second, expected 1 to 20", len(direct.Packets))
	}
}

func TestDirectConfirmationsShareOneDatagramPerHolder(t *testing.T) {
	const holderCount, volumesPerHolder = 100, 10
	bed := testbed.New(t, 5, placement.Timing{})
	standby := bed.AddServer("standby")
	holders := make([]*testbed.Server, holderCount)
	for index := range holders {
		holders[index] = bed.AddServer(fmt.Sprint("server-", index))
	}
	for index := range holderCount * volumesPerHolder {
		standby.Acquire(holders[index%holderCount].Hold(testbed.MakeVolume(index)).Volume)
	}
	bed.RunFor(10 * time.Second)
	bed.Block(testbed.MatchKind(wire.KindReport))
	direct := bed.Capture(testbed.MatchFrom(standby), testbed.MatchKind(wire.KindConfirm))
	direct.WaitForMatch(5 * time.Second)
	if bed.RunFor(time.Second); len(direct.Packets) != holderCount {
		t.Errorf("%d datagrams, expected %d", len(direct.Packets), holderCount)
	}
}

func TestStalledFollowerWaitsForRelayOnlyIfHoldersAreSlow(t *testing.T) {
	const holderCount = 300
	for _, delay := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
		bed, vm := newWatchedFleet(t, holderCount)
		delayPackets(bed, testbed.MatchKind(wire.KindHeldRelayed), delay, false)
		bed.Block(testbed.MatchKind(wire.KindReport))
		vm.Host().Pause(false)
		bed.RunFor(5 * time.Second)
		direct := bed.Capture(testbed.MatchFrom(vm), testbed.MatchKind(wire.KindConfirm))
		vm.Host().Resume()
		bed.RunFor(time.Second)
		firstCount := len(direct.Packets)
		bed.RunFor(2 * time.Second)
		if isPrompt := delay == time.Millisecond; isPrompt && firstCount < holderCount {
			t.Errorf("prompt answers: %d questions in the first second, expected %d", firstCount, holderCount)
		} else if !isPrompt && len(direct.Packets) > firstCount {
			t.Errorf("slow answers: %d questions after the first second, expected none", len(direct.Packets)-firstCount)
		}
	}
}

// A third of the terms was renewed a tick before the pause, and has less than half a lease left after it.
func TestStalledHolderRenewsInsteadOfRetracting(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	holder, vm := bed.AddServer("a"), bed.AddReader("vm")
	vm.Watch(holder.Hold(testbed.MakeVolume(0)).Volume)
	bed.RunFor(10 * time.Second)
	bed.Capture(testbed.MatchKind(wire.KindGroupAccept)).WaitForMatch(4 * time.Second)
	bed.RunFor(2 * time.Second)
	vm.Watch(holder.Hold(testbed.MakeVolume(1)).Volume)
	vm.Watch(holder.Hold(testbed.MakeVolume(2)).Volume)
	bed.RunFor(900 * time.Millisecond)
	holder.Host().Pause(false)
	bed.RunFor(3200 * time.Millisecond)
	retractions := bed.Capture(testbed.MatchEntry(func(entry wire.Entry) bool { return entry.Kind == wire.KindVouch && entry.Value > 0 }))
	holder.Host().Resume()
	if bed.RunFor(6 * time.Second); len(retractions.Packets) > 0 {
		t.Errorf("%d vouches with retractions, expected none", len(retractions.Packets))
	}
}

func TestConfirmationsOfNewWatchesShareDatagrams(t *testing.T) {
	const holderCount, volumeCount = 50, 5000
	bed := testbed.New(t, 5, placement.Timing{})
	for index := range holderCount {
		holder := bed.AddServer(fmt.Sprint("server-", index))
		for volume := index; volume < volumeCount; volume += holderCount {
			holder.Acquire(testbed.MakeVolume(volume))
		}
	}
	bed.RunFor(5 * time.Second)
	// Each answer of the cell arrives alone.
	var delay time.Duration
	bed.Block(testbed.MatchKind(wire.KindLocated), func(packet testbed.Packet) bool {
		delay = (delay + 37*time.Microsecond) % (5 * time.Millisecond)
		bed.Deliver(packet.Message, delay)
		return true
	})
	vm := bed.AddReader("vm")
	direct := bed.Capture(testbed.MatchFrom(vm), testbed.MatchKind(wire.KindConfirm))
	var last *testbed.Answers
	for index := range volumeCount {
		last = vm.Watch(testbed.MakeVolume(index))
	}
	if bed.RunFor(200 * time.Millisecond); last.GetLastHolder() == "" || len(direct.Packets) > volumeCount/2 {
		t.Errorf("the last watch names %q after %d datagrams, expected a holder and at most %d", last.GetLastHolder(), len(direct.Packets), volumeCount/2)
	}
}

func TestAnswersFromBeforeStallDoNotSuspendConfirmations(t *testing.T) {
	const holderCount = 300
	bed, vm := newWatchedFleet(t, holderCount)
	bed.Block(testbed.MatchKind(wire.KindReport))
	delayed := bed.Block(testbed.MatchKind(wire.KindHeld))
	for index := range 10 {
		vm.StartLookup(testbed.MakeVolume(index), 0)
	}
	bed.RunFor(time.Millisecond)
	vm.Host().Pause(false)
	bed.RunFor(5 * time.Second)
	direct := bed.Capture(testbed.MatchFrom(vm), testbed.MatchKind(wire.KindConfirm))
	vm.Host().Resume()
	bed.RunFor(testbed.Delay / 2)
	delayed.Remove()
	delayed.Deliver()
	if bed.RunFor(time.Second); len(direct.Packets) < holderCount {
		t.Errorf("%d questions in the first second, expected %d", len(direct.Packets), holderCount)
	}
}

func TestLookupLeavesCellAloneWhileAllHoldersAreSlow(t *testing.T) {
	bed, vm := newWatchedFleet(t, 10)
	delayPackets(bed, testbed.MatchKind(wire.KindHeld), 250*time.Millisecond, false)
	for index := range 4 {
		vm.StartLookup(testbed.MakeVolume(index), 0)
	}
	bed.RunFor(260 * time.Millisecond)
	locates := bed.Capture(testbed.MatchKind(wire.KindLocate))
	answers := vm.StartLookup(testbed.MakeVolume(9), 500*time.Millisecond)
	if bed.RunFor(300 * time.Millisecond); answers.GetLastHolder() != "server-9" || len(locates.Packets) > 0 {
		t.Errorf("the lookup names %q after %d locates, expected server-9 and none", answers.GetLastHolder(), len(locates.Packets))
	}
}

func TestStalledStandbyLeavesCellAloneWhileHoldersAreSlow(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	standby := bed.AddServer("standby")
	for index := range 100 {
		standby.Acquire(bed.AddServer(fmt.Sprint("server-", index)).Hold(testbed.MakeVolume(index)).Volume)
	}
	bed.RunFor(10 * time.Second)
	delayPackets(bed, testbed.MatchKind(wire.KindHeldRelayed), 150*time.Millisecond, false)
	bed.Block(testbed.MatchKind(wire.KindReport)).WaitForMatch(4 * time.Second)
	standby.Host().Pause(false)
	bed.RunFor(3500 * time.Millisecond)
	prepares := bed.Capture(testbed.MatchKind(wire.KindPrepare))
	standby.Host().Resume()
	if bed.RunFor(3 * time.Second); len(prepares.Packets) > 0 {
		t.Errorf("%d prepares within a round of the pause, expected none", len(prepares.Packets))
	}
	prepares.WaitForMatch(400 * time.Millisecond)
}
