package agent

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

func TestFloodWaitsForAdmissionAndDelaysNoLeaseCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served := make(chan string, 3)
		e := &endpoint{
			table: &table{}, limiter: newConnectionLimiter(1, slog.Default()), leaseCalls: newAdmissionQueue(), otherCalls: newAdmissionQueue(),
			handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { served <- request.URL.Path }),
		}
		ctx := context.WithValue(t.Context(), peerKey{}, &peer{usage: &connectionUsage{}})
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
		if synctest.Wait(); len(served) != 3 || !e.table.isOverloaded.Load() {
			t.Errorf("%d calls are served and isOverloaded is %t after a long wait, expected 3 and true", len(served), e.table.isOverloaded.Load())
		}
	})
}
