//go:build long

package runbooks

import (
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// subnetScript configures subnet %[1]d, and its route to subnet %[2]d.
const subnetScript = `
ip link set lo up
ip link set uplink up
ip address add 10.0.%[1]d.1/24 dev lo
ip address add 10.0.0.%[1]d/30 dev uplink
ip route add 10.0.%[2]d.0/24 via 10.0.0.%[2]d src 10.0.%[1]d.1
`

// twoSubnets is a network of two namespaces and one link. Unlike a filter on loopback addresses, cutting that link
// also stops the connections whose source address the kernel selects.
type twoSubnets struct {
	t *testing.T
	// remoteHosts run in subnet 2. The test and all other hosts run in subnet 1.
	remoteHosts  []string
	remotePID    int
	addressCount byte
}

// deployInTwoSubnets is deployFleet with the servers s1 to s3. The caller runs under testenv.RunInNamespace.
func deployInTwoSubnets(t *testing.T, remoteHosts string, cellSize int, rackCounts ...int) (*fleet, *twoSubnets) {
	t.Helper()
	f, n := newFleet(t, testenv.BuildBinary(t, "cmd/volease"), nil), newTwoSubnets(t, remoteHosts)
	f.network, f.topology.CellSize = n, cellSize
	f.addPods(rackCounts)
	f.runBlock(deploymentSection, 0, "servers=s1 s2 s3")
	return f, n
}

func newTwoSubnets(t *testing.T, remoteHosts string) *twoSubnets {
	t.Helper()
	testenv.RequireProgram(t, "nsenter")
	owner := testenv.StartProcess(t, exec.Command("unshare", "--net", "sh", "-c", "echo ready; exec sleep infinity"))
	owner.WaitForOutput("ready", commandTimeout)
	n := &twoSubnets{t: t, remoteHosts: strings.Fields(remoteHosts), remotePID: owner.PID()}
	n.runScript(adminHost, fmt.Sprintf("ip link add uplink type veth peer name uplink netns %d", n.remotePID))
	n.runScript(adminHost, fmt.Sprintf(subnetScript, 1, 2))
	n.runScript(n.remoteHosts[0], fmt.Sprintf(subnetScript, 2, 1))
	return n
}

func (n *twoSubnets) allocateAddress(host string) netip.AddrPort {
	n.addressCount++
	ip := [4]byte{10, 0, 1, 1 + n.addressCount}
	if slices.Contains(n.remoteHosts, host) {
		ip[2] = 2
	}
	return netip.AddrPortFrom(netip.AddrFrom4(ip), 7400)
}

func (n *twoSubnets) newCommand(host, program string, arguments ...string) *exec.Cmd {
	if !slices.Contains(n.remoteHosts, host) {
		return exec.Command(program, arguments...)
	}
	return exec.Command("nsenter", append([]string{"--net", "--target", strconv.Itoa(n.remotePID), program}, arguments...)...)
}

func (n *twoSubnets) runScript(host, script string) {
	testenv.RunCommand(n.t, commandTimeout, n.newCommand(host, "sh", "-ec", script))
}

func (n *twoSubnets) runInBothSubnets(script string) {
	n.runScript(adminHost, script)
	n.runScript(n.remoteHosts[0], script)
}

func (n *twoSubnets) cutLink() {
	n.runInBothSubnets(`nft 'table ip partition { chain input { type filter hook input priority 0; iifname uplink drop; }; }'`)
}

func (n *twoSubnets) restoreLink() { n.runInBothSubnets("nft flush ruleset") }
