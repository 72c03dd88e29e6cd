//go:build long

package main

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/admin"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// startReleaseCluster moves v to a cluster of the last release, whose map that release's store can read.
func (v *testVolume) startReleaseCluster() (client *volease.Client, restartAcceptors func()) {
	t, directory := v.t, testenv.CreateShortDirectory(v.t)
	binary := testenv.BuildCommit(t, testenv.MapStoreCommit)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	names, topology := []string{"a1", "a2", "a3", "a4", "a5"}, "schema: 1\ntiming: {lease_duration: 2s}\nacceptors:\n"
	for _, name := range names {
		topology += fmt.Sprintf("  - {name: %s, address: %q, location: rack-%[1]s}\n", name, testenv.FindFreeAddress(t))
	}
	requireNoError(t, os.WriteFile(getPath("topology.yaml"), []byte(topology), 0o600))
	testenv.RunCommand(t, testTimeout, exec.Command(binary, "cluster", "init", getPath("topology.yaml"), "--dir", getPath("cluster")))
	var acceptors []*testenv.Process
	restartAcceptors = func() {
		for _, acceptor := range acceptors {
			acceptor.Kill()
		}
		acceptors = nil
		for _, name := range names {
			acceptors = append(acceptors, testenv.StartProcess(t, exec.Command(binary, "acceptor", "--config", getPath("cluster/"+name+".acceptor.yaml"),
				"--state-directory", getPath(name), "--keyring-file", getPath("cluster/keyring.yaml"))))
		}
	}
	restartAcceptors()
	testenv.RunCommand(t, testTimeout, exec.Command(binary, "map", "push", "--wait", "20s", "--config", getPath("cluster/admin.yaml")))
	v.configFile = getPath("cluster/server.yaml")
	config, err := volease.LoadConfig(getPath("cluster/lookup.yaml"))
	requireNoError(t, err)
	client, err = volease.Open(config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, client.Close()) })
	v.volume, err = client.GenerateVolumeID("volume", []string{"rack-a1"})
	requireNoError(t, err)
	return client, restartAcceptors
}

// The cell has forgotten the generation, so only the migrated files can tell that copy 1 is stale.
func TestDirectoriesOfPairReleaseMigrate(t *testing.T) {
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	v := createTestVolume(t)
	client, restartAcceptors := v.startReleaseCluster()
	currentBinary := v.binary
	v.binary = testenv.BuildPackageOfCommit(t, testenv.MapStoreCommit, examplePackage)
	v.createDirectories()
	socket := filepath.Join(testenv.CreateShortDirectory(t), "nbd")
	copies := []*testenv.Process{v.startCopyWithFlags(0), v.startCopyWithFlags(1)}
	oldConnector := testenv.StartProcess(t, v.buildCommand("connect", socket))
	testenv.WaitUntil(t, testTimeout, "both copies are current, and the connector listens", func() bool {
		_, err := os.Stat(socket)
		return err == nil && strings.Contains(copies[0].GetOutput()+copies[1].GetOutput(), "is resynchronized")
	})
	runWrite := func(command string) {
		testenv.RunCommand(t, testTimeout, exec.Command(qemuIO, "-f", "raw", "-c", command, "nbd+unix:///?socket="+socket))
	}
	runWrite("write -P 97 0 1M")
	stopProcess(t, copies[1])
	runWrite("write -P 98 0 512")
	stopProcess(t, copies[0])
	stopProcess(t, oldConnector)
	restartAcceptors()

	v.binary = currentBinary
	v.startCopyWithFlags(1).WaitForOutput("did not confirm", testTimeout)
	current := v.startCopyWithFlags(0)
	c := attachClient(t, admin.Volume{Leases: client, Transport: rpc.NewClient(netip.Addr{}), ID: v.volume})
	expected := strings.Repeat("b", 512) + strings.Repeat("a", volumeSize-512)
	c.requireValue(expected, 0)
	v.waitForEqualCopies(c)
	stopProcess(t, current)
	c.requireValue(expected, 0)
}
