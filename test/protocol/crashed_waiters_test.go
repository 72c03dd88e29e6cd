package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// heartbeatTimeout is the silence after which a waiter can be evicted.
const heartbeatTimeout = renewInterval + timing.MaxRoundTrip

// crashWaiters lets count servers wait for volume, and stops each after lifetime.
func (c *cell) crashWaiters(count int, lifetime time.Duration) {
	for range count {
		crashed := c.AddServer("crashed")
		crashed.Acquire(volume)
		c.RunFor(lifetime)
		crashed.Stop()
	}
}

func isWaiting(member *testbed.Acceptor, server string) (isFound bool) {
	visit := func(candidate acceptor.Candidate) { isFound = isFound || !candidate.IsHolder }
	for position := uint32(0); ; {
		if position = member.Engine.ScanCandidates(member.Host().Now(), position, server, visit); position == 0 {
			return isFound
		}
	}
}

// S1, S4. The acceptors cannot yet tell the crashes of the last heartbeatTimeout from live waiters.
func TestHandoverBehindCrashedWaitersTakesAtMostOneSecond(t *testing.T) {
	for _, test := range []struct {
		crashCount             int
		lifetime, releaseDelay time.Duration
	}{
		{100, 40 * time.Millisecond, 10 * time.Millisecond},
		{acceptor.MaxWaitersPerVolume - 1, time.Millisecond, 10 * time.Millisecond},
		{300, 40 * time.Millisecond, 10 * time.Millisecond},
		{300, 40 * time.Millisecond, heartbeatTimeout},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := newCell(t)
			holder := c.holdSteadily()
			c.crashWaiters(test.crashCount, test.lifetime)
			standby := c.b.Acquire(volume)
			c.RunFor(test.releaseDelay)
			holder.Release()
			c.RunUntilTrue("the standby holds", time.Second, standby.IsHeld)
		})
	}
}

// S8.
func TestTransferFindsStandbyBehindCrashedWaiters(t *testing.T) {
	for _, crashCount := range []int{6, acceptor.MaxWaitersPerVolume - 1} {
		c := newCell(t)
		holder := c.holdSteadily()
		c.crashWaiters(crashCount, time.Millisecond)
		standby := c.b.Acquire(volume)
		c.RunFor(10 * time.Millisecond)
		c.requireTransfer(holder, "", nil)
		c.RunUntilTrue("the standby holds", time.Second, standby.IsHeld)
	}
}

// S8. Questions to all standbys would multiply the work of a mass transfer.
func TestTransferAsksOnlyFirstServers(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	servers := make([]*testbed.Server, 8)
	for rank := range servers {
		servers[rank] = c.AddServer(fmt.Sprint("standby-", rank))
		c.addStandby(servers[rank], uint8(rank))
	}
	servers[0].Stop()
	questions := c.Block(to(servers[4]), withKind(wire.KindPing))
	c.requireTransfer(holder, "", nil)
	if len(questions.Packets) > 0 {
		t.Errorf("the fifth standby got %d questions, expected 0", len(questions.Packets))
	}
}

// S1.
func TestFullTableKeepsLiveWaitersAndAdmitsStandbyOnceOneIsSilent(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	holder := c.holdSteadily()
	servers := make([]*testbed.Server, acceptor.MaxWaitersPerVolume)
	for index := range servers {
		servers[index] = c.AddServer("waiting")
		servers[index].Acquire(volume)
	}
	c.RunFor(time.Second)
	standby := c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	for index, member := range c.Acceptors {
		if !member.Inspect(volume).IsWaiterListFull || isWaiting(member, "b") {
			t.Fatalf("acceptor %d has the record %+v, expected a full list without b", index, member.Inspect(volume))
		}
	}
	for _, server := range servers {
		server.Stop()
	}
	c.RunFor(heartbeatTimeout + renewInterval)
	c.requireWaiterCount(acceptor.MaxWaitersPerVolume)
	holder.Release()
	c.RunUntilTrue("the standby holds", time.Second, standby.IsHeld)
}

// S1.
func TestEvictedStandbyRegistersAgainAndKeepsItsLeases(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	other := c.b.Hold(testbed.MakeVolume(1))
	holder := c.holdSteadily()
	standby := c.b.Acquire(volume)
	c.RunFor(time.Second)
	c.waitForRenewal(other)
	if !isWaiting(c.Acceptors[0], "b") {
		t.Fatal("the standby has not registered")
	}
	cut := c.Block(involving(c.b))
	c.RunFor(heartbeatTimeout)
	c.crashWaiters(acceptor.MaxWaitersPerVolume, time.Millisecond)
	for index, member := range c.Acceptors {
		if isWaiting(member, "b") {
			t.Errorf("acceptor %d has not evicted the silent standby", index)
		}
	}
	cut.Remove()
	c.RunFor(leaseDuration)
	holder.Release()
	c.RunUntilTrue("the standby holds", time.Second, standby.IsHeld)
	c.requireHeld(other)
}
