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
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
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
	disk, secondary := v.startCopiesWithFaultyPrimary()
	c := v.startConnector()
	secondary.Kill()
	v.sendRequest(c, http.MethodPut, "one")
	requireNoError(t, disk.markUnreadable(512, 1<<20))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	url := "nbd+unix:///?socket=" + startNBDServer(t, c)
	if output, err := exec.CommandContext(ctx, qemuIO, "-f", "raw", "-c", "read 0 512", url).CombinedOutput(); err != nil {
		t.Errorf("the read of sector 0 returned %v: %s", err, output)
	}
}

// The client waits in the handshake, as it would for a reply that has died with the connector.
func TestNbdkitEndsOnlyWithConnector(t *testing.T) {
	testenv.RequireProgram(t, "nbdkit")
	v := createTestVolume(t)
	socket := filepath.Join(testenv.CreateShortDirectory(t), "nbd")
	connector := testenv.StartProcess(t, v.buildCommand("connect", socket))
	var connection net.Conn
	testenv.WaitUntil(t, testTimeout, "the connector listens", func() bool {
		var err error
		connection, err = net.Dial("unix", socket)
		return err == nil
	})
	defer connection.Close()
	requireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err := io.ReadFull(connection, make([]byte, len("NBDMAGIC")))
	requireNoError(t, err)
	children := testenv.RunCommand(t, testTimeout, exec.Command("sh", "-c", fmt.Sprintf("cat /proc/%d/task/*/children 2>/dev/null; true", connector.PID())))
	statusPath := filepath.Join("/proc", strings.TrimSpace(children), "status")
	status, err := os.ReadFile(statusPath)
	requireNoError(t, err)
	if expected := "SigBlk:\t0000000000004007"; !strings.Contains(string(status), expected) {
		t.Errorf("the status of nbdkit lacks %q:\n%s", expected, status)
	}
	requireNoError(t, syscall.Kill(connector.PID(), syscall.SIGKILL)) // Process.Kill would kill nbdkit too.
	if _, err := io.ReadAll(connection); err != nil {
		t.Errorf("after the connector's exit the client got %v, expected the end of the connection", err)
	}
	testenv.WaitUntil(t, testTimeout, "nbdkit has exited", func() bool {
		status, err := os.ReadFile(statusPath)
		return err != nil || strings.Contains(string(status), "(zombie)")
	})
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
