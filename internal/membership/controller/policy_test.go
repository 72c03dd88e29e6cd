package controller_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// makeFleet returns a topology with default settings. The names start with prefix, and the addresses at firstIndex.
func makeFleet(prefix string, firstIndex, podCount, racksPerPod, rackSize int) placement.Topology {
	var topology placement.Topology
	for index := range podCount * racksPerPod * rackSize {
		location := fmt.Sprintf("p%d/r%d", index/rackSize/racksPerPod, index/rackSize%racksPerPod)
		topology.Acceptors = append(topology.Acceptors, makeAcceptorAt(fmt.Sprint(prefix, index), location, firstIndex+index))
	}
	return topology
}

// measureDuration returns the simulated time that action takes.
func (c *cluster) measureDuration(action func()) time.Duration {
	start := c.world.Now()
	action()
	return c.world.Now() - start
}

func (c *cluster) requireVersion(expected uint64) {
	c.t.Helper()
	if version := c.getHead().Version; version != expected {
		c.t.Fatalf("at %v: the map has version %d, expected %d", c.world.Now(), version, expected)
	}
}

func requireSubstring(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("%q does not contain %q", text, expected)
	}
}

func TestChangesLoseNoLease(t *testing.T) {
	t.Parallel()
	var timing placement.Timing
	for name, topologies := range map[string][]placement.Topology{
		"replace all": {makeCell("ABCDE"), makeCell("FGHIJ")},
		"resize":      {makeCell("ABC"), makeCell("CDEFG"), makeCell("AGH")},
		"pods":        {makePods(timing, 5), makePods(timing, 5, 6, 5), makePods(timing, 0, 6, 5), makePods(timing, 7, 6)},
		"only pod":    {makePods(timing, 5), makePods(timing, 0, 5)},
		"timing":      {makePods(timing, 5), makePods(placement.Timing{LeaseDuration: 4 * time.Second}, 6)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 0, topologies[0])
			holder := c.startHolder()
			c.startFromBackup(c.chain[0], runController)
			for _, topology := range topologies[1:] {
				c.runToSuccess(c.applyTopology(topology))
				c.requireTopology(topology)
			}
			c.stopRetired()
			c.world.RunFor(settleTime)
			holder.requireUninterrupted()
			c.requireEveryVolumeHeld()
			// Bug 137: the members that have the terms are a majority of every new set.
			for _, signed := range c.chain {
				for _, cell := range signed.Map.Cells {
					if count := consensus.CountMembers(cell.NextMembers, cell.IsJoining); count > max(1, len(cell.NextMembers)-len(cell.Members)) {
						t.Fatalf("%d members join one cell in version %d", count, signed.Map.Version)
					}
				}
			}
		})
	}
}

func TestRackOfHundredAcceptorsIsReplacedWithinMinute(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 100 acceptors")
	}
	t.Parallel()
	for _, shape := range [][3]int{{4, 5, 5}, {2, 25, 2}, {10, 10, 1}, {1, 10, 10}, {5, 4, 5}, {11, 3, 3}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			topology := makeFleet("old-", 1, shape[0], shape[1], shape[2])
			c := newCluster(t, 0, topology)
			holder := c.startHolder()
			for index, added := range makeFleet("new-", 1000, 1, 1, shape[2]).Acceptors {
				added.Location = "p0/new"
				topology.Acceptors[index] = added
			}
			duration := c.measureDuration(func() { c.runToSuccess(c.applyTopology(topology)) })
			t.Logf("%v and %d versions", duration, c.getHead().Version-2)
			if duration > 50*time.Second {
				t.Errorf("the replacement took %v, including the new acceptors' restart wait", duration)
			}
			holder.requireUninterrupted()
		})
	}
}

func TestDestroyedAcceptorIsReplacedAndReadmitted(t *testing.T) {
	c := newCluster(t, 0, makeFleet("a", 1, 3, 6, 1))
	holder, p, destroyed := c.startHolder(), c.startProcess(runController), c.acceptors[0]
	c.startFromBackup(c.chain[0], runController)
	destroyed.node.Stop()
	c.world.RunFor(replaceAfter)
	c.requireVersion(2)
	if c.world.RunFor(30 * time.Second); c.getHead().IsCellMember(destroyed.ID) || !slices.Equal(p.status.Excluded, []string{destroyed.Name}) {
		t.Fatalf("%s is still a member: %+v", destroyed.Name, p.status)
	}
	destroyed.wipeDirectory()
	if c.world.RunFor(replaceAfter - stepInterval); c.getHead().IsCellMember(destroyed.ID) {
		t.Fatalf("%s was readmitted early", destroyed.Name)
	}
	c.runUntil("it is a member again", func() bool { return c.getHead().IsCellMember(destroyed.ID) && p.status.MatchesTopology })
	holder.requireUninterrupted()
}

