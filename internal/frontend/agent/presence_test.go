package agent

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

const (
	stateStandby   = voleasev1.State_STATE_STANDBY
	reasonReleased = voleasev1.Reason_REASON_RELEASED
)

func (f *fixture) addStandby() []*claim {
	claims, _ := f.addClaims([]acquisition{{volume: f.volume, isStandby: true, timeout: maxKeepAliveTimeout}}, f.describeCaller())
	f.buildResponse(claims, f.describeCaller())
	return claims
}

func (f *fixture) beginWait(claims []*claim) []*claim {
	from := f.describeCaller()
	from.isWaiting = true
	return f.findClaims([]uint64{claims[0].id}, from)
}

func (f *fixture) reconnect() {
	f.recordClose(f.connection)
	f.connection = &connection{}
}

// cancelWait cancels a waiting KeepAlive, and lets reconnectTimeout pass.
func (f *fixture) cancelWait(claims []*claim) {
	f.recordCancellation(f.beginWait(claims))
	f.advanceClock(reconnectTimeout)
}

// suspendStandby returns when the withdrawal has been requested, but has not finished.
func (f *fixture) suspendStandby() []*claim {
	claims := f.addStandby()
	f.cancelWait(claims)
	return claims
}

func TestEvidenceForSuspension(t *testing.T) {
	answerWait := func(f *fixture, claims []*claim) { f.buildResponse(f.beginWait(claims), f.describeCaller()) }
	suspendAndResume := func(f *fixture, claims []*claim) {
		f.cancelWait(claims)
		f.recordEnd(f.volume, reasonReleased)
		f.sendKeepAlive(claims)
	}
	for name, testCase := range map[string]struct {
		act func(*fixture, []*claim)
		// expectedDelay is the time from a grant to its release, or 0 if it is kept.
		expectedDelay time.Duration
	}{
		"cancelled wait":          {func(f *fixture, c []*claim) { f.recordCancellation(f.beginWait(c)) }, reconnectTimeout},
		"closed reused socket":    {func(f *fixture, c []*claim) { f.sendKeepAlive(c); f.reconnect() }, reconnectTimeout},
		"wait not repeated":       {answerWait, unreportedGrantTimeout},
		"cancelled, then resent":  {func(f *fixture, c []*claim) { f.recordCancellation(f.beginWait(c)); f.sendKeepAlive(c) }, 0},
		"resent, then cancelled":  {func(f *fixture, c []*claim) { old := f.beginWait(c); f.beginWait(c); f.recordCancellation(old) }, 0},
		"one request per socket":  {func(f *fixture, c []*claim) { f.reconnect(); f.sendKeepAlive(c); f.reconnect() }, 0},
		"polling":                 {func(f *fixture, c []*claim) { f.sendKeepAlive(c) }, 0},
		"poller closes again":     {func(f *fixture, c []*claim) { suspendAndResume(f, c); f.reconnect() }, 0},
		"wait not repeated again": {func(f *fixture, c []*claim) { suspendAndResume(f, c); answerWait(f, c) }, 0},
		"waiter closes again":     {func(f *fixture, c []*claim) { suspendAndResume(f, c); answerWait(f, c); f.reconnect() }, reconnectTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			testCase.act(f, f.addStandby())
			f.recordGrant(f.volume, f)
			var delay time.Duration
			for elapsed := reconnectTimeout / 2; elapsed < maxKeepAliveTimeout && delay == 0; elapsed += reconnectTimeout / 2 {
				if f.advanceClock(reconnectTimeout / 2); f.isReleased {
					delay = elapsed
				}
			}
			if delay != testCase.expectedDelay {
				t.Errorf("the lease was released after %v, expected %v", delay, testCase.expectedDelay)
			}
		})
	}
}

func TestResumptionWaitsForWithdrawal(t *testing.T) {
	f := newFixture()
	claims := f.suspendStandby()
	f.recordGrant(f.volume, f) // The cancellation came too late.
	expectState(t, f.sendKeepAlive(claims), stateStandby, noReason)
	if !f.isCancelled || !f.isReleased || f.startCount != 1 {
		t.Fatalf("isCancelled = %v, isReleased = %v, startCount = %d, expected both and 1", f.isCancelled, f.isReleased, f.startCount)
	}
	f.recordEnd(f.volume, reasonReleased)
	f.recordGrant(f.volume, f)
	expectState(t, f.sendKeepAlive(claims), stateHeld, noReason)
}

func TestSuspendedStandbyEnds(t *testing.T) {
	for reason, act := range map[voleasev1.Reason]func(*fixture){
		voleasev1.Reason_REASON_ALREADY_CLAIMED:    func(f *fixture) { f.addStandby() },
		voleasev1.Reason_REASON_DRAINING:           func(f *fixture) { f.startDrain(); f.endDrain() },
		voleasev1.Reason_REASON_KEEP_ALIVE_TIMEOUT: func(f *fixture) { f.advanceClock(maxKeepAliveTimeout - reconnectTimeout) },
	} {
		f := newFixture()
		claims := f.suspendStandby()
		f.recordEnd(f.volume, reasonReleased)
		act(f)
		expectState(t, f.sendKeepAlive(claims), stateEnded, reason)
	}
}

// Whatever the order of events, a reported lease is kept until the keep-alive timeout, the volume
// has at most one acquisition, and a client with a running request is or becomes a candidate.
func TestSuspensionNeverEndsReportedLease(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture()
		claims, namedAt := f.addStandby(), getRawTime(f.now)
		var running [][]*claim
		endCount, isGranted, isReported := 0, false, false
		popRequest := func(t *rapid.T) (request []*claim) {
			if len(running) == 0 {
				t.Skip()
			}
			request, running = running[0], running[1:]
			return request
		}
		t.Repeat(map[string]func(*rapid.T){
			"wait":   func(*rapid.T) { running, namedAt = append(running, f.beginWait(claims)), getRawTime(f.now) },
			"cancel": func(t *rapid.T) { f.recordCancellation(popRequest(t)) },
			"close":  func(*rapid.T) { f.reconnect() },
			"respond": func(t *rapid.T) {
				state := f.buildResponse(popRequest(t), f.describeCaller()).Leases[0].State
				if isReported = isReported || state == stateHeld; state != stateHeld && (isReported || state != stateStandby) {
					t.Fatalf("state = %v with isReported = %v", state, isReported)
				}
			},
			"advance": func(*rapid.T) {
				if getRawTime(f.now)+unreportedGrantTimeout < namedAt+maxKeepAliveTimeout {
					f.advanceClock(unreportedGrantTimeout)
				}
			},
			"grant": func(*rapid.T) {
				if f.startCount > endCount && !isGranted {
					isGranted = true
					f.renewLease()
					f.recordGrant(f.volume, f)
				}
			},
			"end": func(*rapid.T) {
				if f.isReleased || f.isCancelled {
					endCount, isGranted, f.isReleased, f.isCancelled = endCount+1, false, false, false
					f.recordEnd(f.volume, reasonReleased)
				}
			},
			"": func(t *rapid.T) {
				if count := f.startCount - endCount; isReported && f.isReleased || count > 1 || count == 0 && len(running) > 0 {
					t.Fatalf("isReported = %v, isReleased = %v, %d acquisitions, %d requests", isReported, f.isReleased, count, len(running))
				}
			},
		})
	})
}
