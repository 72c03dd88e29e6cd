package main

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testenv"
)

// The reads beyond the end of a truncated file fail like those of a bad block.
func TestUnreadableBlockOfSoleCopyIsReportedToTheVM(t *testing.T) {
	v := createTestVolume(t)
	copies := []*testenv.Process{v.startCopy(0), v.startCopy(1)}
	c := v.startConnector()
	primaryIndex := slices.Index(v.addresses[:], c.route.Load().ServiceAddress)
	copies[1-primaryIndex].Kill()
	v.sendRequest(c, http.MethodPut, "one")
	requireNoError(t, os.Truncate(filepath.Join(v.directories[primaryIndex], "data"), 512))
	_, err := c.callPrimary(c.route.Load(), "read", message{Offset: 512, Size: 512})
	if !errors.Is(err, errInvalidRequest) || !strings.Contains(err.Error(), "cannot read") {
		t.Errorf("the read returned %v, expected a disk error that is not repeated", err)
	}
	v.requireValue(c, "one")
}

func TestKilledConnectorRestarts(t *testing.T) {
	testenv.RequireProgram(t, "nbdkit")
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	v := createTestVolume(t)
	v.startCopy(0)
	v.startCopy(1)
	socket := filepath.Join(testenv.CreateShortDirectory(t), "nbd")
	for range 2 {
		process := testenv.StartProcess(t, v.buildCommand("connect", socket))
		testenv.WaitUntil(t, testTimeout, "a VM reads the volume", func() bool {
			return exec.CommandContext(t.Context(), qemuIO, "-f", "raw", "-c", "read 0 512", "nbd+unix:///?socket="+socket).Run() == nil
		})
		process.Kill()
	}
}
