package operations

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Each of the server's three sockets gets an unrelated source port for each peer.
const portRewritingRule = "ip saddr 127.0.0.9 meta l4proto udp snat to 127.0.0.9:1024-5000 random"

func TestLookupReachesFixedListenPortBehindNAT(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, _ := startCluster(t)
		setFirewall(t, "nat hook postrouting", portRewritingRule)
		volume := startHolder(t, cluster, "server-1", "--listen", "127.0.0.9:7420")
		requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "lookup", volume), 0, "server-1")
	})
}

func TestLookupReachesAdvertisedAddress(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, _ := startCluster(t)
		// Only the forwarded ports reach the server: no socket is bound to 127.0.0.11.
		setFirewall(t, "nat hook output",
			"ip daddr 127.0.0.9 udp dport 7420-7422 dnat to 127.0.0.11",
			"ip daddr 127.0.0.10 udp dport 8420 dnat to 127.0.0.9:7420",
			"ip daddr 127.0.0.10 udp dport 8421 dnat to 127.0.0.9:7421",
			"ip daddr 127.0.0.10 udp dport 8422 dnat to 127.0.0.9:7422")
		volume := startHolder(t, cluster, "server-1", "--listen", "127.0.0.9:7420", "--advertised-address", "127.0.0.10:8420")
		requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "lookup", volume), 0, "server-1")
	})
}
