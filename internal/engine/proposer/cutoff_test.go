package proposer_test

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestAnsweringMinorityGetsFewRetransmissions(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed := testbed.New(t, 5, placement.Timing{})
		a := bed.AddServer("a")
		a.Acquire(testVolume)
		bed.RunFor(10 * time.Second)
		var cuts []*testbed.Rule
		for _, acceptor := range bed.Acceptors[2:] {
			cuts = append(cuts, bed.Block(testbed.MatchNode(acceptor)))
		}
		requests := bed.Capture(testbed.MatchTo(bed.Acceptors[0]), testbed.MatchKind(wire.KindPrepare, wire.KindRenew, wire.KindRenewGroup))
		waiting := a.Acquire(testbed.MakeVolume(2))
		const cutSeconds = 20
		bed.RunFor(cutSeconds * time.Second)
		if count := len(requests.Packets); count < cutSeconds/2 || count > 2*cutSeconds {
			t.Errorf("an answering member got %d requests in %d s, expected about one per second", count, cutSeconds)
		}
		cuts[0].Remove()
		bed.RunUntilTrue("the lease is granted", 500*time.Millisecond, waiting.IsHeld)
	})
}
