package supervisor

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	testTimeout       = 30 * time.Second
	testLeaseDuration = 3 * time.Second
	exitLeaseLost     = 4
	partitionSignal   = syscall.SIGALRM
	// daemonScript starts a grandchild that is orphaned, has its own session and ignores
	// SIGTERM, and prints its PID and that of the guard.
	daemonScript = `trap '' TERM; (setsid sh -c 'echo "pids $$ $0."; exec sleep 20' $PPID &); sleep 20`
)

// TestMain lets the test binary act as the wrapper and as the guard.
func TestMain(m *testing.M) {
	switch os.Args[0] {
	case "guard":
		waitForGuardStart()
		pauseTrialCommand()
		descriptor, _ := strconv.Atoi(os.Args[1])
		if err := RunGuard(descriptor, slog.Default()); err != nil {
			panic(err)
		}
	case "wrapper":
		restrictWrapperResources()
		replaceShell()
		installInheritedFilter()
		os.Exit(runWrapper(os.Args[1], os.Args[2:]))
	case launcherName:
		runLauncher(os.Args[1], os.Args[2:])
	default:
		m.Run()
	}
}

func runWrapper(mode string, arguments []string) int {
	signals := SubscribeToSignals()
	mode, allowsUncontained := strings.CutSuffix(mode, ",uncontained")
	host, err := PrepareHost(HostOptions{
		GuardArguments:    []string{"guard"},
		IsSeccompDisabled: mode == "no-seccomp" || mode == "group-only", IsPtraceDisabled: mode == "no-ptrace" || mode == "group-only",
		AllowsUncontained: allowsUncontained || mode == "group-only",
	})
	if err != nil {
		fmt.Println(err)
		return 1
	}
	if mode == "redirected-stderr" {
		redirectStandardError()
	}
	if mode == "blocked-fork" {
		syscall.ForkLock.RLock()
	}
	var lease Lease = renewedLease{}
	if mode == "expiring" {
		partitions := make(chan os.Signal, 1)
		signal.Notify(partitions, partitionSignal)
		lease = &expiringLease{deadline: time.Now().Add(testLeaseDuration), partitions: partitions}
	}
	config := Config{
		GetLeaseDuration: func() time.Duration { return testLeaseDuration },
		Logger:           slog.Default(),

		Path: arguments[0], Arguments: arguments, Environment: os.Environ(),
		StopTimeout: time.Second, Signals: signals,
	}
	if check := os.Getenv(healthCheckVariable); check != "" {
		config.HealthCheck, config.HealthTimeout = check, testTimeout
	}
	if mode == "blocked-later-forks" {
		lease = &forkBlockingLease{}
	}
	if mode == "health-timeout" {
		config.HealthTimeout = time.Second
	}
	result, err := Run(host, config, lease)
	switch {
	case err != nil:
		fmt.Println(err)
		return 1
	case result.LeaseLost:
		return exitLeaseLost
	}
	return result.ExitCode
}

type renewedLease struct{}

func (renewedLease) TimeLeft() time.Duration { return testLeaseDuration }

// expiringLease is renewed by each read, until it has expired or the wrapper has received partitionSignal.
type expiringLease struct {
	deadline   time.Time
	partitions chan os.Signal
}

func (l *expiringLease) TimeLeft() time.Duration {
	if now := time.Now(); len(l.partitions) == 0 && now.Before(l.deadline) {
		l.deadline = now.Add(testLeaseDuration)
	}
	return max(0, time.Until(l.deadline))
}

