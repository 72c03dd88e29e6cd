package channel

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// N6.
func TestOnlyCallsAreRepeatedDuringLeaseBacklog(t *testing.T) {
	for priority, isExpected := range map[Priority]bool{PriorityHeartbeat: false, PriorityHigh: true, PriorityNormal: true, PriorityLow: false} {
		n := newTestNode(t, 1, wire.LayerLookup)
		n.ObserveLeaseBacklog(n.now, true)
		n.markHandles(priority, 1, n.peers...)
		n.runFor(timing.MinLossTimeout - 1)
		if isRepeated := n.Counters.Repeats > 0; isRepeated != isExpected {
			t.Errorf("a request of priority %d was repeated %d times, expected repeats = %t", priority, n.Counters.Repeats, isExpected)
		}
	}
}

// N5. The queries of watches use every datagram that yielding allows.
func TestOnlyCallsProbeUnresponsivePeerDuringLeaseBacklog(t *testing.T) {
	for priority, isExpected := range map[Priority]bool{PriorityHigh: true, PriorityNormal: true, PriorityLow: false} {
		n := newTestNode(t, 20, wire.LayerLookup)
		n.ObserveLeaseBacklog(n.now, true)
		n.markHandles(PriorityLow, 1, n.peers[1:]...)
		n.Suspect(n.peers[0])
		n.markHandles(priority, 1, n.peers[0])
		isProbed := slices.ContainsFunc(n.runFor(time.Millisecond), func(sent sentDatagram) bool { return sent.IsProbe })
		if isProbed != isExpected {
			t.Errorf("priority %d: a probe was sent = %t, expected %t", priority, isProbed, isExpected)
		}
	}
}
