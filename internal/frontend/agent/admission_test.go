package agent

import (
	"context"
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
		e, ctx := newTestEndpoint(t, func(_ http.ResponseWriter, request *http.Request) { served <- request.URL.Path })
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
		if synctest.Wait(); len(served) != 3 || e.table.isOverloaded.Load() {
			t.Errorf("%d calls are served and isOverloaded is %t after a long wait for a slot, expected 3 and false", len(served), e.table.isOverloaded.Load())
		}
	})
}

func TestLongRunQueueIsOverload(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	e, ctx := newTestEndpoint(t, func(http.ResponseWriter, *http.Request) {})
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for range 8 { // Each goroutine runs until its preemption after 10 ms.
		go func() {
			for ctx.Err() == nil {
				continue
			}
		}()
	}
	for !e.table.isOverloaded.Load() {
		if ctx.Err() != nil {
			t.Fatal("isOverloaded is false beside 8 busy goroutines, expected true")
		}
		e.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, voleasev1.AgentServiceLookupProcedure, nil))
	}
}

// Bug 951.
func TestAdmissionPostponesOnlySessionOfSameConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, queue := newMonitoredFixture(), newAdmissionQueue()
		queued, hung := f.addLease(1), f.addLease(2)
		var backlog admissionBacklog
		s, _, _ := f.beginHeartbeat(1, &backlog)
		f.endHeartbeat(s, f.readRawTime())
		for range admissionsPerRound {
			queue <- struct{}{}
		}
		go f.admitCall(queue, &backlog)
		time.Sleep(2 * maxSessionSweepDelay)
		if f.runFor(2 * failoverTimeout); queued.hasEnded || !hung.hasEnded {
			t.Errorf("hasEnded is %t for the connection with a queued call and %t for the other, expected false and true", queued.hasEnded, hung.hasEnded)
		}
		<-queue
		synctest.Wait()
		if f.runFor(failoverTimeout / 2); queued.hasEnded {
			t.Error("the session has ended right after a late admission")
		}
		if f.runFor(failoverTimeout / 2); !queued.hasEnded {
			t.Error("the session has outlasted the failover timeout after a late admission")
		}
	})
}
