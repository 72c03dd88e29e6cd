package controller_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// startStaleServer starts a server that keeps the map m.
func (c *cluster) startStaleServer(m *placement.Map) *server {
	s := c.startServer(m)
	s.isMapFrozen = true
	return s
}

// isolateWithBackup separates s, the backup host and the acceptors called names from everything else.
func (c *cluster) isolateWithBackup(s *server, names string) {
	c.isolateAddresses(append(listAddresses(names), backupAddress, s.node.Address())...)
}

// Bug 65: every member of a retired set and the admin host return from backups, and reach nothing newer.
func TestRestoredRetiredSetGrantsNothing(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	holder, backup := c.startHolder(), c.getSignedHead()
	c.runToSuccess(c.applyCell("FGHIJ"))
	c.isolateWithBackup(c.startStaleServer(backup.Map), "ABCDE")
	c.wipeAcceptors("ABCDE")
	requireErrorIs(t, c.startFromBackup(c.chain[0], c.startCluster).waitForExit(), consensus.ErrNoQuorum)
	c.restoreAcceptors("ABCDE", backup)
	stale := c.startFromBackup(backup, runController)
	for _, main := range []command{denyServer("other"), c.applyCell("ABC"), c.applyCell("ABCDE")} {
		requireErrorIs(t, c.startFromBackup(backup, main).waitForExit(), consensus.ErrNoQuorum)
	}
	c.world.RunFor(2 * replaceAfter)
	requireErrorIs(t, stale.err, consensus.ErrNoQuorum)
	holder.requireUninterrupted()
}

// Bug 368: only a server and the new pod get the version that adds the pod. A restored admin host then adds it on other acceptors.
func TestHomeOfUnpublishedVersionGetsNoSecondMemberSet(t *testing.T) {
	c := newCluster(t, 0, makePods(placement.Timing{}, 7))
	backup, first := c.getSignedHead(), makePods(placement.Timing{}, 7, 5)
	change := c.startProcess(c.applyTopology(first))
	c.runUntil("the homes are added", func() bool { return len(c.getHead().Homes) > 1 })
	change.kill()
	holder := c.startStaleServer(c.getHead())
	isolated := []netip.AddrPort{holder.node.Address()}
	for _, a := range c.acceptors[7:] {
		next, _, err := a.state.AdoptMap(c.getSignedHead())
		requireNoError(t, err)
		a.storeState(next)
		isolated = append(isolated, a.Address)
	}
	c.isolateAddresses(isolated...)
	newCell := int(c.getHead().Homes[1].FirstCell)
	c.runUntil("the new pod has a holder", func() bool { return holder.isHolding(newCell) })

	second := makePods(placement.Timing{}, 7, 10)
	second.Acceptors = slices.Delete(second.Acceptors, 7, 12)
	repeated := c.startFromBackup(backup, c.applyTopology(second))
	c.startServer(backup.Map)
	c.world.RunFor(2 * replaceAfter)
	if repeated.hasExited || !holder.isHolding(newCell) {
		t.Fatalf("the command has exited: %t; the holder has its lease: %t", repeated.hasExited, holder.isHolding(newCell))
	}
	c.isBlocked = nil
	requireNoError(t, repeated.waitForExit())
}

// Bug 389: acceptors return wiped beside a member that has missed their departure, and beside a controller from before their arrival.
func TestWipedAcceptorsDoNotVoteUnderMapOfOutdatedMember(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	holder, backup := c.startHolder(), c.getSignedHead()
	c.runToSuccess(c.applyCell("ABFGH"))
	stale := c.startStaleServer(c.getHead())
	c.isolateWithBackup(stale, "A")
	c.runToSuccess(c.applyCell("IJKLM"))
	c.isolateWithBackup(stale, "ABCDEFGH")
	c.wipeAcceptors("BCDEFGH")
	outdated := c.startFromBackup(backup, runController)
	c.world.RunFor(2 * replaceAfter)
	requireErrorIs(t, outdated.err, consensus.ErrNoQuorum)
	if version := c.selectAcceptors("F")[0].current.Version; version != stale.m.Version {
		t.Fatalf("F has version %d, expected the outdated version %d", version, stale.m.Version)
	}
	holder.requireUninterrupted()
}

// The holder reaches only A, B and C, so D and E could grant its volume as soon as they are a majority.
func TestHolderWithOldMapStopsBeforeNewMembersGrant(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	holder := c.startStaleServer(c.getHead())
	c.isBlocked = func(from, to netip.AddrPort) bool {
		return from == holder.node.Address() && slices.Contains(listAddresses("DE"), to)
	}
	c.world.RunFor(settleTime)
	holder.requireUninterrupted()
	c.runToSuccess(c.applyCell("CDE"))
	c.startHolder()
}

func TestRemainingMembersRefuseOldConfiguration(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startHolder()
	holder.isMapFrozen = true
	if c.runToSuccess(c.applyCell("ABCDF")); holder.isHolding(0) {
		t.Fatal("the server still renews with the superseded configuration")
	}
}

