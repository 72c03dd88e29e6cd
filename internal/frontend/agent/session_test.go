package agent

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

const (
	failoverTimeout      = volease.DefaultFailoverTimeout
	heartbeatInterval    = failoverTimeout / 5
	reasonSessionTimeout = voleasev1.Reason_REASON_SESSION_TIMEOUT
)

var volumeTexts = []string{
	"vl1.b.rz3xjmaaac7xipu2gudrcvf52m7c3ytg", "vl1.volume.d6wmaoyaac7324onvgx2zv2csx5lg7bj", "vl1.vol-0a1b2c.aebagbaaadmyo7wonu3ivla2n4wqss5z",
}

// monitoredFixture is a table whose leases follow a liveness lease, as volease.Validity describes.
type monitoredFixture struct {
	*fixture
	current volease.Liveness
	// deadlines holds the last deadline of each liveness epoch.
	deadlines map[uint64]volease.Instant
	// readCount counts the reads of any lease's validity.
	readCount int
}

// monitoredLease is a lease of a monitoredFixture, and what its client knows of it.
type monitoredLease struct {
	*monitoredFixture
	claim    *claim
	validity volease.Validity
	expiry   volease.Instant
	hasEnded bool
	// received holds the longest deadline of each epoch, because the client may have missed any later response.
	received map[uint64]volease.Instant
}

// storedDeadline is a deadline at a client whose clock is 1% slow.
type storedDeadline struct {
	epoch    uint64
	deadline volease.Instant
}

func newStoredDeadline(epoch uint64, sentAt volease.Instant, validForMs uint32) storedDeadline {
	return storedDeadline{epoch, sentAt.Add(time.Duration(validForMs) * time.Millisecond * 101 / 99)}
}

func newMonitoredFixture() *monitoredFixture {
	f := &monitoredFixture{fixture: newFixture(), deadlines: map[uint64]volease.Instant{}}
	f.liveness = f
	f.renewLiveness()
	f.endTimedOutSessions()
	return f
}

func (f *monitoredFixture) Liveness() (volease.Liveness, <-chan struct{}) { return f.current, nil }

func (f *monitoredFixture) renewLiveness() {
	if f.current.Deadline <= f.Now() {
		f.current.Epoch++
	}
	f.current.Deadline = f.Now().Add(failoverTimeout - 10*time.Millisecond)
	f.deadlines[f.current.Epoch] = f.current.Deadline
}

func (f *monitoredFixture) endTimedOutSessions() {
	ended, _ := f.sweepSessions()
	for _, s := range ended {
		f.releaseSession(s)
	}
}

// runFor lets duration pass on a healthy agent.
func (f *monitoredFixture) runFor(duration time.Duration) {
	for ; duration > 0; duration -= 10 * time.Millisecond {
		f.now = f.now.Add(10 * time.Millisecond)
		f.renewLiveness()
		f.endTimedOutSessions()
	}
}

func (f *monitoredFixture) addLease(sessionID uint64) *monitoredLease {
	var volume volease.VolumeID
	for _, text := range volumeTexts {
		if parsed, _ := volease.ParseVolumeID(text); f.byVolume[parsed] == nil {
			volume = parsed
		}
	}
	claims, _ := f.addClaims([]acquisition{{volume: volume, timeout: maxKeepAliveTimeout, sessionID: sessionID}}, f.describeCaller())
	l := &monitoredLease{monitoredFixture: f, claim: claims[0], expiry: f.Now().Add(time.Second), received: map[uint64]volease.Instant{}}
	l.renew(10*time.Second, 0)
	f.recordGrant(volume, l)
	f.buildResponse(claims, f.describeCaller())
	return l
}

func (f *monitoredFixture) sendHeartbeat(sessionID uint64) storedDeadline {
	s, _, _ := f.beginHeartbeat(sessionID, &peer{})
	response := f.endHeartbeat(s, f.readRawTime())
	return newStoredDeadline(response.Epoch, f.Now(), response.ValidForMs)
}