// buildWrapperCommand returns a wrapper that runs without privileges.
func buildWrapperCommand(mode string, arguments ...string) *exec.Cmd {
	command := &exec.Cmd{Path: "/proc/self/exe", Args: append([]string{"wrapper", mode}, arguments...), Dir: "/"}
	if os.Geteuid() == 0 {
		const nobody = 65534
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return command
}

func startScript(t *testing.T, mode, script string) *testenv.Process {
	t.Helper()
	t.Parallel()
	return testenv.StartProcess(t, buildWrapperCommand(mode, "/bin/sh", "-c", script))
}

func readPIDs(t *testing.T, wrapper *testenv.Process) (descendantPID, guardPID int) {
	t.Helper()
	descendantPID, guardPID = parsePIDs(t, wrapper)
	if !isRunning(descendantPID) {
		t.Fatalf("descendant %d is not running", descendantPID)
	}
	return descendantPID, guardPID
}

func parsePIDs(t *testing.T, wrapper *testenv.Process) (descendantPID, guardPID int) {
	t.Helper()
	wrapper.WaitForOutput(".\n", testTimeout)
	_, report, _ := strings.Cut(wrapper.GetOutput(), "pids ")
	if _, err := fmt.Sscanf(report, "%d %d.", &descendantPID, &guardPID); err != nil {
		t.Fatal(err)
	}
	return descendantPID, guardPID
}

func isRunning(pid int) bool {
	status, err := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), "status"))
	return err == nil && !bytes.Contains(status, []byte("State:\tZ"))
}

func sendSignal(t *testing.T, pid int, signal syscall.Signal) {
	t.Helper()
	if err := syscall.Kill(pid, signal); err != nil {
		t.Fatalf("kill(%d, %v): %v", pid, signal, err)
	}
}

func expectExitCode(t *testing.T, wrapper *testenv.Process, expected int) {
	t.Helper()
	if code := wrapper.WaitForExit(testTimeout); code != expected {
		t.Errorf("exit code = %d, expected %d", code, expected)
	}
}

func TestDescendantsExitBeforeDeadline(t *testing.T) {
	for name, fault := range map[string]struct {
		wrapperSignal, guardSignal syscall.Signal
		exitCode                   int
	}{
		"process group killed":          {syscall.SIGKILL, 0, -1},
		"process group stopped":         {syscall.SIGSTOP, 0, exitLeaseLost},
		"guard killed":                  {0, syscall.SIGKILL, 1},
		"guard and wrapper stopped":     {syscall.SIGSTOP, syscall.SIGSTOP, exitLeaseLost},
		"guard stopped, wrapper killed": {syscall.SIGKILL, syscall.SIGSTOP, -1},
		"SIGTERM ignored":               {syscall.SIGTERM, syscall.SIGTERM, 137},
	} {
		t.Run(name, func(t *testing.T) {
			wrapper := startScript(t, "renewed", daemonScript)
			descendantPID, guardPID := readPIDs(t, wrapper)
			sendSignal(t, guardPID, fault.guardSignal)
			sendSignal(t, -wrapper.PID(), fault.wrapperSignal)
			testenv.WaitUntil(t, testLeaseDuration, "the descendant has exited", func() bool { return !isRunning(descendantPID) })
			if fault.wrapperSignal == syscall.SIGSTOP {
				wrapper.Signal(syscall.SIGCONT)
			}
			expectExitCode(t, wrapper, fault.exitCode)
		})
	}
}

// requireGroupFilter skips the test where the guard cannot install its seccomp filter.
func requireGroupFilter(t *testing.T) {
	t.Helper()
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread and its filter end with this goroutine.
		_, err := installGroupFilter()
		result <- err
	}()
	if err := <-result; err != nil {
		testenv.SkipUnlessCI(t, "the seccomp filter needs Linux 5.19 and no inherited listener: %v", err)
	}
}

