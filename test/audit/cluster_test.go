//go:build long

package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// exitLeaseLost is the exit code of a `volease run` that has stopped its command.
const exitLeaseLost = 4

// node is one host, with an address of its own.
type node struct {
	name, ip string
	pod      int
	isOld    bool             // Its acceptor or agent runs oldBinary.
	spec     clientSpec       // Without a role for an acceptor.
	process  *testenv.Process // The acceptor or the client.
	agent    *testenv.Process
}

type cluster struct {
	t                            *testing.T
	directory, binary, oldBinary string
	random                       *rand.Rand
	acceptors, spareAcceptors    []*node
	servers, agents, vms, runs   []*node
	bulkServers                  []*node // They run only during a round.
	nodeCount                    int
	workload
	manifest
}

func (c *cluster) addNodes(prefix string, count int) (nodes []*node) {
	for range count {
		c.nodeCount++
		n := &node{name: fmt.Sprint(prefix, c.nodeCount), ip: fmt.Sprint("127.0.1.", c.nodeCount), pod: c.nodeCount % c.podCount}
		n.spec.UsesGRPC = c.hasGRPCClients && len(nodes) < count/2
		n.spec.Location = fmt.Sprintf("p%d/r%d", n.pod, c.nodeCount)
		nodes = append(nodes, n)
	}
	return nodes
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) runAdminCommand(arguments ...string) {
	command := exec.Command(cmp.Or(c.oldBinary, c.binary), arguments...)
	command.Env = append(os.Environ(), "VOLEASE_CONFIG="+c.getPath("cluster/admin.yaml"))
	if output, err := command.CombinedOutput(); err != nil {
		c.t.Errorf("volease %v: %v\n%s", arguments, err, output)
	}
}

func (c *cluster) writeTopology() {
	text := fmt.Sprintf("schema: 1\ntiming: {lease_duration: %s, renew_interval: %s}\nacceptors:\n", c.Lease, c.Renew)
	for _, n := range c.acceptors {
		text += fmt.Sprintf("  - {name: %s, address: \"%s:7400\", location: %s}\n", n.name, n.ip, n.spec.Location)
	}
	exitOnError(os.WriteFile(c.getPath("topology.yaml"), []byte(text), 0o600))
}

func startCluster(t *testing.T, directory string, seed uint64, w workload) *cluster {
	t.Helper()
	c := &cluster{
		t: t, directory: directory, binary: testenv.BuildBinary(t, "cmd/volease"), random: rand.New(rand.NewPCG(seed, 0)),
		workload: w, manifest: manifest{
			Lease: w.lease, Renew: w.lease * 3 / 10, Drains: map[string][]interval{}, EffectiveAt: map[string][]instant{},
			KilledAt: map[string]instant{},
		},
	}
	testenv.RunCommand(t, time.Minute, exec.Command("ip", "link", "set", "lo", "up"))
	c.acceptors, c.spareAcceptors = c.addNodes("a", w.acceptorCount), c.addNodes("a", 2)
	c.servers, c.agents, c.vms, c.runs = c.addNodes("s", w.serverCount), c.addNodes("g", w.agentCount), c.addNodes("v", 2), c.addNodes("r", w.commandCount)
	if w.bulkVolumeCount > 0 {
		c.bulkServers = c.addNodes("s", 2)
	}
	if w.usesFastFailover {
		c.agents[len(c.agents)-1].spec.UsesSession = true
		for _, n := range slices.Concat(c.servers[1:], c.agents) {
			n.spec.FailoverTimeout, c.FastFailoverNodes = failoverTimeout, append(c.FastFailoverNodes, n.name)
		}
	}
	if w.hasOldNodes {
		c.oldBinary = testenv.BuildCommit(t, *oldCommit)
		for _, n := range slices.Concat(c.acceptors, c.agents[1:]) {
			n.isOld = true
		}
	}
	c.writeTopology()
	c.runAdminCommand("cluster", "init", c.getPath("topology.yaml"), "--dir", c.getPath("cluster"))
	for _, n := range c.acceptors {
		c.startAcceptor(n)
	}
	if w.hasOldNodes {
		c.runAdminCommand("map", "push", "--wait", "1m")
	} else {
		c.runAdminCommand("cluster", "start")
		c.startProcess(&node{name: "controller"}, exec.Command(c.binary, "controller", "--config", c.getPath("cluster/admin.yaml")))
	}
	c.runAdminCommand("status", "--wait", "1m")
	c.assignVolumes()
	c.Start = readClock()
	for _, n := range c.agents {
		c.startAgent(n)
	}
	for _, n := range slices.Concat(c.servers, c.agents, c.vms) {
		c.startClient(n)
	}
	return c
}

