package cli

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
	"github.com/jinhae-cloud/volease/internal/observability/metrics"
	"github.com/jinhae-cloud/volease/internal/observability/monitoring"
	"github.com/jinhae-cloud/volease/internal/observability/statuspage"
)

const startupKeyCheckTimeout = 200 * time.Millisecond

func startAcceptorMonitoring(listen, name string, logger *slog.Logger, node *acceptornode.Node) (*monitoring.Server, error) {
	return monitoring.Start(monitoring.Config{
		Listen: listen,
		Logger: logger,
		CheckLive: func(ctx context.Context) error {
			_, err := node.GetStatus(ctx)
			return err
		},
		CheckReady: node.CheckReady,
		Collectors: []prometheus.Collector{metrics.NewBuildCollector(getBuildVersion()), metrics.NewAcceptorCollector(node)},
		StatusPage: statuspage.NewHandler(name, node),
	})
}

func startControllerMonitoring(listen string, logger *slog.Logger, probe *metrics.ControllerProbe) (*monitoring.Server, error) {
	return monitoring.Start(monitoring.Config{
		Listen: listen, Logger: logger, CheckLive: probe.CheckLive, CheckReady: probe.CheckReady,
		Collectors: []prometheus.Collector{metrics.NewBuildCollector(getBuildVersion()), metrics.NewControllerCollector(probe)},
	})
}

func startAgentMonitoring(listen string, logger *slog.Logger, service *agent.Agent, client *volease.Client) (*monitoring.Server, error) {
	// A check that takes longer continues in the background.
	ctx, cancel := context.WithTimeout(context.Background(), startupKeyCheckTimeout)
	defer cancel()
	_ = client.CheckKey(ctx) // The client logs the error, and CheckReady reports it.
	probe := metrics.NewAgentProbe(func() metrics.AgentSnapshot {
		return metrics.AgentSnapshot{Agent: service.GetStats(), Client: client.Stats()}
	})
	return monitoring.Start(monitoring.Config{
		Listen: listen,
		Logger: logger,
		CheckLive: func(ctx context.Context) error {
			_, err := probe.GetSnapshot(ctx)
			return err
		},
		CheckReady: func(ctx context.Context) error {
			snapshot, err := probe.GetSnapshot(ctx)
			if err == nil && snapshot.Agent.IsDraining {
				return errors.New("draining: the agent acquires no leases")
			}
			return errors.Join(err, client.KeyError())
		},
		Collectors: []prometheus.Collector{metrics.NewBuildCollector(getBuildVersion()), metrics.NewAgentCollector(probe)},
	})
}
