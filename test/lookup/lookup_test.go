package lookup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

var isConfirmation = withKind(wire.KindHeld)

func TestConfirmationDelayedPastDeadlineGivesUnknown(t *testing.T) {
	c := newCell(t)
	vm := c.AddReader("vm")
	c.a.Host().SetClockRate(fastClock)
	vm.Host().SetClockRate(slowClock)
	holder := c.holdSteadily()
	delayed := c.Block(from(c.a))
	answers := vm.StartLookup(volume, 2*leaseDuration)
	c.RunUntil(holder.GetReferenceDeadline() + time.Millisecond)
	delayed.Deliver(isConfirmation)
	c.RunUntilTrue("the lookup has an answer", 2*leaseDuration, func() bool { return len(answers.All) > 0 })
	if name := answers.GetLastHolder(); name != "" {
		t.Errorf("the lookup named %q, expected unknown", name)
	}
}

// confineToAcceptor2 returns a lookup client that reaches the servers, and acceptor 2 only.
func (c *cell) confineToAcceptor2() *testbed.Server {
	vm := c.AddReader("vm")
	c.Block(involving(vm), involving(c.Acceptors[0]))
	c.Block(involving(vm), involving(c.Acceptors[1]))
	return vm
}

func TestLookupThroughCutOffAcceptorAfterHandover(t *testing.T) {
	c := newCell(t)
	holder, standby, vm := c.holdSteadily(), c.b.Acquire(volume), c.confineToAcceptor2()
	if name := vm.Lookup(volume); name != "a" {
		t.Fatalf("the lookup before the handover named %q", name)
	}
	c.Block(involving(c.a), involving(c.Acceptors[2]))
	c.Block(involving(c.b), involving(c.Acceptors[2]))
	holder.Release()
	c.a.Acquire(volume)
	c.RunUntilTrue("b holds", time.Second, standby.IsHeld)
	if record := c.Acceptors[2].Inspect(volume); record.Holder != "a" {
		t.Fatalf("acceptor 2 names %q; the trace needs a", record.Holder)
	}
	if name := vm.Lookup(volume); name != "b" && name != "" {
		t.Errorf("the lookup named %q, expected b or unknown", name)
	}
}

func TestLookupDoesNotNameProposerThatNeverWon(t *testing.T) {
	c := newCell(t)
	vm := c.confineToAcceptor2()
	c.Block(from(c.a), withKind(wire.KindRelease))
	c.Block(from(c.a), to(c.Acceptors[0]), withKind(wire.KindPropose))
	c.Block(from(c.a), to(c.Acceptors[1]), withKind(wire.KindPropose))
	c.a.Acquire(volume)
	c.RunFor(time.Second)
	if record := c.Acceptors[2].Inspect(volume); record.Holder != "a" {
		t.Fatalf("acceptor 2 names %q; the trace needs a", record.Holder)
	}
	if name := vm.Lookup(volume); name != "" {
		t.Errorf("the lookup named %q, expected unknown", name)
	}
}

// TestLaterCallDoesNotShareEarlierConfirmation lets the lease move while a confirmation is delayed. A
// call that begins after the move must not get that confirmation.
func TestLaterCallDoesNotShareEarlierConfirmation(t *testing.T) {
	calls := map[string]func(*testbed.Server) *testbed.Answers{
		"lookup": func(vm *testbed.Server) *testbed.Answers { return vm.StartLookup(volume, 0) },
		"watch":  func(vm *testbed.Server) *testbed.Answers { return vm.Watch(volume) },
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			holder, standby, vm := c.holdSteadily(), c.b.Acquire(volume), c.AddReader("vm")
			c.RunFor(time.Second)
			delayed := c.Block(from(c.a), to(vm))
			c.Block(isPush)
			call(vm)
			delayed.WaitForMatch(time.Second)
			holder.Release()
			c.RunUntilTrue("b holds", 10*time.Millisecond, standby.IsHeld)
			later := call(vm)
			c.RunFor(testbed.Delay)
			delayed.Remove()
			delayed.Deliver(isConfirmation)
			c.RunUntilTrue("the later call names b", 100*time.Millisecond, func() bool { return later.GetLastHolder() == "b" })
		})
	}
}

