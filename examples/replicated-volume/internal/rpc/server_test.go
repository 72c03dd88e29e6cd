package rpc

import (
	"context"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"
)

// Bug 1028. The method returns only once its caller has seen progress that the delivery of the request does not explain.
func TestSlowStepIsReportedAsProgress(t *testing.T) {
	progress := make(chan struct{}, 1)
	server := httptest.NewServer(Method(func(ctx context.Context, _ Message) (Message, error) {
		startTime := time.Now()
		for range 3 {
			time.Sleep(2 * progressPollInterval)
			select {
			case <-progress:
			default:
			}
			ReportSlowStep(ctx, startTime)
			select {
			case <-progress:
			case <-ctx.Done():
			}
		}
		return Message{}, nil
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := sendRequest(ctx, NewClient(netip.Addr{}).getTransport(server.URL), server.URL, Message{}, func() {
		select {
		case progress <- struct{}{}:
		default:
		}
	})
	if err != nil {
		t.Fatalf("the call returned %v, expected progress after each step", err)
	}
}
