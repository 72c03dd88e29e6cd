//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// wrapperFault injects a fault, and checks the wrapper's exit after the takeover.
type wrapperFault struct {
	name   string
	inject func(t testing.TB, wrapper *testenv.Process)
	finish func(t testing.TB, wrapper *testenv.Process)
}

var wrapperFaults = []wrapperFault{
	{
		"killed",
		func(t testing.TB, wrapper *testenv.Process) { signalProcessGroup(t, wrapper, syscall.SIGKILL) },
		func(t testing.TB, wrapper *testenv.Process) { expectExitCode(t, wrapper, -1) },
	},
	{
		"stopped",
		func(t testing.TB, wrapper *testenv.Process) { signalProcessGroup(t, wrapper, syscall.SIGSTOP) },
		func(t testing.TB, wrapper *testenv.Process) {
			signalProcessGroup(t, wrapper, syscall.SIGCONT)
			expectExitCode(t, wrapper, exitLeaseLost)
		},
	},
	{
		"cut off",
		cutNetwork,
		func(t testing.TB, wrapper *testenv.Process) { expectExitCode(t, wrapper, exitLeaseLost) },
	},
}

func TestRun(t *testing.T) {
	tests := map[string]func(*testing.T, *cluster){
		"environment and exit code":  testEnvironmentAndExitCode,
		"no command is started":      testCommandIsNotStarted,
		"name defaults to host name": testNameDefaultsToHostName,
		"qemu-nbd":                   testQemuFailover,
	}
	terminated := wrapperFault{
		"terminated",
		func(_ testing.TB, wrapper *testenv.Process) { wrapper.Signal(syscall.SIGTERM) },
		func(t testing.TB, wrapper *testenv.Process) { expectExitCode(t, wrapper, 128+int(syscall.SIGTERM)) },
	}
	for _, fault := range append(slices.Clone(wrapperFaults), terminated) {
		tests["grandchild of a "+fault.name+" wrapper"] = func(t *testing.T, c *cluster) { testGrandchild(t, c, fault) }
	}
	runSubtests(t, tests)
}

func (c *cluster) startWrapper(t testing.TB, name, volume string, arguments ...string) *testenv.Process {
	t.Helper()
	return testenv.StartProcess(t, exec.Command(c.binary, append([]string{"run", volume, "-c", c.configFile, "--name", name}, arguments...)...))
}

func testNameDefaultsToHostName(t *testing.T, c *cluster) {
	hostName, err := os.Hostname()
	if err != nil {
		t.Fatal(err)
	}
	volume := c.createVolume(t)
	wrapper := testenv.StartProcess(t, exec.Command(c.binary, "run", volume, "-c", c.configFile, "--", c.binary, "lookup", volume, "-c", c.configFile))
	expectExitCode(t, wrapper, 0)
	expectSubstrings(t, wrapper.GetOutput(), hostName)
}

func testEnvironmentAndExitCode(t *testing.T, c *cluster) {
	volume := c.createVolume(t)
	wrapper := c.startWrapper(t, "a", volume, "--min-token", "500", "--",
		"sh", "-c", `echo "$VOLEASE_VOLUME $0"; test "$VOLEASE_TOKEN" -gt 500 && exit 42`, "$HOME; *")
	expectExitCode(t, wrapper, 42)
	expectSubstrings(t, wrapper.GetOutput(), volume+" $HOME; *\n")
	// The wrapper released the lease.
	expectExitCode(t, c.startWrapper(t, "b", volume, "--try", "--", "true"), 0)
}

func testCommandIsNotStarted(t *testing.T, c *cluster) {
	volume, marker := c.createVolume(t), filepath.Join(t.TempDir(), "started")
	c.startStandby(t, "holder", volume)()
	expectExitCode(t, c.startWrapper(t, "a", volume, "--try", "--", "touch", marker), 3)
	expectExitCode(t, c.startWrapper(t, "a", "vol-0a1b2c", "--", "touch", marker), 2)
	expectExitCode(t, c.startWrapper(t, "a", volume, "touch", marker), 2)
	expectExitCode(t, c.startWrapper(t, "a", volume, "--", "touch "+marker), 2)
	standby := c.startWrapper(t, "holder", volume, "--", "touch", marker)
	standby.WaitForOutput("waiting for the lease", testTimeout)
	standby.Signal(syscall.SIGTERM)
	expectExitCode(t, standby, 128+int(syscall.SIGTERM))
	if _, err := os.Stat(marker); err == nil {
		t.Error("the command ran without the lease")
	}
}

