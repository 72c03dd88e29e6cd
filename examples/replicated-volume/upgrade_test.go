//go:build long

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// pairReleaseCommit is the release whose directories have neither copy IDs nor checksums.
const pairReleaseCommit = "4ef5e91d62320319806c1d53ba3e1ad90ecbe197"

// The cell has forgotten the generation, so only the migrated files can tell that copy 1 is stale.
func TestDirectoriesOfPairReleaseMigrate(t *testing.T) {
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	v := createTestVolume(t)
	currentBinary := v.binary
	v.binary = testenv.BuildPackageOfCommit(t, pairReleaseCommit, examplePackage)
	v.createDirectories()
	socket := filepath.Join(testenv.CreateShortDirectory(t), "nbd")
	copies := []*testenv.Process{v.startCopy(0), v.startCopy(1)}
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
	for index := range v.cluster.AcceptorCount() {
		v.cluster.StopAcceptor(index)
	}
	for index := range v.cluster.AcceptorCount() {
		v.cluster.StartAcceptor(index)
	}

	v.binary = currentBinary
	v.startCopy(1).WaitForOutput("did not confirm", testTimeout)
	current := v.startCopy(0)
	c := v.startConnector()
	expected := strings.Repeat("b", 512) + strings.Repeat("a", volumeSize-512)
	c.requireValue(expected, 0)
	v.waitForEqualCopies(c)
	stopProcess(t, current)
	c.requireValue(expected, 0)
}
