package multimachine

import (
	"context"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
)

func loadHostListText(t *testing.T, text string) ([]Machine, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "hosts.txt")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadHostList(t.Context(), path)
}

func TestHostListAsEditorsSaveIt(t *testing.T) {
	machines, err := loadHostListText(t, "\ufeff# reference\r\n127.0.0.1:7000\r\n\r\n  127.0.0.2:7000 \t a/p0  # first pod\r\n")
	expected := []Machine{{netip.MustParseAddrPort("127.0.0.1:7000"), ""}, {netip.MustParseAddrPort("127.0.0.2:7000"), "a/p0"}}
	if err != nil || !slices.Equal(machines, expected) {
		t.Errorf("got %v with error %v, expected %v", machines, err, expected)
	}
}

func TestBadHostListNamesTheLine(t *testing.T) {
	for line, expected := range map[string]string{
		"127.0.0.2": "missing port", "127.0.0.2:0": "port is", "127.0.0.2:1 a b": "found 3 fields", "0.0.0.0:1": "specific IPv4 address",
	} {
		if _, err := loadHostListText(t, "127.0.0.1:1\n"+line); err == nil || !strings.Contains(err.Error(), "hosts.txt:2: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got error %v, expected line 2 and %q", line, err, expected)
		}
	}
}

func TestHostsGoToTheLongestLocation(t *testing.T) {
	var hosts []scenario.Host
	for _, location := range []string{"a/p0/r0", "a/p0/r0", "a/p0/r0", "a/p0/r1", "a/p1/r0", "a/p0/vms"} {
		hosts = append(hosts, scenario.Host{Location: location})
	}
	address := netip.MustParseAddrPort("127.0.0.1:7000")
	machines := []Machine{{address, ""}, {address, "a/p0/r0"}, {address, "a/p0/r0"}, {address, "a/p0"}}
	result, err := assignHosts(hosts, machines)
	if err != nil || !slices.Equal(result.machines, []int{1, 2, 1, 3, 0, 3}) || result.addresses[0].Port() != 7001 || result.addresses[2].Port() != 7007 {
		t.Errorf("got %+v with error %v", result, err)
	}
	for expected, machines := range map[string][]Machine{
		"no machine covers": machines[1:],
		"selects no host":   {{address, ""}, {address, "a/p7"}},
		"needs ports above": {{netip.MustParseAddrPort("127.0.0.1:65530"), ""}},
	} {
		if _, err := assignHosts(hosts, machines); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func TestScenarioThatNeedsACoordinatorIsRefused(t *testing.T) {
	lasting := scenario.Range[scenario.Seconds]{Min: 1, Max: 1}
	for _, current := range []struct {
		scenario scenario.Scenario
		expected string
	}{
		{scenario.Scenario{HostSets: map[string]scenario.HostSet{"top": {Busiest: 1}}}, "host_sets.top"},
		{scenario.Scenario{Events: []scenario.Event{{Do: scenario.ActionKill}, {Do: scenario.ActionAbandon}}}, "events.1 (abandon)"},
		{scenario.Scenario{Events: []scenario.Event{{Do: scenario.ActionPowerOff, For: lasting}}}, "does not rejoin"},
	} {
		if err := validateScenario(&current.scenario, ExternalActions); err == nil || !strings.Contains(err.Error(), current.expected) {
			t.Errorf("got error %v, expected %q", err, current.expected)
		}
	}
	if err := validateScenario(&scenario.Scenario{Events: []scenario.Event{{Do: scenario.ActionPowerOff, For: lasting}}}, nil); err != nil {
		t.Errorf("an emulated power cycle was refused: %v", err)
	}
}

func TestKeepAlivesReachEveryOtherMachineOncePerPeriod(t *testing.T) {
	for _, machineCount := range []int{1, 7, 1000} {
		machines := make([]Machine, machineCount)
		for index := range machines {
			machines[index].Address = netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(index))
		}
		self, counts := machineCount/2, make([]int, machineCount)
		for tick := range int(keepAlivePeriod / probeInterval) {
			for _, peer := range listKeepAlivePeers(machines, self, 33+tick) {
				counts[peer.Address.Port()]++
			}
		}
		expected := slices.Repeat([]int{1}, machineCount)
		if expected[self] = 0; !slices.Equal(counts, expected) {
			t.Errorf("%d machines: datagram counts are %v", machineCount, counts)
		}
	}
}

func TestNetworkRulesDisturbTheImpairedHosts(t *testing.T) {
	from, to := netfault.NewHostSet([]int32{0}), netfault.NewHostSet([]int32{1, 2})
	for _, test := range []struct {
		rule     netfault.Rule
		expected []history.HostID
	}{
		{netfault.Rule{Kind: netfault.KindPartition, Sides: []int32{1, 0, netfault.NoSide, 1}}, []history.HostID{1}},
		{netfault.Rule{Kind: netfault.KindLink, From: from, To: to, Link: netfault.Impairment{Loss: 0.1, FlowShare: 1, MaxQueueDelay: time.Second}}, nil},
		{netfault.Rule{Kind: netfault.KindLink, From: from, To: to, Link: netfault.Impairment{Loss: 0.2}}, []history.HostID{0}},
		{netfault.Rule{Kind: netfault.KindLink, From: from, To: to, Link: netfault.Impairment{MaxPacketBytes: 500}, ImpairsTo: true}, []history.HostID{1, 2}},
	} {
		command := director.Command{Kind: director.AddNetworkRule, Rule: &test.rule}
		if actual := describeDisturbance(&command, 4).Hosts; !slices.Equal(actual, test.expected) {
			t.Errorf("rule %+v disturbs %v, expected %v", test.rule, actual, test.expected)
		}
	}
}

func TestProbeFollowsAnEndThatInterruptsAnother(t *testing.T) {
	var sockets [2]*net.UDPConn
	machines := make([]Machine, len(sockets))
	for index := range sockets {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		sockets[index], machines[index].Address = socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	reference := &clockProber{socket: sockets[0]}
	prober := &clockProber{socket: sockets[1], machines: machines, share: history.MachineShare{Index: 1}, recorder: history.NewMemoryRecorder()}
	ctx, endRun := context.WithCancel(t.Context())
	defer endRun()
	go prober.recordProbes(ctx)
	if err := sockets[0].SetReadDeadline(time.Now().Add(10 * time.Second)); err != nil {
		t.Fatal(err)
	}
	for count := range 2 {
		packet, from, err := reference.receive()
		if err != nil {
			t.Fatalf("after %d probes: %v", count, err)
		}
		endRun()
		reference.send(packet, from)
	}
}