// renew is a renewal at a majority that grants duration, and covers the lapses of coverage.
func (l *monitoredLease) renew(duration, coverage time.Duration) {
	if !l.IsHeld() {
		return
	}
	limit := l.Now().Add(duration)
	l.expiry = max(l.expiry, limit)
	if l.validity.Epoch == l.current.Epoch {
		limit = max(limit, l.validity.Limit)
	}
	l.validity = volease.Validity{FixedUntil: max(l.validity.FixedUntil, l.Now().Add(min(duration, coverage))), Epoch: l.current.Epoch, Limit: limit}
}

func (l *monitoredLease) Deadline() volease.Instant {
	validity := l.Validity()
	return max(validity.FixedUntil, min(validity.Limit, l.deadlines[validity.Epoch]))
}

func (l *monitoredLease) Validity() volease.Validity { l.readCount++; return l.validity }
func (l *monitoredLease) Expiry() volease.Instant    { return l.expiry }
func (l *monitoredLease) IsHeld() bool               { return !l.hasEnded && l.Now() < l.expiry }
func (l *monitoredLease) IsValid() bool              { return l.IsHeld() && l.Now() < l.Deadline() }
func (l *monitoredLease) StartRelease()              { l.hasEnded = true }

func (l *monitoredLease) TimeLeft() time.Duration {
	if !l.IsValid() {
		return 0
	}
	return l.Deadline().Sub(l.Now())
}

// pollDeadline stores the deadline of a KeepAlive response, if it has one.
func (l *monitoredLease) pollDeadline() *voleasev1.Lease {
	response := l.sendKeepAlive([]*claim{l.claim})
	if validForMs := response.ValidForMs + response.ValidInEpochMs; validForMs != 0 {
		l.received[response.Epoch] = max(l.received[response.Epoch], newStoredDeadline(response.Epoch, l.Now(), validForMs).deadline)
	}
	return response
}

// getClientDeadline returns the end of the lease's validity at a client that has the given session deadline.
func (l *monitoredLease) getClientDeadline(session storedDeadline) volease.Instant {
	return max(l.received[0], min(l.received[session.epoch], session.deadline))
}

// Whatever the order of lapses, renewals, ends, calls and lost responses, no client's deadline outlasts the validity of its lease.
func TestClientDeadlineEndsBeforeSuspension(t *testing.T) {
	const sessionID = 1
	rapid.Check(t, func(t *rapid.T) {
		f := newMonitoredFixture()
		leases := []*monitoredLease{f.addLease(sessionID), f.addLease(sessionID), f.addLease(0)}
		var sessions []storedDeadline
		drawLease := func(t *rapid.T) *monitoredLease { return rapid.SampledFrom(leases).Draw(t, "lease") }
		drawDuration := func(t *rapid.T, milliseconds ...int) time.Duration {
			return time.Duration(rapid.SampledFrom(milliseconds).Draw(t, "milliseconds")) * time.Millisecond
		}
		actions := map[string]func(*rapid.T){
			"advance":   func(t *rapid.T) { f.now = f.now.Add(drawDuration(t, 20, 150, 300, 450)) },
			"beacon":    func(*rapid.T) { f.renewLiveness() },
			"renew":     func(t *rapid.T) { drawLease(t).renew(drawDuration(t, 100, 10_000), drawDuration(t, 0, 100, 1000)) },
			"heartbeat": func(*rapid.T) { sessions = append(sessions, f.sendHeartbeat(sessionID)) },
			"keepAlive": func(t *rapid.T) { drawLease(t).pollDeadline() },
			"sweep":     func(*rapid.T) { f.sweep(); f.endTimedOutSessions() },
			"lose": func(t *rapid.T) {
				if l := drawLease(t); !l.IsValid() && f.byVolume[l.claim.volume] != nil {
					l.hasEnded = true
					f.recordEnd(l.claim.volume, voleasev1.Reason_REASON_EXPIRED)
					leases = append(leases, f.addLease(sessionID))
				}
			},
			"": func(t *rapid.T) {
				sessions = slices.DeleteFunc(sessions, func(session storedDeadline) bool { return session.deadline <= f.Now() })
				for i, l := range leases {
					for _, session := range append(sessions, storedDeadline{}) {
						if timeLeft := l.getClientDeadline(session).Sub(f.Now()); timeLeft > l.TimeLeft() {
							t.Fatalf("the client may use lease %d for %v, which is valid for %v", i, timeLeft, l.TimeLeft())
						}
					}
				}
			},
		}
		for range 30 { // The failures need long schedules.
			t.Repeat(actions)
		}
	})
}

