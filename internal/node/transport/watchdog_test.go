package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchdogChecksUntilTheLoopParks(t *testing.T) {
	for name, test := range map[string]struct {
		armCount           int
		runTimes           []time.Duration
		expectedStallCount int64
	}{
		"not armed":   {},
		"parked":      {armCount: 1, runTimes: []time.Duration{0}},
		"armed again": {armCount: 2, runTimes: []time.Duration{0, 0}},
		"busy":        {armCount: 1, runTimes: []time.Duration{yieldInterval, yieldInterval, 0}},
		"stalled":     {armCount: 1, runTimes: []time.Duration{yieldInterval, watchdogInterval, 2 * watchdogInterval, 0}, expectedStallCount: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var checkCount, stallCount atomic.Int64
			w := newWatchdog(func() time.Duration { return test.runTimes[checkCount.Add(1)-1] }, func() { stallCount.Add(1) })
			for range test.armCount {
				w.arm()
			}
			time.Sleep(time.Hour)
			if int(checkCount.Load()) != len(test.runTimes) || stallCount.Load() != test.expectedStallCount {
				t.Errorf("%s: %d checks found %d stalls, expected %d and %d", name, checkCount.Load(), stallCount.Load(), len(test.runTimes), test.expectedStallCount)
			}
		})
	}
}

func TestRunningWatchdogReplacesMonitorWakeUps(t *testing.T) {
	for tolerance, expectedCount := range map[time.Duration]uint64{maxUncheckedDelay: 1, time.Second: 3} {
		loop := listenOn(t, "127.0.0.1", Config{})
		loop.SetDelayTolerance(tolerance)
		loop.watchdog.timer = time.NewTimer(noTimeout) // No check ends the watchdog.
		for range 3 {
			loop.EnablePreemption()
			loop.iterate(&funcHandler{}, readiness{})
		}
		if count := loop.stats.MonitorWakeups; count != expectedCount {
			t.Errorf("tolerance %v: %d wake-ups, expected %d", tolerance, count, expectedCount)
		}
	}
}
