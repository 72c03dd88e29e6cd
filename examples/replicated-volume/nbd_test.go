package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testenv"
)

// startNBDServer returns the path of a socket that accepts connections.
func startNBDServer(t *testing.T, handler http.Handler) string {
	t.Helper()
	testenv.RequireProgram(t, "nbdkit")
	socket := filepath.Join(testenv.CreateShortDirectory(t), "nbd")
	result := make(chan error, 1)
	go func() { result <- runNBDServer(t.Context(), socket, handler) }()
	t.Cleanup(func() { t.Log("runNBDServer returned", <-result) })
	testenv.WaitUntil(t, testTimeout, "the NBD server listens", func() bool {
		connection, err := net.Dial("unix", socket)
		return err == nil && connection.Close() == nil
	})
	return socket
}

func TestSectorBeforeUnreadableOneIsReadable(t *testing.T) {
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	v := createTestVolume(t)
	copies := []*testenv.Process{v.startCopy(0), v.startCopy(1)}
	c := v.startConnector()
	primaryIndex := slices.Index(v.addresses[:], c.route.Load().ServiceAddress)
	copies[1-primaryIndex].Kill()
	v.sendRequest(c, http.MethodPut, "one")
	requireNoError(t, os.Truncate(filepath.Join(v.directories[primaryIndex], "data"), 512))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	url := "nbd+unix:///?socket=" + startNBDServer(t, c)
	if output, err := exec.CommandContext(ctx, qemuIO, "-f", "raw", "-c", "read 0 512", url).CombinedOutput(); err != nil {
		t.Errorf("the read of sector 0 returned %v: %s", err, output)
	}
}

// With the client's socket as its output, nbdkit could reply after the connector's exit. With the connector's
// standard error, it could block. A script in its place reports both descriptors to the client.
func TestNbdkitWritesOnlyToConnector(t *testing.T) {
	directory := t.TempDir()
	script := "#!/bin/sh\nexec readlink /proc/self/fd/1 /proc/self/fd/2\n"
	requireNoError(t, os.WriteFile(filepath.Join(directory, "nbdkit"), []byte(script), 0o700))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	connection, err := net.Dial("unix", startNBDServer(t, http.NotFoundHandler()))
	requireNoError(t, err)
	defer connection.Close()
	requireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	output, err := io.ReadAll(connection)
	requireNoError(t, err)
	var replyTarget, logTarget string
	_, err = fmt.Sscan(string(output), &replyTarget, &logTarget)
	requireNoError(t, err)
	connectorLogTarget, err := os.Readlink("/proc/self/fd/2")
	requireNoError(t, err)
	for name, target := range map[string]string{"output": replyTarget, "error": logTarget} {
		if !strings.HasPrefix(target, "pipe:") || target == connectorLogTarget {
			t.Errorf("standard %s of nbdkit is %s, expected a pipe to the connector", name, target)
		}
	}
}
