package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

func TestRefillGoesOnlyToRestartedAcceptor(t *testing.T) {
	runOnCells(t, func(c *cell) {
		members := c.holdGroup()
		for _, acceptor := range c.Acceptors {
			all, direct := c.Capture(withKind(wire.KindRenew)), c.Capture(to(acceptor), withKind(wire.KindRenew))
			acceptor.Restart()
			c.RunFor(c.GetRestartWait() + 3*renewInterval)
			if len(all.Packets) != 1 || len(direct.Packets) != 1 {
				c.t.Fatalf("%d datagrams renewed single terms, %d of them at the restarted acceptor; expected 1 and 1", len(all.Packets), len(direct.Packets))
			}
		}
		c.requireGroupRenewal(members...)
	})
}

func TestLostReleaseCostsGroupNoRecord(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, members := c.a.Hold(volume), c.holdGroup()
		c.Schedule(c.Now()+leaseDuration, c.Block(to(c.Acceptors[0]), withKind(wire.KindRelease)).Remove)
		holder.Release()
		c.RunFor(leaseDuration)
		c.requireGroupRenewal(members...)
		for _, member := range members {
			if record := c.Acceptors[0].Inspect(member.Volume); record.Token != member.Token() {
				c.t.Errorf("the record is %+v, expected token %d", record, member.Token())
			}
		}
	})
}

func TestRefillDoesNotExtendInvalidatedTerm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.a.Hold(volume)
		members := c.holdGroup()
		c.Acceptors[0].Restart()
		c.RunFor(c.GetRestartWait() - renewInterval)
		holder.Invalidate()
		invalid := c.Capture(isJoin)
		c.RunFor(3 * renewInterval)
		if record := c.Acceptors[0].Inspect(members[0].Volume); record.Holder != "a" || len(invalid.Packets) != 0 {
			c.t.Errorf("a valid term has the record %+v and the invalid one %d requests, expected a and 0", record, len(invalid.Packets))
		}
	})
}

func TestSmallGroupsAreMerged(t *testing.T) {
	runOnCells(t, func(c *cell) {
		var claims []*testbed.Claim
		for index := range 10 {
			claims = append(claims, acquireRange(c.a, 3*index, 3)...)
			c.RunFor(time.Second)
		}
		c.RunFor(3 * leaseDuration)
		renewals := c.Capture(from(c.a), to(c.Acceptors[0]))
		c.RunFor(renewInterval)
		if count := countEntries(renewals, wire.KindRenewGroup); count != 1 {
			c.t.Errorf("a tick renews %d groups, expected 1", count)
		}
		c.requireGroupRenewal(claims...)
	})
}
