package testenv

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	delaySampleInterval = 5 * time.Millisecond
	// minRecordedDelay bounds the number of samples that are kept.
	minRecordedDelay = 10 * time.Millisecond
	maxTrialCount    = 6
	// maxVoidPassCount bounds the duration of a passing test on a host that is always late.
	maxVoidPassCount = 2
)

// DelayMonitor measures how late the host wakes a sleeping thread on each CPU. A promise about time assumes a bound on
// that delay, and a test cannot enforce the bound on a shared machine.
type DelayMonitor struct {
	mutex sync.Mutex
	// sampledAt has the time of the latest sample of each CPU.
	sampledAt map[int]time.Time
	delays    []hostDelay
	// ignoresTiming is the opposite of JudgesTiming, except in the monitor's own test.
	ignoresTiming bool
}

type hostDelay struct {
	endedAt  time.Time
	duration time.Duration
}

// StartDelayMonitor returns a monitor that runs until the test ends.
func StartDelayMonitor(t testing.TB) *DelayMonitor {
	t.Helper()
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	m := &DelayMonitor{sampledAt: map[int]time.Time{}, ignoresTiming: !JudgesTiming}
	var samplers sync.WaitGroup
	t.Cleanup(samplers.Wait)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for cpu := 0; len(m.sampledAt) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			m.sampledAt[cpu] = time.Now()
			samplers.Go(func() { m.sampleCPU(t, cpu) })
		}
	}
	return m
}

func (m *DelayMonitor) sampleCPU(t testing.TB, cpu int) {
	t.Helper()
	runtime.LockOSThread() // The thread and its affinity end with the goroutine.
	var affinity unix.CPUSet
	affinity.Set(cpu)
	if err := unix.SchedSetaffinity(0, &affinity); err != nil {
		t.Errorf("bind a thread to CPU %d: %v", cpu, err)
	}
	for t.Context().Err() == nil {
		// time.Sleep would use the timer of another CPU. EINTR only shortens the sample.
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(delaySampleInterval)}, nil)
		m.addSample(cpu, time.Now())
	}
}

func (m *DelayMonitor) addSample(cpu int, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if delay := now.Sub(m.sampledAt[cpu]) - delaySampleInterval; delay > minRecordedDelay {
		m.delays = append(m.delays, hostDelay{now, delay})
	}
	m.sampledAt[cpu] = now
}

// findLongestDelay includes the delays that have not ended at now.
func (m *DelayMonitor) findLongestDelay(startedAt, now time.Time) (longest time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, sampledAt := range m.sampledAt {
		longest = max(longest, now.Sub(sampledAt)-delaySampleInterval)
	}
	for _, delay := range m.delays {
		if delay.endedAt.After(startedAt) {
			longest = max(longest, delay.duration)
		}
	}
	return longest
}

// RequireTimedPromise fails the test if a trial violates a promise that assumes delays of at most maxDelay. prepareTrial
// does the untimed setup, and returns the trial, whose error is the violation. The first trial in which the host has kept
// maxDelay decides. The others are void, whatever their result, so that repetition does not favour a pass. If all are void,
// the trials end after maxVoidPassCount passes or maxTrialCount, and the test fails unless one has passed.
func (m *DelayMonitor) RequireTimedPromise(t testing.TB, maxDelay time.Duration, prepareTrial func() (runTrial func() error)) {
	t.Helper()
	for trialCount, passCount := 1, 0; trialCount <= maxTrialCount && passCount < maxVoidPassCount; trialCount++ {
		runTrial := prepareTrial()
		startedAt := time.Now()
		violation := runTrial()
		if m.ignoresTiming {
			if violation != nil {
				t.Logf("the race detector's build does not judge this: %v", violation)
			}
			return
		}
		delay := m.findLongestDelay(startedAt, time.Now())
		switch {
		case violation == nil && delay <= maxDelay:
			return
		case violation == nil:
			passCount++
		case delay <= maxDelay || trialCount == maxTrialCount && passCount == 0:
			t.Fatalf("%v (trial %d, with a host delay of up to %s)", violation, trialCount, delay)
		}
		t.Logf("trial %d is void, because the host delayed a thread by %s, and the promise assumes at most %s; its violation is %v", trialCount, delay, maxDelay, violation)
	}
}