// pickCandidates returns the servers that compete for a volume. The first two determine its cell.
func (c *cluster) pickCandidates(volume int) []*node {
	holders := slices.Concat(c.servers, c.agents)
	if volume >= c.volumeCount {
		return c.pickNodes(c.bulkServers, 1+c.random.IntN(5)/4)
	}
	if volume < c.contendedCount {
		return c.pickNodes(holders, len(holders))
	}
	return c.pickNodes(holders, 2+c.random.IntN(2))
}

// assignVolumes gives each volume its candidates, and each client its spec.
func (c *cluster) assignVolumes() {
	config, err := volease.LoadConfig(c.getPath("cluster/lookup.yaml"))
	exitOnError(err)
	client, err := volease.Open(config)
	exitOnError(err)
	defer client.Close()
	var ids []string
	candidates := make([][]string, c.volumeCount+c.bulkVolumeCount)
	holders := slices.Concat(c.servers, c.agents)
	for volume := range candidates {
		var locations []string
		for _, n := range c.pickCandidates(volume) {
			n.spec.Claimed = append(n.spec.Claimed, volume)
			candidates[volume], locations = append(candidates[volume], n.name), append(locations, n.spec.Location)
		}
		id, err := client.GenerateVolumeID(fmt.Sprint("vol-", volume), locations[:min(2, len(locations))])
		exitOnError(err)
		ids = append(ids, id.String())
		for _, n := range slices.Concat(holders, c.vms) {
			if c.random.IntN(25) == 0 || slices.Contains(c.vms, n) && volume < c.volumeCount && c.random.IntN(2) == 0 {
				n.spec.Watched = append(n.spec.Watched, volume)
			}
		}
	}
	for _, n := range c.bulkServers { // Other servers hold some of the volumes in each bulk acquisition.
		n.spec.Claimed = append(n.spec.Claimed, c.random.Perm(c.volumeCount)[:c.volumeCount/4]...)
		c.random.Shuffle(len(n.spec.Claimed), func(a, b int) { n.spec.Claimed[a], n.spec.Claimed[b] = n.spec.Claimed[b], n.spec.Claimed[a] })
	}
	for _, n := range slices.Concat(holders, c.vms, c.runs, c.bulkServers) {
		n.spec.Role, n.spec.ConfigFile = roleGoClient, c.getPath("cluster/server.yaml")
		n.spec.Name, n.spec.Listen, n.spec.VolumeIDs, n.spec.Candidates = n.name, n.ip+":7400", ids, candidates
	}
	for _, n := range c.agents {
		n.spec.Role, n.spec.Socket = c.agentRole, filepath.Join(testenv.CreateShortDirectory(c.t), "agent.sock")
	}
	for _, n := range c.vms {
		n.spec.ConfigFile = c.getPath("cluster/lookup.yaml")
	}
	for volume, n := range c.runs {
		n.spec.Role, n.spec.Claimed = roleCommand, []int{volume}
	}
}

func (c *cluster) pickNodes(nodes []*node, count int) (picked []*node) {
	for _, index := range c.random.Perm(len(nodes))[:count] {
		picked = append(picked, nodes[index])
	}
	return picked
}

