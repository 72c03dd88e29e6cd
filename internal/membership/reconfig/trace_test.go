package reconfig_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// startChange starts the acceptors of a cell with the given members, and the command that moves
// the cell to them.
func (c *cluster) startChange(names string, request reconfig.Request) *command {
	c.startAcceptors(makeCell(names))
	return c.startCommand(applyTopology(makeCell(names), request))
}

func (c *cluster) requireMembers(names string) {
	c.t.Helper()
	cell := c.getHead().Cells[0]
	if cell.IsChanging() || !slices.Equal(slices.Sorted(slices.Values(cell.Members)), slices.Sorted(slices.Values(listMembers(names)))) {
		c.t.Fatalf("version %d has the cell %+v, expected the members %s", c.getHead().Version, cell, names)
	}
}

func (o *command) requireBlocked(step reconfig.Step, names string) {
	o.cluster.t.Helper()
	var blockers string
	for _, blocker := range o.progress.Blockers {
		blockers += blocker.Acceptor.Name
	}
	if o.isDone || o.progress.Step != step || blockers != names {
		o.cluster.t.Fatalf("command is at step %q, blocked by %q (ended: %t, error %v); expected step %q, blocked by %q",
			o.progress.Step, blockers, o.isDone, o.err, step, names)
	}
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// A holder that never learns of the change and for each version a rival that starts with it.
func TestHolderWithOldMapStopsBeforeNewMembersGrant(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, seed, makeCell("ABCDE"))
		holder := c.startHolder()
		holder.isMapFrozen = true
		change := c.startChange("FGHIJ", reconfig.Request{})
		c.runUntil("the first version is committed", func() bool { return len(c.chain) > 1 })
		c.startServer(c.getHead())
		requireNoError(t, change.waitForExit())
		c.startServer(c.getHead())
		c.world.RunFor(settleTime)
		c.requireEveryVolumeHeld()
		if holder.isHolding(0) {
			t.Fatalf("seed %d: the server with the old map still holds the lease", seed)
		}
	}
}

// ABCDE becomes ABCFG while E is cut off. A is then reimaged, D is restored from a backup, and
// both meet only E and a server with the old map.
func TestReimagedMemberDoesNotVoteWithStalePeers(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder, oldMap := c.startHolder(), c.getHead()
	c.isolateAddresses(listAddresses("E")...)
	requireNoError(t, c.startChange("ABCFG", reconfig.Request{}).waitForExit())

	stale := c.startServer(oldMap)
	stale.isMapFrozen = true
	c.isolateAddresses(append(listAddresses("ADE"), stale.node.Address())...)
	a, d := c.selectAcceptors("A")[0], c.selectAcceptors("D")[0]
	a.restartWith(nil)
	d.restartWith(oldMap)
	c.world.RunFor(3 * settleTime)
	if a.catchUp.CanVote(0) || a.disk != nil || stale.isHolding(0) {
		t.Fatalf("A votes: %t, A stored a map: %t, stale server holds: %t", a.catchUp.CanVote(0), a.disk != nil, stale.isHolding(0))
	}

	c.isBlocked = nil
	c.world.RunFor(settleTime)
	if !a.catchUp.CanVote(0) || a.disk != c.getHead() {
		t.Fatalf("A has not caught up after the partition: votes %t, disk %+v", a.catchUp.CanVote(0), a.disk)
	}
	holder.requireUninterrupted()
}

// With only a majority in the barrier, restoring one of them would revive the old members.
func TestBarrierNeedsMajorityPlusOne(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder, oldMap := c.startHolder(), c.getHead()
	c.isolateAddresses(listAddresses("DE")...)
	change := c.startChange("ABCFG", reconfig.Request{})
	c.world.RunFor(3 * settleTime)
	holder.requireUninterrupted()

	c.isolateAddresses(listAddresses("CDE")...)
	c.selectAcceptors("C")[0].restartWith(oldMap)
	c.world.RunFor(settleTime)
	change.requireBlocked(reconfig.StepBarrier, "CDE")
	c.isBlocked = nil
	requireNoError(t, change.waitForExit())
	c.requireMembers("ABCFG")
}

