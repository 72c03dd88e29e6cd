//go:build long

package replicas

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	acceptorCount = 5
	timeout       = time.Minute
	// maxPromptDelay is the largest delay that the promises about time allow for.
	maxPromptDelay = 50 * time.Millisecond
)

// node is one process with an address of its own.
type node struct {
	name, ip  string
	arguments []string
	process   *testenv.Process
}

// deployment is a cell, the copies of a volume and its connector, in the test's network namespace.
type deployment struct {
	t                 *testing.T
	directory, binary string
	voleaseBinary     string
	random            *rand.Rand
	client            *volease.Client
	volume            volease.VolumeID
	acceptors, copies []*node
	// spares are the servers without a copy.
	spares            []*node
	load              *workload
	connectorCount    int
	hasSeenSuspension bool
}

func startDeployment(t *testing.T, binary string) *deployment {
	t.Helper()
	d := &deployment{t: t, directory: testenv.CreateShortDirectory(t), binary: binary, random: rand.New(rand.NewPCG(*seed, 0))}
	d.runCommand("ip", "link", "set", "lo", "up")
	d.startCell()
	t.Cleanup(d.logOutputOnFailure)
	return d
}

// startPair runs two copies with the command serve, and the workload.
func (d *deployment) startPair() {
	d.createPair()
	d.load = startWorkload(d.t, d.startConnector())
}

func (d *deployment) createPair() {
	for index := range 2 {
		n := &node{name: fmt.Sprint("copy-", index), ip: fmt.Sprint("127.0.2.", 1+index)}
		n.arguments = d.formatCommand("serve", d.getPath(n.name), "--name", n.name, "--listen", n.ip+":8000",
			"--peer", fmt.Sprintf("127.0.2.%d:8000", 2-index), "--peer-timeout", min(time.Second, *leaseDuration/2).String())
		d.runCommand(d.formatCommand("create", d.getPath(n.name), "--size-mib", fmt.Sprint(volumeSize>>20))...)
		d.copies = append(d.copies, n)
	}
	d.startNodes(d.copies...)
}

// mountCopiesInMemory keeps the syncs of a shared disk out of a bound on time. It affects only the test's mount namespace.
func (d *deployment) mountCopiesInMemory() {
	for _, path := range []string{d.getPath("copy-0"), d.getPath("copy-1")} {
		d.requireNoError(os.Mkdir(path, 0o700))
		d.requireNoError(syscall.Mount("tmpfs", path, "tmpfs", 0, ""))
		d.t.Cleanup(func() { d.requireNoError(syscall.Unmount(path, syscall.MNT_DETACH)) })
	}
}

// startConnector returns the path of the NBD socket.
func (d *deployment) startConnector() string {
	d.connectorCount++
	socket := d.getPath(fmt.Sprintf("nbd-%d.sock", d.connectorCount))
	d.startNodes(&node{name: "connector", arguments: d.formatCommand("connect", socket, "--config", d.getPath("cluster/lookup.yaml"))})
	testenv.WaitUntil(d.t, timeout, "the NBD server listens", func() bool {
		connection, err := net.Dial("unix", socket)
		return err == nil && connection.Close() == nil
	})
	return socket
}

func (d *deployment) startCell() {
	d.voleaseBinary = testenv.BuildBinary(d.t, "cmd/volease")
	topology := fmt.Sprintf("schema: 1\ntiming: {lease_duration: %s}\nacceptors:\n", *leaseDuration)
	for index := range acceptorCount {
		n := &node{name: fmt.Sprint("a", index), ip: fmt.Sprint("127.0.1.", 1+index)}
		n.arguments = []string{
			d.voleaseBinary, "acceptor", "--config", d.getPath("cluster/" + n.name + ".acceptor.yaml"),
			"--state-directory", d.getPath(n.name), "--keyring-file", d.getPath("cluster/keyring.yaml"),
		}
		topology += fmt.Sprintf("  - {name: %s, address: \"%s:7400\", location: r%d}\n", n.name, n.ip, index)
		d.acceptors = append(d.acceptors, n)
	}
	d.requireNoError(os.WriteFile(d.getPath("topology.yaml"), []byte(topology), 0o600))
	d.runCommand(d.voleaseBinary, "cluster", "init", d.getPath("topology.yaml"), "--dir", d.getPath("cluster"))
	d.startNodes(d.acceptors...)
	d.runCommand(d.voleaseBinary, "cluster", "start", "--config", d.getPath("cluster/admin.yaml"))
	config, err := volease.LoadConfig(d.getPath("cluster/lookup.yaml"))
	d.requireNoError(err)
	d.client, err = volease.Open(config)
	d.requireNoError(err)
	d.t.Cleanup(func() { d.requireNoError(d.client.Close()) })
	d.volume, err = d.client.GenerateVolumeID("volume", []string{"r0"})
	d.requireNoError(err)
}

func (d *deployment) requireNoError(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *deployment) getPath(name string) string { return filepath.Join(d.directory, name) }

func (d *deployment) formatCommand(arguments ...string) []string {
	return append([]string{d.binary, "--config", d.getPath("cluster/server.yaml"), "--volume", d.volume.String()}, arguments...)
}

func (d *deployment) runCommand(arguments ...string) {
	d.t.Helper()
	testenv.RunCommand(d.t, timeout, exec.Command(arguments[0], arguments[1:]...))
}

func (d *deployment) startNodes(nodes ...*node) {
	for _, n := range nodes {
		logFile, err := os.OpenFile(d.getPath(n.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		d.requireNoError(err)
		command := exec.Command(n.arguments[0], n.arguments[1:]...)
		command.Env = append(command.Environ(), "GOMAXPROCS=2", "TMPDIR="+d.directory)
		command.Stdout = logFile
		command.Stderr = logFile
		n.process = testenv.StartProcess(d.t, command)
		d.requireNoError(logFile.Close())
	}
}

func (d *deployment) logOutputOnFailure() {
	for _, name := range []string{"copy-0", "copy-1", "copy-2", "copy-3", "connector"} {
		if output := d.readFile(name + ".log"); d.t.Failed() {
			d.t.Logf("output of %s:\n%s", name, output[max(0, len(output)-3000):])
		}
	}
}

// readFile returns nil if the file does not exist.
func (d *deployment) readFile(name string) []byte {
	data, err := os.ReadFile(d.getPath(name))
	if !os.IsNotExist(err) {
		d.requireNoError(err)
	}
	return data
}

func (d *deployment) hasEqualFiles(name string) bool {
	return bytes.Equal(d.readFile("copy-0/"+name), d.readFile("copy-1/"+name))
}

// waitUntilHealthy waits until writes reach all copies, and returns two of them by role. They are the same if there is only one.
func (d *deployment) waitUntilHealthy() (primary, secondary *node) {
	d.t.Helper()
	d.load.waitForWrites()
	if _, err := d.load.getProgress(); err != nil {
		return d.copies[0], d.copies[0]
	}
	return d.waitForCopies()
}

func (d *deployment) waitForCopies() (primary, secondary *node) {
	d.t.Helper()
	d.runCommand(d.formatCommand("wait")...)
	var index int
	testenv.WaitUntil(d.t, timeout, "the volume has a primary", func() bool {
		holder, _ := d.client.Lookup(d.t.Context(), d.volume) // An error leaves Server empty.
		index = slices.IndexFunc(d.copies, func(n *node) bool { return n.name == holder.Server })
		return index >= 0
	})
	return d.copies[index], d.copies[(index+1)%len(d.copies)]
}
