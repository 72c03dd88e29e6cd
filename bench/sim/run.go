package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/sim/kernel"
)

const (
	// stepDuration is the simulated time between two checks for cancellation and failure.
	stepDuration     = 100 * time.Millisecond
	progressInterval = 5 * time.Second
	// warmUpTimeout bounds the time in which the first primaries win their leases.
	warmUpTimeout = time.Minute
)

// runUntil advances the world to the reference time end, or until isDone returns true.
func (s *simulation) runUntil(ctx context.Context, end time.Duration, isDone func() bool) error {
	for s.world.Now() < end && (isDone == nil || !isDone()) {
		s.world.RunUntil(min(end, s.world.Now()+stepDuration))
		if err := cmp.Or(s.err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// warmUp brings the fleet to its state at time 0. Every initial acceptor is enrolled.
func (s *simulation) warmUp(ctx context.Context) error {
	initialServers := s.hosts[:s.layout.InitialServerCount]
	for _, h := range initialServers {
		h.acceptorState.Current = s.operator.controller.GetMap()
	}
	for _, h := range s.hosts[s.layout.ServerCount:] {
		h.start(director.Command{})
	}
	if s.scenario.Start == scenario.StartCold {
		return nil
	}
	s.printProgress("starting %d servers and %d acceptors", len(initialServers), len(s.cluster.InitialMap.Acceptors))
	for _, h := range initialServers {
		h.start(director.Command{})
	}
	isVoting := func() bool {
		return !slices.ContainsFunc(initialServers, func(h *host) bool { return h.acceptor != nil && h.acceptor.getRestartWaitLeft() > 0 })
	}
	if err := s.runUntil(ctx, director.Never, isVoting); err != nil {
		return err
	}
	s.printProgress("acquiring %d leases", len(s.volumes))
	s.sendInitialReplicas(true)
	if err := s.runUntil(ctx, s.world.Now()+warmUpTimeout, func() bool { return s.countHeldLeases() == len(s.volumes) }); err != nil {
		return err
	}
	if heldCount := s.countHeldLeases(); heldCount != len(s.volumes) {
		return fmt.Errorf("the first primaries hold only %d of %d leases after %v", heldCount, len(s.volumes), warmUpTimeout)
	}
	s.printProgress("every first primary holds its leases; adding the standbys")
	s.sendInitialReplicas(false)
	return s.runUntil(ctx, s.world.Now()+s.scenario.Timing.Renew.Duration(), nil)
}

// sendInitialReplicas sends the first primaries, or the other replicas. Servers get them at
// different times within a renewal interval, like a fleet that did not start in one instant.
func (s *simulation) sendInitialReplicas(isPrimary bool) {
	for _, h := range s.hosts[:s.layout.InitialServerCount] {
		replicas := slices.DeleteFunc(s.director.ListReplicas(h.index), func(replica director.Replica) bool {
			return (replica.Rank == 0) != isPrimary
		})
		delay := time.Duration(h.random.Int64N(int64(s.scenario.Timing.Renew.Duration() / 2)))
		s.schedule(delay, func() { h.server.submitReplicas(replicas) })
	}
}

func (s *simulation) countHeldLeases() int {
	count := 0
	for _, h := range s.hosts {
		if h.server != nil {
			count += h.server.heldCount
		}
	}
	return count
}

func (s *simulation) runScenario(ctx context.Context) error {
	s.origin, s.isStarted = s.world.Now(), true
	s.recorders[0].MarkStart(s.getTime())
	s.director.SetOrigin(s.getTime())
	runQueue := &kernel.RunQueue{Cores: s.options.SharedCores}
	for _, h := range s.hosts {
		h.resetUsage()
		if runQueue.Cores > 0 {
			h.clientNode.JoinRunQueue(runQueue, false)
			if h.acceptorNode != nil {
				h.acceptorNode.JoinRunQueue(runQueue, true)
			}
		}
		if h.vms != nil {
			h.vms.startLookups()
		}
	}
	bottlenecks := s.addBottlenecks()
	s.advanceDirector()
	duration, wallStart := s.scenario.Duration.Duration(), time.Now()
	for elapsed := time.Duration(0); elapsed < duration; {
		elapsed = min(elapsed+progressInterval, duration)
		if err := s.runUntil(ctx, s.origin+elapsed, nil); err != nil {
			return err
		}
		s.printProgress("%6.1f s: %d leases held; %d events simulated in %.0f s",
			elapsed.Seconds(), s.countHeldLeases(), s.world.CountEvents(), time.Since(wallStart).Seconds())
	}
	s.recorders[0].MarkEnd(s.getTime())
	s.recordFigures()
	s.throughput.recordFigures(s.recorders[0].RecordFigure)
	s.recordBottleneckFigures(bottlenecks)
	return nil
}

func (s *simulation) advanceDirector() {
	s.fail(s.director.Advance(s.world.Now()-s.origin, s))
	if next := s.director.GetNextTime(); next < s.scenario.Duration.Duration() && s.err == nil {
		s.world.Schedule(s.origin+next, s.advanceDirector)
	}
}

func (s *simulation) recordFigures() {
	var socketDrops, admissionDrops, skippedLookups int64
	var busiestCPU [history.RoleCount]time.Duration
	for _, h := range s.hosts {
		h.visitUsage(func(role history.Role, used kernel.Stats) {
			h.recorder.RecordUsage(history.Usage{
				Host: history.HostID(h.index), Role: role, CPU: used.CPU, PacketCount: used.SentDatagrams, ByteCount: used.SentBytes,
			})
			socketDrops, admissionDrops = socketDrops+used.SocketDrops, admissionDrops+used.AdmissionDrops
			busiestCPU[role] = max(busiestCPU[role], used.CPU)
		})
		skippedLookups += h.skippedLookupCount
	}
	recorder, duration := s.recorders[0], float64(s.scenario.Duration)
	recorder.RecordFigure("socket_drops", float64(socketDrops))
	recorder.RecordFigure("admission_drops", float64(admissionDrops))
	recorder.RecordFigure("skipped_vm_lookups", float64(skippedLookups))
	recorder.RecordFigure("busiest_acceptor_cpu_cores", busiestCPU[history.RoleAcceptor].Seconds()/duration)
	recorder.RecordFigure("busiest_server_cpu_cores", busiestCPU[history.RoleServer].Seconds()/duration)
	recorder.RecordFigure("map_version", float64(s.operator.head.Version))
	s.recordFailoverFigures()
	if count := len(s.operator.changes); count > 0 {
		recorder.RecordFigure("unfinished_map_changes", float64(count))
	}
}

// recordFailoverFigures covers the processes that run at the end.
func (s *simulation) recordFailoverFigures() {
	if s.scenario.Timing.FailoverTimeout == 0 {
		return
	}
	var fallbackCount, holdDownCount, reportCount, reportDatagramCount float64
	for _, h := range s.hosts {
		if h.acceptor != nil {
			counters := h.acceptor.engine.GetStatus(h.machine.Now()).Monitor.Counters
			reportCount += float64(counters.Reports)
			reportDatagramCount += float64(counters.ReportDatagrams)
		}
		if h.server != nil {
			status := h.server.engine.Proposer.GetStatus(h.machine.Now()).Failover
			fallbackCount += float64(status.Fallbacks)
			holdDownCount += float64(status.HoldDowns)
		}
	}
	s.recorders[0].RecordFigure("failover_fallbacks", fallbackCount)
	s.recorders[0].RecordFigure("failover_hold_downs", holdDownCount)
	s.recorders[0].RecordFigure("failover_reports", reportCount)
	s.recorders[0].RecordFigure("failover_report_datagrams", reportDatagramCount)
}
