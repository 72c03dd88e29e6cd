package operations

import (
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// layerFilter is a transport.Filter that can drop a server's beacons, and its other outgoing datagrams.
type layerFilter struct {
	link                      transport.Link
	dropsBeacons, dropsOthers atomic.Bool
}

func (f *layerFilter) Attach(link transport.Link) { f.link = link }

func (f *layerFilter) FilterOutgoing(class transport.Class, to netip.AddrPort, payload []byte) {
	var message wire.Message
	isDropped := &f.dropsOthers
	if message.Parse(payload) && message.Layer == wire.LayerLiveness {
		isDropped = &f.dropsBeacons
	}
	if !isDropped.Load() {
		f.link.Transmit(class, to, payload)
	}
}

func (f *layerFilter) FilterIncoming(class transport.Class, from netip.AddrPort, payload []byte) {
	f.link.Deliver(class, from, payload)
}

func (*layerFilter) ReleaseDue() (time.Duration, bool) { return 0, false }

func waitForStatus(t *testing.T, cluster *bootstrap.Cluster, pattern string) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, "the output of status matches "+pattern, func() bool {
		return regexp.MustCompile(pattern).MatchString(requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "status"), 0))
	})
}

func TestFastFailoverIsVisible(t *testing.T) {
	t.Parallel()
	// Late beacons can delay the report by 3 s (F13), which the record must outlast.
	const minTimeLeft = 4 * time.Second
	cluster, err := bootstrap.CreateLocalCluster(t.Context(), t.TempDir(), 5, placement.Timing{LeaseDuration: 5 * time.Second, RenewInterval: 500 * time.Millisecond})
	requireNoError(t, err)
	acceptors := startAcceptors(t, cluster)
	activateCluster(t, cluster)
	config, err := volease.LoadConfig(cluster.GetPath(bootstrap.ServerFile))
	requireNoError(t, err)
	filter := &layerFilter{}
	config.Name, config.FailoverTimeout, config.Harness = "server-1", volease.DefaultFailoverTimeout, &volease.Harness{}
	config.Harness.Filter = filter
	client, err := volease.Open(config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	id := acquireNewVolumes(t, client, 1)[0].VolumeID()
	waitForExplanation := func(substring string) {
		t.Helper()
		testenv.WaitUntil(t, testTimeout, "explain prints "+substring, func() bool {
			return strings.Contains(requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "explain", id.String()), 0), substring)
		})
	}
	waitForStatus(t, cluster, `(?s)Fast failover: 0 of 1 servers.*server-1 +1 +0 +\S+ ago +fast `)
	waitForExplanation("It uses fast failover.")

	testenv.WaitUntil(t, testTimeout, "the server is monitored, and a tick has renewed the term at all members", func() bool {
		stats := client.Stats()
		return stats.Failover.State == liveness.StateMonitored && stats.Counters.Renewals >= 2 && stats.MinTimeLeft > minTimeLeft
	})
	filter.dropsOthers.Store(true)
	filter.dropsBeacons.Store(true)
	acceptors[0].waitForResponse(t, "/metrics", http.StatusOK, "volease_acceptor_early_expired_records_total 1\n")
	requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "explain", id.String()), 3, "The records of server-1 expired early")
	acceptors[0].WaitForOutput("expired the records of a lapsed server early", testTimeout)
	waitForStatus(t, cluster, `(?s)reports: [1-9].*server-1 .* lapsed, and its leases expired early`)

	filter.dropsBeacons.Store(false)
	filter.dropsOthers.Store(false)
	acquireLease(t, client, id)
	waitForStatus(t, cluster, `server-1 +1 +0 +\S+ ago +fast +[1-9]\d* +[1-9]\d* +active`)

	filter.dropsBeacons.Store(true)
	waitForStatus(t, cluster, `(?s)Fast failover: 1 of 1 servers have fallen back.*server-1 .* fallback .* fallen back`)
	waitForExplanation("server-1 has fallen back")
	acceptors[0].waitForResponse(t, "/", http.StatusOK, "1 of 1 servers have fallen back from fast failover")
	acceptors[0].waitForResponse(t, "/metrics", http.StatusOK, `volease_acceptor_failover_servers{mode="fallback"} 1`)
}
