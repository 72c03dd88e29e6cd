//go:build long

package audit

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// maxPromptDelay is the largest delay with which two nodes "can talk" in docs/guarantees.md.
const maxPromptDelay = 50 * time.Millisecond

// measureStalls returns, when ctx has ended, the disjoint intervals in which the host left a CPU unavailable
// for more than maxPromptDelay. Each delays the nodes on that CPU, although the test has injected no fault.
func measureStalls(ctx context.Context) []interval {
	var allowed unix.CPUSet
	exitOnError(unix.SchedGetaffinity(0, &allowed))
	results := make(chan []interval)
	for cpu, startedCount := 0, 0; startedCount < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			startedCount++
			go func() { results <- measureStallsOfCPU(ctx, cpu) }()
		}
	}
	var stalls []interval
	for range allowed.Count() {
		stalls = append(stalls, <-results...)
	}
	return mergeIntervals(stalls)
}

// measureStallsOfCPU mostly sleeps, so the scheduler prefers it to a busy node.
func measureStallsOfCPU(ctx context.Context, cpu int) (stalls []interval) {
	runtime.LockOSThread() // The thread and its affinity end with the calling goroutine.
	var affinity unix.CPUSet
	affinity.Set(cpu)
	exitOnError(unix.SchedSetaffinity(0, &affinity))
	for now := readClock(); ctx.Err() == nil; {
		dueAt := now + pollInterval
		time.Sleep(pollInterval)
		if now = readClock(); now-dueAt > maxPromptDelay {
			stalls = append(stalls, interval{dueAt, now})
		}
	}
	return stalls
}

func mergeIntervals(intervals []interval) (merged []interval) {
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.Start, b.Start) })
	for _, next := range intervals {
		if last := len(merged) - 1; last >= 0 && merged[last].intersects(next) {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// sumStalls returns the part of during in which the host was stalled.
func (m *manifest) sumStalls(during interval) (sum time.Duration) {
	for _, stall := range m.Stalls {
		sum += max(0, min(stall.End, during.End)-max(stall.Start, during.Start))
	}
	return sum
}

// isWithinLimit reports whether during lasts at most limit, without the stalls of the host.
func (m *manifest) isWithinLimit(during interval, limit time.Duration) bool {
	return during.End-during.Start-m.sumStalls(during) <= limit
}

func TestStallCountsOnlyForItsDuration(t *testing.T) {
	for _, testCase := range []struct {
		check   string
		stalls  []interval
		corrupt func(*sample) // It exceeds the check's limit by 100 ms.
	}{
		{"P4 grant", []interval{{3000 * ms, 3100 * ms}}, func(s *sample) { s.second[1].End, s.second[1].Deadline = 7100*ms, 9000*ms }},
		{"P5 release", []interval{{2100 * ms, 2160 * ms}, {2140 * ms, 2200 * ms}}, func(s *sample) { s.second[1].End = 3100 * ms }},
		{"lookup timeout", []interval{{2000 * ms, 3100 * ms}}, func(s *sample) { s.observer[1].End = 5600 * ms }},
		{"watch interval", []interval{{8101 * ms, 8300 * ms}}, func(s *sample) { s.observer[2].Start, s.observer[2].End = 5600*ms, 5601*ms }},
	} {
		s := newSample()
		testCase.corrupt(s)
		s.Stalls = mergeIntervals(testCase.stalls)
		if failed := s.listFailedChecks(); slices.Contains(failed, testCase.check) {
			t.Errorf("%q fails with a stall of 100 ms", testCase.check)
		}
		s.Stalls[0].Start, s.Stalls[0].End = s.Stalls[0].Start+ms, s.Stalls[0].End-ms
		if failed := s.listFailedChecks(); !slices.Contains(failed, testCase.check) {
			t.Errorf("%q passes with a stall below 100 ms", testCase.check)
		}
	}
}

func TestStallExcusesNoSafetyViolation(t *testing.T) {
	timingChecks := []string{"P4 grant", "P5 release", "transfer target", "standby answer", "rank order", "watch interval", "lookup timeout", "unknown share"}
	for index, testCase := range badHistories {
		s := newSample()
		testCase.corrupt(s)
		s.Stalls = []interval{{0, s.End}}
		if failed := s.listFailedChecks(); !slices.Contains(failed, testCase.check) && !slices.Contains(timingChecks, testCase.check) {
			t.Errorf("case %d: failed checks are %v, expected %q", index, failed, testCase.check)
		}
	}
}
