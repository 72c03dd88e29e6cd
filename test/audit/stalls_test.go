//go:build long

package audit

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxPromptDelay is the largest delay with which two nodes "can talk" in docs/design/guarantees.md.
	maxPromptDelay = 50 * time.Millisecond
	// Stalls excuse nothing if they exceed maxStalledPercent of the run, or exempt more than maxExemptPercent of a check's cases.
	maxStalledPercent, maxExemptPercent = 5, 20
	// minStalledCallPercent is the part of a failed call that stalls must cover to explain the failure.
	minStalledCallPercent = 25
)

// hostDelays holds the intervals in which a sleeping thread woke more than maxPromptDelay late.
type hostDelays struct {
	// In Stalls, the host did not run a CPU. That delays its nodes, although the test has injected no fault.
	Stalls []interval
	// In RunQueueWaits, a CPU was saturated. One busy node cannot cause that, but the dozens that share the CPUs can.
	RunQueueWaits []interval
}

// addWakeUp classifies the delay of one wake-up, of which the thread spent runQueueDelay in the run queue.
func (d *hostDelays) addWakeUp(delay interval, runQueueDelay time.Duration) {
	runnableAt := delay.End - runQueueDelay
	if runnableAt-delay.Start > maxPromptDelay {
		d.Stalls = append(d.Stalls, interval{delay.Start, runnableAt})
	}
	if runQueueDelay > maxPromptDelay {
		d.RunQueueWaits = append(d.RunQueueWaits, interval{runnableAt, delay.End})
	}
}

// measureHostDelays returns, when ctx has ended, the merged delays of all CPUs.
func measureHostDelays(ctx context.Context) hostDelays {
	var allowed unix.CPUSet
	exitOnError(unix.SchedGetaffinity(0, &allowed))
	results := make(chan hostDelays)
	for cpu, startedCount := 0, 0; startedCount < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			startedCount++
			go func() { results <- measureDelaysOfCPU(ctx, cpu) }()
		}
	}
	var stalls, waits []interval
	for range allowed.Count() {
		delays := <-results
		stalls, waits = append(stalls, delays.Stalls...), append(waits, delays.RunQueueWaits...)
	}
	return hostDelays{mergeIntervals(stalls), mergeIntervals(waits)}
}

// measureDelaysOfCPU records nothing if the kernel has no scheduler statistics, because a stall then lacks evidence.
func measureDelaysOfCPU(ctx context.Context, cpu int) (delays hostDelays) {
	runtime.LockOSThread() // The thread and its affinity end with the calling goroutine.
	var affinity unix.CPUSet
	affinity.Set(cpu)
	exitOnError(unix.SchedSetaffinity(0, &affinity))
	statistics, err := os.Open("/proc/thread-self/schedstat")
	if err != nil {
		return delays
	}
	defer statistics.Close()
	for ctx.Err() == nil {
		before, isKnownBefore := readRunQueueDelay(statistics)
		dueAt := readClock() + pollInterval
		// time.Sleep would depend on another thread, whose run queue delay is not measured. EINTR only shortens the sample.
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(pollInterval)}, nil)
		now := readClock()
		if after, isKnown := readRunQueueDelay(statistics); isKnownBefore && isKnown {
			delays.addWakeUp(interval{dueAt, now}, after-before)
		}
	}
	return delays
}

// readRunQueueDelay returns the total time for which the thread of a schedstat file was runnable but did not run.
func readRunQueueDelay(statistics *os.File) (delay time.Duration, isKnown bool) {
	var content [64]byte
	size, _ := unix.Pread(int(statistics.Fd()), content[:], 0) // Sscan fails for empty content.
	var cpuTime, timesliceCount int64
	_, err := fmt.Sscan(string(content[:max(0, size)]), &cpuTime, &delay, &timesliceCount)
	return delay, err == nil && timesliceCount > 0
}

// judgeWithStallLimits judges the run without its stalls. Only for a check that then fails, and within
// maxStalledPercent and maxExemptPercent, it returns the result with stalls, whose note counts what they excused.
// Run queue waits count as stalls only if the others leave a violation.
func (h *history) judgeWithStallLimits() []*result {
	withoutStalls := *h
	withoutStalls.Stalls = nil
	results := withoutStalls.judge()
	for index, strict := range results {
		for _, excuses := range [][]interval{h.Stalls, slices.Concat(h.Stalls, h.RunQueueWaits)} {
			if len(results[index].violations) > 0 {
				results[index] = cmp.Or(h.judgeAgain(strict, excuses), results[index])
			}
		}
	}
	return results
}

