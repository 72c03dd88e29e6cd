package testenv

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// fatalRecorder ends the caller of Fatalf with a panic, which the test recovers.
type fatalRecorder struct{ testing.TB }

func (fatalRecorder) Fatalf(string, ...any) { panic("fatal") }

func TestOnlyHostDelayDuringTrialVoidsIt(t *testing.T) {
	const maxDelay = 50 * time.Millisecond
	type trial struct {
		delay      time.Duration
		isViolated bool
	}
	pass, violation, voidPass, voidViolation := trial{maxDelay, false}, trial{maxDelay, true}, trial{maxDelay + 1, false}, trial{maxDelay + 1, true}
	voidViolations := slices.Repeat([]trial{voidViolation}, maxTrialCount)
	for name, testCase := range map[string]struct {
		setupDelay time.Duration
		trials     []trial
		isFatal    bool
	}{
		"pass":                             {trials: []trial{pass}},
		"delay within the bound":           {trials: []trial{violation}, isFatal: true},
		"delay during the setup":           {setupDelay: time.Second, trials: []trial{violation}, isFatal: true},
		"pass after a delayed violation":   {trials: []trial{voidViolation, pass}},
		"violation after a delayed pass":   {trials: []trial{voidPass, violation}, isFatal: true},
		"only delayed passes":              {trials: []trial{voidPass, voidPass}},
		"only delayed trials, with a pass": {trials: append([]trial{voidPass}, voidViolations[1:]...)},
		"violation in every attempt":       {trials: voidViolations, isFatal: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			m, trialCount := &DelayMonitor{sampledAt: map[int]time.Time{0: time.Now()}}, 0
			sampleAfter := func(delay time.Duration) {
				time.Sleep(delaySampleInterval + delay)
				m.addSample(0, time.Now())
			}
			defer func() {
				if isFatal := recover() != nil; isFatal != testCase.isFatal || trialCount != len(testCase.trials) {
					t.Errorf("%s: isFatal is %t after %d trials, expected %t after %d", name, isFatal, trialCount, testCase.isFatal, len(testCase.trials))
				}
			}()
			m.RequireTimedPromise(fatalRecorder{t}, maxDelay, func() func() error {
				sampleAfter(testCase.setupDelay)
				return func() error {
					trialCount++
					current := testCase.trials[trialCount-1]
					if sampleAfter(current.delay); current.isViolated {
						return errors.New("violation")
					}
					return nil
				}
			})
		})
	}
}
