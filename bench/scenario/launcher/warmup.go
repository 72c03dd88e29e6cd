package launcher

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/lookupload"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	// startTimeout bounds the start of one process, and stallTimeout a wait for the first
	// leases during which none is granted.
	startTimeout = 2 * time.Minute
	stallTimeout = 30 * time.Second
	// grantPollInterval is how often the warm-up counts the leases.
	grantPollInterval = 50 * time.Millisecond
	// pacedProgressInterval is how often the warm-up prints its progress.
	pacedProgressInterval = 5 * time.Second
	// restartWaitFactor is the restart wait (R3) in maximum lease periods.
	restartWaitFactor = 1.01
)

// warmUp brings the fleet to its state at time 0.
func (l *launcher) warmUp() error {
	s := l.layout.Scenario
	l.printStep("starting %d acceptors", len(l.cluster.InitialMap.Acceptors))
	if err := l.startInitialHosts(func(h *host) { h.startAcceptor() }); err != nil {
		return err
	}
	restartWait := time.Duration(float64(s.Timing.Lease.Duration()) * restartWaitFactor / (1 - s.Clocks.PPM/1e6))
	votingAt := sharedstate.ReadReferenceClock().Add(restartWait)
	if l.config.Machine == nil || l.config.Machine.IsOperator {
		if err := l.operator.startCluster(); err != nil {
			return fmt.Errorf("start the cluster: %w", err)
		}
	}
	if err := l.writeClientMaps(); err != nil {
		return err
	}
	l.printStep("generating %d volume IDs", len(l.layout.Volumes))
	if err := l.addInitialVolumes(); err != nil {
		return err
	}
	l.director, l.podVolumes = director.New(l.layout, l.recorder), lookupload.ListPodVolumes(l.layout)
	vmHostCount := len(l.layout.Hosts) - l.layout.ServerCount
	if s.Start == scenario.StartCold {
		if l.config.Machine != nil {
			// This leaves machine 0 the time to enrol the acceptors.
			if err := l.sleepUntil(l.getStandbyTime()); err != nil {
				return err
			}
		}
		l.printStep("stopping the acceptors for a cold start; starting %d VM processes", vmHostCount)
		return l.startInitialHosts((*host).prepareColdStart)
	}
	l.printStep("starting %d servers and %d VM processes", l.layout.InitialServerCount, vmHostCount)
	if err := l.startInitialHosts(func(h *host) { h.startChild(h.clientRole) }); err != nil {
		return err
	}
	l.printStep("waiting for the acceptors' restart wait of %.1f s", restartWait.Seconds())
	if err := l.sleepUntil(votingAt); err != nil {
		return err
	}
	if l.config.Machine != nil {
		return l.acquireInitialLeasesOnSchedule()
	}
	return l.acquireInitialLeases()
}

func (h *host) prepareColdStart() {
	if h.clientRole == history.RoleVM {
		h.startChild(history.RoleVM)
		return
	}
	h.shared.IsPoweredOff.Store(true)
	h.stop()
}

// startInitialHosts calls start for the hosts that no event adds, and waits until their
// processes are ready.
func (l *launcher) startInitialHosts(start func(*host)) error {
	ctx, cancel := context.WithTimeout(l.ctx, startTimeout)
	defer cancel()
	l.runOnHosts(func(h *host) {
		if h.layout.IsAdded {
			return
		}
		start(h)
		for _, started := range h.children {
			if started == nil {
				continue
			}
			select {
			case <-started.ready:
			case <-ctx.Done():
				l.fail(fmt.Errorf("%s did not start within %v", h.layout.Name, startTimeout))
			}
		}
	})
	return context.Cause(l.ctx)
}

func (l *launcher) addInitialVolumes() error {
	for index := int32(-lookupload.MissingIDCount); index < 0; index++ {
		id, _, err := l.cluster.GenerateMissingID(index)
		if err != nil {
			return err
		}
		if err := l.state.SetVolumeID(index, id); err != nil {
			return err
		}
	}
	for first := 0; first < len(l.layout.Volumes); first += idBatchSize {
		if err := l.addVolumeBatch(first, min(idBatchSize, len(l.layout.Volumes)-first)); err != nil {
			return err
		}
	}
	return nil
}