// runCrashLoops restarts acceptors in turn, for longer than replaceAfter. Each is down for 2 s, and never ends its restart wait.
func (c *cluster) runCrashLoops(acceptors ...*simAcceptor) {
	const downtime = 2 * time.Second
	for range (replaceAfter + time.Minute) / (4 * downtime) {
		for turn := range 4 {
			if turn < len(acceptors) {
				acceptors[turn].node.Stop()
			}
			c.world.RunFor(downtime)
			if turn < len(acceptors) {
				acceptors[turn].restartWith(acceptors[turn].state)
			}
		}
	}
}

func TestAcceptorInCrashLoopIsReplaced(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDEFG"))
	holder, looping := c.startHolder(), c.findAcceptor(c.getHead().Cells[0].Members[0])
	c.startProcess(runController)
	if c.runCrashLoops(looping); c.getHead().IsCellMember(looping.ID) {
		t.Fatalf("%s is still a member", looping.Name)
	}
	holder.requireUninterrupted()
}

func TestExcludedAcceptorThatNeverVotesIsNotReadmitted(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDEFG"))
	looping, first := c.findAcceptor(c.getHead().Cells[0].Members[0]), c.startProcess(runController)
	c.runCrashLoops(looping)
	first.kill()
	second := c.startProcess(runController)
	for range 2 * replaceAfter / (4 * time.Second) {
		looping.restartWith(looping.state)
		c.world.RunFor(4 * time.Second)
		if !slices.Equal(second.status.Excluded, []string{looping.Name}) {
			t.Fatalf("Excluded = %v, expected %s", second.status.Excluded, looping.Name)
		}
	}
}

// excludeMember stops a member of the first cell until a controller has replaced it.
func (c *cluster) excludeMember() *simAcceptor {
	excluded, p := c.findAcceptor(c.getHead().Cells[0].Members[0]), c.startProcess(runController)
	excluded.node.Stop()
	c.runUntil("it is replaced", func() bool { return !c.getHead().IsCellMember(excluded.ID) })
	p.kill()
	return excluded
}

func TestApplyReadmitsAcceptorOnlyAfterItsRestartWait(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDEFG"))
	looping := c.excludeMember()
	apply := c.startProcess(c.applyCell("ABCDEFG"))
	apply.config.ReadmitsAtOnce = true
	for range 5 {
		looping.restartWith(looping.state)
		c.world.RunFor(4 * time.Second)
	}
	if !c.getHead().GetState(looping.ID).IsExcluded {
		t.Fatalf("%s was readmitted during its crash loop", looping.Name)
	}
	if c.world.RunFor(replaceAfter / 4); c.getHead().GetState(looping.ID).IsExcluded {
		t.Fatalf("%s was not readmitted after its restart wait", looping.Name)
	}
	requireNoError(t, apply.waitForExit())
}

func TestRecoveryReadmitsAcceptorInRestartWait(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDEFG"))
	restarted := c.excludeMember()
	lost := c.getHead().Cells[0].Members[:3]
	for _, member := range lost {
		c.findAcceptor(member).node.Stop()
	}
	restarted.restartWith(restarted.state)
	recovery := c.startProcess(func(p *process) error {
		return cmp.Or(p.DeclareLost(lost), p.stepUntil(func(controller.Status) bool { return true }))
	})
	recovery.config.ReadmitsAtOnce = true
	requireNoError(t, recovery.waitForExit())
	if c.getHead().GetState(restarted.ID).IsExcluded {
		t.Fatalf("%s is still excluded", restarted.Name)
	}
}

// probedEnvironment calls onProbe before the controller asks which of the failed acceptors run.
type probedEnvironment struct {
	*process
	onProbe func()
}

func (e probedEnvironment) Observe(m *placement.Map) (controller.Observation, error) {
	observation, err := e.process.Observe(m)
	listRunning := observation.ListRunning
	observation.ListRunning = func(acceptors []placement.Acceptor) ([]placement.MemberID, error) {
		e.onProbe()
		return listRunning(acceptors)
	}
	return observation, err
}

