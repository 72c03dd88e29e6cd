package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// inheritedFilterVariable lists system call numbers. The wrapper installs a filter that kills their callers.
const inheritedFilterVariable = "TEST_FATAL_CALLS"

// filterActionVariable, if set, is another action for that filter.
const filterActionVariable = "TEST_FILTER_ACTION"

func installInheritedFilter() {
	numbers, isSet := os.LookupEnv(inheritedFilterVariable)
	if !isSet {
		return
	}
	action, err := strconv.ParseUint(os.Getenv(filterActionVariable), 10, 32)
	if err != nil {
		action = unix.SECCOMP_RET_KILL_PROCESS
	}
	instructions := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}}
	for field := range strings.FieldsSeq(strings.Trim(numbers, "[]")) {
		number, _ := strconv.Atoi(field)
		instructions = append(instructions,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(number), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: uint32(action)})
	}
	instructions = append(instructions, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	runtime.LockOSThread()
	err = forbidNewPrivileges()
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program)))
	if err != nil || errno != 0 {
		panic(fmt.Sprint("install the inherited filter: ", err, errno))
	}
}

func inheritFilter(command *exec.Cmd, fatalCalls ...int) *exec.Cmd {
	command.Env = append(os.Environ(), fmt.Sprint(inheritedFilterVariable, "=", fatalCalls))
	return command
}

func requireRoot(t *testing.T) {
	t.Helper()
	if os.Geteuid() != 0 {
		testenv.SkipUnlessCI(t, "the test changes users or namespaces, which requires root")
	}
}

func requirePtrace(t *testing.T) {
	t.Helper()
	if scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope"); len(scope) > 0 && scope[0] > '1' {
		testenv.SkipUnlessCI(t, "kernel.yama.ptrace_scope is above 1")
	}
}

// runOnEachHost runs test in parallel for each way in which a host can contain the command.
func runOnEachHost(t *testing.T, test func(t *testing.T, buildCommand func(script string) *exec.Cmd)) {
	t.Helper()
	t.Parallel()
	for name, host := range map[string]struct {
		mode       string
		fatalCalls []int
		isOwnUser  bool
	}{
		"filter":                      {"no-ptrace", nil, false},
		"filter, own user":            {"no-ptrace", nil, true},
		"tracer":                      {"no-seccomp", nil, false},
		"tracer, own user":            {"no-seccomp", nil, true},
		"inherited filter, no ptrace": {"renewed", []int{unix.SYS_PTRACE, unix.SYS_SCHED_SETATTR}, false},
		"inherited filter, no second": {"renewed", []int{unix.SYS_SECCOMP}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireGroupFilter(t)
			requirePtrace(t)
			test(t, func(script string) *exec.Cmd {
				command := buildWrapperCommand(host.mode, "/bin/sh", "-c", script)
				if host.isOwnUser {
					command.SysProcAttr = nil
				}
				if host.fatalCalls != nil {
					inheritFilter(command, host.fatalCalls...)
				}
				return command
			})
		})
	}
}

func waitForProcessExit(t *testing.T, pid int) {
	t.Helper()
	testenv.WaitUntil(t, testLeaseDuration, "the descendant has exited", func() bool { return !isRunning(pid) })
}

func stopProcess(t *testing.T, pid int) {
	t.Helper()
	sendSignal(t, pid, syscall.SIGSTOP)
	testenv.WaitUntil(t, testTimeout, "the process is stopped", func() bool { return isSuspended(pid) })
}

// blockProcess stops all threads of pid as a debugger does, which SIGCONT does not undo, until the test ends.
func blockProcess(t *testing.T, pid int) {
	t.Helper()
	attached := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread detaches when it ends with this goroutine.
		threadIDs, err := listThreads(pid)
		for _, threadID := range threadIDs {
			for _, request := range []uintptr{unix.PTRACE_SEIZE, unix.PTRACE_INTERRUPT} {
				if errno := sendTraceRequest(request, threadID, 0); errno != 0 {
					err = errno
				}
			}
		}
		attached <- err
		<-t.Context().Done()
	}()
	if err := <-attached; err != nil {
		t.Fatalf("trace process %d: %v", pid, err)
	}
}

