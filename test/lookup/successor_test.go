package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// addRankedStandby adds a server with fast failover and its own credential, so that a reader needs a ticket for it.
func (c *cell) addRankedStandby(name string, rank uint8) (*testbed.Server, *testbed.Claim) {
	server := c.AddServer(name, func(config *clientengine.Config) {
		config.FailoverTimeout = failoverTimeout
		config.Keyring, _ = config.Keyring.DeriveServer(name)
	})
	return server, server.Acquire(volume, func(claim *proposer.Claim) { claim.Rank = rank })
}

// The reader can send only in its first 10 ms, and gets no push.
func TestFirstStandbyConfirmsAtItsGrantWithoutFurtherRequest(t *testing.T) {
	c := newFailoverCell(t)
	holder := c.holdSteadily()
	c.addRankedStandby("third", 3)
	_, standby := c.addRankedStandby("first", 1)
	c.addRankedStandby("second", 2)
	c.RunFor(leaseDuration)
	c.a.Stop()
	vm := c.AddReader("vm")
	questions := c.Capture(from(vm), withKind(wire.KindConfirm))
	answers := vm.WatchForSuccessor(volume, holder.Token())
	c.RunFor(10 * time.Millisecond)
	if count := len(questions.Packets); count != 1 || slices.ContainsFunc(questions.Packets, to(c.a)) {
		t.Errorf("the reader sent %d questions, expected only one to the standby", count)
	}
	c.Block(from(vm))
	c.Block(isPush)
	c.RunUntilTrue("the first standby holds", 2*failoverTimeout, standby.IsHeld)
	c.waitForAllAnswers([]*testbed.Answers{answers}, "first", time.Millisecond)
}

func TestSuccessorOtherThanNamedStandbyIsPushed(t *testing.T) {
	c := newFailoverCell(t)
	holder := c.holdSteadily()
	first, _ := c.addRankedStandby("first", 1)
	_, standby := c.addRankedStandby("second", 2)
	c.RunFor(leaseDuration)
	c.a.Stop()
	first.Stop()
	answers := c.AddReader("vm").WatchForSuccessor(volume, holder.Token())
	c.RunUntilTrue("the second standby holds", 2*leaseDuration, standby.IsHeld)
	c.waitForAllAnswers([]*testbed.Answers{answers}, "second", maxPushDelay)
}

func TestWaitForSuccessorOfHealthyHolderBecomesRelayed(t *testing.T) {
	c := newFailoverCell(t)
	holder, _ := c.holdSteadily(), c.b.Acquire(volume)
	c.RunFor(renewInterval)
	vm := c.AddReader("vm")
	answers := vm.WatchForSuccessor(volume, holder.Token())
	c.RunFor(leaseDuration)
	requests := c.Capture(from(vm), withKind(wire.KindConfirm, wire.KindLocate))
	c.RunFor(leaseDuration)
	if name, count := answers.GetLastHolder(), len(requests.Packets); name != "a" || count > 0 {
		t.Errorf("the watch names %q and has sent %d requests, expected a and 0", name, count)
	}
}

func TestCallIsAnsweredByHolderThatWatchSkips(t *testing.T) {
	c := newFailoverCell(t)
	holder := c.holdSteadily()
	vm := c.AddReader("vm")
	watch := vm.WatchForSuccessor(volume, holder.Token())
	c.waitForAllAnswers([]*testbed.Answers{vm.StartLookup(volume, 0), watch}, "a", 10*time.Millisecond)
}

// The standby's confirmation arrives after its own suspension.
func TestDelayedConfirmationOfStandbyGivesNoAnswer(t *testing.T) {
	c := newFailoverCell(t)
	holder, standby := c.holdSteadily(), c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	c.a.Stop()
	answers := c.AddReader("vm").WatchForSuccessor(volume, holder.Token())
	delayed := c.Block(isConfirmation)
	c.RunUntilTrue("b holds", 2*failoverTimeout, standby.IsHeld)
	c.Block(to(c.b))
	c.RunUntilTrue("the term is suspended", failoverTimeout, func() bool { return !standby.IsHeld() })
	delayed.Deliver()
	c.RunFor(10 * time.Millisecond)
	if name := answers.GetLastHolder(); name != "" {
		t.Errorf("the watch named %q, expected unknown", name)
	}
}

func TestReaderWithQueuedRequestsWaitsForPush(t *testing.T) {
	const queueDelay = 2 * timing.MaxStandbyQueueDelay
	c := newFailoverCell(t)
	holder, standby := c.holdSteadily(), c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	vm := c.AddReader("vm")
	vm.Lookup(volume)
	c.delayPackets(to(vm), queueDelay, false)
	for range 10 {
		vm.Lookup(volume)
	}
	c.a.Stop()
	questions := c.Capture(from(vm), withKind(wire.KindConfirm))
	answers := vm.WatchForSuccessor(volume, holder.Token())
	c.RunUntilTrue("b holds", 2*failoverTimeout, standby.IsHeld)
	if count := len(questions.Packets); count > 0 {
		t.Errorf("the reader sent %d questions before the grant, expected 0", count)
	}
	c.waitForAllAnswers([]*testbed.Answers{answers}, "b", 2*queueDelay+maxPushDelay)
}