func (c *cluster) startProcess(n *node, command *exec.Cmd) *testenv.Process {
	logFile, err := os.OpenFile(c.getPath(n.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	exitOnError(err)
	c.t.Cleanup(func() { _ = logFile.Close() })
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = append(command.Environ(), "GOMAXPROCS=2")
	// The kernel divides saturated CPUs equally among sessions. In a shared one, the load of the other nodes would
	// leave a tenth of a CPU for a bulk acquisition, whose requests would stay unsent for longer than releaseLimit.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return testenv.StartProcess(c.t, command)
}

func (c *cluster) getBinary(n *node) string {
	if n.isOld {
		return c.oldBinary
	}
	return c.binary
}

func (c *cluster) startAcceptor(n *node) {
	command := exec.Command(c.getBinary(n), "acceptor", "--config", c.getPath("cluster/"+n.name+".acceptor.yaml"),
		"--state-directory", c.getPath(n.name+".state"), "--keyring-file", c.getPath("cluster/keyring.yaml"))
	if c.usesFastFailover {
		command.Args = append(command.Args, "--metrics-listen", n.getMetricsAddress())
	}
	n.process = c.startProcess(n, command)
}

func (c *cluster) startAgent(n *node) {
	command := exec.Command(c.getBinary(n), "agent", "--config", n.spec.ConfigFile, "--name", n.name,
		"--listen", n.spec.Listen, "--location", n.spec.Location, "--socket", n.spec.Socket)
	if n.spec.FailoverTimeout > 0 {
		command.Args = append(command.Args, "--failover-timeout", n.spec.FailoverTimeout.String())
	}
	n.agent = c.startProcess(n, command)
}

// writeSpec returns the environment of a client process, which gets a new record file.
func (c *cluster) writeSpec(n *node) []string {
	name := fmt.Sprintf("%s.%d", n.name, readClock())
	n.spec.RecordFile, n.spec.Seed = c.getPath(name+".jsonl"), c.random.Uint64()
	data, err := json.Marshal(n.spec)
	exitOnError(err)
	exitOnError(os.WriteFile(c.getPath(name+".spec"), data, 0o600))
	return append(os.Environ(), specVariable+"="+c.getPath(name+".spec"))
}

func (c *cluster) startClient(n *node) {
	command := exec.Command(os.Args[0])
	command.Env = c.writeSpec(n)
	n.process = c.startProcess(n, command)
}

// repeatRunCommand keeps one `volease run` going until ctx ends, as a service manager would.
func (c *cluster) repeatRunCommand(ctx context.Context, n *node, environment []string, wrappers *recorder) {
	for ctx.Err() == nil {
		command := exec.CommandContext(ctx, c.binary, "run", n.spec.VolumeIDs[n.spec.Claimed[0]], "--config", n.spec.ConfigFile,
			"--name", n.name, "--listen", n.spec.Listen, "--", os.Args[0])
		command.Env, command.SysProcAttr = environment, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		wrapper := event{Kind: kindWrapper, Volume: n.spec.Claimed[0], Server: n.name, Start: readClock()}
		output, err := command.CombinedOutput()
		code := command.ProcessState.ExitCode()
		if wrapper.End = readClock(); code == exitLeaseLost {
			wrapper.Detail = reasonExpired
		}
		wrappers.record(wrapper)
		if ctx.Err() == nil && code != 0 && code != exitLeaseLost {
			c.t.Errorf("volease run: %v\n%s", err, output)
			return
		}
	}
}

func (c *cluster) repeatLookupCommand(ctx context.Context) {
	output := openRecorder(c.getPath("cli.0.jsonl"))
	for count := 0; ctx.Err() == nil; count++ {
		volume, start := count%16, readClock()
		command := exec.Command(c.binary, "lookup", c.vms[0].spec.VolumeIDs[volume], "--json", "--config", c.vms[0].spec.ConfigFile)
		text, _ := command.Output()
		var answer struct {
			Holder string
			Token  uint64
		}
		err := json.Unmarshal(text, &answer)
		if code := command.ProcessState.ExitCode(); err != nil || code != 0 && code != 3 || (code == 3) != (answer.Holder == "") {
			output.record(event{Kind: kindContract, Volume: volume, End: readClock(), Detail: fmt.Sprintf("volease lookup: exit code %d, output %q", code, text)})
		}
		output.record(event{Kind: kindLookup, Volume: volume, Server: answer.Holder, Token: answer.Token, Start: start, End: readClock()})
		time.Sleep(200 * time.Millisecond)
	}
}

// setFirewall replaces the packet filter rules of the current round.
func (c *cluster) setFirewall(rules ...string) { c.replaceFilterTable("round", rules...) }

func (c *cluster) replaceFilterTable(name string, rules ...string) {
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf("table ip %[1]s\ndelete table ip %[1]s\ntable ip %[1]s {\n", name) +
		"chain input {\ntype filter hook input priority 0;\n" + strings.Join(rules, "\n") + "\n}\n}\n")
	testenv.RunCommand(c.t, time.Minute, command)
}

func formatDropRule(from, to []*node) string {
	formatSet := func(nodes []*node) string {
		if nodes == nil {
			return "127.0.0.0/8"
		}
		var ips []string
		for _, n := range nodes {
			ips = append(ips, n.ip)
		}
		return "{" + strings.Join(ips, ",") + "}"
	}
	return fmt.Sprintf("ip saddr %s ip daddr %s drop", formatSet(from), formatSet(to))
}
