package protocol

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// changeMembersAtServersFirst gives a and b a map with these member sets, and the acceptors only after acceptorDelay.
func (c *cell) changeMembersAtServersFirst(members, nextMembers []placement.MemberID, acceptorDelay time.Duration) {
	c.t.Helper()
	setMembers := func(next *placement.Map) { next.Cells[0].Members, next.Cells[0].NextMembers = members, nextMembers }
	next, err := c.Map.DeriveNext(setMembers)
	if err != nil {
		c.t.Fatal(err)
	}
	for _, server := range []*testbed.Server{c.a, c.b} {
		server.Submit(func(now clock.Instant) { server.Engine.SetMap(now, next) })
	}
	c.RunFor(acceptorDelay)
	c.configureAcceptors(setMembers)
}

// The members refuse the renewal that carries the generation, because they lack the map that it names (G2).
func TestHolderRestoresGenerationAtMembersThatAdoptMapLate(t *testing.T) {
	const acceptorDelay = 200 * time.Millisecond
	for name, test := range map[string]struct{ firstCount, finalStart int }{
		"replacement": {firstCount: 3, finalStart: 2},
		"shrink":      {firstCount: 5, finalStart: 2},
	} {
		t.Run(name, func(t *testing.T) {
			testbed.RunSeeds(t, seedCount, func(t *testing.T) {
				c := newCellOfFive(t)
				members := c.Map.Cells[0].Members
				first, final := members[:test.firstCount], members[test.finalStart:]
				if len(first) < len(members) {
					c.changeMembers(members, first)
					c.changeMembers(first, nil)
				}
				c.b = c.AddServer("standby")
				holder := c.holdNewVolume()
				standby := acquireAsReplica(c.b, newCopy)
				c.changeMembersAtServersFirst(first, final, acceptorDelay)
				c.RunFor(leaseDuration)
				c.changeMembersAtServersFirst(final, nil, acceptorDelay)
				c.RunFor(renewInterval + time.Second)
				c.requireHeld(holder.Claim)
				c.a.Stop()
				c.requireTakeover(holder.Claim, standby.Claim)
			})
		})
	}
}

// replaceMajorityAtAcceptors replaces two of three members. It returns before the holder has the final map.
func replaceMajorityAtAcceptors(t *testing.T) (c *cell, holder, standby *replicaClaim) {
	t.Helper()
	c, members := newShrunkenCell(t)
	holder = c.holdNewVolume()
	standby = acquireAsReplica(c.b, newCopy)
	c.changeMembersAtServersFirst(members[:3], members[2:], 0)
	c.RunFor(leaseDuration)
	c.configureAcceptors(func(next *placement.Map) { next.Cells[0].Members, next.Cells[0].NextMembers = members[2:], nil })
	c.adoptMap(c.b)
	return c, holder, standby
}

func TestVolumeFailsOverIfHolderCrashesBeforeItAdoptsFinalMap(t *testing.T) {
	c, holder, standby := replaceMajorityAtAcceptors(t)
	c.a.Stop()
	c.requireTakeover(holder.Claim, standby.Claim)
}

// A member that has accepted the generation, and restarted since, could recover a lower one (G6).
func TestPublicationCountsOnlyMembersThatSupportTheTerm(t *testing.T) {
	c := newCell(t)
	holder := c.holdNewVolume()
	isDropping := true
	c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
		return entry.Kind == wire.KindRenew && (packet.To == c.Acceptors[2].Address() || isDropping && packet.To == c.Acceptors[1].Address())
	})
	result := holder.publishNext()
	c.RunFor(time.Second)
	c.Acceptors[0].Stop()
	c.RunFor(c.GetRestartWait())
	isDropping = false
	c.RunFor(leaseDuration)
	c.requireHeld(holder.Claim)
	if !errors.Is(*result, errPublicationPending) {
		t.Fatalf("the publication has ended with %v, expected it to wait for a second running member", *result)
	}
	c.Acceptors[0].Restart()
	c.RunUntilTrue("a majority accepts the generation", 2*c.GetRestartWait(), func() bool { return *result == nil })
}
