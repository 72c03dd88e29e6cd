package reconfig_test

import (
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomFaultsNeverGiveTwoHolders")
	seedCount = flag.Uint64("seed-count", 100, "number of its seeds")
)

var timings = []placement.Timing{{}, {LeaseDuration: time.Second, RenewInterval: 300 * time.Millisecond}}

func (c *cluster) requireTopology(topology placement.Topology) {
	c.t.Helper()
	target, _, err := placement.PlanMap(c.getHead(), topology)
	requireNoError(c.t, err)
	if !reconfig.IsTargetReached(c.getHead(), target) {
		c.t.Fatalf("version %d is not the target of the topology", c.getHead().Version)
	}
}

func removeRack(topology placement.Topology, location string) placement.Topology {
	topology.Acceptors = slices.DeleteFunc(slices.Clone(topology.Acceptors), func(a placement.Acceptor) bool { return a.Location == location })
	return topology
}

// Each change runs while another rack is cut off. That rack returns with the old map, in the
// middle of the change or after it.
func TestChangesLoseNoLease(t *testing.T) { runChangesDuringPartition(t, false) }

func TestChangesWithProbeVersionLoseNoLease(t *testing.T) { runChangesDuringPartition(t, true) }

func runChangesDuringPartition(t *testing.T, checksServers bool) {
	t.Helper()
	for seed := range uint64(8) {
		timing, cutOffTime := timings[seed%2], time.Duration(5+seed/2*15)*time.Second
		for name, test := range map[string]struct {
			deadRack string
			target   placement.Topology
		}{
			"replace a dead rack": {"p0/r0", removeRack(makePods(timing, 6, 5, 5), "p0/r0")},
			"add a rack":          {"", makePods(timing, 6, 5, 5)},
			"add a pod":           {"", makePods(timing, 5, 5, 5, 5)},
			"retire a pod":        {"", makePods(timing, 0, 5, 5)},
		} {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, seed, makePods(timing, 5, 5, 5))
				c.checksServers = checksServers
				holder, standby := c.startHolder(), c.startServer(c.getHead())
				for _, a := range c.acceptors {
					if a.Location == test.deadRack {
						a.node.Stop()
					}
				}
				c.isolateAddresses(c.acceptors[1].Address)
				c.runAfter(cutOffTime, func() { c.isBlocked = nil })
				c.startAcceptors(test.target)
				result := c.runToSuccess(applyTopology(test.target, reconfig.Request{}))
				for _, retired := range result.Retired {
					c.findAcceptor(retired.ID).node.Stop()
				}
				holder.setMap(c.getHead()) // a server learns of new homes when it is given one of their volumes
				c.world.RunFor(cutOffTime + settleTime)
				c.requireTopology(test.target)
				c.requireEveryVolumeHeld()
				holder.requireUninterrupted()
				if !result.IsChanged || standby.lostCount > 0 {
					t.Fatalf("changed: %t; the standby lost %d leases", result.IsChanged, standby.lostCount)
				}
			})
		}
	}
}

func TestKilledCommandCanBeFinishedOrAborted(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		for killAtWait := 1; ; killAtWait++ {
			c := newCluster(t, uint64(killAtWait), makeCell("ABCDE"))
			c.startAcceptors(makeCell("FGH"))
			holder := c.startHolder()
			c.startServer(c.getHead())
			c.world.RunFor(5 * time.Second)
			change := c.startChange("ABFGH", reconfig.Request{})
			change.killAtWait = killAtWait
			if change.waitForExit() == nil {
				t.Logf("the command has %d kill points", killAtWait-1)
				break
			}
			requireError(t, change.err, errKilled)
			c.world.RunFor(settleTime)
			if isFinished := len(c.chain) == 3; isAborted && !isFinished {
				c.runToSuccess(reconfig.Abort)
				c.requireMembers("ABCDE")
			} else {
				requireNoError(t, c.startChange("ABFGH", reconfig.Request{}).waitForExit())
				c.requireMembers("ABFGH")
			}
			c.world.RunFor(settleTime)
			holder.requireUninterrupted()
		}
	}
}

// Operators, restarts, wipes, one restored state directory, partitions and servers with old maps
// come in random order. Afterwards one change must succeed and every volume must get a holder.
func TestRandomFaultsNeverGiveTwoHolders(t *testing.T) { runRandomFaults(t, false) }

// Servers that are cut off or keep an old map abort many of these changes, so this does not replace the test above.
func TestRandomFaultsWithProbeVersionNeverGiveTwoHolders(t *testing.T) { runRandomFaults(t, true) }