// A session's deadline falls when a fallback ends, but its client may keep the earlier, longer one.
func TestNewLeaseRespectsLongestSessionDeadline(t *testing.T) {
	f := newMonitoredFixture()
	f.current.Deadline = f.Now().Add(heartbeatInterval)
	longest := f.sendHeartbeat(1)
	f.current.Deadline = f.Now().Add(failoverTimeout / 2)
	f.deadlines[f.current.Epoch] = f.current.Deadline
	f.sendHeartbeat(1)
	l := f.addLease(1)
	if l.pollDeadline(); l.getClientDeadline(longest) > l.Deadline() {
		t.Errorf("the client's deadline is %v after the lease's", l.getClientDeadline(longest).Sub(l.Deadline()))
	}
}

func TestLeasesResumeOneByOne(t *testing.T) {
	f := newMonitoredFixture()
	first, second, plain := f.addLease(1), f.addLease(1), f.addLease(0)
	expectValidity := func(expected ...bool) {
		t.Helper()
		session := f.sendHeartbeat(1)
		for i, l := range []*monitoredLease{first, second, plain} {
			response := l.pollDeadline()
			if isValid := l.getClientDeadline(session) > f.Now(); isValid != expected[i] || response.State != stateHeld {
				t.Fatalf("lease %d = {%v} with the session %+v is valid: %t, expected %t and STATE_HELD", i, response, session, isValid, expected[i])
			}
		}
	}
	expectValidity(true, true, true)
	f.now = f.now.Add(time.Second)
	f.renewLiveness()
	first.renew(10*time.Second, 0)
	expectValidity(true, false, false)
	if delay, waiting := f.subscribe([]*claim{second.claim, plain.claim}); delay < minRepeatDelay || len(waiting.suspendedLeases) != 2 {
		t.Errorf("a KeepAlive waits %v for %d suspended leases, expected at least %v and 2", delay, len(waiting.suspendedLeases), minRepeatDelay)
	}
	second.renew(10*time.Second, 0)
	plain.renew(10*time.Second, 0)
	expectValidity(true, true, true)
}

// Neither a lease that expires nor a lapse that all others survive interrupts those.
func TestSessionOutlastsExpiryAndCoveredLapse(t *testing.T) {
	f := newMonitoredFixture()
	expiring, healthy := f.addLease(1), f.addLease(1)
	f.runFor(heartbeatInterval)
	expiring.pollDeadline()
	session := f.sendHeartbeat(1)
	for step := range 200 {
		isMonitorDown := step >= 150
		if step%20 == 0 {
			healthy.renew(10*time.Second, time.Duration(step/140)*10*time.Second)
			healthy.pollDeadline()
		}
		if f.now = f.now.Add(heartbeatInterval); !isMonitorDown {
			f.renewLiveness()
		}
		if healthy.getClientDeadline(session) <= f.Now() {
			t.Fatalf("the healthy lease is not valid in step %d", step)
		}
		session = f.sendHeartbeat(1)
	}
}

