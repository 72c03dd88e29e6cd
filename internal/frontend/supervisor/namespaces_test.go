package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// launcherName is the argv[0] with which the test binary calls runLauncher.
const launcherName = "/proc/self/exe"

// runLauncher starts arguments as the init process of a PID namespace, from a thread other than the main one.
func runLauncher(systemCall string, arguments []string) {
	signal.Ignore(syscall.SIGTERM)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}
	if systemCall == "clone3" {
		command.SysProcAttr.Cloneflags |= unix.CLONE_NEWTIME // Only clone3 accepts this flag.
	}
	runtime.LockOSThread()
	result := make(chan error)
	go func() { result <- command.Run() }()
	fmt.Println(<-result)
}

// hostPIDScript prints its PID in the namespace of /proc.
const hostPIDScript = `trap '' TERM; read -r pid _ </proc/self/stat; echo "pids $pid 0."; exec sleep 60`

func requireNamespaces(t *testing.T) {
	t.Helper()
	t.Parallel()
	requireRoot(t)
	requireGroupFilter(t)
	requirePtrace(t)
	testenv.RequireProgram(t, "unshare")
}

func startRootWrapper(t *testing.T, mode string, arguments ...string) *testenv.Process {
	t.Helper()
	command := buildWrapperCommand(mode, append([]string{testenv.RequireProgram(t, arguments[0])}, arguments[1:]...)...)
	command.SysProcAttr = nil
	return testenv.StartProcess(t, command)
}

// killGuardAlone leaves the descendant, whose PID it returns, to the kernel.
func killGuardAlone(t *testing.T, wrapper *testenv.Process) (descendantPID int) {
	t.Helper()
	descendantPID, _ = readPIDs(t, wrapper)
	stopProcess(t, wrapper.PID())
	children, err := listChildren(wrapper.PID())
	if err != nil || len(children) != 1 {
		t.Fatalf("children of the wrapper = %v, %v, expected only the guard", children, err)
	}
	sendSignal(t, children[0], syscall.SIGKILL)
	return descendantPID
}

func TestKernelKillsInitOfPIDNamespace(t *testing.T) {
	requireNamespaces(t)
	for name, launcher := range map[string][]string{
		"unshare":            {"unshare", "--pid", "--fork"},
		"fork after execve":  {"unshare", "--pid", "sh", "-c", `"$@"; exit`, "-"},
		"user namespace":     {"unshare", "--map-root-user", "unshare", "--pid", "--fork", "setsid"},
		"child of init":      {"unshare", "--pid", "--fork", "sh", "-c", `setsid "$@"; exit`, "-"},
		"clone in a thread":  {launcherName, "clone"},
		"clone3 in a thread": {launcherName, "clone3"},
	} {
		for _, mode := range []string{"renewed", "no-seccomp"} {
			t.Run(name+", "+mode, func(t *testing.T) {
				t.Parallel()
				wrapper := startRootWrapper(t, mode, slices.Concat(launcher, []string{"sh", "-c", hostPIDScript})...)
				waitForProcessExit(t, killGuardAlone(t, wrapper))
			})
		}
	}
}

func TestKernelKillsOtherUserInJoinedNamespace(t *testing.T) {
	requireNamespaces(t)
	owner := buildWrapperCommand("") // The namespace belongs to the wrapper's user.
	owner.Path, owner.Args = testenv.RequireProgram(t, "unshare"), []string{"unshare", "--user", "sh", "-c", "echo ready; exec sleep 60"}
	process := testenv.StartProcess(t, owner)
	process.WaitForOutput("ready", testTimeout)
	for _, name := range []string{"uid_map", "gid_map"} {
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/%s", process.PID(), name), []byte("0 65534 1\n1 200000 1000\n"), 0); err != nil {
			t.Fatal(err)
		}
	}
	// The user changes after an execve in the namespace.
	wrapper := testenv.StartProcess(t, buildWrapperCommand("renewed", testenv.RequireProgram(t, "nsenter"), "--user", "--target", strconv.Itoa(process.PID()),
		testenv.RequireProgram(t, "setpriv"), "--reuid=999", "sh", "-c", hostPIDScript))
	waitForProcessExit(t, killGuardAlone(t, wrapper))
}

func TestOnlyEvasiveProcessesAreTraced(t *testing.T) {
	requireNamespaces(t)
	for _, launcher := range []string{"", "unshare --net", "unshare --map-root-user", "unshare --pid --fork"} {
		script := launcher + ` sh -c 'grep -q "^TracerPid:.0" /proc/self/status; exit'`
		if code := startRootWrapper(t, "renewed", "sh", "-c", script).WaitForExit(testTimeout); code != 0 {
			t.Errorf("exit code of %q = %d, expected 0", script, code)
		}
	}
}

func TestFaultOfTracedInitIsFatal(t *testing.T) {
	requireNamespaces(t)
	for _, mode := range []string{"renewed", "no-seccomp"} {
		// The recursion overflows the stack. The init process ignores the first SIGSEGV, which is no fault.
		const script = `ulimit -c 0; ulimit -s 256; kill -SEGV 1; echo running; recurse() { recurse; }; recurse`
		wrapper := startRootWrapper(t, mode, "unshare", "--pid", "--fork", testenv.RequireProgram(t, "bash"), "-c", script)
		wrapper.WaitForOutput("running", testTimeout)
		expectExitCode(t, wrapper, GetSignalExitCode(syscall.SIGSEGV))
	}
}

func TestTracedInitIsStoppedOnlyFromOutside(t *testing.T) {
	requireNamespaces(t)
	for _, mode := range []string{"renewed", "no-seccomp"} {
		// With job control, wait returns when the init process stops.
		wrapper := startRootWrapper(t, mode, "unshare", "--pid", testenv.RequireProgram(t, "bash"), "-c", `set -m; "$@" & wait $!; code=$?; kill -KILL $!; exit $code`,
			"-", "sh", "-c", "kill -STOP 1; "+hostPIDScript)
		initPID, _ := readPIDs(t, wrapper)
		sendSignal(t, initPID, syscall.SIGSTOP)
		expectExitCode(t, wrapper, GetSignalExitCode(syscall.SIGSTOP))
	}
}