// An acceptor answers the probe before its exclusion, and fails 8 s later. Its count continues only if it had just restarted.
func TestAnsweredProbeResetsCountUnlessAcceptorHasRestarted(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		c := newCluster(t, 0, makeCell("ABCDEFG"))
		failing, isProbed, p := c.acceptors[0], false, c.startProcess(runController)
		c.isBlocked = func(from, to netip.AddrPort) bool {
			return from == adminAddress && to == failing.Address && (!isProbed || !hasRestarted)
		}
		p.config.Environment = probedEnvironment{p, func() {
			if hasRestarted && !isProbed {
				failing.restartWith(failing.state)
			}
			isProbed = true
		}}
		c.runUntil("it is probed", func() bool { return isProbed })
		c.world.RunFor(8 * time.Second)
		failing.node.Stop()
		c.world.RunFor(replaceAfter / 2)
		if isExcluded := c.getHead().GetState(failing.ID).IsExcluded; isExcluded != hasRestarted {
			t.Errorf("IsExcluded = %t with hasRestarted = %t, expected them to be equal", isExcluded, hasRestarted)
		}
	}
}

func TestCrashLoopsOfManyAcceptorsReplaceNothing(t *testing.T) {
	c := newCluster(t, 0, makeFleet("a", 1, 3, 6, 1))
	c.startProcess(runController)
	c.runCrashLoops(c.acceptors[0], c.acceptors[6], c.acceptors[12])
	c.requireVersion(2)
}

func TestRepairDoesNotWaitForSecondFailedAcceptor(t *testing.T) {
	for _, second := range "ABCDEFG" {
		c := newCluster(t, 0, makeCell("ABCDEFG"))
		holder, first := c.startHolder(), c.getHead().Cells[0].Members[0]
		c.startProcess(runController)
		c.findAcceptor(first).node.Stop()
		c.world.RunFor(replaceAfter - 5*time.Second)
		c.stopAcceptors(string(second))
		if c.world.RunFor(40 * time.Second); c.getHead().IsCellMember(first) {
			t.Fatalf("the failure of %c has delayed the repair", second)
		}
		holder.requireUninterrupted()
	}
}

// Bug 44: no member of the pod's cells keeps its directory.
func TestWipedPodVotesAfterRestartWait(t *testing.T) {
	c := newCluster(t, 0, makePods(placement.Timing{}, 5, 5, 5))
	c.startProcess(runController)
	for _, a := range c.acceptors[:5] {
		a.wipeDirectory()
	}
	c.world.RunFor(11 * time.Second)
	c.startHolder()
	c.requireEveryVolumeHeld()
}

func TestIsolatedPodGrantsAfterPowerLossWithoutController(t *testing.T) {
	c := newCluster(t, 0, makePods(placement.Timing{}, 5, 5, 5))
	server := c.startServer(c.getHead())
	isolated := []netip.AddrPort{server.node.Address()}
	for _, a := range c.acceptors[:5] {
		a.restartWith(a.state)
		isolated = append(isolated, a.Address)
	}
	c.isolateAddresses(isolated...)
	c.world.RunFor(15 * time.Second)
	server.requireUninterrupted()
}

func TestOutageReplacesNothing(t *testing.T) {
	t.Parallel()
	for expectedRefusal, test := range map[string]struct {
		topology placement.Topology
		stopped  []int
	}{
		"5 of the 5 acceptors of pod p0":   {makeFleet("a", 1, 12, 5, 1), []int{0, 1, 2, 3, 4}},
		"3 acceptors are unresponsive":     {makeFleet("a", 1, 3, 6, 1), []int{0, 6, 12}},
		"no spare acceptor can replace a0": {makeFleet("a", 1, 1, 5, 1), []int{0}},
		"majority in one rack":             {placement.Topology{Acceptors: makeFleet("a", 1, 1, 3, 3).Acceptors[2:]}, []int{0}},
	} {
		c := newCluster(t, 0, test.topology)
		p := c.startProcess(runController)
		for _, index := range test.stopped {
			c.acceptors[index].node.Stop()
		}
		c.world.RunFor(3 * replaceAfter)
		c.requireVersion(2)
		requireSubstring(t, p.status.RepairRefusal, expectedRefusal)
		for _, index := range test.stopped {
			c.acceptors[index].restartWith(c.acceptors[index].state)
			c.world.RunFor(10 * time.Second)
		}
		if c.requireVersion(2); p.status.RepairRefusal != "" {
			t.Fatalf("the refusal %q outlasts the outage", p.status.RepairRefusal)
		}
	}
}

