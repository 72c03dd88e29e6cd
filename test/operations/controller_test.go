package operations

import (
	"net/http"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestRepairShowsInMetricsStatusAndPage(t *testing.T) {
	t.Parallel()
	cluster, err := bootstrap.CreateLocalCluster(t.Context(), t.TempDir(), 7, placement.Timing{LeaseDuration: 4 * time.Second})
	requireNoError(t, err)
	acceptors := startAcceptors(t, cluster)
	activateCluster(t, cluster)
	controller := startDaemon(t, "controller", "--config", cluster.GetPath(bootstrap.AdminFile), "--replace-after", "2s")
	requireReport := func(expectedCode int, text string) {
		t.Helper()
		acceptors[0].waitForResponse(t, "/", http.StatusOK, text)
		requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "status"), expectedCode, text)
	}

	acceptors[6].Kill()
	controller.waitForResponse(t, "/metrics", http.StatusOK, `volease_controller_commits_total{action="begin_wave"} 1`)
	requireReport(0, "is in progress")
	requireReport(0, "has excluded "+cluster.Map.Acceptors[6].Name)
	controller.waitForResponse(t, "/metrics", http.StatusOK, `volease_controller_acceptors{state="excluded"} 1`)
	controller.waitForResponse(t, "/metrics", http.StatusOK, `volease_controller_cells{state="pending"} 0`)

	acceptors[5].Kill()
	acceptors[4].Kill()
	controller.waitForResponse(t, "/metrics", http.StatusOK, "volease_controller_repair_refused 1\n")
	acceptors[3].Kill()
	requireReport(1, "The map cannot be changed")
}
