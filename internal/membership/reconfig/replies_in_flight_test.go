package reconfig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// checkFailedPathIsUnverified drops one member's replies from failureAge before the start of ok-to-stop. Earlier ones arrive after replyDelay.
func checkFailedPathIsUnverified(t *testing.T, seed uint64, renewInterval, replyDelay, failureAge time.Duration) error {
	t.Helper()
	topology := makeCell("ABCDE")
	topology.Timing.RenewInterval = renewInterval
	c := newCluster(t, seed, topology)
	holder := c.startCheckedHolder()
	member, hasFailed := c.selectAcceptors("A")[0], false
	c.dropDatagrams(func(m kernel.Message) bool {
		isReply := m.From == member.node.Address() && m.To == holder.node.Address()
		if isReply && !hasFailed {
			m.Payload = slices.Clone(m.Payload)
			c.world.Deliver(m, replyDelay)
		}
		return isReply
	})
	c.world.RunFor(20 * time.Second)
	hasFailed = true
	c.world.RunFor(failureAge)
	delay := control.ComputePathDetectionDelay(c.getHead())
	c.world.RunFor(delay)
	rows, _ := member.engine.AppendCensusPage(member.node.Host().Now(), 0, nil)
	if row := rows[0]; row.IsHeard && !row.LacksRenewalReply && row.UnverifiedFor <= delay {
		return fmt.Errorf("seed %d: UnverifiedFor = %v with failureAge %v, expected over %v", seed, row.UnverifiedFor, failureAge, delay)
	}
	return nil
}

func TestRepliesInFlightDoNotVerifyFailedPath(t *testing.T) {
	const renewInterval, replyDelay = 100 * time.Millisecond, 200 * time.Millisecond
	var failure error
	for seed := uint64(0); seed < 1000 && failure == nil; seed++ {
		if err := checkFailedPathIsUnverified(t, seed, renewInterval, replyDelay, 2*replyDelay); err != nil {
			t.Fatal(err)
		}
		failure = checkFailedPathIsUnverified(t, seed, renewInterval, replyDelay, time.Millisecond)
	}
	testenv.ExpectFailure(t, 329, failure)
}
