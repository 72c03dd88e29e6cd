package metrics

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"
)

func TestScrapeFailsWhileAgentIsHungOrClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		resume := make(chan struct{})
		registry := prometheus.NewRegistry()
		registry.MustRegister(NewAgentCollector(NewAgentProbe(func() AgentSnapshot {
			callCount.Add(1)
			<-resume
			return AgentSnapshot{}
		})))
		for range 3 {
			if _, err := registry.Gather(); err == nil || !strings.Contains(err.Error(), "event loop") {
				t.Errorf("scrape of a hung agent returned %v, expected a timeout", err)
			}
		}
		if count := callCount.Load(); count != 1 {
			t.Errorf("%d goroutines wait for the agent, expected 1", count)
		}
		close(resume)
		if _, err := registry.Gather(); err == nil || !strings.Contains(err.Error(), "closed") {
			t.Errorf("scrape of a closed client returned %v, expected ErrClosed", err)
		}
	})
}
