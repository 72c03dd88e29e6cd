package agent

import (
	"testing"
	"time"
)

// runWaitingKeepAlive advances the clock to the response, without renewing the lease, and returns the delay.
func (f *fixture) runWaitingKeepAlive(claims []*claim) time.Duration {
	delay, subscribed := f.subscribe(f.beginWait(claims))
	f.now = f.now.Add(delay)
	f.unsubscribe(claims, subscribed)
	f.buildResponse(claims, f.describeCaller())
	return delay
}

func TestChangeWakesEveryWaitingKeepAlive(t *testing.T) {
	f := newFixture()
	claims := f.addStandby()
	_, earlier := f.subscribe(claims)
	_, later := f.subscribe(claims)
	_, cancelled := f.subscribe(claims)
	f.unsubscribe(claims, cancelled)
	f.recordGrant(f.volume, f)
	if len(earlier.wakeup) != 1 || len(later.wakeup) != 1 || len(cancelled.wakeup) != 0 {
		t.Errorf("the calls have %d, %d and %d wakeups, expected 1, 1 and 0", len(earlier.wakeup), len(later.wakeup), len(cancelled.wakeup))
	}
}

func TestChangeIsRepeatedAfterLostResponses(t *testing.T) {
	for name, change := range map[string]func(*fixture, []*claim){
		"grant": func(f *fixture, _ []*claim) { f.recordGrant(f.volume, f) },
		"stop": func(f *fixture, claims []*claim) {
			f.recordGrant(f.volume, f)
			f.sendKeepAlive(claims)
			f.advanceClock(3 * time.Second)
			f.beginShutdown()
		},
	} {
		f := newFixture()
		f.renewLease()
		claims := f.addStandby()
		change(f, claims)
		var totalDelay time.Duration
		for range 4 { // Three responses are lost.
			delay := f.runWaitingKeepAlive(claims)
			totalDelay += delay
		}
		if totalDelay > time.Second {
			t.Errorf("the client learned of the %s after %v, expected at most 1 s", name, totalDelay)
		}
	}
}

// A renewal succeeds shortly before the deadline, and the response with the new deadline is lost.
func TestRetryIsAnsweredBeforePreviousDeadline(t *testing.T) {
	f := newFixture()
	claims := f.addHeldClaim(maxKeepAliveTimeout)
	f.sendKeepAlive(claims)
	f.now = f.now.Add(9 * time.Second)
	deadline := rawTime(f.sendKeepAlive(claims).DeadlineMonotonicRawNs)
	f.renewLease()
	f.runWaitingKeepAlive(claims)
	f.runWaitingKeepAlive(claims)
	if lapse := getRawTime(f.now) - deadline; lapse >= 0 {
		t.Errorf("the retry was answered %v after the client's deadline", lapse)
	}
}

func TestKeepAliveRateReturnsToNormal(t *testing.T) {
	f := newFixture()
	claims := f.addHeldClaim(maxKeepAliveTimeout)
	var delay time.Duration
	for range 12 {
		f.renewLease()
		delay = f.runWaitingKeepAlive(claims)
	}
	if delay < time.Second {
		t.Errorf("delay = %v after 12 calls, expected at least 1 s", delay)
	}
}
