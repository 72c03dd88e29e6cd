package steps

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

type nop struct{}
func (nop) OnAnswer(clock.Instant, lookup.Answer) {}

func TestWatch(t *testing.T) {
	checkStepTimes(t, func(m *meter) {
		c := newCluster(t, m)
		first, second, vm := c.addServer("first"), c.addServer("second"), c.addServer("vm")
		c.runPhase("acquisition", 5*time.Second, first, func() { c.claimVolumes(first); c.claimVolumes(second) })
		c.runPhase("watch", 10*time.Second, first, func() {
			for index := range leaseCount {
				vm.Submit(func(now clock.Instant) { vm.Engine.Watch(now, &lookup.Watch{Volume: testbed.MakeVolume(index), Listener: nop{}}) })
				if index%claimBatchSize == 0 {
					c.RunFor(time.Millisecond)
				}
			}
		})
		c.runPhase("rebinding", 5*time.Second, first, func() { c.changeMap(rebindVolumes) })
		c.runPhase("takeover", 13*time.Second, second, first.Stop)
	})
}
