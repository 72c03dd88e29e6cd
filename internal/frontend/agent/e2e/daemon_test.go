//nolint:thelper // Functions that take a cluster or a daemon are subtests, not helpers.
package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const exitTerminated = 128 + int(syscall.SIGTERM)

// daemon is an acceptor, an agent or a wrapper that has not been started.
type daemon struct {
	command   *exec.Cmd
	isServing func() bool
	// exitCode is the expected result of SIGTERM.
	exitCode int
}

func TestDaemons(t *testing.T) {
	tests := map[string]func(*testing.T, *cluster){
		"standby with SIGHUP":         testStandbyIgnoresHangup,
		"lost lease with blocked log": testWrapperExitsWithBlockedLog,
	}
	for role, buildDaemon := range map[string]func(*testing.T, *cluster) daemon{"acceptor": buildAcceptor, "agent": buildAgent, "wrapper": buildWrapper} {
		for fault, test := range map[string]func(*testing.T, *cluster, daemon){
			"closed log and SIGHUP":    testClosedLogAndHangup,
			"blocked log":              testBlockedLog,
			"blocked keyring":          testBlockedKeyring,
			"blocked keyring at start": testBlockedKeyringAtStart,
		} {
			tests[role+" with "+fault] = func(t *testing.T, c *cluster) { test(t, c, buildDaemon(t, c)) }
		}
	}
	runSubtests(t, tests)
}

func canConnect(network, address string) bool {
	connection, err := net.Dial(network, address)
	return err == nil && connection.Close() == nil
}

func buildMonitoredDaemon(t *testing.T, c *cluster, arguments ...string) daemon {
	address := testenv.FindFreeAddress(t).String()
	command := exec.Command(c.binary, append(arguments, "-c", c.configFile, "--name", "extra", "--metrics-listen", address)...)
	return daemon{command: command, isServing: func() bool { return canConnect("tcp", address) }}
}

func buildAcceptor(t *testing.T, c *cluster) daemon {
	return buildMonitoredDaemon(t, c, "acceptor", "--listen", testenv.FindFreeAddress(t).String(), "--state-directory", t.TempDir(), "--map-file=", "--acceptors=")
}

func buildAgent(t *testing.T, c *cluster) daemon {
	return buildMonitoredDaemon(t, c, "agent", "--socket", filepath.Join(testenv.CreateShortDirectory(t), "agent.sock"))
}

func buildWrapper(t *testing.T, c *cluster) daemon {
	marker := filepath.Join(t.TempDir(), "started")
	command := exec.Command(c.binary, "run", c.createVolume(t), "-c", c.configFile, "--", "sh", "-c", `trap '' HUP; : >"$0"; exec sleep 60`, marker)
	return daemon{command: command, exitCode: exitTerminated, isServing: func() bool { return unix.Access(marker, unix.F_OK) == nil }}
}

func (d daemon) startProcess(t *testing.T) *testenv.Process {
	process := testenv.StartProcess(t, d.command)
	testenv.WaitUntil(t, testTimeout, "the daemon serves", d.isServing)
	return process
}

func (d daemon) expectCleanStop(t *testing.T, process *testenv.Process) {
	process.Signal(syscall.SIGTERM)
	expectExitCode(t, process, d.exitCode)
}

// createFullPipe returns a pipe on which every write blocks.
func createFullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, reader.Close())
		requireNoError(t, writer.Close())
	})
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	requireNoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	requireNoError(t, err)
	return writer
}

func testClosedLogAndHangup(t *testing.T, _ *cluster, d daemon) {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer writer.Close()
	requireNoError(t, reader.Close())
	d.command.Stderr = writer
	process := d.startProcess(t)
	process.Signal(syscall.SIGHUP)
	d.expectCleanStop(t, process)
}

func testBlockedLog(t *testing.T, _ *cluster, d daemon) {
	d.command.Stderr = createFullPipe(t)
	d.expectCleanStop(t, d.startProcess(t))
}

func testWrapperExitsWithBlockedLog(t *testing.T, c *cluster) {
	d := buildWrapper(t, c)
	d.command.Stderr = createFullPipe(t)
	process := d.startProcess(t)
	cutNetwork(t, process)
	expectExitCode(t, process, exitLeaseLost)
}

// copyKeyring gives the daemon a keyring file of its own, and opens it.
func (d daemon) copyKeyring(t *testing.T, c *cluster) *os.File {
	content, err := os.ReadFile(filepath.Join(c.directory, "keyring.yaml"))
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "keyring.yaml")
	requireNoError(t, os.WriteFile(path, content, 0o600))
	d.command.Env = append(os.Environ(), "VOLEASE_KEYRING_FILE="+path)
	file, err := os.Open(path)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, file.Close()) })
	return file
}

// blockOpens takes a file lease, which blocks each open(2) for fs.lease-break-time, by default 45 s.
func blockOpens(t *testing.T, file *os.File) {
	testenv.WaitUntil(t, testTimeout, "F_SETLEASE succeeds", func() bool {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return err == nil
	})
}

func testBlockedKeyring(t *testing.T, c *cluster, d daemon) {
	file := d.copyKeyring(t, c)
	process := d.startProcess(t)
	blockOpens(t, file)
	process.WaitForOutput("keyring.yaml has blocked", testTimeout)
	d.expectCleanStop(t, process)
}

func testBlockedKeyringAtStart(t *testing.T, c *cluster, d daemon) {
	file := d.copyKeyring(t, c)
	blockOpens(t, file)
	process := testenv.StartProcess(t, d.command)
	testenv.WaitUntil(t, testTimeout, "the daemon opens the keyring", func() bool {
		leaseType, err := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
		return err == nil && leaseType != unix.F_WRLCK
	})
	process.Signal(syscall.SIGTERM)
	expectExitCode(t, process, exitTerminated)
}

func testStandbyIgnoresHangup(t *testing.T, c *cluster) {
	volume := c.createVolume(t)
	holder := c.startStandby(t, "holder", volume)()
	standby := c.startWrapper(t, "standby", volume, "--", "sh", "-c", "exit 42")
	standby.WaitForOutput("waiting for the lease", testTimeout)
	standby.Signal(syscall.SIGHUP)
	holder.lease.Abandon()
	expectExitCode(t, standby, 42)
}
