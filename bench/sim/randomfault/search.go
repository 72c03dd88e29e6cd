// Package randomfault generates random fault schedules for tiny clusters, runs them in the
// simulator and judges them with the checker. A seed determines a schedule, which is an ordinary
// scenario file, and its run.
//
// A schedule has 3 to 14 servers, 1 to 600 volumes with 2 to 8 candidates, leases of 0.5 to 20 s, and clocks at the limits of
// drift. Loss and delay that count as "can talk" are scaled down for short leases, and bandwidth up for many volumes, because
// no protocol could keep the promises otherwise.
package randomfault

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/sim"
)

// Failure is a schedule that broke a promise or could not be run.
type Failure struct {
	Schedule Schedule
	// Kind is the name of the first violated check, or "error".
	Kind   string
	Detail string
}

// Totals counts what the judged runs contained.
type Totals struct {
	ScheduleCount, FailureCount                          int64
	TermCount, TakeoverCount, HandoverCount, LookupCount int64
	// These count the late grants that the checker excused, by their cause.
	FaultyRivalCount, LostReleaseCount, CatchUpCount, SlowLinkCount int64
	// LostMonitorCount counts the terms whose end the checker excused by a lost monitor.
	LostMonitorCount int64
	// UnorderedTokenCount counts the findings of token_order outside its conditions.
	UnorderedTokenCount int64
	SimulatedSeconds    float64
}

func (t *Totals) addReport(report *checker.Report) {
	for _, count := range report.Checked.Terms {
		t.TermCount += count
	}
	t.TakeoverCount += report.TakeoverLagMs.Count
	t.HandoverCount += report.HandoverMs.Count
	t.LookupCount += report.Checked.LookupCalls + report.Checked.WatchObservations
	t.FaultyRivalCount += report.ExcusedByRival
	t.LostReleaseCount += report.ExcusedByLostRelease
	t.CatchUpCount += report.ExcusedByCatchUp
	t.LostMonitorCount += report.ExcusedByLostMonitor
	t.SlowLinkCount += report.SlowLinkLateGrants
	t.UnorderedTokenCount += report.OutOfModel[checker.TokenOrder.String()]
	t.SimulatedSeconds += report.DurationS
}

func runSchedule(schedule Schedule) (result *checker.Result, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	parsed, err := scenario.Parse([]byte(schedule.FormatScenario()), scenario.Options{})
	if err != nil {
		return nil, err
	}
	layout, err := scenario.GenerateFleet(parsed)
	if err != nil {
		return nil, err
	}
	recorders, err := sim.Run(context.Background(), layout, sim.Options{})
	if err != nil {
		return nil, err
	}
	recorded, err := history.Merge(recorders...)
	if err != nil {
		return nil, err
	}
	return checker.Check(recorded)
}

// JudgeSchedule runs schedule. The result is nil after an error, and the failure if every promise held.
func JudgeSchedule(schedule Schedule) (*checker.Result, *Failure) {
	result, err := runSchedule(schedule)
	switch {
	case err != nil:
		return nil, &Failure{schedule, "error", err.Error()}
	case result.HasViolation():
		return result, &Failure{schedule, result.Violations[0].Check.String(), result.Violations[0].String()}
	default:
		return result, nil
	}
}

// Reduce removes steps and workload keys from a failing schedule for as long as it fails in the same way.
func Reduce(failure Failure) Failure {
	tryCandidate := func(candidate Schedule) bool {
		_, next := JudgeSchedule(candidate)
		if next == nil || next.Kind != failure.Kind {
			return false
		}
		failure = *next
		return true
	}
	for isReduced := true; isReduced; {
		isReduced = false
		for index := len(failure.Schedule.Steps) - 1; index >= 0; index-- {
			candidate := failure.Schedule
			candidate.Steps = slices.Delete(slices.Clone(candidate.Steps), index, index+1)
			isReduced = tryCandidate(candidate) || isReduced
		}
		for index := len(failure.Schedule.Workload) - 1; index > 0; index-- {
			candidate := failure.Schedule
			candidate.Workload = slices.Delete(slices.Clone(candidate.Workload), index, index+1)
			isReduced = tryCandidate(candidate) || isReduced
		}
	}
	return failure
}

// Range selects the schedules of Count seeds from FirstSeed.
type Range struct {
	FirstSeed, Count uint64
	Options
}

// Search judges the schedules of seeds, on all cores, until ctx ends. It calls report after each
// one, from one goroutine at a time; failure is nil if the schedule passed.
func Search(ctx context.Context, seeds Range, report func(totals Totals, failure *Failure)) Totals {
	var (
		next    atomic.Uint64
		mutex   sync.Mutex
		totals  Totals
		workers sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := next.Add(1) - 1; offset < seeds.Count && ctx.Err() == nil; offset = next.Add(1) - 1 {
				result, failure := JudgeSchedule(Generate(seeds.FirstSeed+offset, seeds.Options))
				if failure != nil {
					*failure = Reduce(*failure)
				}
				mutex.Lock()
				totals.ScheduleCount++
				if result != nil {
					totals.addReport(&result.Report)
				}
				if failure != nil {
					totals.FailureCount++
				}
				report(totals, failure)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return totals
}