func TestKernelKillsDaemonWhenGuardIsKilled(t *testing.T) {
	runOnEachHost(t, func(t *testing.T, buildCommand func(string) *exec.Cmd) { //nolint:thelper // This is a subtest.
		wrapper := testenv.StartProcess(t, buildCommand(daemonScript))
		descendantPID, guardPID := readPIDs(t, wrapper)
		stopProcess(t, wrapper.PID())
		sendSignal(t, guardPID, syscall.SIGKILL)
		waitForProcessExit(t, descendantPID)
	})
}

// A guard that gets no CPU or no pages is as unable to act as one that a debugger holds.
func TestKernelEnforcesDeadlineOfBlockedGuard(t *testing.T) {
	runOnEachHost(t, func(t *testing.T, buildCommand func(string) *exec.Cmd) { //nolint:thelper // This is a subtest.
		wrapper := testenv.StartProcess(t, buildCommand(daemonScript))
		descendantPID, guardPID := readPIDs(t, wrapper)
		stopProcess(t, wrapper.PID())
		blockProcess(t, guardPID)
		waitForProcessExit(t, descendantPID)
	})
}

func TestWrapperExitsWhenGuardIsBlocked(t *testing.T) {
	requirePtrace(t)
	wrapper := startScript(t, "renewed", daemonScript)
	descendantPID, guardPID := readPIDs(t, wrapper)
	blockProcess(t, guardPID)
	for range 1000 { // The forwarded signals exceed the capacity of the socket.
		wrapper.Signal(syscall.SIGWINCH)
	}
	expectExitCode(t, wrapper, 1)
	if isRunning(descendantPID) {
		t.Errorf("descendant %d is running after the wrapper exited", descendantPID)
	}
}

func TestSignalsAndJobControlAreUnchanged(t *testing.T) {
	runOnEachHost(t, func(t *testing.T, buildCommand func(string) *exec.Cmd) { //nolint:thelper // This is a subtest.
		const script = `trap 'echo got USR1' USR1; kill -USR1 $$; sh -c 'kill -STOP $$; exit 5' & child=$!
			until grep -q '^State:.[tT]' /proc/$child/status; do :; done
			while kill -CONT $child 2>/dev/null; do sleep 0.01; done; wait $child`
		wrapper := testenv.StartProcess(t, buildCommand(script))
		expectExitCode(t, wrapper, 5)
		wrapper.WaitForOutput("got USR1", testTimeout)
	})
}

// buildUserNamespaceWrapper returns a wrapper that is root only in its user namespace, and whose command changes its user.
func buildUserNamespaceWrapper(t *testing.T, mode string) *exec.Cmd {
	t.Helper()
	requireRoot(t)
	command := buildWrapperCommand(mode, testenv.RequireProgram(t, "setpriv"), "--reuid=999", "/bin/sh", "-c", daemonScript)
	users := []syscall.SysProcIDMap{{ContainerID: 0, HostID: 200000, Size: 1000}}
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER, UidMappings: users, GidMappings: users, Credential: &syscall.Credential{NoSetGroups: true},
	}
	return command
}

func TestKernelKillsOtherUserInUserNamespace(t *testing.T) {
	t.Parallel()
	waitForProcessExit(t, killGuardAlone(t, testenv.StartProcess(t, buildUserNamespaceWrapper(t, "renewed"))))
}

