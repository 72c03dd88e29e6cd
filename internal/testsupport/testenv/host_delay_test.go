package testenv

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// fatalRecorder ends the caller of Fatalf with a panic, which the test recovers.
type fatalRecorder struct{ testing.TB }

func (fatalRecorder) Fatalf(string, ...any) { panic("fatal") }

func TestOnlyHostDelayDuringTrialVoidsViolation(t *testing.T) {
	const maxDelay = 50 * time.Millisecond
	for name, testCase := range map[string]struct {
		setupDelay, trialDelay             time.Duration
		violationCount, expectedTrialCount int
		isFatal                            bool
	}{
		"delay without a violation":  {trialDelay: time.Second, expectedTrialCount: 1},
		"delay within the bound":     {trialDelay: maxDelay, violationCount: 1, expectedTrialCount: 1, isFatal: true},
		"delay during the setup":     {setupDelay: time.Second, violationCount: 1, expectedTrialCount: 1, isFatal: true},
		"delay above the bound":      {trialDelay: maxDelay + 1, violationCount: 1, expectedTrialCount: 2},
		"violation in every attempt": {trialDelay: time.Second, violationCount: maxTrialCount, expectedTrialCount: maxTrialCount, isFatal: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			m, trialCount := &DelayMonitor{sampledAt: map[int]time.Time{0: time.Now()}}, 0
			sampleAfter := func(delay time.Duration) {
				time.Sleep(delaySampleInterval + delay)
				m.addSample(0, time.Now())
			}
			defer func() {
				if isFatal := recover() != nil; isFatal != testCase.isFatal || trialCount != testCase.expectedTrialCount {
					t.Errorf("%s: isFatal is %t after %d trials, expected %t after %d", name, isFatal, trialCount, testCase.isFatal, testCase.expectedTrialCount)
				}
			}()
			m.RequireTimedPromise(fatalRecorder{t}, maxDelay, func() func() error {
				sampleAfter(testCase.setupDelay)
				return func() error {
					sampleAfter(testCase.trialDelay)
					if trialCount++; trialCount <= testCase.violationCount {
						return errors.New("violation")
					}
					return nil
				}
			})
		})
	}
}