func TestAcceptorThatAnswersPeersIsNotExcluded(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDEFG"))
	c.isBlocked = func(from, to netip.AddrPort) bool { return from == adminAddress && to == c.acceptors[0].Address }
	c.startProcess(runController)
	c.world.RunFor(3 * replaceAfter)
	c.requireVersion(2)
}

func TestMistypedAddressesLoseNoLease(t *testing.T) {
	c := newCluster(t, 0, makePods(placement.Timing{}, 5))
	holder := c.startHolder()
	change := c.startProcess(c.applyTopology(makePods(placement.Timing{}, 0, 5)))
	for _, a := range c.acceptors[5:] {
		a.node.Stop()
	}
	c.world.RunFor(3 * replaceAfter)
	c.requireVersion(3)
	requireSubstring(t, change.status.String(), "p1-r0 does not answer")
	change.kill()
	c.runToSuccess(c.applyTopology(makePods(placement.Timing{}, 5)))
	holder.requireUninterrupted()
}

func TestApplyWaitsForSpareThatNeverStarted(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	change := c.startProcess(c.applyCell("ABCDEF"))
	c.stopAcceptors("F")
	c.world.RunFor(3 * replaceAfter)
	requireSubstring(t, change.status.String(), "waiting: F does not answer")
	c.restartAcceptors("F")
	requireNoError(t, change.waitForExit())
}

func TestRunningMemberDoesNotLeaveCellThatNeedsIt(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	c.stopAcceptors("AB")
	change := c.startProcess(c.applyCell("ABCDF"))
	c.world.RunFor(replaceAfter / 2)
	c.requireMembers("ABCDE")
	requireSubstring(t, change.status.String(), "E cannot leave")
}

func TestChangeWaitsForHolderThatDoesNotFollowMap(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	holder := c.startHolder()
	c.checksServers, holder.isMapFrozen = true, true
	change := c.startProcess(c.applyCell("ABCDF"))
	c.world.RunFor(replaceAfter)
	holder.isMapFrozen = false
	requireNoError(t, change.waitForExit())
	holder.requireUninterrupted()
}

func TestJoinThatHolderCannotReachIsAbortedAndRetried(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	holder := c.startHolder()
	c.checksServers = true
	c.isBlocked = func(from, to netip.AddrPort) bool {
		return from == holder.node.Address() && to == listAddresses("F")[0]
	}
	change := c.startProcess(c.applyCell("ABCDF"))
	c.waitUntilJoint()
	c.world.RunFor(65 * time.Second)
	c.requireMembers("ABCDE")
	requireSubstring(t, change.status.String(), "F has timed out")
	c.isBlocked = nil
	requireNoError(t, change.waitForExit())
	holder.requireUninterrupted()
}

// Bug 388: neither the failure of the new members nor an acceptor with other keys blocks a commit.
func TestChangeIsAbortedBeforeLeasesExpireIfNewSetLosesMajority(t *testing.T) {
	c := newCluster(t, 0, makePods(placement.Timing{}, 5, 5))
	holder, topology := c.startHolder(), makePods(placement.Timing{}, 6, 5)
	topology.Acceptors = topology.Acceptors[1:]
	c.startProcess(c.applyTopology(topology))
	c.waitUntilJoint()
	c.world.RunFor(time.Second)
	for _, index := range []int{1, 2, 10} {
		c.acceptors[index].node.Stop()
	}
	c.world.RunFor(settleTime)
	holder.requireUninterrupted()
	c.acceptors[5].trustedKeys = bothKeys[1:]
	if duration := c.measureDuration(func() { c.runToSuccess(denyServer("other")) }); duration >= callTimeout {
		t.Errorf("the commit took %v, so it has waited for a stopped acceptor", duration)
	}
}

// A rollback of a disk keeps the directory ID, so only the margin of the drain protects against it.
func TestChangeWaitsForFourthOldMember(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	backup, stale := c.selectAcceptors("C")[0].state, c.startStaleServer(c.getHead())
	c.startProcess(c.applyCell("ABCDF"))
	c.waitUntilJoint()
	c.isolateWithBackup(stale, "AB")
	c.world.RunFor(settleTime)
	c.isolateWithBackup(stale, "ABC")
	c.selectAcceptors("C")[0].restartWith(backup)
	c.runUntil("the old members grant", func() bool { return stale.isHolding(0) })
}
