package channel

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// N5.
func TestTimelyAnswersToProbesRecoverAllPeersAfterLongQueue(t *testing.T) {
	const peerCount, maxRecoveryTime = 20, time.Second
	n := newTestNode(t, peerCount, wire.LayerLease)
	for _, roundTrip := range []time.Duration{time.Millisecond, timing.MaxRoundTrip} {
		n.markHandles(PriorityHeartbeat, 1, n.peers...)
		n.answerRequests(n.runFor(roundTrip)[:peerCount]...)
	}
	n.markHandles(PriorityNormal, 1, n.peers...)
	n.runFor(time.Minute)
	for _, peer := range n.peers {
		n.ExpediteProbe(peer) // A push has arrived.
	}
	for range maxRecoveryTime / time.Millisecond {
		n.answerRequests(n.runFor(time.Millisecond)...)
	}
	for index, peer := range n.peers {
		if !peer.IsResponsive() {
			t.Errorf("peer %d is unresponsive %s after the queue has gone", index, maxRecoveryTime)
		}
	}
}
