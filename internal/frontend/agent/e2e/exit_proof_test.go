package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestExitProof(t *testing.T) {
	t.Parallel()
	startCluster(t, defaultLeaseDuration).runInParallel(t, map[string]func(*testing.T, *cluster){
		"forked child":                  testForkedChildDelaysRelease,
		"owner file in PID namespaces":  testOwnerFileAcrossPIDNamespaces,
		"agent in PID namespaces":       testAgentAcrossPIDNamespaces,
		"request that follows the exit": testAgentIgnoresAcquireOfExitedClient,
	})
}

// startChildren starts one child that calls execve and one that does not, and prints the PID of the latter.
func startChildren(t *testing.T) {
	t.Helper()
	requireNoError(t, exec.Command("sleep", "120").Start())
	timeout := syscall.NsecToTimespec(testTimeout.Nanoseconds())
	pid, _, errno := syscall.RawSyscall(syscall.SYS_CLONE, uintptr(syscall.SIGCHLD), 0, 0)
	if errno != 0 {
		t.Fatal("clone:", errno)
	}
	if pid == 0 { // The child has none of the runtime's threads, so it makes only raw system calls.
		_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
		_, _, _ = syscall.RawSyscall(syscall.SYS_EXIT_GROUP, 0, 0, 0)
	}
	fmt.Println("forked", pid)
}

func testForkedChildDelaysRelease(t *testing.T, c *cluster) {
	t.Helper()
	requireTimedPromise(t, func() func() error {
		f := c.newExitFixture(t, 1)
		f.startServers(t, newDaemonCommand(f.volumes, "forking", f.configFile, f.path))
		var childPID int
		_, err := fmt.Sscanf(f.daemon.GetOutput(), "forked %d", &childPID)
		requireNoError(t, err)

		f.daemon.Signal(syscall.SIGKILL)
		<-f.daemon.Exited()
		expectOwnerRunning(t, f.newReleaseCommand(f.path), f.newSoleWriterCommand(t, "restart"))
		f.expectNoTakeover(t)
		return func() error {
			return f.checkRelease(t, func() { killOrphan(t, childPID) }, f.newReleaseCommand(f.path))
		}
	})
}

// killOrphan returns when the process has exited.
func killOrphan(t *testing.T, pid int) {
	t.Helper()
	pidfd, err := unix.PidfdOpen(pid, 0)
	requireNoError(t, err)
	defer os.NewFile(uintptr(pidfd), "pidfd").Close()
	requireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
	testenv.WaitUntil(t, testTimeout, "the child has exited", func() bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0)
		return readyCount == 1
	})
}

// checkRelease calls killOwner and runs releaseCommand. It returns an error unless the standby wins within minExpiryDelay.
func (f *exitFixture) checkRelease(t *testing.T, killOwner func(), releaseCommand *exec.Cmd) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), minExpiryDelay)
	defer cancel()
	killOwner()
	defer expectExitCode(t, testenv.StartProcess(t, releaseCommand), 0)
	return receiveGrants(ctx, t, f.leases, len(f.volumes))
}

// addPIDNamespace makes command process 1 of a new PID namespace.
func addPIDNamespace(command *exec.Cmd) *exec.Cmd {
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getuid(), HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getgid(), HostID: os.Getgid(), Size: 1}},
	}
	return command
}

func requirePIDNamespaces(t *testing.T) {
	t.Helper()
	err := addPIDNamespace(exec.Command("true")).Run()
	if err != nil {
		testenv.SkipUnlessCI(t, "cannot create a PID namespace: %v", err)
	}
}

// All processes have PID 1, and none can see another.
func testOwnerFileAcrossPIDNamespaces(t *testing.T, c *cluster) {
	t.Helper()
	requirePIDNamespaces(t)
	requireTimedPromise(t, func() func() error {
		f := c.newExitFixture(t, 1)
		f.startServers(t, addPIDNamespace(f.newSoleWriterCommand(t, "command")))
		expectOwnerRunning(t, addPIDNamespace(f.newReleaseCommand(f.path)), addPIDNamespace(f.newSoleWriterCommand(t, "restart")))
		f.expectNoTakeover(t)
		return func() error { return f.checkRelease(t, f.daemon.Kill, addPIDNamespace(f.newReleaseCommand(f.path))) }
	})
}

// The agent sees PID 0 for both daemons.
func testAgentAcrossPIDNamespaces(t *testing.T, c *cluster) {
	t.Helper()
	requirePIDNamespaces(t)
	socket := filepath.Join(testenv.CreateShortDirectory(t), "agent.sock")
	agentCommand := exec.Command(c.binary, "agent", "--config", c.configFile, "--name", "daemon", "--socket", socket)
	testenv.StartProcess(t, addPIDNamespace(agentCommand)).WaitForOutput("agent is listening", testTimeout)
	killed := c.newExitFixture(t, 1)
	running := c.newExitFixture(t, 1)
	for _, f := range []*exitFixture{killed, running} {
		f.startServers(t, addPIDNamespace(newDaemonCommand(f.volumes, "agent", socket, `{"soleWriter": true}`)))
	}
	_, err := killed.measureFailover(t, "agent")
	requireNoError(t, err)
	running.expectNoTakeover(t)
}

// sendAcquire does not wait for the response. A child keeps the connection open, so that its end cancels nothing.
func sendAcquire(t *testing.T, socket, requestJSON string) {
	t.Helper()
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	requireNoError(t, err)
	request, err := http.NewRequest(http.MethodPost, "http://localhost"+voleasev1.AgentServiceAcquireProcedure, strings.NewReader(requestJSON))
	requireNoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Close = true
	requireNoError(t, request.Write(connection))
	child := exec.Command("cat")
	child.Stdin, err = connection.File()
	requireNoError(t, err)
	child.Stdout = os.Stdout
	requireNoError(t, child.Start())
}

// The request waits in the socket of a paused agent until its sender has exited.
func testAgentIgnoresAcquireOfExitedClient(t *testing.T, c *cluster) {
	t.Helper()
	a := c.startAgent(t, "daemon")
	a.Pause()
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	sender := newDaemonCommand(nil, "exiting", a.socket, fmt.Sprintf(`{"soleWriter": true, "volumeIds": [%q]}`, c.createVolume(t)))
	sender.Stdout = writer
	testenv.RunCommand(t, testTimeout, sender)
	requireNoError(t, writer.Close())
	a.Signal(syscall.SIGCONT)
	response, err := io.ReadAll(reader)
	requireNoError(t, err)
	// Before Linux 6.16, SO_PEERPIDFD fails for a process that has been reaped.
	if !regexp.MustCompile("STATE_ENDED|failed_precondition").Match(response) {
		t.Errorf("the response is %q, expected a refusal", response)
	}
}
