package generations

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	leaseDuration  = 3 * time.Second
	renewInterval  = 500 * time.Millisecond
	commandTimeout = 2 * time.Minute
	// takeoverTimeout is the bound of P4.
	takeoverTimeout = leaseDuration + 5*time.Second
)

// node is an element of processes.json.
type node struct {
	Name, Role string
	PID        int
	Argv       []string
}

// cluster is a running `volease dev`. Its commands use the current build.
type cluster struct {
	t         *testing.T
	directory string
	dev       *testenv.Process
	topology  placement.Topology
	acceptors []node
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, binary string, acceptorCount int) *cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("the test takes too long for -short")
	}
	t.Parallel()
	c := &cluster{t: t, directory: t.TempDir()}
	c.dev = testenv.StartProcess(t, exec.Command(binary, "dev", "--dir", c.directory, "--acceptor-count", strconv.Itoa(acceptorCount),
		"--lease-duration", leaseDuration.String(), "--renew-interval", renewInterval.String()))
	c.dev.WaitForOutput("ready:", commandTimeout)
	processes, err := os.ReadFile(c.getPath("processes.json"))
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(processes, &c.acceptors))
	c.acceptors = slices.DeleteFunc(c.acceptors, func(n node) bool { return n.Role != "acceptor" })
	c.topology, err = placement.LoadTopology(c.getPath("topology.yaml"))
	requireNoError(t, err)
	c.runVolease("status", "--wait", "1m")
	return c
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

// runVolease requires exit code 0, and returns the output.
func (c *cluster) runVolease(arguments ...string) string {
	c.t.Helper()
	arguments = append(arguments, "--config", c.getPath("admin.yaml"))
	return testenv.RunCommand(c.t, commandTimeout, exec.Command(testenv.BuildBinary(c.t, "cmd/volease"), arguments...))
}

// restartInTurn kills each of acceptors once ok-to-stop approves, and restarts it with the current build.
func (c *cluster) restartInTurn(acceptors ...node) {
	c.t.Helper()
	for _, acceptor := range acceptors {
		c.t.Log(c.runVolease("ok-to-stop", "--wait", "1m", acceptor.Name))
		requireNoError(c.t, syscall.Kill(acceptor.PID, syscall.SIGKILL))
		c.dev.WaitForOutput(fmt.Sprintf("%s (pid %d) ended", acceptor.Name, acceptor.PID), commandTimeout)
		testenv.StartProcess(c.t, exec.Command(testenv.BuildBinary(c.t, "cmd/volease"), acceptor.Argv[1:]...))
	}
	c.runVolease("status", "--wait", "1m")
}

func (c *cluster) applyAcceptors(acceptors []placement.Acceptor) {
	c.t.Helper()
	topology := c.topology
	topology.Acceptors = acceptors
	data, err := topology.Encode()
	requireNoError(c.t, err)
	requireNoError(c.t, os.WriteFile(c.getPath("next.yaml"), data, 0o600))
	c.runVolease("map", "apply", c.getPath("next.yaml"))
}

func (c *cluster) openClient(configFile, name string, harness *volease.Harness) *volease.Client {
	c.t.Helper()
	config, err := volease.LoadConfig(c.getPath(configFile))
	requireNoError(c.t, err)
	config.Name, config.Harness = name, harness
	client, err := volease.Open(config)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() }) // The test may have closed it.
	return client
}
