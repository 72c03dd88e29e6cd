package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
)

func TestRefillGoesOnlyToRestartedAcceptor(t *testing.T) {
	c := newCell(t)
	members := c.holdGroup()
	for _, acceptor := range c.Acceptors {
		all, direct := c.Capture(withKind(wire.KindRenew)), c.Capture(to(acceptor), withKind(wire.KindRenew))
		acceptor.Restart()
		c.RunFor(c.GetRestartWait() + 3*renewInterval)
		if len(all.Packets) != 1 || len(direct.Packets) != 1 {
			t.Fatalf("%d datagrams renewed single terms, %d of them at the restarted acceptor; expected 1 and 1", len(all.Packets), len(direct.Packets))
		}
	}
	c.requireGroupRenewal(members...)
}

// One acceptor never gets the release, so its group has a record that no refill removes.
func TestGroupIsDissolvedIfRefillDoesNotHelp(t *testing.T) {
	c := newCell(t)
	holder, members := c.a.Hold(volume), c.holdGroup()
	c.Block(to(c.Acceptors[0]), withKind(wire.KindRelease))
	holder.Release()
	c.RunFor(leaseDuration)
	c.requireGroupRenewal(members...)
	for _, member := range members {
		if record := c.Acceptors[0].Inspect(member.Volume); record.Token != member.Token() {
			t.Errorf("the record is %+v, expected token %d", record, member.Token())
		}
	}
}

func TestRefillDoesNotExtendInvalidatedTerm(t *testing.T) {
	c := newCell(t)
	holder, _ := c.a.Hold(volume), c.holdGroup()
	c.Acceptors[0].Restart()
	c.RunFor(c.GetRestartWait())
	acceptances := c.Block(withKind(wire.KindGroupAccept))
	c.Capture(withEntry(func(entry wire.Entry) bool {
		return entry.Kind == wire.KindGroupRefuse && wire.Refusal(entry.Value) == wire.RefusalMismatch
	})).WaitForMatch(leaseDuration)
	c.RunFor(time.Millisecond)
	holder.Invalidate()
	renewals, invalid := c.Capture(withKind(wire.KindRenew)), c.Capture(isJoin)
	acceptances.Deliver()
	c.RunFor(10 * time.Millisecond)
	if len(renewals.Packets) != 1 || len(invalid.Packets) != 0 {
		t.Errorf("%d refills, %d of them with the invalid term; expected 1 and 0", len(renewals.Packets), len(invalid.Packets))
	}
}

func TestSmallGroupIsMergedOnceItsRenewalsHaveCostAsMuch(t *testing.T) {
	const termCount = 10
	c := newCell(t)
	var claims []*testbed.Claim
	for index := range 513 {
		claims = append(claims, c.a.Hold(testbed.MakeVolume(index)))
		c.RunFor(time.Millisecond)
	}
	for _, claim := range claims[termCount:512] {
		claim.Release()
	}
	for expected := range uint64(2) {
		c.RunFor((termCount - 2) * renewInterval)
		if count := c.a.GetStatus().Counters.GroupsDissolved; count != expected {
			t.Fatalf("%d groups were dissolved at %s, expected %d", count, c.Now(), expected)
		}
	}
	c.requireGroupRenewal(claims[:termCount]...)
}