func TestReplayedConfirmationDoesNotAnswerLaterLookup(t *testing.T) {
	c := newCell(t)
	holder, vm := c.holdSteadily(), c.AddReader("vm")
	confirmations := c.Capture(to(vm), isConfirmation)
	vm.Lookup(volume)
	holder.Release()
	c.RunFor(time.Millisecond)
	c.Block(from(vm))
	answers := vm.StartLookup(volume, 0)
	c.RunFor(time.Millisecond)
	confirmations.Deliver()
	if c.RunFor(2 * time.Second); len(answers.All) != 1 || answers.GetLastHolder() != "" {
		t.Errorf("answers = %+v, expected one unknown", answers.All)
	}
}

// An acceptor that acquisitions saturate reads no lookups.
func TestLookupsMoveToMemberThatAnswers(t *testing.T) {
	for answering := range 3 {
		c := newCell(t)
		vm := c.AddReader("vm")
		for index, acceptor := range c.Acceptors {
			if index != answering {
				c.Block(to(acceptor), isLookupClass)
			}
		}
		var elapsed time.Duration
		for index := range 3 {
			held := c.a.Hold(testbed.MakeVolume(index))
			c.RunFor(renewInterval) // The member in reserve then has the record too.
			start := c.Now()
			if name := vm.Lookup(held.Volume); name != "a" {
				t.Fatalf("only member %d answers: lookup %d named %q, expected a", answering, index, name)
			}
			elapsed = c.Now() - start
		}
		if elapsed > time.Millisecond {
			t.Errorf("only member %d answers: the last lookup took %s, expected no retransmission", answering, elapsed)
		}
	}
}

func TestLookupUsesCachedCandidateWhileNoMemberAnswers(t *testing.T) {
	c := newCell(t)
	c.a.Hold(volume)
	vm := c.AddReader("vm")
	vm.Lookup(volume)
	c.Block(withKind(wire.KindLocate))
	if name := vm.Lookup(volume); name != "a" {
		t.Errorf("the lookup named %q, expected a", name)
	}
}

func TestLookupOfVacantVolumeEndsWithoutTimeout(t *testing.T) {
	c := newCell(t)
	answers := c.AddReader("vm").StartLookup(volume, 0)
	c.RunUntilTrue("the lookup has an answer", time.Millisecond, func() bool { return len(answers.All) == 1 })
}

func TestBurstOfLookupsOnLongPathSharesDatagrams(t *testing.T) {
	const holderCount, volumeCount, callsPerMillisecond = 400, 20_000, 20
	c := newCell(t)
	vm := c.AddReader("vm")
	for index := range holderCount {
		holder := c.AddServer(fmt.Sprint("server-", index))
		for volumeIndex := index; volumeIndex < volumeCount; volumeIndex += holderCount {
			holder.Acquire(testbed.MakeVolume(volumeIndex))
		}
	}
	c.RunFor(time.Second)
	confirms := c.Capture(from(vm), withKind(wire.KindConfirm))
	c.delayPackets(to(vm), 50*time.Millisecond, false)
	calls := make([]*testbed.Answers, volumeCount)
	for index := range calls {
		calls[index] = vm.StartLookup(testbed.MakeVolume(index), 500*time.Millisecond)
		if index%callsPerMillisecond == 0 {
			c.RunFor(time.Millisecond)
		}
	}
	c.RunFor(time.Second)
	if index := slices.IndexFunc(calls, func(call *testbed.Answers) bool { return call.GetLastHolder() == "" }); index >= 0 {
		t.Errorf("call %d is unknown", index)
	}
	if count := len(confirms.Packets); count > volumeCount/2 {
		t.Errorf("%d lookups took %d datagrams, expected at most half as many", volumeCount, count)
	}
}

