package reconfig_test

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestCensusVerifiesOnlyWorkingPaths(t *testing.T) {
	address := makeAcceptor('A').Address
	for seed := range uint64(30) {
		topology := makeCell("ABCDE")
		topology.Timing.RenewInterval = time.Duration(seed+1) * 100 * time.Millisecond
		c := newCluster(t, seed, topology)
		c.startCheckedHolder()
		c.dropDatagrams(func(m kernel.Message) bool { return m.From == address })
		delay := control.ComputePathDetectionDelay(c.getHead())
		var startTimes []clock.Instant // Each member's clock has its own rate.
		for _, member := range c.selectAcceptors("ABCDE") {
			startTimes = append(startTimes, member.node.Host().Now())
		}
		c.world.RunFor(delay)
		for index, member := range c.selectAcceptors("ABCDE") {
			rows, _ := member.engine.AppendCensusPage(member.node.Host().Now(), 0, nil)
			elapsed := member.node.Host().Now().Sub(startTimes[index])
			if isVerified := rows[0].UnverifiedFor < elapsed; isVerified != (index > 0) {
				t.Errorf("seed %d, member %d: UnverifiedFor = %v, expected at least %v only for member 0", seed, index, rows[0].UnverifiedFor, elapsed)
			}
		}
	}
}

func TestCensusDoesNotVerifyFailedPathOfNewSession(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	address := makeAcceptor('A').Address
	c.dropDatagrams(func(m kernel.Message) bool { return m.From == address })
	holder := c.startServer(c.getHead())
	c.world.RunFor(2 * time.Second)
	holder.requireUninterrupted()
	member := c.selectAcceptors("A")[0]
	rows, _ := member.engine.AppendCensusPage(member.node.Host().Now(), 0, nil)
	delay := control.ComputePathDetectionDelay(c.getHead())
	if row := rows[0]; row.IsHeard && !row.LacksRenewalReply && row.UnverifiedFor < delay {
		t.Fatalf("UnverifiedFor = %v without any delivered reply, expected at least %v", row.UnverifiedFor, delay)
	}
}
