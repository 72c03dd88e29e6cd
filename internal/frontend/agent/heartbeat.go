package agent

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

var errTooManySessions = errors.New("too many sessions")

// sessionTimeout is the longest time from a Heartbeat request until the end of its session, if no other follows.
type sessionTimeout time.Duration

// getInterval returns the longest delay of a response.
func (s sessionTimeout) getInterval() time.Duration { return time.Duration(s) / 5 }

// getGracePeriod returns the time from a response until the end of the session.
func (s sessionTimeout) getGracePeriod() time.Duration { return time.Duration(s) - s.getInterval() }

// sessionSweep is what one sweep of the sessions leaves for the next.
type sessionSweep struct {
	livenessEpoch uint64
	dueAt         rawTime
	// lapsedAt is the time of the latest sweep that followed a lapse.
	lapsedAt rawTime
}

// Heartbeat implements voleasev1.AgentServiceHandler.
func (a *Agent) Heartbeat(ctx context.Context, request *voleasev1.HeartbeatRequest) (*voleasev1.HeartbeatResponse, error) {
	receivedAt := a.table.readRawTime()
	if err := a.checkLeasesEnabled(); err != nil {
		return nil, err
	}
	if request.SessionId == 0 {
		return nil, newArgumentError("session_id is 0, expected a random number")
	}
	s, delay, err := a.table.beginHeartbeat(request.SessionId, getPeer(ctx))
	if err != nil {
		return nil, connect.NewError(connect.CodeResourceExhausted, err)
	}
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return a.table.endHeartbeat(s, receivedAt), nil
}

func (a *Agent) runSessionSweeps(ctx context.Context) {
	for {
		ended, delay := a.table.sweepSessions()
		for _, s := range ended {
			a.goroutines.Go(func() { // A large session must not delay the timeouts of the others.
				a.config.Logger.Warn("released leases after session timeout", "lease_count", a.table.releaseSession(s))
			})
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		runtime.Gosched() // Unlike a timer, a request waits behind all runnable goroutines. The sweep must show that delay.
	}
}

// openSession returns the session of id, or nil if id is 0.
func (t *table) openSession(id uint64) (*session, error) {
	if id != 0 && t.sessions[id] == nil {
		if len(t.sessions) >= maxSessionCount {
			return nil, fmt.Errorf("%w: the limit is %d", errTooManySessions, maxSessionCount)
		}
		t.sessions[id] = newSession(t.liveness, t.mutex, t.readRawTime())
	}
	return t.sessions[id], nil
}

// beginHeartbeat returns a delay that leaves the client time for another request before its deadline.
func (t *table) beginHeartbeat(id uint64, sender *peer) (*session, time.Duration, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s, err := t.openSession(id)
	if err != nil {
		return nil, 0, err
	}
	s.runningCallCount++
	s.sender = sender
	return s, min(t.sessionTimeout.getInterval(), max(minKeepAliveDelay, s.deadline.Sub(t.liveness.Now())/3)), nil
}

func (t *table) endHeartbeat(s *session, receivedAt rawTime) *voleasev1.HeartbeatResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, gracePeriod := t.readRawTime(), t.sessionTimeout.getGracePeriod()
	s.answeredAt, s.answeredCallCount = now, s.sender.callCount.Load()
	timeLeft := s.extendDeadline(gracePeriod, gracePeriod/2)
	response := &voleasev1.HeartbeatResponse{Epoch: s.epoch, ValidForMs: computeValidForMs(now+hostclock.DeductSlew(timeLeft), receivedAt)}
	s.notifyEndedEpochs()
	s.runningCallCount-- // Both calls unlock the mutex, and s must not time out then.
	return response
}

// estimateClientQueueDelay returns how long the next Heartbeat can have waited in its client, behind the calls that its connection has delivered instead.
func (s *session) estimateClientQueueDelay() time.Duration {
	if s.sender == nil {
		return 0
	}
	return time.Duration(s.sender.callCount.Load()-s.answeredCallCount) * queueDelayPerCall
}

// sweepSessions ends the sessions that have timed out. It returns those that need releaseSession, and the time until the next sweep is due.
//
// The timeouts begin anew after a lapse, in which a hung host would not fail over early either (F13). A late sweep or a long run queue
// can have held up each step of a healthy client's Heartbeat. Only the longest such delay counts, so a lasting overload adds a bounded time.
func (t *table) sweepSessions() (ended []*session, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, gracePeriod := t.readRawTime(), t.sessionTimeout.getGracePeriod()
	liveness, _ := t.liveness.Liveness()
	if liveness.Epoch != t.sessionSweep.livenessEpoch || liveness.Deadline <= t.liveness.Now() {
		t.sessionSweep.lapsedAt = now
	}
	agentDelay := max(now-t.sessionSweep.dueAt, time.Duration(t.longestRunQueueDelay.Swap(0)))
	delay = gracePeriod
	for id, s := range t.sessions {
		startedAt := max(s.answeredAt, t.sessionSweep.lapsedAt)
		if agentDelay > maxSessionSweepDelay {
			s.postponedUntil = max(s.postponedUntil, min(now, startedAt+heartbeatStepCount*agentDelay)+gracePeriod)
		}
		dueAt := min(max(startedAt+gracePeriod+min(s.estimateClientQueueDelay(), gracePeriod), s.postponedUntil), s.answeredAt+maxKeepAliveTimeout)
		switch {
		case s.runningCallCount > 0:
		case dueAt > now:
			delay = min(delay, dueAt-now)
		default:
			delete(t.sessions, id)
			s.isTimedOut = true
			if len(s.claims) > 0 {
				t.timeoutCount += uint64(len(s.claims))
				ended = append(ended, s)
			}
		}
	}
	delay = max(delay, minKeepAliveDelay)
	t.sessionSweep.livenessEpoch, t.sessionSweep.dueAt = liveness.Epoch, t.readRawTime()+delay
	return ended, delay
}

// releaseSession ends the claims of s, which has timed out and so gets no further ones.
func (t *table) releaseSession(s *session) (claimCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	claimCount = len(s.claims)
	for c := range iterateMap(t, s.claims) {
		t.releaseIfClientFailed(c)
	}
	return claimCount
}