func TestDescendantsExitWhenGuardAndWrapperAreKilled(t *testing.T) {
	const report = `sh -c 'echo "pids $$ $0."; exec sleep 20' $PPID`
	for name, testCase := range map[string]struct{ mode, script string }{
		"same group, without the filter": {"group-only", report + " & wait"},
		"closed descriptors":             {"group-only", `for path in /proc/$$/fd/*; do descriptor=${path##*/}; ((descriptor <= 2)) || exec {descriptor}>&-; done; ` + report + " & wait"},
		"new session":                    {"renewed", "(setsid " + report + " &); sleep 20"},
		"session without its leader":     {"renewed", `setsid sh -c '"$@" &' - ` + report + "; sleep 20"},
		"job control":                    {"renewed", "set -m; " + report + " & wait"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if testCase.mode != "group-only" {
				requireGroupFilter(t)
			}
			wrapper := testenv.StartProcess(t, buildWrapperCommand(testCase.mode, testenv.RequireProgram(t, "bash"), "-c", "trap '' TERM HUP; "+testCase.script))
			descendantPID, guardPID := readPIDs(t, wrapper)
			// A stopped wrapper cannot react to the death of the guard.
			stopProcess(t, wrapper.PID())
			sendSignal(t, guardPID, syscall.SIGKILL)
			wrapper.Signal(syscall.SIGKILL)
			testenv.WaitUntil(t, testLeaseDuration, "the descendant has exited", func() bool { return !isRunning(descendantPID) })
		})
	}
}

func TestGuardClosesPipesOfEndedGroups(t *testing.T) {
	requireGroupFilter(t)
	expectExitCode(t, startScript(t, "renewed", `for i in $(seq 100); do setsid true || exit 1; done; test $(ls /proc/$PPID/fd | wc -l) -lt 30`), 0)
}

func TestFilterCanBeDisabled(t *testing.T) {
	requireGroupFilter(t)
	expectExitCode(t, startScript(t, "no-seccomp", `grep -q "^Seccomp:.0" /proc/self/status`), 0)
}

func TestExpiryTerminatesAndThenKills(t *testing.T) {
	wrapper := startScript(t, "expiring", `trap 'echo terminated' TERM; echo "pids $$ $PPID."; while :; do sleep 20; done`)
	commandPID, _ := readPIDs(t, wrapper)
	wrapper.Signal(partitionSignal)
	testenv.WaitUntil(t, testLeaseDuration, "the command has exited", func() bool { return !isRunning(commandPID) })
	expectExitCode(t, wrapper, exitLeaseLost)
	wrapper.WaitForOutput("terminated", testTimeout)
}

func TestCommandOutlivesFirstDeadlineWhileRenewed(t *testing.T) {
	expectExitCode(t, startScript(t, "renewed", "sleep 4; exit 7"), 7)
}

func TestDescendantsExitBeforeRunReturns(t *testing.T) {
	wrapper := startScript(t, "renewed", `trap '' TERM; setsid sleep 20 & echo "pids $! $PPID."; kill -0 $!`)
	descendantPID, _ := parsePIDs(t, wrapper)
	expectExitCode(t, wrapper, 0)
	if isRunning(descendantPID) {
		t.Errorf("descendant %d is running after the wrapper exited", descendantPID)
	}
}

func TestSignalsAreForwarded(t *testing.T) {
	wrapper := startScript(t, "renewed",
		`trap 'echo got USR1' USR1; trap 'exit 9' TERM; echo ready; while :; do sleep 0.05; done`)
	wrapper.WaitForOutput("ready", testTimeout)
	wrapper.Signal(syscall.SIGUSR1)
	wrapper.WaitForOutput("got USR1", testTimeout)
	wrapper.Signal(syscall.SIGTERM)
	expectExitCode(t, wrapper, 9)
}

func TestArgumentsAndDescriptorsArePassedUnchanged(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	const argument = "$HOME * \xff"
	command := buildWrapperCommand("renewed", "/bin/sh", "-c", `cat; printf %s "$0"; echo extra >&3`, argument)
	command.Stdin, command.ExtraFiles = strings.NewReader("input "), []*os.File{writer}
	if output := testenv.RunCommand(t, testTimeout, command); output != "input "+argument {
		t.Errorf("output = %q, expected %q", output, "input "+argument)
	}
}

func TestExecutionFailureIsReported(t *testing.T) {
	wrapper := testenv.StartProcess(t, buildWrapperCommand("renewed", "/dev/null"))
	expectExitCode(t, wrapper, 1)
	wrapper.WaitForOutput("execute /dev/null: permission denied", testTimeout)
}