func TestHeartbeatReadsNoLease(t *testing.T) {
	f := newMonitoredFixture()
	leases := []*monitoredLease{f.addLease(1), f.addLease(1)}
	f.sendHeartbeat(1)
	for _, l := range leases {
		l.pollDeadline()
	}
	f.readCount = 0
	for range 20 {
		f.runFor(heartbeatInterval)
		if session := f.sendHeartbeat(1); leases[0].getClientDeadline(session) < f.Now().Add(3*heartbeatInterval) || f.readCount > 0 {
			t.Fatalf("the session has %v left after %d reads of leases, expected three intervals and no read", session.deadline.Sub(f.Now()), f.readCount)
		}
	}
}

func TestSessionTimeoutEndsOnlyItsLeases(t *testing.T) {
	f := newMonitoredFixture()
	hung, healthy, plain := f.addLease(1), f.addLease(2), f.addLease(0)
	standby, _ := f.addClaims([]acquisition{{volume: f.volume, isStandby: true, timeout: maxKeepAliveTimeout, sessionID: 1}}, f.describeCaller())
	before := f.sendHeartbeat(1)
	for range 4 {
		if hung.hasEnded {
			t.Fatal("the lease was released before the session's timeout")
		}
		f.sendHeartbeat(2)
		f.runFor(heartbeatInterval)
	}
	if !hung.hasEnded || !f.hasFailed || !f.isCancelled || healthy.hasEnded || plain.hasEnded {
		t.Fatalf("released: hung %t, healthy %t, plain %t; hasFailed = %t, isCancelled = %t", hung.hasEnded, healthy.hasEnded, plain.hasEnded, f.hasFailed, f.isCancelled)
	}
	expectState(t, hung.pollDeadline(), stateEnded, reasonSessionTimeout)
	expectState(t, f.sendKeepAlive(standby), stateEnded, reasonSessionTimeout)
	if after := f.sendHeartbeat(1); after.epoch == before.epoch {
		t.Errorf("the reopened session has its old epoch %d", after.epoch)
	}
}

func TestLapsePostponesSessionTimeout(t *testing.T) {
	f := newMonitoredFixture()
	l := f.addLease(1)
	f.now = f.now.Add(time.Second) // The agent stalls, and its sweep runs before it reads the next heartbeat.
	f.endTimedOutSessions()
	if f.runFor(3 * heartbeatInterval); l.hasEnded {
		t.Fatal("a stall of the agent ended the session")
	}
	if f.runFor(2 * heartbeatInterval); !l.hasEnded {
		t.Fatal("the session outlasted the failover timeout after a lapse")
	}

	f.sendHeartbeat(2)
	f.now = f.now.Add(maxKeepAliveTimeout)
	if f.endTimedOutSessions(); len(f.sessions) != 0 {
		t.Errorf("%d sessions are left after a lapse of %v, expected 0", len(f.sessions), maxKeepAliveTimeout)
	}
}

func TestLateSweepPostponesSessionTimeout(t *testing.T) {
	f := newMonitoredFixture()
	l := f.addLease(1)
	f.now = f.now.Add(failoverTimeout - heartbeatInterval + 2*maxSessionSweepDelay)
	if f.endTimedOutSessions(); l.hasEnded || !l.IsValid() {
		t.Fatalf("hasEnded = %t and IsValid = %t after a late sweep without a lapse, expected false and true", l.hasEnded, l.IsValid())
	}
	if f.runFor(failoverTimeout); !l.hasEnded {
		t.Fatal("the session outlasted the failover timeout after a late sweep")
	}
}

func TestSessionCountIsLimited(t *testing.T) {
	f := newMonitoredFixture()
	for id := range uint64(maxSessionCount) {
		f.sendHeartbeat(id + 1)
	}
	_, _, heartbeatError := f.beginHeartbeat(maxSessionCount+1, &peer{})
	_, acquireError := f.addClaims([]acquisition{{sessionID: maxSessionCount + 1}}, f.describeCaller())
	if _, _, err := f.beginHeartbeat(1, &peer{}); err != nil || heartbeatError == nil || acquireError == nil {
		t.Errorf("an open session got the error %v, and a new one %v and %v", err, heartbeatError, acquireError)
	}
}