func TestBarrierDoesNotCountMemberThatRestartsBetweenPasses(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.isolateAddresses(listAddresses("E")...)
	change := c.startChange("ABCDF", reconfig.Request{})
	change.waitForBarrier()
	change.isKilled = true

	// Each pass of the resumed command finds a new incarnation of A, pushed and with the map stored.
	a := c.selectAcceptors("A")[0]
	resumed := c.startChange("ABCDF", reconfig.Request{})
	resumed.beforeQuery = func() {
		a.restartWith(a.disk)
		requireNoError(t, a.catchUp.ObservePush(c.getHead()))
	}
	c.world.RunFor(3 * settleTime)
	resumed.requireBlocked(reconfig.StepBarrier, "AE")
	resumed.beforeQuery = nil
	requireNoError(t, resumed.waitForExit())
}

func TestMistypedAddressesLoseNoLease(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startHolder()
	change := c.startCommand(applyTopology(makeCell("ABXYZ"), reconfig.Request{})) // X, Y and Z never run
	c.world.RunFor(3 * settleTime)
	holder.requireUninterrupted()
	change.requireBlocked(reconfig.StepPrepare, "XYZ")
	change.isKilled = true
	c.runToSuccess(reconfig.Abort)
	c.world.RunFor(settleTime)
	c.requireMembers("ABCDE")
	holder.requireUninterrupted()
}

func TestJointWaitsForRestartWaitOfNewMembers(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startHolder()
	requireNoError(t, c.startChange("FGHIJ", reconfig.Request{}).waitForExit())
	for _, a := range c.selectAcceptors("ABCDE") {
		a.node.Stop()
	}
	c.world.RunFor(settleTime)
	holder.requireUninterrupted()
}

// The cell goes joint in mid-term, and the holder reaches only the old members.
func TestJointDeadlineNeedsBothMajorities(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startHolder()
	c.isBlocked = func(from, to netip.AddrPort) bool {
		return from == holder.node.Address() && slices.Contains(listAddresses("FGH"), to)
	}
	change := c.startChange("ABFGH", reconfig.Request{})
	change.waitForBarrier()
	change.isKilled = true
	deadline := holder.deadlines[0]
	holder.setMap(c.getHead())

	c.world.RunUntil(deadline - time.Millisecond)
	if holder.deadlines[0] != deadline || holder.lostCount != 0 {
		t.Fatalf("deadline moved from %v to %v, and %d leases ended early", deadline, holder.deadlines[0], holder.lostCount)
	}
	c.world.RunFor(settleTime)
	if holder.isHolding(0) {
		t.Fatal("the server holds the lease without a majority of the new members")
	}
	c.runToSuccess(reconfig.Abort)
	c.world.RunFor(5 * time.Second)
	c.requireEveryVolumeHeld()
}

// One operator aborts at each moment around the other's final commit.
func TestAbortAndFinishHaveOneWinner(t *testing.T) {
	winners := map[string]bool{}
	for offset := -150 * time.Millisecond; offset < 550*time.Millisecond; offset += 10 * time.Millisecond {
		c := newCluster(t, uint64(offset), makeCell("ABCDE"))
		holder := c.startHolder()
		change := c.startChange("ABFGH", reconfig.Request{})
		change.waitForBarrier()
		c.world.RunFor(change.progress.Duration/101*100 + offset)
		abort := c.startCommand(reconfig.Abort)
		abortErr, changeErr := abort.waitForExit(), change.waitForExit()
		if changeErr == nil {
			winners["finish"] = true
			c.requireMembers("ABFGH")
			if abort.result.IsChanged || abortErr != nil && !errors.Is(abortErr, reconfig.ErrConflict) {
				t.Fatalf("offset %v: the losing abort returned %+v, %v", offset, abort.result, abortErr)
			}
		} else {
			winners["abort"] = true
			requireError(t, changeErr, reconfig.ErrConflict)
			requireNoError(t, abortErr)
			c.requireMembers("ABCDE")
		}
		c.world.RunFor(settleTime)
		holder.requireUninterrupted()
	}
	if len(winners) != 2 {
		t.Fatalf("winners are %v, expected both outcomes", winners)
	}
}

// A push that was prepared before a change must not reach an acceptor that was wiped after it.
func TestPushReadsStoreAfterLearningIncarnations(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	push := c.startCommand(reconfig.Push)
	push.beforeQuery = func() {
		push.beforeQuery = nil
		requireNoError(t, push.wait(2*settleTime)) // the command is suspended after it has read the store
	}
	c.world.RunFor(time.Second)
	requireNoError(t, c.startChange("FGHIJ", reconfig.Request{}).waitForExit())
	for _, a := range c.selectAcceptors("ABCDE") {
		a.restartWith(nil)
	}
	requireError(t, push.waitForExit(), reconfig.ErrConflict)
}

