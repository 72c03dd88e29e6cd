package lookup

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	// With shortRenewInterval, the watch timeout is 550 ms.
	shortRenewInterval = 1200 * time.Millisecond
	// slowAnswerDelay is within that timeout.
	slowAnswerDelay = 450 * time.Millisecond
)

// newShortLeaseWatch returns just after the report that has answered a watch of a's volume.
func newShortLeaseWatch(t *testing.T) (c *cell, vm *testbed.Server, answers *testbed.Answers) {
	t.Helper()
	bed := testbed.New(t, 3, placement.Timing{LeaseDuration: 4 * time.Second, RenewInterval: shortRenewInterval})
	c = &cell{Testbed: bed, t: t, a: bed.AddServer("a")}
	c.holdSteadily()
	vm = c.AddReader("vm")
	answers = vm.Watch(volume)
	c.RunFor(4 * shortRenewInterval)
	count := len(answers.All)
	c.RunUntilTrue("a report answers the watch", shortRenewInterval*2, func() bool { return len(answers.All) > count })
	return c, vm, answers
}

func TestQueryAfterMissingReportHasWholeTimeout(t *testing.T) {
	c, vm, answers := newShortLeaseWatch(t)
	c.Block(withKind(wire.KindReport))
	c.delayPackets(withKind(wire.KindHeld), slowAnswerDelay, false)
	c.requireHolderSince(vm, answers, c.Now(), "a")
}

func TestQueryAfterLongPauseOfWatcherHasWholeTimeout(t *testing.T) {
	c, vm, answers := newShortLeaseWatch(t)
	vm.Host().Pause(false)
	c.RunFor(leaseDuration)
	c.Block(withKind(wire.KindReport))
	c.delayPackets(withKind(wire.KindHeld), slowAnswerDelay, false)
	resumedAt := c.Now()
	c.RunFor(time.Millisecond)
	vm.Host().Resume()
	c.requireHolderSince(vm, answers, resumedAt, "a")
}

// The watcher is cut off, and a pause delays its query by pauseDuration.
func TestUnknownAnswerLeavesTimeToScheduleCaller(t *testing.T) {
	const queryDelay, maxGap = 1700 * time.Millisecond, 2260 * time.Millisecond
	for _, pauseDuration := range []time.Duration{0, 200 * time.Millisecond} {
		c, vm, answers := newShortLeaseWatch(t)
		answeredAt := c.Now()
		c.Block(involving(vm))
		c.RunFor(queryDelay - 10*time.Millisecond)
		vm.Host().Pause(false)
		c.RunFor(pauseDuration)
		vm.Host().Resume()
		c.waitForAllAnswers([]*testbed.Answers{answers}, "", answeredAt+maxGap-c.Now())
	}
}

// The cell has no renewal of the holder yet when the watch asks again.
func TestWatchFindsHolderThatReturnsFromShortPartition(t *testing.T) {
	c, vm, answers := newShortLeaseWatch(t)
	partition := c.Block(from(c.a), to(vm))
	c.Block(from(c.a), func(packet testbed.Packet) bool { return !to(vm)(packet) })
	c.waitForAllAnswers([]*testbed.Answers{answers}, "", 2*shortRenewInterval)
	c.RunFor(shortRenewInterval / 2)
	partition.Remove()
	count := len(answers.All)
	c.RunUntilTrue("the watch answers", shortRenewInterval, func() bool { return len(answers.All) > count })
	if holder := answers.All[count].Holder; holder != "a" {
		t.Errorf("the next answer names %q, expected a", holder)
	}
}
