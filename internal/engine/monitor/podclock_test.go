package monitor

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// collectSlotPhases sends a beacon from the same rack to each of nodeIndexes, and returns the phases of the replies.
func (f *fixture) collectSlotPhases(nodeIndexes []int) []time.Duration {
	f.replies = nil
	for _, index := range nodeIndexes {
		to := &f.clusterMap.Acceptors[index]
		endpoint := wire.NewEndpoint(wire.Identity{Sender: makeOwner(index)}, f.keys, sendFunc(f.route))
		batch := endpoint.BeginRequest(to.Address, wire.Header{Layer: wire.LayerLiveness, Receiver: wire.NodeID(to.ID), SentAt: f.now})
		batch.Append(&wire.Entry{Kind: wire.KindBeacon, Duration: failoverTimeout, Value: 7})
		batch.Finish()
	}
	f.runFor(beaconInterval)
	var phases []time.Duration
	for _, reply := range f.replies {
		phases = append(phases, time.Duration(reply.Counter)*time.Microsecond)
	}
	return phases
}

func TestMonitorsOfPodGiveRackOneSlot(t *testing.T) {
	for name, testCase := range map[string]struct {
		nodeIndexes       []int
		isFirstNodeCutOff bool
	}{
		"all":                    {nodeIndexes: []int{0, 1, 2, 3, 4}},
		"the first is down":      {nodeIndexes: []int{1, 2, 3, 4}, isFirstNodeCutOff: true},
		"others have no servers": {nodeIndexes: []int{2, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.nodes[0].isUnreachable = testCase.isFirstNodeCutOff
			for index, n := range f.nodes {
				n.clockOffset = time.Duration(index) * 1017 * time.Millisecond
			}
			for range 2 * memberCount * timing.PodClockInterval / beaconInterval {
				f.collectSlotPhases(testCase.nodeIndexes)
			}
			for range memberCount * timing.PodClockInterval / beaconInterval {
				phases := f.collectSlotPhases(testCase.nodeIndexes)
				if len(phases) != len(testCase.nodeIndexes) || slices.Max(phases)-slices.Min(phases) > timing.ReportGatherDelay {
					t.Fatalf("the monitors %v give the phases %v, expected them within %s", testCase.nodeIndexes, phases, timing.ReportGatherDelay)
				}
			}
		})
	}
}

func TestSlowReplyLeavesPodClockUnchanged(t *testing.T) {
	f := newFixture(t)
	follower := f.nodes[1]
	reply := wire.Message{
		Header: wire.Header{Sender: wire.NewAcceptorIdentity(f.clusterMap.Acceptors[0].ID).Sender, SentAt: f.now},
		Entry:  wire.Entry{Kind: wire.KindBeaconReply, Counter: 59_000},
	}
	for _, step := range []struct{ roundTrip, expectedPhase time.Duration }{{60 * time.Millisecond, 0}, {2 * time.Millisecond, 58 * time.Millisecond}} {
		follower.podClock.observeReply(f.now.Add(step.roundTrip), &reply)
		if phase := follower.podClock.getPhase(f.now); phase != step.expectedPhase {
			t.Errorf("after a round trip of %s the phase is %s, expected %s", step.roundTrip, phase, step.expectedPhase)
		}
	}
}