// idBatchSize bounds the volume IDs that are on the heap at once.
const idBatchSize = 1 << 14

// addVolumeBatch generates the IDs of count initial volumes from index first on all cores, and adds them in order.
func (l *launcher) addVolumeBatch(first, count int) error {
	ids := make([]placement.VolumeID, count)
	references := make([]placement.VolumeRef, count)
	workerCount := runtime.GOMAXPROCS(0)
	var workers errgroup.Group
	for worker := range workerCount {
		workers.Go(func() (err error) {
			for offset := worker; offset < count && err == nil; offset += workerCount {
				ids[offset], references[offset], err = l.cluster.GenerateVolumeID(int32(first+offset), l.layout.Volumes[first+offset])
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	for offset, id := range ids {
		if err := l.addVolume(id, references[offset].Cell); err != nil {
			return err
		}
	}
	return nil
}

// acquireInitialLeases lets each first primary win its lease without a rival, and then adds
// the standbys. They get one renewal interval to find the holders.
func (l *launcher) acquireInitialLeases() error {
	l.printStep("acquiring %d leases", len(l.layout.Volumes))
	if err := l.waitForLeases(l.sendInitialReplicas(true)); err != nil {
		return err
	}
	l.printStep("every first primary holds its leases; adding the standbys")
	l.sendInitialReplicas(false)
	return l.sleepUntil(sharedstate.ReadReferenceClock().Add(l.layout.Scenario.Timing.Renew.Duration()))
}

// sendInitialReplicas sends the first primaries or the other replicas, and returns their number.
// The fleet gets them at a pace that its machines can take: a warm start
// stands for a fleet that has been running, and cold starts have scenarios of their own.
func (l *launcher) sendInitialReplicas(isPrimary bool) int {
	replicaCount, printedAt, rampStart := 0, time.Now(), sharedstate.ReadReferenceClock()
	for position, index := range scenario.NewRandom(l.layout.Scenario.Seed, "warm-up order", 0).Perm(l.layout.InitialServerCount) {
		h := l.hosts[index]
		if h == nil {
			continue
		}
		if l.waitForReplicaTurn(rampStart, position) != nil {
			break
		}
		startedAt := sharedstate.ReadReferenceClock()
		replicas := slices.DeleteFunc(l.director.ListReplicas(int32(index)), func(replica director.Replica) bool {
			return (replica.Rank == 0) != isPrimary
		})
		replicaCount += len(replicas)
		h.queue.addTask(func() { h.sendReplicas(replicas) })
		if l.config.Machine == nil && l.sleepUntil(startedAt.Add(computeWarmUpDelay(len(replicas), replicaCount))) != nil {
			break
		}
		if time.Since(printedAt) >= pacedProgressInterval {
			printedAt = time.Now()
			l.printStep("%d of %d servers have asked; %d leases are held", position+1, l.layout.InitialServerCount, l.sumCounters().heldCount)
		}
	}
	return replicaCount
}

func (l *launcher) waitForLeases(expectedCount int) error {
	bestCount, improvedAt, printedAt := 0, time.Now(), time.Now()
	for {
		heldCount := l.sumCounters().heldCount
		switch {
		case heldCount >= expectedCount:
			return context.Cause(l.ctx)
		case heldCount > bestCount:
			bestCount, improvedAt = heldCount, time.Now()
		case time.Since(improvedAt) > stallTimeout:
			return fmt.Errorf("the first primaries hold only %d of %d leases, with no progress for %v", heldCount, expectedCount, stallTimeout)
		}
		if time.Since(printedAt) >= time.Second {
			printedAt = time.Now()
			l.printStep("%d of %d leases are held", heldCount, expectedCount)
		}
		if err := l.sleepUntil(sharedstate.ReadReferenceClock().Add(grantPollInterval)); err != nil {
			return err
		}
	}
}

// sleepUntil returns the cause if the run ends first.
func (l *launcher) sleepUntil(at history.Time) error {
	select {
	case <-time.After(at.Sub(sharedstate.ReadReferenceClock())):
	case <-l.ctx.Done():
	}
	return context.Cause(l.ctx)
}