// The orphan becomes a child of the namespace's init process, which never reaps it.
func TestOrphanInOtherPIDNamespaceExitsBeforeWrapper(t *testing.T) {
	t.Parallel()
	requireRoot(t)
	for _, mode := range []string{"no-ptrace,uncontained", "no-seccomp", "renewed"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			initCommand := exec.Command("sleep", "60")
			initCommand.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}
			initPID := testenv.StartProcess(t, initCommand).PID()
			command := buildWrapperCommand(mode, testenv.RequireProgram(t, "nsenter"), "--pid", "--target", strconv.Itoa(initPID),
				"sh", "-c", `trap '' TERM; (setsid sh -c 'echo ready; exec sleep 60' &); exec sleep 60`)
			command.SysProcAttr = nil
			wrapper := testenv.StartProcess(t, command)
			wrapper.WaitForOutput("ready", testTimeout)
			var orphans []int
			testenv.WaitUntil(t, testTimeout, "the init process has adopted the orphan", func() bool {
				orphans, _ = listChildren(initPID)
				return len(orphans) > 0
			})
			wrapper.Signal(syscall.SIGTERM)
			expectExitCode(t, wrapper, GetSignalExitCode(syscall.SIGTERM))
			if slices.ContainsFunc(orphans, isRunning) {
				t.Errorf("one of %v is running after the wrapper exited", orphans)
			}
		})
	}
}

func TestGuardWithoutDescriptorsKillsDescendants(t *testing.T) {
	t.Parallel()
	requireGroupFilter(t)
	for _, limit := range []uint64{80, 81} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			script := fmt.Sprintf(`trap '' TERM; %s --pid $PPID --nofile=%d; first=$(setsid sh -c 'echo $$; exec sleep 60 >&-' &)
				while setsid sh -c 'sleep 60 &' 2>/dev/null; do :; done; echo "pids $first $PPID."; exec sleep 60`, testenv.RequireProgram(t, "prlimit"), limit)
			wrapper := testenv.StartProcess(t, buildWrapperCommand("renewed", "/bin/sh", "-c", script))
			descendantPID, _ := readPIDs(t, wrapper)
			wrapper.Signal(syscall.SIGTERM)
			expectExitCode(t, wrapper, GetSignalExitCode(syscall.SIGKILL))
			waitForProcessExit(t, descendantPID)
		})
	}
}

// createBlockedExecutable returns the path of a script whose execve blocks, and a function that waits for such a call.
func createBlockedExecutable(t *testing.T) (path string, waitForExecution func()) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "command")
	// Another process writes the file, because a concurrent fork could keep a descriptor of this one open.
	testenv.RunCommand(t, testTimeout, exec.Command("sh", "-c", `printf '#!/bin/sh\nexit 7\n' >"$0"; chmod +x "$0"`, path))
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	// A write lease blocks every open of the file, including that of execve.
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		testenv.SkipUnlessCI(t, "F_SETLEASE: %v", err)
	}
	return path, func() {
		testenv.WaitUntil(t, testTimeout, "execve waits for the file", func() bool {
			leaseType, _ := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
			return leaseType != unix.F_WRLCK
		})
	}
}

// startBlockedExecution returns a wrapper whose command is blocked in execve.
func startBlockedExecution(t *testing.T) *testenv.Process {
	t.Helper()
	path, waitForExecution := createBlockedExecutable(t)
	command := buildWrapperCommand("expiring", path)
	command.SysProcAttr, command.Env = nil, append(os.Environ(), "GOMAXPROCS=1")
	wrapper := testenv.StartProcess(t, command)
	waitForExecution()
	return wrapper
}

func TestBlockedExecutionIsStopped(t *testing.T) {
	t.Parallel()
	const noSignal = 0 // The start times out.
	for fault, exitCode := range map[syscall.Signal]int{noSignal: 1, partitionSignal: exitLeaseLost, syscall.SIGTERM: GetSignalExitCode(syscall.SIGKILL)} {
		t.Run(fault.String(), func(t *testing.T) {
			t.Parallel()
			wrapper := startBlockedExecution(t)
			wrapper.Signal(fault)
			expectExitCode(t, wrapper, exitCode)
		})
	}
}

// procfs stands for a file system whose close can block.
func TestGuardKeepsNoRemoteFileOpen(t *testing.T) {
	t.Parallel()
	file, err := os.Open("/proc/version")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	command := buildWrapperCommand("renewed", "/bin/sh", "-c", `grep -q Linux && ! ls -l /proc/$PPID/fd | grep /proc/version`)
	command.Stdin, command.ExtraFiles = file, []*os.File{file}
	expectExitCode(t, testenv.StartProcess(t, command), 0)
}

