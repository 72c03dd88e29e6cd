package proposer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/proposer"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// The lookups of many watches queue for one window, which a dead holder drains slowly.
func TestWatchReportsEveryIntervalWhileLookupsQueue(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	holder, vm := bed.AddServer("a"), bed.AddServer("vm")
	watches := make([]*testbed.Answers, 3000)
	for index := range watches {
		holder.Acquire(testbed.MakeVolume(index))
		watches[index] = vm.Watch(testbed.MakeVolume(index))
	}
	bed.RunFor(10 * time.Second)
	holder.Stop()
	for period := range 3 {
		for _, watch := range watches {
			watch.All = nil
		}
		bed.RunFor(5500 * time.Millisecond) // 1.5 renewal intervals and 1 s.
		for index, watch := range watches {
			if len(watch.All) == 0 || len(watch.All) > 3 || watch.GetLastHolder() != "" {
				t.Fatalf("period %d: watch %d has the answers %v, expected 1 to 3 that end with unknown", period, index, watch.All)
			}
		}
	}
}

func TestDeadHolderDoesNotDelayWatchesOfOtherHolders(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	dead, healthy, vm := bed.AddServer("dead"), bed.AddServer("healthy"), bed.AddServer("vm")
	for index := range 3000 {
		dead.Acquire(testbed.MakeVolume(1 + index))
		vm.Watch(testbed.MakeVolume(1 + index))
	}
	bed.RunFor(10 * time.Second)
	dead.Stop()
	bed.RunFor(5 * time.Second)
	healthy.Hold(testbed.MakeVolume(0))
	answers := vm.Watch(testbed.MakeVolume(0))
	bed.RunUntilTrue("the watch names the healthy holder", 200*time.Millisecond, func() bool { return answers.GetLastHolder() == "healthy" })
}

func TestWatchWaitsForOwnAttempt(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	holder, standby := bed.AddServer("a").Hold(testbed.MakeVolume(0)), bed.AddServer("b")
	delayPackets(bed, testbed.MatchTo(standby), 30*time.Millisecond, false)
	locates := bed.Capture(testbed.MatchFrom(standby), testbed.MatchKind(wire.KindLocate))
	standby.Acquire(holder.Volume)
	answers := standby.Watch(holder.Volume)
	bed.RunFor(5 * time.Second)
	locates.Packets = nil
	holder.Release()
	bed.RunUntilTrue("the watch names b", time.Second, func() bool { return answers.GetLastHolder() == "b" })
	if len(locates.Packets) > 0 {
		t.Errorf("%d locates during the handover, expected none", len(locates.Packets))
	}
}

// The retractions of one round exceed a vouch, so the holder retracts all its terms.
func TestRetractionOfAllTermsCostsOneDirectConfirmation(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	holder, vm := bed.AddServer("a"), bed.AddReader("vm")
	var claims []*testbed.Claim
	for index := range wire.MaxRetractions + 2 {
		claims = append(claims, holder.Hold(testbed.MakeVolume(index)))
		bed.AddReader("other").Watch(testbed.MakeVolume(index))
	}
	vm.Watch(claims[0].Volume)
	bed.RunFor(10 * time.Second)
	direct := bed.Capture(testbed.MatchFrom(vm), testbed.MatchKind(wire.KindConfirm))
	for _, claim := range claims[1:] {
		claim.Release()
	}
	if bed.RunFor(15 * time.Second); len(direct.Packets) != 1 {
		t.Errorf("%d direct confirmations, expected 1", len(direct.Packets))
	}
}

// Direct answers are so slow that confirming every holder would take many rounds.
func TestReportReplacesQueuedDirectConfirmations(t *testing.T) {
	const holderCount = 200
	for _, lostKind := range []wire.Kind{wire.KindReport, wire.KindVouch} {
		bed := testbed.New(t, 5, placement.Timing{})
		standby := bed.AddServer("standby")
		watches := make([]*testbed.Answers, holderCount)
		for index := range watches {
			volume := bed.AddServer(fmt.Sprint("server-", index)).Hold(testbed.MakeVolume(index)).Volume
			standby.Acquire(volume)
			watches[index] = standby.Watch(volume)
		}
		bed.RunFor(10 * time.Second)
		delayPackets(bed, testbed.MatchKind(wire.KindHeldRelayed), 300*time.Millisecond, false)
		lost := bed.Block(testbed.MatchKind(lostKind))
		lost.WaitForMatch(4 * time.Second)
		bed.RunFor(time.Second)
		lost.Remove()
		bed.RunFor(3 * time.Second)
		direct := bed.Capture(testbed.MatchFrom(standby), testbed.MatchKind(wire.KindConfirm, wire.KindPrepare))
		if bed.RunFor(6 * time.Second); len(direct.Packets) > 0 {
			t.Errorf("kind %d lost: %d requests after the next report, expected none", lostKind, len(direct.Packets))
		}
		if index := slices.IndexFunc(watches, func(w *testbed.Answers) bool { return w.GetLastHolder() == "" }); index >= 0 {
			t.Errorf("kind %d lost: watch %d ends with unknown", lostKind, index)
		}
	}
}

