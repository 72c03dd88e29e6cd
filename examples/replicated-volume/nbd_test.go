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
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/connector"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// startNBDServer returns the path of a socket that accepts connections.
func startNBDServer(t *testing.T, handler http.Handler) string {
	t.Helper()
	testenv.RequireProgram(t, "nbdkit")
	socket := filepath.Join(testenv.CreateShortDirectory(t), "nbd")
	result := make(chan error, 1)
	go func() { result <- connector.RunNBDServer(t.Context(), socket, handler) }()
	t.Cleanup(func() { t.Log("RunNBDServer returned", <-result) })
	testenv.WaitUntil(t, testTimeout, "the NBD server listens", func() bool {
		connection, err := net.Dial("unix", socket)
		return err == nil && connection.Close() == nil
	})
	return socket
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

func TestExportOffersFlushAndFUA(t *testing.T) {
	qemuNBD, qemuIO := testenv.RequireProgram(t, "qemu-nbd"), testenv.RequireProgram(t, "qemu-io")
	c, _, _, _ := createTestVolume(t).startCopies()
	socket := startNBDServer(t, c)
	if output := testenv.RunCommand(t, testTimeout, exec.Command(qemuNBD, "--list", "--socket", socket)); !strings.Contains(output, "flush fua") {
		t.Errorf("the export's flags lack flush and fua:\n%s", output)
	}
	testenv.RunCommand(t, testTimeout, exec.Command(qemuIO, "-f", "raw", "-c", "write -f -P 97 0 512", "-c", "flush", "nbd+unix:///?socket="+socket))
	c.requireValue("aaa", 0)
}

// killVMDuringWrite kills a VM whose write has reached the connector old. The result lets old go on with that write,
// whose context has not ended, as after a pause, and waits until old has given it up.
func killVMDuringWrite(t *testing.T, old *testClient) (resumeWrite func()) {
	t.Helper()
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	var hasStarted, hasEnded atomic.Bool
	resumed := make(chan struct{})
	nbdSocket := startNBDServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			request.Body = io.NopCloser(strings.NewReader("old"))
			hasStarted.Store(true)
			defer hasEnded.Store(true)
			<-resumed
		}
		old.ServeHTTP(writer, request.WithContext(context.WithoutCancel(request.Context())))
	}))
	vm := testenv.StartProcess(t, exec.Command(qemuIO, "-f", "raw", "-c", "write 0 512", "nbd+unix:///?socket="+nbdSocket))
	testenv.WaitUntil(t, testTimeout, "the write has started", hasStarted.Load)
	vm.Kill()
	return func() {
		close(resumed)
		testenv.WaitUntil(t, testTimeout, "the connector has given up the write", hasEnded.Load)
	}
}

func TestWriteOfDeadVMIsNotSentBeforeItsCancellation(t *testing.T) {
	v := createTestVolume(t)
	old, _, _, _ := v.startCopies()
	resumeWrite := killVMDuringWrite(t, old)
	successor := v.startConnector()
	successor.writeValue("new", 0)
	resumeWrite()
	successor.requireValue("new", 0)
}

// The volume has no running copy from the moment that the write arrives at the connector.
func TestWriteOfDeadVMIsNotRepeated(t *testing.T) {
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	v := createTestVolume(t)
	old, _, primary, secondary := v.startCopies()
	var hasStarted, hasEnded atomic.Bool
	nbdSocket := startNBDServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			primary.Kill()
			secondary.Kill()
			hasStarted.Store(true)
			defer hasEnded.Store(true)
		}
		old.ServeHTTP(writer, request)
	}))
	vm := testenv.StartProcess(t, exec.Command(qemuIO, "-f", "raw", "-c", "write -P 2 0 512", "nbd+unix:///?socket="+nbdSocket))
	testenv.WaitUntil(t, testTimeout, "the write has started", hasStarted.Load)
	vm.Kill()
	testenv.WaitUntil(t, testTimeout, "the connector has given up the write", hasEnded.Load)
	c, _, _, _ := v.startCopies()
	c.requireValue("\x00\x00\x00", 0)
}
