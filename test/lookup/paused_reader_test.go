package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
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
