package operations

import (
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestReadinessCoversFirstMapRestartWaitAndRefill(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t)
	acceptor := startAcceptors(t, cluster)[0]
	acceptor.waitForResponse(t, "/readyz", http.StatusServiceUnavailable, "no-map")
	acceptor.waitForResponse(t, "/metrics", http.StatusOK, `volease_acceptor_state{state="no-map"} 1`)
	acceptor.waitForResponse(t, "/", http.StatusServiceUnavailable, "map")
	if err := cluster.Activate(t.Context()); err != nil {
		t.Fatal(err)
	}
	acceptor.waitForResponse(t, "/readyz", http.StatusOK, "ok")

	acceptor.Kill()
	acceptor = startDaemon(t, "acceptor", "--config", cluster.GetPath(bootstrap.FormatAcceptorFile(cluster.Map.Acceptors[0].Name)))
	acceptor.waitForResponse(t, "/readyz", http.StatusServiceUnavailable, "restart-wait")
	acceptor.waitForResponse(t, "/metrics", http.StatusOK, `volease_acceptor_cell_voting{cell="0",set="current",size="5"} 0`)
	acceptor.waitForResponse(t, "/readyz", http.StatusServiceUnavailable, "refilling")
	acceptor.waitForResponse(t, "/readyz", http.StatusOK, "ok")
	acceptor.waitForResponse(t, "/metrics", http.StatusOK, `volease_acceptor_cell_voting{cell="0",set="current",size="5"} 1`)
}

func TestStatusPageShowsFailedAcceptors(t *testing.T) {
	testenv.RequireProgram(t, "chromium")
	t.Parallel()
	cluster := createCluster(t)
	acceptors := startAcceptors(t, cluster)
	if err := cluster.Activate(t.Context()); err != nil {
		t.Fatal(err)
	}
	acceptors[0].waitForResponse(t, "/", http.StatusOK, "Every acceptor is ready")
	acceptors[4].Kill()
	acceptors[0].waitForResponse(t, "/", http.StatusOK, "Every cell has a voting majority")
	acceptors[3].Kill()
	acceptors[2].Kill()
	acceptors[0].waitForResponse(t, "/", http.StatusOK, "No voting majority")

	page := testenv.RenderPage(t, acceptors[0].url)
	if difference := cmp.Diff([]string{"r2 –", "r3 –", "r4 –"}, page.FindTexts(".rack.error")); difference != "" {
		t.Errorf("unreachable racks (-expected +actual):\n%s", difference)
	}
	if rows := page.FindTexts(".unready"); len(rows) != 3 || !strings.Contains(rows[0], "connection refused") {
		t.Errorf("acceptors that are not ready = %q, expected 3 with the cause", rows)
	}
}
