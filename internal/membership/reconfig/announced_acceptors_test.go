package reconfig_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// applyUntil starts the acceptors of target, applies it, and kills the command once condition holds for the head.
func (c *cluster) applyUntil(target placement.Topology, condition func(*placement.Map) bool) {
	c.t.Helper()
	c.startAcceptors(target)
	change := c.startCommand(applyTopology(target, reconfig.Request{}))
	c.runUntil("the change can be interrupted", func() bool { return condition(c.getHead()) })
	change.isKilled = true
	requireError(c.t, change.waitForExit(), errKilled)
}

// powerOffAcceptors returns the IDs of acceptors for Request.Off.
func (c *cluster) powerOffAcceptors(acceptors []placement.Acceptor) []placement.MemberID {
	var members []placement.MemberID
	for _, acceptor := range acceptors {
		c.findAcceptor(acceptor.ID).node.Stop()
		members = append(members, acceptor.ID)
	}
	return members
}

// A store that ends at the announcement cannot be distinguished from one that has lost the version with the homes.
func TestHomeIsAddedAfterLeasesOfAnnouncedAcceptorsExpire(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("isWiped=", isWiped), func(t *testing.T) {
			c := newCluster(t, 1, makePods(placement.Timing{}, 5))
			first, second := makePods(placement.Timing{}, 5, 5), makePods(placement.Timing{}, 5, 10)
			second.Acceptors = slices.Delete(second.Acceptors, 5, 10)
			c.startAcceptors(second)
			c.applyUntil(first, func(head *placement.Map) bool { return head.Version == 2 })
			c.world.RunFor(settleTime)

			request, stoppedAt := reconfig.Request{Off: c.powerOffAcceptors(first.Acceptors[5:])}, c.world.Now()
			if isWiped {
				for _, member := range request.Off {
					c.findAcceptor(member).restartWith(nil)
				}
				request.Off = nil
			}
			change := c.startCommand(applyTopology(second, request))
			change.beforeCommit = func() {
				if elapsed, limit := c.world.Now()-stoppedAt, c.getHead().Timing.MaxLeaseDuration; elapsed < limit {
					t.Errorf("commit %v after the announced acceptors stopped, expected at least %v", elapsed, limit)
				}
			}
			requireNoError(t, change.waitForExit())
		})
	}
}

func TestForcedReplacementEndsBeforeAnnouncement(t *testing.T) {
	initial, target := makePods(placement.Timing{}, 15, 5), makePods(placement.Timing{}, 15, 10, 5)
	target.Acceptors = slices.Delete(target.Acceptors, 15, 20)
	initial.CellsPerPod = 15
	c := newCluster(t, 1, initial)
	c.startAcceptors(target)
	start := c.getHead()
	planned, _, err := placement.PlanMap(start, target)
	requireNoError(t, err)
	movedCells := reconfig.ListMovedCells(start, planned)
	changedCells := slices.Concat(movedCells, reconfig.ListNewCells(start, planned))
	var unrelated []placement.MemberID
	for _, cell := range start.Cells {
		members := slices.DeleteFunc(slices.Clone(cell.Members), func(member placement.MemberID) bool {
			return slices.ContainsFunc(changedCells, func(id placement.CellID) bool { return planned.Cells[id].HasMember(member) })
		})
		if len(members) >= 3 {
			unrelated = members[:3]
			break
		}
	}
	if unrelated == nil {
		t.Fatal("no cell has a majority outside the changed cells")
	}
	for _, member := range unrelated {
		c.findAcceptor(member).node.Stop()
	}
	change := c.startCommand(applyTopology(target, reconfig.Request{Off: c.powerOffAcceptors(initial.Acceptors[15:]), Force: true}))
	c.runUntil("the announcement waits for the unrelated cell", func() bool { return change.progress.Step == reconfig.StepAnnounce })
	for _, id := range movedCells {
		for _, member := range planned.Cells[id].Members {
			if cell := c.findAcceptor(member).disk.Cells[id]; !slices.Equal(cell.Members, planned.Cells[id].Members) {
				t.Fatalf("cell %d is stored with the members %v, expected %v", id, cell.Members, planned.Cells[id].Members)
			}
		}
	}
	for _, member := range unrelated {
		acceptor := c.findAcceptor(member)
		acceptor.restartWith(acceptor.disk)
	}
	requireNoError(t, change.waitForExit())
	if !reconfig.IsTargetReached(c.getHead(), planned) {
		t.Fatalf("version %d differs from the target", c.getHead().Version)
	}
}

// p1 is retired and returns. If p2 was added in the meantime, a lost version may have added the home of their pair.
func TestReturningPodNeedsEveryAcceptorOnlyIfItLacksHome(t *testing.T) {
	for _, p2AcceptorCount := range []int{0, 5} {
		t.Run(fmt.Sprint("p2AcceptorCount=", p2AcceptorCount), func(t *testing.T) {
			c := newCluster(t, 1, makePods(placement.Timing{}, 5, 5))
			retired, target := makePods(placement.Timing{}, 5, 0, p2AcceptorCount), makePods(placement.Timing{}, 5, 5, p2AcceptorCount)
			c.startAcceptors(retired)
			c.runToSuccess(applyTopology(retired, reconfig.Request{}))
			c.applyUntil(target, func(head *placement.Map) bool { return len(reconfig.ListJointCells(head)) > 0 })
			c.powerOffAcceptors(target.Acceptors[9:10])
			change := c.startCommand(applyTopology(target, reconfig.Request{}))
			if p2AcceptorCount == 0 {
				requireNoError(t, change.waitForExit())
				return
			}
			c.runUntil("the stopped acceptor blocks the change", func() bool {
				return len(change.progress.Blockers) == 1 && change.progress.Blockers[0].Reason == reconfig.ReasonMayHaveNewHome
			})
		})
	}
}
