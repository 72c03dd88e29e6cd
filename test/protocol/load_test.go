package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func acquireRange(server *testbed.Server, first, count int) []*testbed.Claim {
	claims := make([]*testbed.Claim, count)
	for index := range claims {
		claims[index] = server.Acquire(testbed.MakeVolume(first + index))
	}
	return claims
}

func TestPausedAcceptorCostsNoLease(t *testing.T) {
	t.Parallel()
	const serverCount, volumesPerServer = 8, 500
	for _, stopsClock := range []bool{false, true} {
		c := &cell{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
		var holders []*testbed.Claim
		for index := range serverCount {
			holders = append(holders, acquireRange(c.AddServer(fmt.Sprint("server-", index)), index*volumesPerServer, volumesPerServer)...)
		}
		c.RunFor(leaseDuration)
		c.Acceptors[0].Host().Pause(stopsClock)
		churn := c.AddServer("churn")
		for second := range 30 {
			claims := acquireRange(churn, len(holders)+second*volumesPerServer, volumesPerServer)
			c.RunFor(time.Second)
			c.requireHeld(claims...)
			for _, claim := range claims {
				claim.Release()
			}
		}
		c.Acceptors[0].Host().Resume()
		c.RunFor(2 * renewInterval)
		// From here on every renewal needs the acceptor that was paused.
		c.Acceptors[1].Stop()
		c.Acceptors[2].Stop()
		c.RunFor(2 * leaseDuration)
		c.requireHeld(holders...)
	}
}

func TestMassExpiryWithEightCandidates(t *testing.T) {
	t.Parallel()
	const volumeCount = massExpiryVolumeCount
	c := &cell{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
	failing := c.AddServer("failing")
	holders, bystanders := acquireRange(failing, 0, volumeCount), acquireRange(c.AddServer("bystander"), volumeCount, 2_000)
	c.RunFor(time.Second)
	var standbys [8][]*testbed.Claim
	for index := range standbys {
		standbys[index] = acquireRange(c.AddServer(fmt.Sprint("standby-", index)), 0, volumeCount)
	}
	c.RunFor(2 * renewInterval)
	failing.Stop()
	c.RunFor(leaseDuration + grantTimeout)
	for index, holder := range holders {
		grantedAt := c.Now() + grantTimeout
		for _, claims := range standbys {
			if claims[index].IsHeld() {
				grantedAt = claims[index].GrantedAt
			}
		}
		if lag := grantedAt - holder.GetReferenceDeadline(); lag > grantTimeout {
			t.Fatalf("volume %d has no holder within %s of its deadline", index, grantTimeout)
		}
	}
	c.requireHeld(bystanders...)
}

// The lag may grow in proportion to the leases, by P4's bound for every 500,000.
func TestOneServerTakesOverManyLeases(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	holders := acquireRange(c.a, 0, largeTakeoverVolumeCount)
	c.RunFor(leaseDuration)
	standbys := acquireRange(c.b, 0, largeTakeoverVolumeCount)
	c.RunFor(leaseDuration)
	c.requireHeld(holders...)
	c.a.Stop()
	c.RunFor(3 * leaseDuration)
	c.requireHeld(standbys...)
	maxLag := 250*time.Millisecond + (grantTimeout-250*time.Millisecond)*largeTakeoverVolumeCount/500_000
	for index, standby := range standbys {
		if lag := standby.GrantedAt - holders[index].GetReferenceDeadline(); lag > maxLag {
			t.Fatalf("volume %d has a takeover lag of %s, expected at most %s", index, lag, maxLag)
		}
	}
}
