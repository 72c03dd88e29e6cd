package protocol

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// handoverTimeout is the bound of P5.
const handoverTimeout = time.Second

// impairLinks drops each datagram with the probability lossShare, and delays the others by minDelay to maxDelay.
func (c *cell) impairLinks(lossShare float64, minDelay, maxDelay time.Duration) {
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(c.t.Name()))), 0)) //nolint:gosec // Runs must be reproducible.
	c.Block(func(packet testbed.Packet) bool {
		if random.Float64() >= lossShare {
			c.Deliver(packet.Message, minDelay+time.Duration(random.Int64N(int64(maxDelay-minDelay)+1)))
		}
		return true
	})
}

// addCandidates adds count servers that ask for volume in order, with rank 0.
func (c *cell) addCandidates(count int) ([]*testbed.Server, []*testbed.Claim) {
	servers, claims := make([]*testbed.Server, count), make([]*testbed.Claim, count)
	for index := range count {
		servers[index] = c.AddServer(fmt.Sprint("candidate-", index))
		claims[index] = servers[index].Acquire(volume)
		c.RunFor(10 * time.Millisecond)
	}
	c.RunFor(leaseDuration)
	return servers, claims
}

// checkHandover releases holder, and returns an error unless one of standbys holds within the bound of P5.
// A grant that also misses the bound of P4 fails the test.
func (c *cell) checkHandover(holder *testbed.Claim, standbys ...*testbed.Claim) error {
	c.t.Helper()
	holder.Release()
	delay := c.RunUntilTrue("a standby holds", grantTimeout, func() bool { return slices.ContainsFunc(standbys, (*testbed.Claim).IsHeld) })
	if delay > handoverTimeout {
		return fmt.Errorf("the handover took %s, expected at most %s", delay, handoverTimeout)
	}
	return nil
}

func (c *cell) requireHandover(holder *testbed.Claim, standbys ...*testbed.Claim) {
	c.t.Helper()
	if err := c.checkHandover(holder, standbys...); err != nil {
		c.t.Fatal(err)
	}
}

func TestHandoverPassesCandidateThatCrashesWhileProposing(t *testing.T) {
	c := newRankedCell(t)
	c.Capture(to(c.b), withKind(wire.KindAccept), func(testbed.Packet) bool {
		c.b.Stop()
		return true
	})
	c.impairLinks(0, 20*time.Millisecond, 20*time.Millisecond)
	testenv.ExpectFailure(t, 60, c.checkHandover(c.holder, c.second))
}

// The last renewal of a reaches only acceptor 0, which the handover from b needs after acceptor 1 has stopped.
func TestHandoverPassesRecordOfCrashedHolderOnMinority(t *testing.T) {
	c := newRankedCell(t)
	c.Block(from(c.a), to(c.Acceptors[1]))
	c.Block(from(c.a), to(c.Acceptors[2]))
	c.RunUntilTrue("acceptor 0 alone has a renewal", leaseDuration, func() bool {
		return c.Acceptors[0].Inspect(volume).TimeLeft > c.Acceptors[1].Inspect(volume).TimeLeft+2*time.Second
	})
	c.a.Stop()
	c.requireTakeover(c.holder, c.first)
	c.RunFor(10 * time.Millisecond)
	c.Acceptors[1].Stop()
	testenv.ExpectFailure(t, 60, c.checkHandover(c.first, c.second))
}

// The last renewal of a reaches only acceptor 2, which the term of b needs because its renewals miss acceptor 0.
func TestContestedTakeoverOutlastsRecordOfCrashedHolder(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, standby := c.holdSteadily(), c.b.Acquire(volume)
		c.AddServer("third").Acquire(volume, withRank(1))
		c.delayLinks(c.Acceptors[2], 5*time.Millisecond)
		c.RunFor(leaseDuration)
		c.Block(from(c.a), to(c.Acceptors[0]))
		c.Block(from(c.a), to(c.Acceptors[1]))
		c.RunUntilTrue("acceptor 2 alone has a renewal", leaseDuration, func() bool {
			return c.Acceptors[2].Inspect(volume).TimeLeft > max(c.Acceptors[0].Inspect(volume).TimeLeft, c.Acceptors[1].Inspect(volume).TimeLeft)+2*time.Second
		})
		c.a.Stop()
		c.Block(from(c.b), to(c.Acceptors[0]), withKind(wire.KindRenew, wire.KindRenewGroup))
		c.requireTakeover(holder, standby)
		c.RunFor(leaseDuration)
		var err error
		if !standby.IsHeld() {
			err = fmt.Errorf("the term ended %s after its grant, expected it to continue", standby.EndedAt-standby.GrantedAt)
		}
		testenv.ExpectFailure(c.t, 60, err)
	})
}

func TestCandidatesOnLongPathsDoNotPreemptEachOther(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newCellOfFive(t)
		holder := c.holdSteadily()
		_, standbys := c.addCandidates(8)
		c.Acceptors[0].Stop()
		c.impairLinks(0, 10*time.Millisecond, 50*time.Millisecond)
		// Each handover follows the previous one at once.
		for len(standbys) > 0 {
			c.requireHandover(holder, standbys...)
			index := slices.IndexFunc(standbys, (*testbed.Claim).IsHeld)
			holder = standbys[index]
			standbys = slices.Delete(standbys, index, index+1)
		}
	})
}

func TestLastOfFortyStandbysWinsAfterOthersCrash(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		servers, standbys := c.addCandidates(40)
		last := len(servers) - 1
		for _, server := range servers[:last] {
			server.Stop()
		}
		c.requireHandover(holder, standbys[last])
	})
}

// The releaser asks again at once with the best rank, and the standby is as distant as P5 allows.
func TestReleaserDoesNotWinAgain(t *testing.T) {
	for name, getServer := range map[string]func(*cell) *testbed.Server{
		"same process":      func(c *cell) *testbed.Server { return c.a },
		"restarted process": func(c *cell) *testbed.Server { return c.AddServer("a") },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCells(t, func(c *cell) {
				c.delayLinks(c.b, 50*time.Millisecond)
				holder, standby := c.holdSteadily(), c.addStandby(c.b, 1)
				holder.Release()
				c.RunFor(time.Millisecond)
				again := getServer(c).Acquire(volume)
				c.RunFor(handoverTimeout - time.Millisecond)
				if !standby.IsHeld() || again.Token() != 0 {
					c.t.Errorf("the standby has token %d and the releaser %d, expected only the standby to have one", standby.Token(), again.Token())
				}
			})
		})
	}
}
