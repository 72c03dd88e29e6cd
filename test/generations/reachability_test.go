package generations

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/node/platform"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func (c *cluster) scrapeAcceptors() (metrics string) {
	c.t.Helper()
	for _, acceptor := range c.acceptors {
		response, err := http.Get("http://" + acceptor.Argv[slices.Index(acceptor.Argv, "--metrics-listen")+1] + "/metrics")
		requireNoError(c.t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(c.t, err)
		requireNoError(c.t, response.Body.Close())
		metrics += string(body)
	}
	return metrics
}

// Bugs 258 and 271: each client loses one port of another member, after that port has answered it.
func TestClientsThatCannotReachMemberAreReported(t *testing.T) {
	// reportTimeout covers 20 idle renewal intervals, 3 with unanswered probes, and the report.
	const reportTimeout = 30 * renewInterval
	c := startCluster(t, testenv.BuildBinary(t, "cmd/volease"), 3)
	var isBlocking atomic.Bool
	var clients []*volease.Client
	var expected []string
	for index, role := range []struct{ name, configFile string }{{"standby", "server.yaml"}, {"holder", "server.yaml"}, {"vm-host", "lookup.yaml"}} {
		address := c.topology.Acceptors[index].Address
		filter := &dropFilter{isDropped: func(class transport.Class, to netip.AddrPort) bool {
			return isBlocking.Load() && to == address && int(class) == index
		}}
		clients = append(clients, c.openClient(role.configFile, role.name, &volease.Harness{Platform: platform.Platform{Filter: filter}}))
		expected = append(expected, fmt.Sprintf("%s (UDP ports [%d]", role.name, int(address.Port())+index))
	}
	id, err := clients[1].GenerateVolumeID("volume", []string{"a/p0/r0"})
	requireNoError(t, err)
	_, err = c.acquireCopy(clients[1], id)
	requireNoError(t, err)
	requireNoError(t, clients[0].NewLeaseSet().Add(id))
	_, err = clients[2].Lookup(t.Context(), id)
	requireNoError(t, err)
	c.runVolease("ok-to-stop", c.acceptors[0].Name) // This outlasts the first probes.
	if status := c.runVolease("status"); !strings.Contains(status, ": ok\n") {
		t.Fatalf("status without a failure:\n%s", status)
	}

	isBlocking.Store(true)
	testenv.WaitUntil(t, reportTimeout, fmt.Sprintf("status is degraded, and names %q", expected), func() bool {
		status := c.runVolease("status")
		return strings.Contains(status, ": degraded\n") && !slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(status, text) })
	})
	metrics := c.scrapeAcceptors()
	for _, acceptor := range c.acceptors {
		if sample := fmt.Sprintf("volease_acceptor_unreachable_reports{member=%q} 1\n", acceptor.Name); !strings.Contains(metrics, sample) {
			t.Errorf("no acceptor exports %q", sample)
		}
	}
	isBlocking.Store(false)
	c.runVolease("status", "--wait", "5s")
}

func TestPathReportLeavesRetiredAcceptor(t *testing.T) {
	c := startCluster(t, testenv.BuildBinary(t, "cmd/volease"), 6)
	var receiver atomic.Pointer[string]
	retired := c.topology.Acceptors[5].Address.String()
	receiver.Store(&retired)
	client := c.openClient("lookup.yaml", "vm-host", &volease.Harness{
		Platform: platform.Platform{
			Filter: &dropFilter{isDropped: func(_ transport.Class, to netip.AddrPort) bool { return to == c.topology.Acceptors[0].Address }},
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if only := receiver.Load(); only != nil && address != *only {
					return nil, fmt.Errorf("the test blocks %s", address)
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			},
		},
	})
	isReported := func() bool {
		id, err := client.GenerateVolumeID("volume", []string{"a/p0/r0"})
		requireNoError(t, err)
		_, _ = client.Lookup(t.Context(), id) // It makes the client use another cell.
		return strings.Contains(c.runVolease("status"), "vm-host (UDP")
	}
	testenv.WaitUntil(t, commandTimeout, "status names the client", isReported)
	receiver.Store(nil)
	c.applyAcceptors(c.topology.Acceptors[:5])
	testenv.WaitUntil(t, commandTimeout, "status names the client after the retirement", isReported)
}