func TestLateDuplicatesDoNotDelayRetransmissions(t *testing.T) {
	c := newCell(t)
	c.a.Hold(volume)
	vm := c.AddReader("vm")
	c.delayPackets(to(vm), time.Second, true)
	for range 20 {
		vm.Lookup(volume)
	}
	c.RunFor(2 * time.Second)
	lost := c.Block(from(vm))
	answers := vm.StartLookup(volume, 0)
	lost.WaitForMatch(time.Second)
	lost.Remove()
	c.RunUntilTrue("the retransmission is answered", timing.HedgeDelay, func() bool { return answers.GetLastHolder() == "a" })
}

func TestLookupFindsSuccessorOfDeadHolderAtOnce(t *testing.T) {
	c := newCell(t)
	c.a.Hold(volume)
	standby := c.b.Acquire(volume)
	vm := c.AddReader("vm")
	vm.Lookup(volume)
	c.RunFor(time.Second)
	c.a.Stop()
	calls := []*testbed.Answers{vm.StartLookup(volume, time.Minute), c.AddReader("without hint").StartLookup(volume, time.Minute)}
	c.RunUntilTrue("b holds", 2*leaseDuration, standby.IsHeld)
	c.waitForAllAnswers(calls, "b", 2*time.Millisecond)
}

func TestHintsOfDeadHoldersDoNotStarveLookups(t *testing.T) {
	const holderCount = 100
	c := newCell(t)
	vm := c.AddReader("vm")
	for index := range holderCount {
		holder := c.AddServer(fmt.Sprint("dead-", index))
		held := holder.Hold(testbed.MakeVolume(index))
		vm.Lookup(held.Volume)
		holder.Stop()
		vm.Lookup(held.Volume)
	}
	claims := acquireRange(c.a, 0, holderCount)
	c.RunFor(time.Minute)
	calls := make([]*testbed.Answers, len(claims))
	for index, claim := range claims {
		calls[index] = vm.StartLookup(claim.Volume, 0)
	}
	c.waitForAllAnswers(calls, "a", timing.HedgeDelay)
}

func TestLaterCallResumesQueryThatWasTooLateForEarlierCall(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	c := newCell(t)
	c.holdSteadily()
	vm := c.AddReader("vm")
	c.delayPackets(to(vm), roundTrip, false)
	confirms := c.Capture(withKind(wire.KindConfirm))
	vm.StartLookup(volume, roundTrip*3/2)
	c.RunFor(roundTrip * 5 / 4)
	if count := len(confirms.Packets); count > 0 {
		t.Errorf("%d confirmations were requested less than a round trip before the timeout, expected 0", count)
	}
	c.waitForAllAnswers([]*testbed.Answers{vm.StartLookup(volume, 0)}, "a", roundTrip+time.Millisecond)
}

// Two members have only the record of a proposer that has died.
func TestLookupFindsHolderDespiteOutdatedMinority(t *testing.T) {
	for first := range 5 {
		bed := testbed.New(t, 5, placement.Timing{})
		dead := bed.AddServer("dead")
		for index := range 3 {
			bed.Block(from(dead), to(bed.Acceptors[(first+index)%5]), withKind(wire.KindPropose))
		}
		bed.Block(from(dead), withKind(wire.KindRelease))
		dead.Acquire(volume)
		bed.RunFor(300 * time.Millisecond)
		dead.Stop()
		bed.RunUntilTrue("a holds", time.Second, bed.AddServer("a").Acquire(volume).IsHeld)
		var calls []*testbed.Answers
		for range 10 {
			calls = append(calls, bed.AddReader("vm").StartLookup(volume, 0))
		}
		(&cell{Testbed: bed, t: t}).waitForAllAnswers(calls, "a", 500*time.Millisecond)
	}
}