// judgeAgain repeats the check of strict with stalls. It returns nil if those excuse nothing, or exceed a limit.
func (h *history) judgeAgain(strict *result, stalls []interval) *result {
	withStalls := *h
	withStalls.Stalls = mergeIntervals(slices.Clone(stalls))
	stalledDuration := withStalls.sumStalls(interval{h.Start, h.End})
	if stalledDuration == 0 || 100*stalledDuration > maxStalledPercent*(h.End-h.Start) {
		return nil
	}
	r := withStalls.runCheck(strict.check)
	excusedCount, exemptCount := len(strict.violations)-len(r.violations), strict.judgedCount-r.judgedCount
	if excusedCount <= 0 || 100*exemptCount > maxExemptPercent*strict.judgedCount {
		return nil
	}
	r.note += fmt.Sprintf(" (stalls excused %d violations; without their %s: %d judged %s)", excusedCount, stalledDuration, strict.judgedCount, strict.note)
	return r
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

// isStalledCall reports whether stalls cover more than minStalledCallPercent of call.
func (m *manifest) isStalledCall(call interval) bool {
	return 100*m.sumStalls(call) > minStalledCallPercent*(call.End-call.Start)
}

func TestRunQueueDelayIsNoStall(t *testing.T) {
	var delays hostDelays
	delays.addWakeUp(interval{0, 300 * ms}, 260*ms)
	delays.addWakeUp(interval{1000 * ms, 1300 * ms}, 40*ms)
	if !slices.Equal(delays.Stalls, []interval{{1000 * ms, 1260 * ms}}) || !slices.Equal(delays.RunQueueWaits, []interval{{40 * ms, 300 * ms}}) {
		t.Errorf("the delays are %+v, expected one run queue wait and one stall of 260 ms each", delays)
	}
}

func TestStallExcusesAreLimitedAndCounted(t *testing.T) {
	for name, testCase := range map[string]struct {
		stalls      []interval
		failedCount int // The calls from 1.6 to 1.9 s, beside 8 successful calls.
		isExcused   bool
	}{
		"stall in the call":      {[]interval{{1650 * ms, 1863 * ms}}, 2, true},
		"short stall":            {[]interval{{1650 * ms, 1710 * ms}}, 2, false},
		"too many exempt cases":  {[]interval{{1650 * ms, 1863 * ms}}, 3, false},
		"too much stalled time":  {[]interval{{1650 * ms, 1863 * ms}, {5000 * ms, 5300 * ms}}, 2, false},
		"stall outside the call": {[]interval{{1300 * ms, 1590 * ms}}, 2, false},
	} {
		s := newSample()
		s.Renew, s.Stalls = 300*ms, testCase.stalls
		s.first = slices.Concat(s.first, slices.Repeat([]event{{Kind: kindConfirm, Start: 500 * ms, End: 501 * ms}}, 8),
			slices.Repeat([]event{{Kind: kindConfirm, Start: 1600 * ms, End: 1900 * ms, Detail: reasonNoStandby}}, testCase.failedCount))
		results := s.buildHistory().judgeWithStallLimits()
		r := results[slices.IndexFunc(results, func(r *result) bool { return r.name == "standby answer" })]
		if (len(r.violations) == 0) != testCase.isExcused || strings.Contains(r.note, "stalls excused 2 violations") != testCase.isExcused {
			t.Errorf("%s: %d violations with note %q, expected isExcused = %t", name, len(r.violations), r.note, testCase.isExcused)
		}
	}
}

func TestRunQueueWaitsExcuseOnlyWithinTheLimitsOfStalls(t *testing.T) {
	for waitDuration, expectedCount := range map[time.Duration]int{90 * ms: 1, 300 * ms: 0, 600 * ms: 1} {
		s := newSample()
		s.second[1].End, s.RunQueueWaits = 3100*ms, []interval{{2400 * ms, 2400*ms + waitDuration}}
		for _, r := range s.buildHistory().judgeWithStallLimits() {
			if r.name == "P5 release" && len(r.violations) != expectedCount {
				t.Errorf("%d violations with a wait of %s, expected %d", len(r.violations), waitDuration, expectedCount)
			}
		}
	}
}

func TestShortStallDoesNotExcuseLookupThatTimesOut(t *testing.T) {
	s := newSample()
	s.observer[1].Server, s.observer[1].End, s.Stalls = "", 5200*ms, []interval{{4000 * ms, 4060 * ms}}
	if failed := s.listFailedChecks(); !slices.Contains(failed, "unknown share") {
		t.Errorf("failed checks are %v, expected unknown share", failed)
	}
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
	timingChecks := []string{"P4 grant", "P5 release", "transfer target", "standby answer", "rank order", "watch interval", "lookup timeout", "unknown share", "failover time"}
	for index, testCase := range badHistories {
		s := newSample()
		testCase.corrupt(s)
		s.Stalls = []interval{{0, s.End}}
		if failed := s.listFailedChecks(); !slices.Contains(failed, testCase.check) && !slices.Contains(timingChecks, testCase.check) {
			t.Errorf("case %d: failed checks are %v, expected %q", index, failed, testCase.check)
		}
	}
}
