package controller_test

import (
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the random schedules")
	seedCount = flag.Uint64("seed-count", 100, "the number of random schedules")
)

// schedule injects random faults into a cluster.
type schedule struct {
	*cluster
	candidates placement.Topology
	processes  []*process
}

func TestRandomFaultsNeverGiveTwoHolders(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed += uint64(getStride()) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := schedule{cluster: newCluster(t, seed, makePods(shortTiming, 3+int(seed%5))), candidates: makePods(shortTiming, 8, 4)}
			s.startAcceptors(s.candidates.Acceptors)
			s.startHolder()
			s.startServer(s.getHead())
			s.startCommand(runController)
			s.startCommand(runController)
			for range 60 {
				[]func(){s.injectAcceptorFault, s.injectProcessFault, s.injectNetworkFault}[s.random.IntN(3)]()
				s.world.RunFor(s.drawDuration(selectRandom(s.cluster, []time.Duration{50 * time.Millisecond, time.Second, 6 * time.Second})))
			}
			t.Logf("%d versions and %d finished changes of cells", len(s.chain), len(s.retiredSets))
			s.requireRepair()
		})
	}
}

func selectRandom[T any](c *cluster, values []T) T { return values[c.random.IntN(len(values))] }

func (s *schedule) drawTopology() placement.Topology {
	topology := s.candidates
	topology.Acceptors = nil
	for _, index := range s.random.Perm(len(s.candidates.Acceptors))[:3+s.random.IntN(8)] {
		topology.Acceptors = append(topology.Acceptors, s.candidates.Acceptors[index])
	}
	return topology
}

// startCommand runs main on either host, with the newest map or any earlier one. At most four processes run.
func (s *schedule) startCommand(main command) {
	if s.processes = slices.DeleteFunc(s.processes, func(p *process) bool { return p.hasExited }); len(s.processes) == 4 {
		selectRandom(s.cluster, s.processes).kill()
	}
	p := s.startProcess(main)
	p.address, p.config.ReplaceAfter = selectRandom(s.cluster, []netip.AddrPort{adminAddress, backupAddress}), 2*time.Second
	if s.random.IntN(2) == 0 {
		p.config.Map = selectRandom(s.cluster, s.chain)
	}
	s.processes = append(s.processes, p)
}

func (s *schedule) injectAcceptorFault() {
	switch a := selectRandom(s.cluster, s.acceptors); s.random.IntN(6) {
	case 0:
		a.node.Stop()
	case 1:
		a.wipeDirectory()
	case 2:
		a.restoreFiles(selectRandom(s.cluster, s.chain))
	case 3:
		s.restoreEarlierCell()
	default:
		a.restartWith(a.state)
	}
}

// restoreEarlierCell isolates the former members of a cell with the backup host and a server, all with a map of that time.
func (s *schedule) restoreEarlierCell() {
	backup := selectRandom(s.cluster, s.chain)
	isolated := []netip.AddrPort{backupAddress, s.startStaleServer(backup.Map).node.Address()}
	for _, member := range backup.Map.Cells[0].Members {
		if a := s.findAcceptor(member); !s.getHead().Cells[0].HasMember(member) {
			a.restoreFiles(backup)
			isolated = append(isolated, a.Address)
		}
	}
	s.isolateAddresses(isolated...)
}

func (s *schedule) injectProcessFault() {
	switch p := selectRandom(s.cluster, s.processes); s.random.IntN(8) {
	case 0:
		p.killAtStep = p.stepCount + 1 + s.random.IntN(100)
	case 1, 2:
		p.pauseAtStep = p.stepCount + 1 + s.random.IntN(100)
		s.runAfter(s.drawDuration(20*time.Second), func() { p.pauseAtStep = 0; p.unpause() })
	case 3:
		s.startCommand(runController)
	case 4:
		s.startCommand(denyServer(fmt.Sprint("denied-", s.random.IntN(100))))
	case 5:
		_ = s.recoverCluster() // A partition may prevent it.
		s.startCommand(runController)
	default:
		s.startCommand(s.applyTopology(s.drawTopology()))
	}
}

func (s *schedule) injectNetworkFault() {
	s.isBlocked, s.lossRate = nil, selectRandom(s.cluster, []float64{0, 0, 0.1})
	if s.random.IntN(2) == 0 {
		isolated := []netip.AddrPort{backupAddress, selectRandom(s.cluster, s.servers).node.Address()}
		for range 1 + s.random.IntN(5) {
			isolated = append(isolated, selectRandom(s.cluster, s.acceptors).Address)
		}
		s.isolateAddresses(isolated...)
	}
}

// recoverCluster makes the statements of M7 true: it kills the controllers, and destroys the directories of the stopped acceptors.
func (s *schedule) recoverCluster() error {
	for _, p := range s.processes {
		p.kill()
	}
	var lost []placement.MemberID
	for _, acceptor := range s.getHead().Acceptors {
		if a := s.findAcceptor(acceptor.ID); !a.node.IsRunning() {
			a.wipeDirectory()
			a.node.Stop()
			lost = append(lost, a.ID)
		}
	}
	return s.startProcess(func(p *process) error { return p.DeclareLost(lost) }).waitForExit()
}

// requireRepair ends the faults, and requires that the cluster reaches one more topology and grants every lease.
func (s *schedule) requireRepair() {
	s.isBlocked, s.lossRate = nil, 0
	for _, a := range s.acceptors {
		if !a.node.IsRunning() {
			a.restartWith(a.state)
		}
	}
	requireNoError(s.t, s.recoverCluster())
	topology := s.drawTopology()
	s.runToSuccess(s.applyTopology(topology))
	s.startServer(s.getHead())
	s.world.RunFor(10 * time.Second)
	s.requireEveryVolumeHeld()
}
