package channel

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// newNodeWithLostRenewals returns a node whose latest reply is to a request of replyPriority, and whose renewals are in
// flight in several datagrams that get no reply.
func newNodeWithLostRenewals(t *testing.T, replyPriority Priority) *testNode {
	t.Helper()
	n := newTestNode(t, 1, wire.LayerLease)
	for _, priority := range []Priority{PriorityNormal, replyPriority} {
		n.markHandles(priority, 1, n.peers...)
		n.answerRequests(n.requireSent(time.Millisecond, 1)...)
	}
	n.markHandles(PriorityHigh, 4*fullItemCount, n.peers...)
	if sentCount := len(n.runFor(0)); sentCount < 2 {
		t.Fatalf("the renewals were sent in %d datagrams, expected at least 2", sentCount)
	}
	return n
}

// N9, bugs 1240 and 1360.
func TestLostRenewalsUseBothPortsUnlessLatestReplyUsedAcquisitionPort(t *testing.T) {
	for priority, expectedPortCount := range map[Priority]int{PriorityHigh: 2, PriorityNormal: 1} {
		countByClass := map[transport.Class]int{}
		for _, datagram := range newNodeWithLostRenewals(t, priority).runFor(timing.MinLossTimeout) {
			countByClass[datagram.Class]++
		}
		if len(countByClass) != expectedPortCount || countByClass[transport.ClassAcquisition] == 0 {
			t.Errorf("the retransmission counts by class are %v, expected %d classes including ClassAcquisition", countByClass, expectedPortCount)
		}
	}
}

// N9: a push gets no reply, so nothing shows which port works.
func TestRetransmissionChangesPortWithoutAnyReply(t *testing.T) {
	const handleCount = 40 // Too large for early repeats.
	n := newTestNode(t, 1, wire.LayerLease)
	n.markHandles(PriorityHigh, handleCount, n.peers...)
	if sent := n.requireSent(timing.MinLossTimeout, 2); sent[1].Class != transport.ClassAcquisition {
		t.Errorf("the retransmission has Class %d, expected %d", sent[1].Class, transport.ClassAcquisition)
	}
}

// N9, bug 1360.
func TestProbesAlternateBetweenPorts(t *testing.T) {
	for _, priority := range []Priority{PriorityHigh, PriorityNormal} {
		n := newNodeWithLostRenewals(t, priority)
		n.runFor(timing.MinLossTimeout)
		probes := n.requireSent(8*timing.MinLossTimeout, 4)
		for index, probe := range probes[1:] {
			if !probe.IsProbe || probe.Class == probes[index].Class {
				t.Errorf("datagram %d has IsProbe %t and Class %d, expected a probe with the other class", index+1, probe.IsProbe, probe.Class)
			}
		}
	}
}
