package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

func (c *cell) requirePathEvidence(memberIndex int, isExpected bool) {
	c.t.Helper()
	member := c.Acceptors[memberIndex]
	rows, _ := member.Engine.AppendCensusPage(member.Host().Now(), 0, nil)
	if hasEvidence := rows[0].UnverifiedFor < time.Minute; hasEvidence != isExpected {
		c.t.Fatalf("member %d: UnverifiedFor = %v, expected evidence: %t", memberIndex, rows[0].UnverifiedFor, isExpected)
	}
}

func TestNewSessionIsVerifiedBeforeFirstTick(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newCellOfFive(t)
		c.a.Hold(volume)
		c.RunFor(20 * time.Millisecond)
		for index := range c.Acceptors {
			c.requirePathEvidence(index, true)
		}
	})
}

func TestNewSessionIsNotVerifiedByOtherPort(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.Block(from(c.Acceptors[0]), func(packet testbed.Packet) bool { return packet.Class == transport.ClassRenewal })
		c.a.Hold(volume)
		for range 100 {
			c.RunFor(100 * time.Millisecond)
			c.requirePathEvidence(0, false)
		}
	})
}