func TestGuardRunsBeforeRealTimeCommand(t *testing.T) {
	t.Parallel()
	requireRoot(t)
	chrt, setpriv := testenv.RequireProgram(t, "chrt"), testenv.RequireProgram(t, "setpriv")
	launchers := map[string][2]uint32{"": {0, 0}} // The values are the priorities of the guard and the command.
	// A cgroup can deny real-time priorities even to root.
	if exec.Command(chrt, "--rr", "99", "true").Run() == nil {
		launchers = map[string][2]uint32{"": {maxRealTimePriority, 0}, chrt + " --rr 50 " + setpriv + " --bounding-set=-sys_nice prlimit --rtprio=0": {50, 49}}
	}
	for launcher, expected := range launchers {
		descendantPID, guardPID := readPIDs(t, startWrapperFromShell(t, "exec "+launcher+` bash -c 'exec -a wrapper "$@"' - "$@"`))
		for index, pid := range []int{guardPID, descendantPID} {
			if attributes, err := unix.SchedGetAttr(pid, 0); err != nil || attributes.Priority != expected[index] {
				t.Errorf("launcher %q: sched_getattr(%d) = %+v, %v, expected the priority %d", launcher, pid, attributes, err, expected[index])
			}
		}
	}
}

// startWrapperFromShell runs script with the command line of a wrapper of daemonScript as its arguments.
func startWrapperFromShell(t *testing.T, script string) *testenv.Process {
	t.Helper()
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return testenv.StartProcess(t, exec.Command(testenv.RequireProgram(t, "bash"), "-c", script, "bash", executable, "renewed", "/bin/sh", "-c", daemonScript))
}

func TestFailureOfGuardSparesInheritedChildren(t *testing.T) {
	t.Parallel()
	const script = `sleep 60 >&- 2>&- & first=$!; setsid sleep 60 >&- 2>&- & echo "inherited $first $!;"
		until test "$(cut -d' ' -f6 /proc/$!/stat)" = $!; do :; done; exec -a wrapper "$@"`
	wrapper := startWrapperFromShell(t, script)
	descendantPID, guardPID := readPIDs(t, wrapper)
	var inherited [2]int
	if _, err := fmt.Sscanf(wrapper.GetOutput(), "inherited %d %d;", &inherited[0], &inherited[1]); err != nil {
		t.Fatal(err)
	}
	sendSignal(t, guardPID, syscall.SIGKILL)
	expectExitCode(t, wrapper, 1)
	waitForProcessExit(t, descendantPID)
	for _, pid := range inherited {
		if !isRunning(pid) {
			t.Errorf("inherited child %d was killed", pid)
		}
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
}

func TestBroadcastTerminationIsNotRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	const stopTimeout = time.Second
	relay := terminationRelay{broadcasts: make(chan struct{}, 1), due: make(chan struct{})}
	relay.broadcasts <- struct{}{}
	start := time.Now()
	relay.scheduleSignal(stopTimeout)
	<-relay.due
	if elapsed := time.Since(start); elapsed < stopTimeout/2 {
		t.Errorf("SIGTERM was due after %v, expected at least %v", elapsed, stopTimeout/2)
	}
}

func TestSlowCommandReceivesOneBroadcastTermination(t *testing.T) {
	wrapper := startScript(t, "renewed", `trap 'echo got TERM' TERM; echo "pids $$ $PPID."; while :; do sleep 0.01; done`)
	commandPID, guardPID := readPIDs(t, wrapper)
	for _, pid := range []int{commandPID, guardPID, wrapper.PID()} {
		sendSignal(t, pid, syscall.SIGTERM)
	}
	expectExitCode(t, wrapper, GetSignalExitCode(syscall.SIGKILL))
	var repetition error
	if count := strings.Count(wrapper.GetOutput(), "got TERM"); count > 1 {
		repetition = fmt.Errorf("the command received SIGTERM %d times, expected once", count)
	}
	testenv.ExpectIntermittentFailure(t, 76, repetition) // A starved shell merges two signals.
}
