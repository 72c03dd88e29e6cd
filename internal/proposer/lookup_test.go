package proposer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/proposer"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

func isLookupClass(packet testbed.Packet) bool { return packet.Class == transport.ClassLookup }

// delayPackets delivers the datagrams that match filter after delay. With keepsOriginal they arrive twice.
func delayPackets(bed *testbed.Testbed, filter testbed.Filter, delay time.Duration, keepsOriginal bool) {
	bed.Block(filter, func(packet testbed.Packet) bool {
		packet.Payload = slices.Clone(packet.Payload)
		bed.Deliver(packet.Message, delay)
		return !keepsOriginal
	})
}

// An acceptor that acquisitions saturate reads no lookups.
func TestLookupsMoveToMemberThatAnswers(t *testing.T) {
	for answering := range 5 {
		bed := testbed.New(t, 5, placement.Timing{})
		holder, vm := bed.AddServer("a"), bed.AddReader("vm")
		for index, acceptor := range bed.Acceptors {
			if index != answering {
				bed.Block(testbed.MatchTo(acceptor), isLookupClass)
			}
		}
		var elapsed time.Duration
		for index := range 5 {
			volume := holder.Hold(testbed.MakeVolume(index)).Volume
			start := bed.Now()
			if name := vm.Lookup(volume); name != "a" {
				t.Fatalf("only member %d answers: lookup %d named %q, expected a", answering, index, name)
			}
			elapsed = bed.Now() - start
		}
		if elapsed > time.Millisecond {
			t.Errorf("only member %d answers: the last lookup took %s, expected no retransmission", answering, elapsed)
		}
	}
}

func TestLookupUsesCachedCandidateWhileNoMemberAnswers(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	volume, vm := bed.AddServer("a").Hold(testbed.MakeVolume(0)).Volume, bed.AddReader("vm")
	vm.Lookup(volume)
	bed.Block(testbed.MatchKind(wire.KindLocate))
	if name := vm.Lookup(volume); name != "a" {
		t.Errorf("the lookup named %q, expected a", name)
	}
}

// 20 calls per millisecond at a latency of 50 ms are four times what the window allows one by one.
func TestQueuedLookupsShareDatagramsPerHolder(t *testing.T) {
	const holderCount, volumeCount, callsPerStep = 400, 20_000, 20
	bed := testbed.New(t, 5, placement.Timing{})
	vm := bed.AddReader("vm")
	for index := range holderCount {
		holder := bed.AddServer(fmt.Sprint("server-", index))
		for volume := index; volume < volumeCount; volume += holderCount {
			holder.Acquire(testbed.MakeVolume(volume))
		}
	}
	bed.RunFor(time.Second)
	confirms := bed.Capture(testbed.MatchFrom(vm), testbed.MatchKind(wire.KindConfirm))
	delayPackets(bed, testbed.MatchTo(vm), 50*time.Millisecond, false)
	calls := make([]*testbed.Answers, volumeCount)
	for index := range calls {
		if calls[index] = vm.StartLookup(testbed.MakeVolume(index), 500*time.Millisecond); index%callsPerStep == 0 {
			bed.RunFor(time.Millisecond)
		}
	}
	bed.RunFor(time.Second)
	if index := slices.IndexFunc(calls, func(call *testbed.Answers) bool { return call.GetLastHolder() == "" }); index >= 0 {
		t.Errorf("call %d is unknown", index)
	}
	if count := len(confirms.Packets); count > volumeCount/2 {
		t.Errorf("%d lookups took %d datagrams, expected at most half as many", volumeCount, count)
	}
}

func TestLateDuplicatesDoNotDelayRetransmissions(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	volume, vm := bed.AddServer("a").Hold(testbed.MakeVolume(0)).Volume, bed.AddReader("vm")
	delayPackets(bed, testbed.MatchTo(vm), time.Second, true)
	for range 20 {
		vm.Lookup(volume)
	}
	bed.RunFor(2 * time.Second)
	lost := bed.Block(testbed.MatchFrom(vm))
	answers := vm.StartLookup(volume, 0)
	lost.WaitForMatch(time.Second)
	lost.Remove()
	bed.RunUntilTrue("the retransmission is answered", 40*time.Millisecond, func() bool { return answers.GetLastHolder() == "a" })
}

func TestLookupFindsSuccessorOfDeadHolderAtOnce(t *testing.T) {
	for offset := time.Duration(0); offset < 200*time.Millisecond; offset += 40 * time.Millisecond {
		bed := testbed.New(t, 5, placement.Timing{})
		dead, vm := bed.AddServer("dead"), bed.AddReader("vm")
		volume := dead.Hold(testbed.MakeVolume(0)).Volume
		bed.RunFor(offset)
		standby := bed.AddServer("b").Acquire(volume)
		vm.Lookup(volume)
		bed.RunFor(time.Second)
		dead.Stop()
		answers := vm.StartLookup(volume, time.Minute)
		bed.RunUntilTrue("b holds", 15*time.Second, standby.IsHeld)
		bed.RunUntilTrue("the lookup names b", 55*time.Millisecond, func() bool { return answers.GetLastHolder() == "b" })
	}
}

func TestLaterStandbysWatchIsNotUnknownAfterTakeover(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{LeaseDuration: 10 * time.Second, RenewInterval: 500 * time.Millisecond})
	dead := bed.AddServer("dead")
	volume := dead.Hold(testbed.MakeVolume(0)).Volume
	first := bed.AddServer("first").Acquire(volume)
	var servers []*testbed.Server
	var watches []*testbed.Answers
	for index := range 8 {
		server := bed.AddServer(fmt.Sprint("later-", index))
		server.Acquire(volume, func(claim *proposer.Claim) { claim.Rank = 1 })
		servers, watches = append(servers, server), append(watches, server.Watch(volume))
	}
	bed.RunFor(3 * time.Second)
	dead.Stop()
	bed.RunUntilTrue("the first standby holds", 15*time.Second, first.IsHeld)
	bed.RunFor(2 * time.Second)
	for index, watch := range watches {
		for _, answer := range watch.All {
			if askedAt := servers[index].Host().ConvertToReference(answer.AskedAt); askedAt > first.GrantedAt && answer.Holder != "first" {
				t.Errorf("watch %d named %q when asked %s after the grant", index, answer.Holder, askedAt-first.GrantedAt)
			}
		}
	}
}

func TestStandbyWithoutWatchProbesDeadHolderOncePerInterval(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	dead, standby := bed.AddServer("dead"), bed.AddServer("b")
	claim := standby.Acquire(dead.Hold(testbed.MakeVolume(0)).Volume)
	bed.RunFor(10 * time.Second)
	dead.Stop()
	probes := bed.Capture(testbed.MatchFrom(standby), testbed.MatchKind(wire.KindConfirm))
	// The first lookup has 3 transmissions, and at most 3 ticks follow before the expiry.
	if bed.RunUntilTrue("b holds", 11*time.Second, claim.IsHeld); len(probes.Packets) > 6 {
		t.Errorf("%d questions to the dead holder, expected at most 6", len(probes.Packets))
	}
}