// A recovery with a false statement (M7) can leave a server with a version that the acceptors lack, or have with other members.
func TestVersionThatOnlyServerHasGetsNoVote(t *testing.T) {
	for _, isNumberReused := range []bool{false, true} {
		c := newCluster(t, 1, makeCell("ABCDE"))
		deriveJoint := func(names string) *placement.Map {
			next, err := c.getHead().DeriveNext(func(next *placement.Map) {
				next.Cells[0].NextMembers = slices.Sorted(slices.Values(listMembers(names)))
			})
			requireNoError(t, err)
			return next
		}
		stale := c.startStaleServer(deriveJoint("ABC"))
		if isNumberReused {
			for _, a := range c.acceptors {
				next, _, err := a.state.AdoptMap(signMap(deriveJoint("CDE")))
				requireNoError(t, err)
				a.storeState(next)
			}
		}
		if c.world.RunFor(settleTime); stale.deadlines[0] != 0 {
			t.Fatalf("the server with the lost version had a lease until %v with isNumberReused = %t", stale.deadlines[0], isNumberReused)
		}
	}
}

func TestExcludedAcceptorsBehindPartitionGiveNoSecondHolder(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDEFG"))
	holder, backup := c.startHolder(), c.getSignedHead()
	members := c.formatNames(backup.Map.Cells[0].Members)
	stale := c.startStaleServer(backup.Map)
	c.isolateWithBackup(stale, members[:2])
	c.startFromBackup(backup, runController)
	c.startProcess(runController)
	c.runUntil("both are replaced", func() bool { return !slices.ContainsFunc(listMembers(members[:2]), c.getHead().IsCellMember) })
	// A third old member would complete the old majority.
	c.isolateWithBackup(stale, members[:3])
	c.restoreAcceptors(members[2:3], backup)
	c.world.RunFor(2 * replaceAfter)
	holder.requireUninterrupted()
}

// Each controller denies another server, so they all propose different maps.
func TestConcurrentCommitsFormOneChain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		c := newCluster(t, seed, makeCell([]string{"ABC", "ABCD", "ABCDE"}[seed%3]))
		c.lossRate = []float64{0, 0.2}[seed%2]
		var processes []*process
		for index := range 4 {
			p := c.startProcess(denyServer(fmt.Sprint("denied-", index)))
			p.pauseAtStep = c.random.IntN(30)
			c.runAfter(c.drawDuration(time.Second), func() { p.pauseAtStep = 0; p.unpause() })
			processes = append(processes, p)
		}
		for index, p := range processes {
			if err := p.waitForExit(); err != nil && c.lossRate == 0 {
				t.Fatalf("seed %d: %v", seed, err)
			} else if err == nil && !c.getHead().IsServerDenied(fmt.Sprint("denied-", index)) {
				t.Fatalf("seed %d: command %d has succeeded, but the map denies %q", seed, index, c.getHead().DeniedServers)
			}
		}
	}
}

// Bugs 430, 432 and 439: the outcome depends only on the topology that is applied last.
func TestKilledApplyCanBeFinishedOrUndone(t *testing.T) {
	t.Parallel()
	before, after := makePods(shortTiming, 3), makePods(shortTiming, 4, 3)
	after.Acceptors, after.CellSize = after.Acceptors[1:], 3
	for name, last := range map[string]placement.Topology{"finished": after, "undone": before} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for killAtStep, isKilled := 1, true; isKilled; killAtStep += getStride() {
				c := newCluster(t, uint64(killAtStep), before)
				holder, backup := c.startHolder(), c.getSignedHead()
				isKilled = c.runAndKill(killAtStep, c.applyTopology(after))
				requireNoError(t, c.startFromBackup(backup, c.applyTopology(last)).waitForExit())
				c.requireTopology(last)
				c.stopRetired()
				c.world.RunFor(2 * shortTiming.LeaseDuration)
				holder.requireUninterrupted()
			}
		})
	}
}

// requireTopology requires that the newest map has exactly the acceptors of topology, and cells that the planner would keep.
func (c *cluster) requireTopology(topology placement.Topology) {
	c.t.Helper()
	head := c.getHead()
	target, _, err := placement.PlanMap(head, topology)
	requireNoError(c.t, err)
	isChanged := slices.ContainsFunc(target.Cells, func(cell placement.Cell) bool { return cell.Epoch > head.Version })
	if isChanged || len(head.Acceptors) != len(target.Acceptors) || len(head.ListAbsentAcceptors(target.Acceptors)) > 0 {
		c.t.Fatalf("version %d has %d acceptors, expected %d; its cells differ from the plan: %t", head.Version, len(head.Acceptors), len(target.Acceptors), isChanged)
	}
}

func TestControllerPausedAtAnyStepDoesNotDisturbLaterChange(t *testing.T) {
	t.Parallel()
	for pauseAtStep, isPaused := 1, true; isPaused; pauseAtStep += getStride() {
		topology := makeCell("ABC")
		topology.Timing = shortTiming
		c := newCluster(t, uint64(pauseAtStep), topology)
		holder := c.startHolder()
		paused := c.startProcess(c.applyCell("ABD"))
		paused.pauseAtStep = pauseAtStep
		c.runUntil("the command pauses or exits", func() bool { return paused.isPaused || paused.hasExited })
		isPaused = !paused.hasExited
		c.runToSuccess(c.applyCell("ACE"))
		paused.unpause()
		requireNoError(t, paused.waitForExit())
		c.requireTopology(c.getHead().GetTopology())
		holder.requireUninterrupted()
	}
}