func runRandomFaults(t *testing.T, checksServers bool) {
	t.Helper()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if testing.Short() && seed >= *firstSeed+shortSeedCount {
			break
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			initial := makeCell("ABCDE")
			initial.Timing, initial.CellsPerPod = timings[1], 2
			c := newCluster(t, seed, initial)
			c.startAcceptors(makeCell(acceptorPool))
			schedule := &faultSchedule{cluster: c, restored: c.acceptors[c.random.IntN(len(c.acceptors))]}
			c.lossRate, c.checksServers = 0.05, checksServers
			for range 80 {
				schedule.injectFault()
				c.world.RunFor(c.drawDuration(3 * time.Second))
			}

			c.isBlocked, c.lossRate = nil, 0
			for _, o := range schedule.commands {
				o.isKilled = true
				_, isStranded := errors.AsType[*reconfig.StrandedError](o.waitForExit())
				if o.err != nil && !errors.Is(o.err, errKilled) && !isStranded {
					requireError(t, o.err, reconfig.ErrConflict)
				}
			}
			for _, a := range c.acceptors {
				if !a.node.IsRunning() {
					a.restartWith(a.disk)
				}
			}
			for _, s := range c.servers {
				s.isMapFrozen = s.isMapFrozen && !checksServers
			}
			target := schedule.drawTopology()
			c.runToSuccess(applyTopology(target, reconfig.Request{}))
			c.requireTopology(target)
			c.startServer(c.getHead())
			c.world.RunFor(10 * time.Second)
			c.requireEveryVolumeHeld()
		})
	}
}

const (
	acceptorPool   = "ABCDEFGH"
	maxServerCount = 6
	shortSeedCount = 10
)

type faultSchedule struct {
	*cluster
	commands []*command
	// restored is the one acceptor whose state directory may return to its backup.
	restored *simAcceptor
	backup   *placement.Map
}

func (s *faultSchedule) drawTopology() placement.Topology {
	var names []byte
	for _, index := range s.random.Perm(len(acceptorPool))[:3+s.random.IntN(4)] {
		names = append(names, acceptorPool[index])
	}
	return makeCell(string(names))
}

func (s *faultSchedule) injectFault() {
	target := s.acceptors[s.random.IntN(len(s.acceptors))]
	switch kind := s.random.IntN(24); {
	case kind >= 22:
		s.changeDuringPartition()
	case kind >= 20:
		s.tryToReviveOldMembers()
	case kind < 4:
		s.startOperator(applyTopology(s.drawTopology(), reconfig.Request{}))
	case kind < 5:
		s.startOperator([]procedure{reconfig.Abort, reconfig.Push}[s.random.IntN(2)])
	case kind < 6:
		target.node.Stop()
		s.runAfter(s.drawDuration(5*time.Second), func() { target.restartWith(target.disk) })
	case kind < 9:
		target.restartWith(nil)
	case kind < 10 && s.backup == nil:
		s.backup = s.restored.disk
	case kind < 11:
		s.restored.restartWith(s.backup)
	case kind < 15:
		s.partitionNetwork()
	case kind < 18:
		s.isBlocked = nil
	case len(s.servers) < maxServerCount:
		s.startServer(s.chain[s.random.IntN(len(s.chain))]).isMapFrozen = s.random.IntN(2) == 0
	}
}

func (s *faultSchedule) startOperator(run procedure) {
	if len(s.commands) >= 2 {
		s.commands[len(s.commands)-2].isKilled = true
	}
	o := s.startCommand(run)
	o.killAtWait = s.random.IntN(100)
	s.commands = append(s.commands, o)
}

// changeDuringPartition replaces one member while one or two acceptors miss the change.
func (s *faultSchedule) changeDuringPartition() {
	members := s.getHead().Cells[0].Members
	var names string
	for _, member := range members[1:] {
		names += s.findAcceptor(member).Name
	}
	if added := s.acceptors[s.random.IntN(len(s.acceptors))]; !slices.Contains(members, added.ID) {
		s.backup = s.restored.disk
		s.isolateAddresses(s.findAcceptor(members[0]).Address, s.findAcceptor(members[s.random.IntN(len(members))]).Address)
		s.startOperator(applyTopology(makeCell(names+added.Name), reconfig.Request{}))
		s.world.RunFor(s.drawDuration(10 * callTimeout))
		s.tryToReviveOldMembers()
	}
}

// tryToReviveOldMembers isolates the stale acceptors with the restored one and a wiped one, which
// then restarts again with whatever it has stored.
func (s *faultSchedule) tryToReviveOldMembers() {
	wiped := s.acceptors[s.random.IntN(len(s.acceptors))]
	side := []netip.AddrPort{s.restored.Address, wiped.Address}
	for _, a := range s.acceptors {
		if a.disk != s.getHead() {
			side = append(side, a.Address)
		}
	}
	s.isolateAddresses(side...)
	s.restored.restartWith(s.backup)
	wiped.restartWith(nil)
	s.runAfter(time.Second, func() { wiped.restartWith(wiped.disk) })
}

// partitionNetwork cuts off some acceptors and servers. Acceptors with old maps are preferred,
// because only they can form a superseded majority.
func (s *faultSchedule) partitionNetwork() {
	var side []netip.AddrPort
	for _, a := range s.acceptors {
		if isStale := a.disk != s.getHead(); isStale || s.random.IntN(6) == 0 {
			side = append(side, a.Address)
		}
	}
	for _, server := range s.servers {
		if s.random.IntN(2) == 0 {
			side = append(side, server.node.Address())
		}
	}
	s.isolateAddresses(side...)
}
