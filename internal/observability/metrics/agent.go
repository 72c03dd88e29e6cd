package metrics

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
)

// AgentSnapshot is the state of an agent and of its client.
type AgentSnapshot struct {
	Agent  agent.Stats
	Client volease.Stats
}

// AgentProbe takes snapshots of an agent with a timeout.
type AgentProbe struct {
	takeSnapshot func() AgentSnapshot
	calls        singleflight.Group
}

// NewAgentProbe returns a probe that calls takeSnapshot, which blocks while the agent is hung.
func NewAgentProbe(takeSnapshot func() AgentSnapshot) *AgentProbe {
	return &AgentProbe{takeSnapshot: takeSnapshot}
}

// GetSnapshot fails if ctx ends first. Concurrent calls share one goroutine, so a hung agent
// does not accumulate them.
func (p *AgentProbe) GetSnapshot(ctx context.Context) (AgentSnapshot, error) {
	select {
	case result := <-p.calls.DoChan("", func() (any, error) { return p.takeSnapshot(), nil }):
		snapshot := result.Val.(AgentSnapshot)
		if snapshot.Client.MapVersion == 0 { // A running client always has a map.
			return AgentSnapshot{}, volease.ErrClosed
		}
		return snapshot, nil
	case <-ctx.Done():
		return AgentSnapshot{}, fmt.Errorf("wait for the event loop: %w", ctx.Err())
	}
}

// NewAgentCollector exports the state and the counters of an agent.
func NewAgentCollector(probe *AgentProbe) prometheus.Collector {
	return uncheckedCollector(func(ctx context.Context, w sampleWriter) error {
		snapshot, err := probe.GetSnapshot(ctx)
		if err != nil {
			return err
		}
		w.writeMapVersion(snapshot.Client.MapVersion)
		w.writeAgentState(snapshot)
		w.writeAgentCounters(snapshot)
		w.writeAgentFailover(snapshot.Client)
		w.writeTraffic(snapshot.Client.Transport, snapshot.Client.Counters.Counters)
		return nil
	})
}

func (w sampleWriter) writeAgentState(snapshot AgentSnapshot) {
	claims := snapshot.Agent
	for state, count := range map[string]int{"held": claims.HeldCount, "stopping": claims.StoppingCount, "standby": claims.StandbyCount} {
		w.writeGauge("agent_volumes", "Volumes that clients hold or wait for.", float64(count), "state", state)
	}
	w.writeGauge("agent_draining", "1 while the agent is drained or shuts down.", encodeBool(claims.IsDraining))
	w.writeGauge("agent_watches", "Watched volumes.", float64(snapshot.Client.WatchCount))
	if snapshot.Client.HeldCount > 0 {
		w.writeGauge("agent_lease_time_left_seconds", "Least time that a held lease has left.", snapshot.Client.MinTimeLeft.Seconds())
	}
}

func (w sampleWriter) writeAgentCounters(snapshot AgentSnapshot) {
	counters := snapshot.Client.Counters
	w.writeCounter("agent_attempts_total", "Attempts to acquire a lease.", counters.Attempts)
	w.writeCounter("agent_grants_total", "Leases won.", counters.Grants)
	w.writeCounter("agent_renewal_retransmissions_total", "Lease datagrams that timed out or were repeated.", counters.RenewalRetransmissions)
	w.writeCounter("agent_expirations_total", "Leases that ended at their deadline.", counters.Expirations)
	w.writeCounter("agent_keep_alive_timeouts_total", "Volumes given up because a client sent no keep-alive.", snapshot.Agent.KeepAliveTimeoutCount)
	w.writeCounter("agent_relay_failures_total", "Relayed confirmation reports that were missing or unusable.", counters.RelayFailures)
	w.writeCounter("agent_lookups_total", "Lookups.", counters.Lookups)
	w.writeCounter("agent_unknown_lookups_total", "Lookups that named no holder.", counters.LookupsUnknown)
}
