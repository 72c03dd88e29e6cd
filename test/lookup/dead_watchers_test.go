package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// runWatchers starts count watchers of volume, and stops them once they have registered their standing waits.
func (c *cell) runWatchers(prefix string, count int) {
	watchers := make([]*testbed.Server, count)
	for index := range watchers {
		watchers[index] = c.AddReader(fmt.Sprint(prefix, index))
		watchers[index].Watch(volume)
	}
	c.RunFor(renewInterval + time.Second)
	for _, watcher := range watchers {
		watcher.Stop()
	}
}

// Bug 1160: each watcher waits at 3 of 5 members, which keep 1,024 waits per volume.
func TestStoppedWatchersDisplaceNoWait(t *testing.T) {
	c := newWatchedCell(t)
	for index := range 10 {
		c.runWatchers(fmt.Sprint("vm", index, "-"), 220)
	}
	c.requirePush(time.Second)
}

// Bug 1160: a full volume drops the wait of a client that does not acknowledge its probe. The client cannot tell which one.
func TestEvictedWatcherRegistersAllWaitsAgain(t *testing.T) {
	c := newCell(t)
	c.holdSteadily()
	vm, claims := c.AddReader("vm"), acquireRange(c.a, 1, 10)
	c.RunFor(leaseDuration)
	vm.Watch(volume)
	watchAll(vm, claims)
	c.RunFor(2 * leaseDuration)
	partition := c.Block(involving(vm))
	c.runWatchers("other", 1500)
	c.RunFor(leaseDuration)
	partition.Remove()
	keys := map[placement.VolumeKey]bool{}
	c.Capture(from(vm), withEntry(func(entry wire.Entry) bool {
		if isRegistrationEntry(entry) {
			keys[entry.Key] = true
		}
		return false
	}))
	c.RunFor(2 * leaseDuration)
	if len(keys) != 1+len(claims) {
		t.Errorf("%d volumes are registered after the partition, expected %d", len(keys), 1+len(claims))
	}
}

// Bug 1162.
func TestFullVolumeCostsPausedWatcherNoOtherWait(t *testing.T) {
	c := newWatchedCell(t)
	other := testbed.MakeVolume(1)
	holder := c.a.Hold(other)
	c.b.Acquire(other)
	answers := c.vm.Watch(other)
	c.RunFor(3 * leaseDuration)
	c.vm.Host().Pause(false)
	c.runWatchers("other", 1500)
	c.RunFor(leaseDuration)
	c.vm.Host().Resume()
	c.RunFor(renewInterval / 3)
	holder.Release()
	c.waitForAllAnswers([]*testbed.Answers{answers}, "b", time.Second)
}

func TestEvictedWatcherIsPromptAfterItsReturn(t *testing.T) {
	c := newWatchedCell(t)
	c.vm.Host().Pause(false)
	c.runWatchers("other", 1500)
	c.RunFor(leaseDuration)
	c.vm.Host().Resume()
	c.RunFor(renewInterval / 3)
	testenv.ExpectFailure(t, 1162, c.checkHandoverDelays())
}
