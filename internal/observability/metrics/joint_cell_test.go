package metrics

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestLeavingMemberExportsNextSetWithoutItsVote(t *testing.T) {
	m := &placement.Map{Cells: []placement.Cell{{Members: []placement.MemberID{1, 2, 3}, NextMembers: []placement.MemberID{4, 5, 6}}}}
	collector := uncheckedCollector(func(_ context.Context, w sampleWriter) error {
		w.writeCells(m, acceptornode.Status{Status: control.Status{ID: 1, State: control.StateReady}})
		return nil
	})
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector)
	response := httptest.NewRecorder()
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	const expected = `volease_acceptor_cell_voting{cell="0",set="next",size="3"} 0`
	if !strings.Contains(response.Body.String(), expected) {
		t.Errorf("the metrics lack %s:\n%s", expected, response.Body)
	}
}