func TestPushRecoversCellWithWipedMajority(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startHolder()
	for _, a := range c.selectAcceptors("ABC") {
		a.restartWith(nil)
	}
	c.world.RunFor(2 * settleTime)
	if holder.isHolding(0) {
		t.Fatal("three wiped members vote, although only two others have stored maps")
	}
	c.runToSuccess(reconfig.Push)
	c.world.RunFor(5 * time.Second)
	c.requireEveryVolumeHeld()
}

func TestRestoredStoreIsRefused(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	requireNoError(t, c.startChange("ABCDF", reconfig.Request{}).waitForExit())
	c.chain = c.chain[:1]
	change := c.startChange("ABCDG", reconfig.Request{})
	c.runUntil("the command ends or commits", func() bool { return change.isDone || len(c.chain) != 1 })
	if len(c.chain) != 1 {
		t.Fatalf("the command committed version %d to a store that is behind the cluster", len(c.chain))
	}
	requireError(t, change.err, placement.ErrForkedChain)
}

func TestOffStatementReplacesMajorityPlusOne(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startHolder()
	request := reconfig.Request{Off: listMembers("DE")}
	requireError(t, c.startChange("ABCFG", request).waitForExit(), reconfig.ErrNotOff) // they answer
	for _, a := range c.selectAcceptors("DE") {
		a.node.Stop()
	}
	requireError(t, c.startChange("ABCDF", request).waitForExit(), reconfig.ErrNotOff) // D stays in the topology
	requireNoError(t, c.startChange("ABCFG", request).waitForExit())
	c.requireMembers("ABCFG")
	c.world.RunFor(settleTime)
	holder.requireUninterrupted()
}

func TestLostMajorityNeedsForceAndOneRestartWait(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.startAcceptors(makeCell("FGH"))
	c.world.RunFor(settleTime)
	holder := c.startHolder()
	holder.isMapFrozen = true
	lost := c.selectAcceptors("CDE")
	for _, a := range lost {
		a.node.Stop()
	}
	request := reconfig.Request{Off: listMembers("CDE")}
	requireError(t, c.startChange("ABFGH", request).waitForExit(), reconfig.ErrLostMajority)
	request.Force = true
	requireNoError(t, c.startChange("ABFGH", request).waitForExit())
	rival := c.startServer(c.getHead())
	c.world.RunFor(5 * time.Second)

	// The lost members return wiped, as stated, and meet only the old holder.
	c.isolateAddresses(append(listAddresses("CDE"), holder.node.Address())...)
	for _, a := range lost {
		a.restartWith(nil)
	}
	c.world.RunFor(2 * settleTime)
	rival.requireUninterrupted()
}

func TestAbortedChangeCreatesNoHome(t *testing.T) {
	c := newCluster(t, 1, makePods(placement.Timing{}, 5))
	before, target := c.getHead(), makePods(placement.Timing{}, 0, 5)
	c.startAcceptors(target)
	change := c.startCommand(applyTopology(target, reconfig.Request{}))
	change.waitForBarrier()
	result := c.runToSuccess(reconfig.Abort)
	if !reconfig.IsTargetReached(before, c.getHead()) || len(result.Retired) != 5 {
		t.Fatalf("abort left the map %+v and retired %d acceptors", c.getHead(), len(result.Retired))
	}
}

// A, B and C stay in the cell and are a majority of the old members.
func TestRemainingMembersRefuseOldConfiguration(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startHolder()
	holder.isMapFrozen = true
	requireNoError(t, c.startChange("ABCFG", reconfig.Request{}).waitForExit())
	if holder.isHolding(0) {
		t.Fatal("the server still renews with the superseded configuration")
	}
}

// F, G and H crash between the prepare step and the joint version, and return with their disks.
func TestCrashOfJoiningMajorityDelaysPublication(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.startHolder()
	change := c.startChange("ABFGH", reconfig.Request{})
	joining := c.selectAcceptors("FGH")
	change.beforeQuery = func() {
		if len(c.chain) > 1 {
			for _, a := range joining {
				a.node.Stop()
			}
		}
	}
	c.world.RunFor(3 * settleTime)
	change.requireBlocked(reconfig.StepConfirm, "FGH")
	change.isKilled = true
	requireError(t, change.waitForExit(), errKilled)

	for _, a := range joining {
		a.restartWith(c.chain[0])
	}
	c.world.RunFor(settleTime)
	c.requireEveryVolumeHeld()
	requireNoError(t, c.startChange("ABFGH", reconfig.Request{}).waitForExit())
	c.requireMembers("ABFGH")
}