func TestVacantVolumesDoNotDelayDirectConfirmations(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	vm := bed.AddReader("vm")
	bed.Block(testbed.MatchKind(wire.KindReport))
	answers := vm.Watch(bed.AddServer("a").Hold(testbed.MakeVolume(0)).Volume)
	bed.RunFor(time.Second)
	delayPackets(bed, testbed.MatchKind(wire.KindNoRecord), 200*time.Millisecond, false)
	for index := range 2000 {
		vm.Watch(testbed.MakeVolume(1 + index))
	}
	bed.RunFor(10 * time.Second)
	if slices.ContainsFunc(answers.All, func(answer proposer.Answer) bool { return answer.Holder != "a" }) {
		t.Errorf("the answers are %+v, expected all to name a", answers.All)
	}
}

var shortWatchTiming = placement.Timing{LeaseDuration: 4 * time.Second, RenewInterval: 1200 * time.Millisecond}

// The standby receives the release notice, but its attempt and its lookups get no answer.
func TestWaitForOwnAttemptDoesNotDelayOverdueReport(t *testing.T) {
	bed := testbed.New(t, 5, shortWatchTiming)
	holder, standby := bed.AddServer("a").Hold(testbed.MakeVolume(0)), bed.AddServer("b")
	standby.Acquire(holder.Volume)
	answers := standby.Watch(holder.Volume)
	bed.RunFor(5 * time.Second)
	bed.Block(testbed.MatchFrom(standby))
	holder.Release()
	// minOverdueDelay, and the delay of the notice.
	bed.RunUntilTrue("the watch reports unknown", 510*time.Millisecond, func() bool { return answers.GetLastHolder() == "" })
}

// A report of a round that began before a watch is no answer for that watch (R9).
func TestReportOlderThanWatchDoesNotDelayNextAnswer(t *testing.T) {
	bed := testbed.New(t, 5, shortWatchTiming)
	volume, vm := bed.AddServer("a").Hold(testbed.MakeVolume(0)).Volume, bed.AddReader("vm")
	vm.Watch(volume)
	bed.RunFor(5 * time.Second)
	reports := bed.Block(testbed.MatchKind(wire.KindReport))
	reports.WaitForMatch(2 * time.Second)
	answers := vm.Watch(volume)
	bed.RunFor(time.Second)
	answers.All = nil
	reports.Deliver()
	bed.RunUntilTrue("the watch has its second answer", shortWatchTiming.RenewInterval*3/2-time.Second, func() bool { return len(answers.All) > 0 })
}

// All lookups of a dead holder's volumes are retransmitted at the same instant, and exceed the congestion windows.
func TestWatchesFindSuccessorsOfDeadHolderInOneLookup(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	dead, successor, vm := bed.AddServer("dead"), bed.AddServer("successor"), bed.AddReader("vm")
	watches := make([]*testbed.Answers, 1500)
	for index := range watches {
		dead.Acquire(testbed.MakeVolume(index))
		watches[index] = vm.Watch(testbed.MakeVolume(index))
	}
	bed.RunFor(5 * time.Second)
	dead.Stop()
	bed.RunFor(25 * time.Second)
	watches[0].All = nil
	bed.RunUntilTrue("a lookup times out", 4*time.Second, func() bool { return len(watches[0].All) > 0 })
	bed.RunFor(time.Second)
	for index, watch := range watches {
		successor.Acquire(testbed.MakeVolume(index))
		watch.All = nil
	}
	bed.RunFor(3 * time.Second)
	for index, watch := range watches {
		if len(watch.All) == 0 || watch.All[0].Holder != "successor" || watch.All[0].AskedAt.Sub(watches[0].All[0].AskedAt).Abs() > 50*time.Millisecond {
			t.Fatalf("watch %d has the answers %v, expected successor within 50 ms of %v", index, watch.All, watches[0].All)
		}
	}
}
