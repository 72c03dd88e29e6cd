package control

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func (c *testCluster) newServerClient(t *testing.T, name string) Client {
	t.Helper()
	keys, err := c.client.Keyring.DeriveServer(name)
	requireNoError(t, err)
	return Client{Keyring: keys}
}

func (c *testCluster) newReaderClient(t *testing.T, name string) Client {
	t.Helper()
	keys, err := c.client.Keyring.DeriveReader(keyring.ComputeReaderID(name))
	requireNoError(t, err)
	return Client{Keyring: keys}
}

// startDenyingServer serves a map that denies the server "denied".
func (c *testCluster) startDenyingServer(t *testing.T) (address string, handler *Handler) {
	t.Helper()
	m, err := c.versions[1].Map.DeriveNext(func(next *placement.Map) { next.DeniedServers = []string{"denied"} })
	requireNoError(t, err)
	c.versions[2] = SignedMap{Map: m}
	backend := c.startServer(t, 2, func(next http.Handler) http.Handler {
		handler = next.(*Handler)
		return next
	})
	return backend.member.Address.String(), handler
}

func TestEndpointsRequireTheirCredentials(t *testing.T) {
	cluster := newTestCluster(t)
	address, _ := cluster.startDenyingServer(t)
	requireRefusal := func(client Client, endpoint, expected string) {
		t.Helper()
		method, path, _ := strings.Cut(endpoint, " ")
		_, err := client.send(t.Context(), call{method: method, address: address, path: path, body: []byte("[]"), timeout: documentTimeout, maxResponseSize: maxMessageSize})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s returned %v, expected %q", endpoint, err, expected)
		}
	}
	denied := cluster.newServerClient(t, "denied")
	for _, client := range []Client{denied, cluster.newServerClient(t, "server"), cluster.newReaderClient(t, "reader")} {
		requireRefusal(client, "GET "+floorPath, "read-only")
		for _, path := range []string{recoveryPassPath, recoveryPagePath, reachPath, comparePath, commitPath, idleKeysPath, deletionsPath, cancelPath, inventoryCheckPath} {
			requireRefusal(client, "POST "+path, "read-only")
		}
	}
	for _, endpoint := range []string{"POST " + pathReportsPath, "GET " + recordPath} {
		requireRefusal(denied, endpoint, "deny list")
	}
}

func newPathReport(name string, process wire.NodeID) PathReport {
	return PathReport{Client: name, Process: process, Failures: []wire.PathFailure{{Member: 1, Ports: []uint16{7400}}}}
}

func TestPathReportIsBoundToItsCredential(t *testing.T) {
	cluster := newTestCluster(t)
	address, handler := cluster.startDenyingServer(t)
	first, second := cluster.newServerClient(t, "first"), cluster.newServerClient(t, "second")
	requireNoError(t, first.SendPathReport(t.Context(), address, newPathReport("first", 1)))
	requireErrorText(t, second.SendPathReport(t.Context(), address, newPathReport("first", 2)), "another server")
	requireNoError(t, second.SendPathReport(t.Context(), address, PathReport{Client: "second", Process: 1})) // It must not clear the first report.
	reader := cluster.newReaderClient(t, "vm-host")
	requireNoError(t, reader.SendPathReport(t.Context(), address, newPathReport("vm-host", 1)))
	requireNoError(t, reader.SendPathReport(t.Context(), address, newPathReport("second", 2)))
	var names []string
	for _, report := range handler.ListPathReports() {
		names = append(names, report.Client)
	}
	if expected := []string{"first", "reader second", "vm-host"}; !slices.Equal(slices.Sorted(slices.Values(names)), expected) {
		t.Fatalf("the reports name %q, expected %q", names, expected)
	}
}

// The metrics count these reports. A server with the members' keyring can still send one.
func TestPathReportOfDeniedServerIsNotListed(t *testing.T) {
	cluster := newTestCluster(t)
	address, handler := cluster.startDenyingServer(t)
	requireNoError(t, cluster.client.SendPathReport(t.Context(), address, newPathReport("denied", 1)))
	if reports := handler.ListPathReports(); len(reports) != 0 {
		t.Fatalf("the acceptor lists %+v, expected no report", reports)
	}
}

func TestOneCredentialCannotFillPathReportTable(t *testing.T) {
	cluster := newTestCluster(t)
	address, handler := cluster.startDenyingServer(t)
	requireNoError(t, cluster.newServerClient(t, "flooding").SendPathReport(t.Context(), address, newPathReport("flooding", 0)))
	source := reportSource{sender: credential{keyring.ComputeServerID("flooding"), true}}
	handler.pathReports.mutex.Lock()
	for report := handler.pathReports.reports[source]; len(handler.pathReports.reports) < maxPathReportCount; source.process++ {
		report.expiry = report.expiry.AddDate(0, 0, 1)
		handler.pathReports.reports[source] = report
	}
	handler.pathReports.mutex.Unlock()
	requireErrorText(t, cluster.newServerClient(t, "flooding").SendPathReport(t.Context(), address, newPathReport("flooding", source.process)), "already has")
	requireNoError(t, cluster.newServerClient(t, "other").SendPathReport(t.Context(), address, newPathReport("other", 0)))
	if count := len(handler.ListPathReports()); count != maxPathReportCount {
		t.Fatalf("the acceptor has %d reports, expected %d", count, maxPathReportCount)
	}
}
