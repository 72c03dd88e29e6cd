package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const stallDuration = 2 * time.Second

// checkStall pauses b, and returns an error if that ends its term.
func (c *cell) checkStall(holder *testbed.Claim) error {
	c.b.Host().Pause(false)
	c.RunFor(stallDuration)
	c.b.Host().Resume()
	if c.RunFor(leaseDuration); !holder.IsHeld() {
		return fmt.Errorf("a stall of %s ended the term with token %d", stallDuration, holder.Token())
	}
	return nil
}

// S7.
func TestNewTermSurvivesStall(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		c.requireHandover(c.holder, c.first)
		c.RunFor(time.Millisecond)
		if err := c.checkStall(c.first); err != nil {
			t.Error("contested:", err)
		}
		alone := c.b.Hold(testbed.MakeVolume(1))
		if err := c.checkStall(alone); err != nil {
			t.Error("uncontested:", err)
		}
	})
}

func TestContestedTermSurvivesStallInItsFirstRoundTrip(t *testing.T) {
	c := newRankedCell(t)
	c.delayLinks(c.b, 5*time.Millisecond)
	c.requireHandover(c.holder, c.first)
	testenv.ExpectFailure(t, 59, c.checkStall(c.first))
}

// S7.
func TestContestedTermsSurviveStallAfterMassHandover(t *testing.T) {
	const volumeCount = 50
	runOnCells(t, func(c *cell) {
		holders := acquireVolumes(c.a, 0, volumeCount)
		c.RunFor(leaseDuration)
		standbys := acquireVolumes(c.b, 0, volumeCount)
		c.RunFor(time.Second)
		acquireVolumes(c.AddServer("third"), 0, volumeCount)
		c.RunFor(time.Second)
		for _, holder := range holders {
			holder.Release()
		}
		c.waitForAllGrants(standbys, handoverTimeout)
		c.RunFor(10 * time.Millisecond)
		if err := c.checkStall(standbys[0]); err != nil {
			c.t.Error(err)
		}
		c.requireHeld(standbys...)
	})
}

// S7: the early renewals of one cell must not postpone those of another, with which they share no datagram.
func TestNewTermsInSeveralCellsSoonSurviveLongStall(t *testing.T) {
	const podCount, minAge, minTimeLeft = 4, 2500 * time.Millisecond, 6 * time.Second
	t.Parallel()
	topology := placement.Topology{CellSize: 3, CellsPerPod: 1}
	for index := range 3 * podCount {
		topology.Acceptors = append(topology.Acceptors, testbed.DescribeAcceptor(index, fmt.Sprintf("p%d/r%d", index/3, index%3)))
	}
	bed := testbed.NewWithTopology(t, topology)
	server := bed.AddServer("a")
	var claims []*testbed.Claim
	for index := range 60 {
		next := testbed.MakeVolume(index)
		next.Cell = placement.CellID(index % podCount)
		claims = append(claims, server.Acquire(next))
		bed.RunFor(700 * time.Millisecond)
		for _, claim := range claims {
			age, timeLeft := bed.Now()-claim.GrantedAt, claim.GetReferenceDeadline()-bed.Now()
			if age >= minAge && timeLeft < minTimeLeft {
				t.Fatalf("a term has %s left at the age of %s, expected at least %s", timeLeft, age, minTimeLeft)
			}
		}
	}
}

// S7: the short first grant would not outlast the backlog of a large server.
func TestContestedTermsOfLargeServerSurviveStallInTakeover(t *testing.T) {
	const volumeCount = 10_000
	t.Parallel()
	c := newCell(t)
	holders := acquireVolumes(c.a, 0, volumeCount)
	c.RunFor(leaseDuration)
	standbys := acquireVolumes(c.b, 0, volumeCount)
	c.RunFor(time.Second)
	acquireVolumes(c.AddServer("third"), 0, volumeCount)
	c.RunFor(time.Second)
	c.stopServer(c.a, holders...)
	c.RunUntilTrue("b holds", 2*leaseDuration, standbys[0].IsHeld)
	if err := c.checkStall(standbys[0]); err != nil {
		t.Error(err)
	}
	if count := c.b.Engine.Proposer.GetStatus(0).Expirations; count != 0 {
		t.Errorf("%d terms have expired, expected 0", count)
	}
}

// A rival has left an uncontested record on acceptor 2 and crashed. The contested term of a does not learn that before
// its grant, and loses acceptor 0 shortly after it.
func TestContestedTermSurvivesSplitVote(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.leaveRecordOnAcceptor2()
		unreachable := c.Block(from(c.a), to(c.Acceptors[2]))
		holder := c.a.Acquire(volume)
		c.AddServer("third").Acquire(volume, withRank(1))
		c.RunUntilTrue("a holds", time.Second, holder.IsHeld)
		c.RunFor(time.Millisecond)
		c.Acceptors[0].Stop()
		unreachable.Remove()
		c.RunFor(leaseDuration)
		c.requireHeld(holder)
	})
}
