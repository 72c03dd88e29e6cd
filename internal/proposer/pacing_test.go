package proposer_test

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
)

// countAcquisitionDatagrams acquires one volume every 10 ms for a second, and returns the number of
// datagrams for one acceptor. Each datagram first waits for queueDelay.
func countAcquisitionDatagrams(t *testing.T, bed *testbed.Testbed, a *testbed.Server, firstIndex int, queueDelay time.Duration) int {
	t.Helper()
	const step = 10 * time.Millisecond
	sent := bed.Capture(testbed.MatchFrom(a), testbed.MatchTo(bed.Acceptors[0]))
	queue := bed.Block(testbed.MatchFrom(a))
	var claims []*testbed.Claim
	var queued [][]testbed.Packet
	for tick := range int(4 * time.Second / step) {
		if tick < 100 {
			claims = append(claims, a.Acquire(testbed.MakeVolume(firstIndex+tick)))
		}
		bed.RunFor(step)
		queued, queue.Packets = append(queued, queue.Packets), nil
		if due := tick - int(queueDelay/step); due >= 0 {
			for _, packet := range queued[due] {
				bed.Deliver(packet.Message, 0)
			}
		}
	}
	queue.Remove()
	sent.Remove()
	for index, claim := range claims {
		if !claim.IsHeld() {
			t.Fatalf("with a queue of %v, volume %d is not held", queueDelay, index)
		}
	}
	return len(sent.Packets)
}

func TestBatchesArePacedOnlyWhileAnAcceptorHasAQueue(t *testing.T) {
	bed := testbed.New(t, 3, placement.Timing{})
	a := bed.AddServer("a")
	before := countAcquisitionDatagrams(t, bed, a, 100, 0)
	queued := countAcquisitionDatagrams(t, bed, a, 200, 100*time.Millisecond)
	bed.RunFor(5 * time.Second)
	after := countAcquisitionDatagrams(t, bed, a, 300, 0)
	if queued > before/2 || after < before*9/10 {
		t.Errorf("%d datagrams without a queue, %d with one and %d afterwards; expected under half with one", before, queued, after)
	}
}

func TestPacingEndsSoonAfterAnAcceptorsPause(t *testing.T) {
	bed := testbed.New(t, 3, placement.Timing{})
	a := bed.AddServer("a")
	a.Hold(testbed.MakeVolume(0))
	bed.Acceptors[1].Stop()
	bed.Acceptors[0].Host().Pause(false)
	claim := a.Acquire(testbed.MakeVolume(1))
	bed.RunFor(1500 * time.Millisecond)
	bed.Acceptors[0].Host().Resume()
	bed.RunUntilTrue("a holds", time.Second, claim.IsHeld)
	bed.RunFor(600 * time.Millisecond)
	for index := range 3 {
		bed.RunUntilTrue("a holds without pacing", 20*time.Millisecond, a.Acquire(testbed.MakeVolume(2+index)).IsHeld)
	}
}
