package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// Answers wait in the reader's socket during its pause. Its next requests go to failed holders, and return no credit.
func TestPauseOfReaderDoesNotThrottleIt(t *testing.T) {
	const holderCount = 6
	c := newCell(t)
	c.holdSteadily()
	vm := c.AddReader("vm")
	var servers []*testbed.Server
	for index := range holderCount {
		servers = append(servers, c.AddServer(fmt.Sprint("failing-", index)))
		vm.Lookup(servers[index].Hold(testbed.MakeVolume(1 + index)).Volume)
	}
	vm.Lookup(volume)
	startLookups := func() {
		for index := range holderCount {
			vm.StartLookup(testbed.MakeVolume(1+index), 0)
		}
	}
	delayed := c.Block(isConfirmation)
	startLookups()
	vm.StartLookup(volume, 0)
	c.RunFor(10 * time.Millisecond)
	vm.Host().Pause(false)
	delayed.Deliver()
	delayed.Remove()
	c.RunFor(time.Second / 2)
	for _, server := range servers {
		server.Stop()
	}
	vm.Host().Resume()
	c.RunFor(time.Millisecond)
	startLookups()
	c.waitForAllAnswers([]*testbed.Answers{vm.StartLookup(volume, 0)}, "a", 50*time.Millisecond)
}

// The requests to the failed holders take the reader's credit for more than half a second.
func TestLocateOfLateCallPassesQueuedQuestions(t *testing.T) {
	const holderCount = 80
	c := newCell(t)
	vm := c.AddReader("vm")
	for index := range holderCount {
		server := c.AddServer(fmt.Sprint("failed-", index))
		vm.Lookup(server.Hold(testbed.MakeVolume(index)).Volume)
		c.Block(from(vm), to(server))
	}
	c.RunFor(time.Second)
	locates := c.Capture(from(vm), withKind(wire.KindLocate))
	for index := range holderCount {
		vm.StartLookup(testbed.MakeVolume(index), 0)
	}
	locates.WaitForMatch(2 * timing.HedgeDelay)
}
