package reconfig_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// A planned member has no group, so the row of the session must show the failed path.
func TestCensusOfPlannedMemberShowsDroppedRenewalReplies(t *testing.T) {
	address := makeAcceptor('F').Address
	for _, isBlocked := range []bool{false, true} {
		for seed := range uint64(8) {
			c := newCluster(t, seed, makeCell("ABCDE"))
			c.startCheckedHolder()
			c.dropDatagrams(func(m kernel.Message) bool {
				return isBlocked && m.From == address && m.Class == transport.ClassRenewal
			})
			c.killChangeAfterCommit("ABCDF", (*placement.Map).HasPlannedMembers)
			c.runToSuccess(denyServer) // This pushes the planned members, and does not continue the change.
			c.world.RunFor(c.getHead().Timing.RenewInterval + control.ComputePathDetectionDelay(c.getHead()))
			planned := c.selectAcceptors("F")[0]
			for sampleIndex := range 100 {
				rows, _ := planned.engine.AppendCensusPage(planned.node.Host().Now(), 0, nil)
				isReached := slices.ContainsFunc(rows, func(row acceptor.CensusRow) bool { return row.IsHeard && !row.LacksRenewalReply })
				if isReached == isBlocked {
					t.Fatalf("seed %d, census %d: the path works: %t, expected %t", seed, sampleIndex, isReached, !isBlocked)
				}
				c.world.RunFor(100 * time.Millisecond)
			}
		}
	}
}
