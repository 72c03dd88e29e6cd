package reconfig_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// Only the acceptors of p1 get the version that adds their pod, and they are partitioned when the store is restored from p0.
func TestHomeOfLostVersionBlocksSecondMemberSet(t *testing.T) {
	for _, movesCells := range []bool{false, true} {
		t.Run(fmt.Sprint("movesCells=", movesCells), func(t *testing.T) {
			c := newCluster(t, 1, makePods(placement.Timing{}, 5))
			c.checksServers = true
			first := makePods(placement.Timing{}, 5, 5)
			if movesCells {
				first.Acceptors[0] = makeAcceptorAt("replacement", "p0/r0", 1)
			}
			second := first
			second.Acceptors = slices.Concat(first.Acceptors[:5], makePods(placement.Timing{}, 0, 10).Acceptors[5:])
			var addresses []netip.AddrPort
			var members []placement.MemberID
			for _, acceptor := range first.Acceptors[5:] {
				addresses, members = append(addresses, acceptor.Address), append(members, acceptor.ID)
			}
			c.startAcceptors(first)
			change := c.startCommand(applyTopology(first, reconfig.Request{}))
			change.beforeQuery = func() {
				if len(c.getHead().Homes) > 1 {
					c.isolateAddresses(slices.Concat(addresses, []netip.AddrPort{operatorAddress})...)
				}
			}
			c.runUntil("p1 has stored its home", func() bool {
				stored := c.findAcceptor(members[0]).disk
				return stored != nil && len(stored.Homes) > 1
			})
			change.isKilled = true
			requireError(t, change.waitForExit(), errKilled)

			c.isolateAddresses(addresses...)
			c.chain = c.chain[:c.findAcceptor(first.Acceptors[1].ID).disk.Version]
			c.startAcceptors(second)
			change = c.startCommand(applyTopology(second, reconfig.Request{}))
			c.world.RunFor(maxProcedureTime)
			if len(c.getHead().Homes) > 1 {
				t.Fatalf("version %d gives p1 a second member set", c.getHead().Version)
			}
			if blockers := change.progress.Blockers; len(blockers) != len(members) || blockers[0].Reason != reconfig.ReasonMayHaveNewHome {
				t.Fatalf("blockers are %v, expected the first acceptors of p1", blockers)
			}
			change.isKilled = true
			requireError(t, change.waitForExit(), errKilled)

			for _, member := range members {
				c.findAcceptor(member).node.Stop()
			}
			if result := c.runToSuccess(applyTopology(second, reconfig.Request{Off: members})); len(result.Map.Homes) != 3 {
				t.Fatalf("the map has %d homes after the first acceptors were declared off, expected 3", len(result.Map.Homes))
			}
		})
	}
}

// The acceptors of p0 fail after the first commit. Neither that run nor a repeated one may add the home before they return.
func TestHomeIsAddedAfterEarlierCellsStoreItsMembers(t *testing.T) {
	c := newCluster(t, 1, makePods(placement.Timing{}, 5))
	earlier, target := slices.Clone(c.acceptors), makePods(placement.Timing{}, 5, 5)
	c.startAcceptors(target)
	change := c.startCommand(applyTopology(target, reconfig.Request{}))
	change.beforeCommit = func() {
		for _, acceptor := range earlier {
			acceptor.node.Stop()
		}
	}
	c.world.RunFor(maxProcedureTime)
	change.isKilled = true
	requireError(t, change.waitForExit(), errKilled)
	change = c.startCommand(applyTopology(target, reconfig.Request{}))
	c.world.RunFor(maxProcedureTime)
	if head := c.getHead(); head.Version != 2 || len(head.Homes) != 1 {
		t.Fatalf("version %d has %d homes, expected version 2 with 1", head.Version, len(head.Homes))
	}
	for _, acceptor := range earlier {
		acceptor.restartWith(acceptor.disk)
	}
	requireNoError(t, change.waitForExit())
	c.startServer(c.getHead())
	c.world.RunFor(settleTime)
	c.requireEveryVolumeHeld()
	if homeCount := len(c.getHead().Homes); homeCount != 3 {
		t.Fatalf("the map has %d homes, expected 3", homeCount)
	}
}

// Two acceptors of p1 miss the lost version and answer. The three silent ones are a majority of its cells.
func TestAnsweringMinorityOfLostHomeDoesNotSuffice(t *testing.T) {
	c := newCluster(t, 1, makePods(placement.Timing{}, 5))
	first := makePods(placement.Timing{}, 5, 5)
	c.loseVersionWithNewHome(first, first.Acceptors[7:])
	c.requireSecondMemberSetBlocked(first.Acceptors[:5])
}

// The acceptors of p0 answer, but their disk writes stall after the first commit. The cells of p1 store that version.
func TestHomeIsNotAddedWhileOneCellLacksItsMembers(t *testing.T) {
	c := newCluster(t, 1, makePods(placement.Timing{}, 5, 5))
	target := makePods(placement.Timing{}, 5, 5, 5)
	c.startAcceptors(target)
	change := c.startCommand(func(environment reconfig.Environment) (reconfig.Result, error) {
		return reconfig.Apply(environment, reconfig.Request{Plan: func(current *placement.Map) (*placement.Map, error) {
			planned, _, err := placement.PlanMap(current, target)
			requireNoError(t, err)
			// No cell moves, so no barrier precedes the announcement.
			return current.DeriveNext(func(next *placement.Map) {
				next.Acceptors, next.Pods, next.Homes = planned.Acceptors, planned.Pods, planned.Homes
				next.Cells = append(next.Cells, planned.Cells[len(current.Cells):]...)
			})
		}})
	})
	change.beforeCommit = func() {
		for _, acceptor := range target.Acceptors[:5] {
			c.findAcceptor(acceptor.ID).isWriting = true
		}
	}
	c.world.RunFor(maxProcedureTime)
	if head := c.getHead(); head.Version != 2 || len(head.Homes) != 3 {
		t.Fatalf("version %d has %d homes, expected version 2 with 3", head.Version, len(head.Homes))
	}
	if progress := change.progress; progress.Step != reconfig.StepAnnounce || progress.Blockers[0].Reason != reconfig.ReasonNotStored {
		t.Fatalf("progress is %+v, expected StepAnnounce with ReasonNotStored", progress)
	}
}
