package operations

import (
	"fmt"
	"net/http"
	"net/netip"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// setFirewall replaces all rules with those of one chain, such as "filter hook input".
func setFirewall(t *testing.T, chainType string, rules ...string) {
	t.Helper()
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf("flush ruleset\ntable ip test {\nchain test {\ntype %s priority 0;\n%s\n}\n}\n", chainType, strings.Join(rules, "\n")))
	testenv.RunCommand(t, testTimeout, command)
}

func TestHealthReportsShowBlockedUDPPorts(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, acceptors := startCluster(t)
		for class := range uint16(3) {
			var rules []string
			for _, member := range cluster.Map.Acceptors[3:] {
				rules = append(rules, fmt.Sprintf("ip daddr %v udp dport %d drop", member.Address.Addr(), member.Address.Port()+class))
			}
			setFirewall(t, "filter hook input", rules...)
			cause := fmt.Sprintf("not on UDP ports [%d]", cluster.Map.Acceptors[4].Address.Port()+class)
			requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "ok-to-stop", "acceptor-0"), 1, "not ok to stop", cause)
			requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "status"), 0, ": degraded", cause)
			acceptors[0].waitForResponse(t, "/", http.StatusOK, cause)
			acceptors[2].waitForResponse(t, "/metrics", http.StatusOK, "volease_acceptor_udp_unreachable_peers 1")
			for index, member := range cluster.Map.Acceptors[1:] {
				sample := fmt.Sprintf("volease_acceptor_peer_udp_reachable{member=%q} %d", member.Name, []int{1, 1, 0, 0}[index])
				acceptors[0].waitForResponse(t, "/metrics", http.StatusOK, sample)
			}
		}
		requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "status"), 0, "udp-unreachable")
		requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "ok-to-stop", "acceptor-0"), 2, "read-only credential")
		setFirewall(t, "filter hook input")
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "ok-to-stop", "acceptor-0"), 0)
	})
}

// The rules are those of docs/reference/network.md.
func TestLookupsBehindDefaultDenyFirewall(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, _ := startCluster(t)
		rules := []string{"ct state established accept", "udp dport 7420-7422 accept"}
		for _, member := range cluster.Map.Acceptors {
			port := member.Address.Port()
			rules = append(rules, fmt.Sprintf("tcp dport %d accept", port), fmt.Sprintf("udp dport %d-%d accept", port, port+2))
		}
		setFirewall(t, "filter hook input", append(rules, "drop")...)

		blocked := startHolder(t, cluster, "blocked", "--listen", "0.0.0.0:0")
		requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "explain", blocked, "--json"), 3, `"holder_unreachable"`, "firewall")
		allowed := startHolder(t, cluster, "allowed", "--listen", "0.0.0.0:7420")
		requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "lookup", allowed), 0, "allowed")
	})
}

func TestExplainNamesRewrittenSourcePorts(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, _ := startCluster(t)
		setFirewall(t, "nat hook postrouting", "ip saddr 127.0.0.9 meta l4proto udp snat to 127.0.0.10:1024-5000 random")
		volume := startHolder(t, cluster, "server-1", "--listen", "127.0.0.9:0")
		requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "explain", volume), 3, "127.0.0.10", "advertised_address")
	})
}

func TestAgentRefusesAddressOfAnotherFamily(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		topology := placement.Topology{Timing: placement.Timing{LeaseDuration: 2 * time.Second}}
		for index := range uint16(5) {
			topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
				Name: fmt.Sprint("a", index), Address: netip.AddrPortFrom(netip.IPv6Loopback(), 7400+10*index), Location: fmt.Sprint("p0/r", index),
			})
		}
		cluster, err := bootstrap.CreateCluster(t.Context(), bootstrap.Options{Directory: t.TempDir(), Topology: topology})
		requireNoError(t, err)
		agent := startVolease(t, cluster, bootstrap.ServerFile, "agent", "--listen", "0.0.0.0:0", "--socket", createSocketPath(t))
		requireResult(t, agent, 1, "0.0.0.0 is an IPv4 address, but the acceptors use IPv6")
	})
}