// The grandchild is orphaned, has its own session, ignores SIGTERM and holds a file lock.
// The lock is free only if the grandchild and its children are gone.
func testGrandchild(t *testing.T, c *cluster, fault wrapperFault) {
	volume, path := c.createVolume(t), filepath.Join(t.TempDir(), "lock")
	lock, err := os.Create(path)
	requireNoError(t, err)
	defer lock.Close()
	isLocked := func() bool { return syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil }
	const script = `(trap '' TERM; setsid flock "$0" sh -c 'sleep 1; echo locked; sleep 60' &); sleep 60`
	wrapper := c.startWrapper(t, "a", volume, "--stop-timeout", "4s", "--", "sh", "-c", script, path)
	c.waitForHolder(t, volume, "a")
	waitForGrant := c.startStandby(t, "b", volume)
	wrapper.WaitForOutput("locked\n", testTimeout)
	if !isLocked() {
		t.Fatal("the grandchild does not hold the lock")
	}
	fault.inject(t, wrapper)
	waitForGrant()
	if isLocked() {
		t.Error("the grandchild was running when the standby won")
	}
	fault.finish(t, wrapper)
}

// nbdServer is "volease run -- qemu-nbd", with a client that writes to it continuously.
type nbdServer struct {
	*testenv.Process
	socket string
	mutex  sync.Mutex
	writes []nbdWrite
}

// nbdWrite is an acknowledged write. It took effect between start and end.
type nbdWrite struct {
	block      int
	start, end time.Time
}

const (
	nbdBlockSize       = 512
	nbdBlocksPerServer = 4096
)

func formatBlockCommand(verb string, block int) string {
	return fmt.Sprintf("%s -q -P %d %d %d", verb, 1+block%255, block*nbdBlockSize, nbdBlockSize)
}

func (s *nbdServer) getURL() string { return "nbd+unix:///?socket=" + s.socket }

func (s *nbdServer) isListening() bool { return canConnect("unix", s.socket) }

func (s *nbdServer) listWrites() []nbdWrite {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.writes)
}

func (c *cluster) startNBDServer(t *testing.T, index int, volume, image string) *nbdServer {
	t.Helper()
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	s := &nbdServer{socket: filepath.Join(testenv.CreateShortDirectory(t), "nbd.sock")}
	// QEMU's own image lock is off, so that only the lease keeps the servers apart.
	s.Process = c.startWrapper(t, fmt.Sprint("server-", index), volume, "--", testenv.RequireProgram(t, "qemu-nbd"),
		"--persistent", "--shared=8", "--socket", s.socket, "--image-opts", "driver=raw,file.locking=off,file.filename="+image)
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for block := index * nbdBlocksPerServer; block < (index+1)*nbdBlocksPerServer && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			start := time.Now()
			if s.isListening() && exec.CommandContext(t.Context(), qemuIO, "-f", "raw", "-c", formatBlockCommand("write", block), s.getURL()).Run() == nil {
				s.mutex.Lock()
				s.writes = append(s.writes, nbdWrite{block, start, time.Now()})
				s.mutex.Unlock()
				block++
			}
		}
	})
	return s
}

func (s *nbdServer) waitForWrites(t *testing.T, count int) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, "the server has acknowledged writes", func() bool { return len(s.listWrites()) >= count })
}

func testQemuFailover(t *testing.T, c *cluster) {
	volume, image := c.createVolume(t), filepath.Join(t.TempDir(), "disk.img")
	requireNoError(t, os.WriteFile(image, make([]byte, (len(wrapperFaults)+1)*nbdBlocksPerServer*nbdBlockSize), 0o600))
	primary := c.startNBDServer(t, 0, volume, image)
	primary.waitForWrites(t, 1)
	readArguments := []string{"-f", "raw"}
	for i, fault := range wrapperFaults {
		standby := c.startNBDServer(t, i+1, volume, image)
		primary.waitForWrites(t, 20)
		fault.inject(t, primary.Process)
		testenv.WaitUntil(t, testTimeout, "the standby listens", standby.isListening)
		if primary.isListening() {
			t.Fatalf("primary %s: both servers are listening", fault.name)
		}
		fault.finish(t, primary.Process)
		standby.waitForWrites(t, 1)
		for _, write := range primary.listWrites() {
			if write.start.After(standby.listWrites()[0].end) {
				t.Errorf("primary %s: it acknowledged block %d after the standby's first write", fault.name, write.block)
			}
			readArguments = append(readArguments, "-c", formatBlockCommand("read", write.block))
		}
		testenv.RunCommand(t, testTimeout, exec.Command("qemu-io", append(readArguments, standby.getURL())...))
		primary = standby
	}
	// The read-back can fail: the last block was never written.
	unwritten := formatBlockCommand("read", (len(wrapperFaults)+1)*nbdBlocksPerServer-1)
	expectExitCode(t, testenv.StartProcess(t, exec.Command("qemu-io", "-f", "raw", "-c", unwritten, primary.getURL())), 1)
}
