package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
)

var isConfirmation = withKind(wire.KindHeld, wire.KindHeldRelayed)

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

func TestDelayedWithdrawalDoesNotRemoveLaterStandby(t *testing.T) {
	c := newCell(t)
	holder, first := c.holdSteadily(), c.b.Acquire(volume)
	c.RunFor(time.Second)
	delayed := c.Block(withKind(wire.KindWithdraw))
	first.Release()
	c.RunFor(time.Second)
	c.b.Acquire(volume)
	c.RunFor(time.Second)
	delayed.Deliver()
	if c.RunFor(leaseDuration); !holder.HasStandby() {
		t.Error("the holder does not know its standby, so a transfer would fail")
	}
}
