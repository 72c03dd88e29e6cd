package workload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/process"
)

// phaseTimeout bounds each phase, beyond the time that its measurements take.
const phaseTimeout = 2 * time.Minute

// Run is a sequence of phases on one system.
type Run struct {
	Environment
	System System
	// Report receives each result. Names end in their unit.
	Report func(name string, value float64)
	// ProfileDirectory, if set, receives the CPU profiles of each phase.
	ProfileDirectory string

	standbys   StandbySystem
	failover   FailoverSystem
	hasStandby []bool
	// initialUsage is the usage before the first acquisition.
	initialUsage usage
}

// phases maps each phase name to its implementation.
var phases = map[string]func(*Run, context.Context) error{
	"acquire":  (*Run).measureAcquisition,
	"hold":     (*Run).measureHolding,
	"lookup":   (*Run).measureLookups,
	"hot":      (*Run).measureHotVolume,
	"handover": (*Run).measureHandover,
	"standby":  (*Run).measureStandbys,
	"takeover": (*Run).measureTakeover,
	"freeze":   (*Run).measureFreeze,
	"churn":    (*Run).measureChurn,
}

// RunPhases runs the named phases in order. The first one must be acquire. It fails if two
// terms overlapped; lost leases are a result, not a failure.
func (r *Run) RunPhases(ctx context.Context, names []string) error {
	r.standbys, _ = r.System.(StandbySystem)
	r.failover, _ = r.System.(FailoverSystem)
	r.hasStandby = make([]bool, r.CountHeldVolumes())
	for index, name := range names {
		if phases[name] == nil || (index == 0) != (name == "acquire") {
			return fmt.Errorf("phase %d is %q; expected acquire, followed by other known phases", index+1, name)
		}
		if !r.supportsPhase(name) {
			return fmt.Errorf("phase %q needs standbys or lookups, which this case lacks", name)
		}
	}
	var err error
	for _, name := range names {
		if err = r.runPhase(ctx, name); err != nil {
			err = fmt.Errorf("phase %s: %w", name, err)
			break
		}
	}
	r.Report("healthy_leases_lost", float64(r.Ledger.CountLostLeases()))
	overlapCount := r.Ledger.GetOverlapCount()
	r.Report("overlaps", float64(overlapCount))
	if overlapCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d terms overlapped", overlapCount))
	}
	return err
}

func (r *Run) supportsPhase(name string) bool {
	switch name {
	case "acquire", "hold":
		return true
	case "standby":
		return r.standbys != nil
	default:
		return r.failover != nil
	}
}

func (r *Run) runPhase(ctx context.Context, name string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout+2*r.Duration)
	defer cancel()
	if name == "hold" {
		if err := r.waitUntilSettled(ctx, name); err != nil {
			return err
		}
	}
	runtime.GC() // A phase is not charged for the garbage of the previous one.
	if r.ProfileDirectory != "" {
		stopProfiles, startErr := r.startProfiles(name)
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, stopProfiles()) }()
	}
	if err := phases[name](r, ctx); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// waitUntilSettled waits for at most settleTimeout until at most 1% of the servers are degraded, and reports the outcome.
func (r *Run) waitUntilSettled(ctx context.Context, phase string) error {
	const settleTimeout = time.Minute
	system, isAdaptive := r.System.(AdaptiveSystem)
	if !isAdaptive {
		return nil
	}
	start, count := time.Now(), system.CountDegradedServers()
	if count == 0 {
		return nil
	}
	for ; count > r.ServerCount/100 && time.Since(start) < settleTimeout; count = system.CountDegradedServers() {
		if err := Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	r.Report(phase+"_settle_s", time.Since(start).Seconds())
	r.Report(phase+"_degraded_servers", float64(count))
	return nil
}

// usage is the time and memory that the cluster and the clients have used.
type usage struct {
	elapsed, clusterCPU, clientCPU time.Duration
	clusterBytes, clientBytes      int
}

func (u usage) getCoreSeconds() float64 { return (u.clusterCPU + u.clientCPU).Seconds() }

// readUsage sets elapsed to a reading of the reference clock.
func (r *Run) readUsage() (usage, error) {
	cluster := r.System.ListProcessIDs()
	clients := []int{os.Getpid()}
	if lister, hasProcesses := r.System.(ClientLister); hasProcesses {
		clients = lister.ListClientProcessIDs()
	}
	current := usage{elapsed: ledger.Now()}
	var clusterMemory, clientMemory process.Memory
	var errs [4]error
	current.clusterCPU, errs[0] = process.GetCPUTime(cluster...)
	current.clientCPU, errs[1] = process.GetCPUTime(clients...)
	clusterMemory, errs[2] = process.ReadMemory(cluster...)
	clientMemory, errs[3] = process.ReadMemory(clients...)
	current.clusterBytes = clusterMemory.ResidentBytes // etcd maps its database.
	current.clientBytes = clientMemory.AnonymousBytes
	return current, errors.Join(errs[:]...)
}

// measureUsage returns the growth in usage while work runs.
func (r *Run) measureUsage(work func() error) (usage, error) {
	before, err := r.readUsage()
	if err != nil {
		return usage{}, err
	}
	if err := work(); err != nil {
		return usage{}, err
	}
	return r.measureUsageSince(before)
}

func (r *Run) measureUsageSince(before usage) (usage, error) {
	after, err := r.readUsage()
	return usage{
		elapsed: after.elapsed - before.elapsed, clusterCPU: after.clusterCPU - before.clusterCPU, clientCPU: after.clientCPU - before.clientCPU,
		clusterBytes: after.clusterBytes - before.clusterBytes, clientBytes: after.clientBytes - before.clientBytes,
	}, err
}

// reportPercentiles reports the median, the 99th percentile and the maximum of samples.
func (r *Run) reportPercentiles(name string, samples []time.Duration) {
	slices.Sort(samples)
	r.Report(name+"_p50_ms", toMilliseconds(samples[len(samples)/2]))
	r.Report(name+"_p99_ms", toMilliseconds(samples[len(samples)*99/100]))
	r.Report(name+"_max_ms", toMilliseconds(samples[len(samples)-1]))
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// Sleep waits for duration, or until ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// RunParallel calls work for each index below count, at most concurrency at a time, and
// returns the first error.
func RunParallel(count, concurrency int, work func(index int) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(concurrency)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return work(index) })
	}
	return group.Wait()
}

// listRange returns the count indexes that start at first.
func listRange(first, count int) []int {
	indexes := make([]int, count)
	for offset := range indexes {
		indexes[offset] = first + offset
	}
	return indexes
}
