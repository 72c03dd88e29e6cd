package agent

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

func newTestEndpoint(t *testing.T, handler http.HandlerFunc) (*endpoint, context.Context) {
	t.Helper()
	e := &endpoint{
		table: newFixture().table, limiter: newConnectionLimiter(1, slog.Default()), leaseCalls: newAdmissionQueue(), otherCalls: newAdmissionQueue(), handler: handler,
	}
	return e, context.WithValue(t.Context(), peerKey{}, &peer{usage: &connectionUsage{}})
}

func TestFloodWaitsForAdmissionAndDelaysNoLeaseCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served := make(chan string, 3)
		e, ctx := newTestEndpoint(t, func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.ReadAll(request.Body)
			served <- request.URL.Path
		})
		startCall := func(procedure string, expectedServedCount int) {
			go e.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, procedure, nil))
			if synctest.Wait(); len(served) != expectedServedCount {
				t.Errorf("%d calls are served after %s, expected %d", len(served), procedure, expectedServedCount)
			}
		}
		fillQueue := func(queue admissionQueue) {
			for range admissionsPerRound {
				queue <- struct{}{}
			}
		}
		fillQueue(e.otherCalls)
		startCall(voleasev1.AgentServiceLookupProcedure, 0)
		startCall(voleasev1.AgentServiceKeepAliveProcedure, 1)
		fillQueue(e.leaseCalls)
		startCall(voleasev1.AgentServiceHeartbeatProcedure, 2)
		time.Sleep(2 * maxSessionSweepDelay)
		<-e.otherCalls
		synctest.Wait()
		if delay := e.table.longestRunQueueDelay.Load(); len(served) != 3 || delay != 0 {
			t.Errorf("%d calls are served and longestRunQueueDelay is %d after a long wait for a slot, expected 3 and 0", len(served), delay)
		}
	})
}

func TestLongRunQueueIsOverload(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	e, ctx := newTestEndpoint(t, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.ReadAll(request.Body) })
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for range 8 { // Each goroutine runs until its preemption after 10 ms.
		go func() {
			for ctx.Err() == nil {
				continue
			}
		}()
	}
	for time.Duration(e.table.longestRunQueueDelay.Load()) <= maxSessionSweepDelay {
		if ctx.Err() != nil {
			t.Fatal("longestRunQueueDelay is short beside 8 busy goroutines, expected more than maxSessionSweepDelay")
		}
		e.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, voleasev1.AgentServiceLookupProcedure, nil))
	}
}

// Bug 1060: only an unread body takes up the flow-control window that a Heartbeat needs.
func TestCallIsReadBeforeItWaitsForAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, ctx := newTestEndpoint(t, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.ReadAll(request.Body) })
		for range admissionsPerRound {
			e.otherCalls <- struct{}{}
		}
		body := bytes.NewBuffer(make([]byte, 2<<20))
		go e.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, voleasev1.AgentServiceLookupProcedure, body))
		if synctest.Wait(); body.Len() > 0 {
			t.Errorf("a waiting call has %d unread bytes, expected 0", body.Len())
		}
		<-e.otherCalls
	})
}

// Bug 1060.
func TestLastingOverloadPostponesSessionTimeoutOnce(t *testing.T) {
	for _, delay := range []time.Duration{2 * maxSessionSweepDelay, 10 * maxSessionSweepDelay} {
		f := newMonitoredFixture()
		lease := f.addLease(1)
		s, _, _ := f.beginHeartbeat(1, &peer{})
		f.endHeartbeat(s, f.readRawTime())
		var elapsed time.Duration
		for ; !lease.hasEnded && elapsed < maxKeepAliveTimeout; elapsed += maxSessionSweepDelay {
			f.recordRunQueueDelay(delay)
			f.recordRunQueueDelay(0)
			f.runFor(maxSessionSweepDelay)
		}
		if expected := f.sessionTimeout.getGracePeriod() + heartbeatStepCount*delay; elapsed < expected || elapsed > expected+2*maxSessionSweepDelay {
			t.Errorf("the session has ended after %s with run queue delays of %s, expected %s", elapsed, delay, expected)
		}
	}
}

// Bug 1060.
func TestEndpointCountsCallsExceptHeartbeat(t *testing.T) {
	e, ctx := newTestEndpoint(t, func(http.ResponseWriter, *http.Request) {})
	for _, procedure := range []string{voleasev1.AgentServiceLookupProcedure, voleasev1.AgentServiceHeartbeatProcedure, voleasev1.AgentServiceAcquireProcedure} {
		e.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, procedure, nil))
	}
	if count := getPeer(ctx).callCount.Load(); count != 2 {
		t.Errorf("callCount = %d, expected 2", count)
	}
}

// Bug 1060.
func TestCallsPostponeOnlySessionOfSameConnectionByBoundedTime(t *testing.T) {
	const step = 10 * time.Millisecond
	gracePeriod := sessionTimeout(failoverTimeout).getGracePeriod()
	for callsPerStep, expected := range map[int64]time.Duration{0: gracePeriod, 1: gracePeriod, 100: 2 * gracePeriod} {
		f, sender := newMonitoredFixture(), &peer{}
		lease, other := f.addLease(1), f.addLease(2)
		sender.callCount.Store(1_000_000)
		s, _, _ := f.beginHeartbeat(1, sender)
		f.endHeartbeat(s, f.readRawTime())
		var elapsed time.Duration
		for ; !lease.hasEnded && elapsed < maxKeepAliveTimeout; elapsed += step {
			if elapsed > failoverTimeout && !other.hasEnded {
				t.Fatalf("the session of another connection has outlasted %s", elapsed)
			}
			sender.callCount.Add(callsPerStep)
			f.runFor(step)
		}
		if elapsed < expected || elapsed > expected+3*step {
			t.Errorf("the session has ended after %s with %d calls per %s, expected %s", elapsed, callsPerStep, step, expected)
		}
	}
}
