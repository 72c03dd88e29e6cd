package operations

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// The client reaches only the three members that leave. It makes no lookup during the change, and so reports no failed path.
func TestLookupClientWithoutReportSurvivesChange(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, joining := startClusterWithReplacements(t, placement.Timing{LeaseDuration: 2 * time.Second, RenewInterval: 500 * time.Millisecond})
		dropTraffic(t, "ip saddr %v ip daddr 127.0.0.9 meta l4proto udp", slices.Concat(cluster.Map.Acceptors[3:], joining))
		settings, err := volease.LoadConfig(cluster.GetPath(bootstrap.LookupFile))
		requireNoError(t, err)
		settings.Name, settings.Listen = "vm-host", "127.0.0.9:0"
		client, err := volease.Open(settings)
		requireNoError(t, err)
		defer client.Close()
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "map", "apply"), 0, "The change is complete")
		lease := acquireNewVolumes(t, openServer(t, cluster, "server-1"), 1)[0]
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err = client.Lookup(ctx, lease.VolumeID())
		testenv.ExpectFailure(t, 831, err)
	})
}
