package cli

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jinhae-cloud/volease/internal/acceptornode"
	"github.com/jinhae-cloud/volease/internal/metrics"
	"github.com/jinhae-cloud/volease/internal/monitoring"
	"github.com/jinhae-cloud/volease/internal/statuspage"
)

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
		StatusPage: statuspage.NewHandler(name, node.Survey),
	})
}
