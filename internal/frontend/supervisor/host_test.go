package supervisor

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	// taskLimitVariable is the wrapper's RLIMIT_NPROC.
	taskLimitVariable = "TEST_TASK_LIMIT"
	// hiddenTmpfsVariable makes the wrapper, which must have its own mount namespace, hide each writable tmpfs.
	hiddenTmpfsVariable = "TEST_HIDDEN_TMPFS"
)

func restrictWrapperResources() {
	if limit, err := strconv.ParseUint(os.Getenv(taskLimitVariable), 10, 64); err == nil {
		if err := unix.Setrlimit(unix.RLIMIT_NPROC, &unix.Rlimit{Cur: limit, Max: limit}); err != nil {
			panic(err)
		}
	}
	for directory := range strings.FieldsSeq(os.Getenv(hiddenTmpfsVariable)) {
		if err := unix.Mount("none", directory, "tmpfs", unix.MS_RDONLY, ""); err != nil {
			panic(err)
		}
	}
}

// runWithTaskLimit runs a command that exits with 7, as a user who has no other tasks.
func runWithTaskLimit(t *testing.T, limit uint32) (exitCode int, output string) {
	t.Helper()
	requireRoot(t)
	command := buildWrapperCommand("renewed", "/bin/sh", "-c", "exit 7")
	command.SysProcAttr.Credential = &syscall.Credential{Uid: 201000 + limit, Gid: 201000}
	command.Env = append(os.Environ(), fmt.Sprint(taskLimitVariable, "=", limit))
	wrapper := testenv.StartProcess(t, command)
	return wrapper.WaitForExit(testTimeout), wrapper.GetOutput()
}

func TestLackOfTasksSelectsNoWeakerMechanism(t *testing.T) {
	t.Parallel()
	requireGroupFilter(t)
	for limit := uint32(15); limit < 32; limit += 2 {
		if _, output := runWithTaskLimit(t, limit); strings.Contains(output, "neither seccomp nor ptrace") {
			t.Errorf("a limit of %d tasks counted as a denial: %s", limit, output)
		}
	}
}

func TestCommandStartsWithTasksForTwoGoProcesses(t *testing.T) {
	t.Parallel()
	var failure error
	if code, _ := runWithTaskLimit(t, 16); code != 7 {
		failure = fmt.Errorf("exit code with 16 tasks = %d, expected 7", code)
	}
	testenv.ExpectIntermittentFailure(t, 164, failure) // The number of threads depends on scheduling.
}

func TestTrialRunsWithoutGuard(t *testing.T) {
	t.Parallel()
	command := buildWrapperCommand("no-ptrace", "/bin/sh", "-c", "exit 7")
	command.Env = append(os.Environ(), pausedTrialVariable+"=1")
	wrapper := testenv.StartProcess(t, command)
	var pids []int
	testenv.WaitUntil(t, testTimeout, "the trial command is stopped", func() bool {
		pids = nil
		_ = walkProcesses([]int{wrapper.PID()}, func(pid int) error {
			pids = append(pids, pid)
			return nil
		})
		return isSuspended(pids[len(pids)-1])
	})
	if len(pids) != 3 {
		t.Errorf("processes = %v, expected the wrapper, the trial guard and the trial command", pids)
	}
	sendSignal(t, pids[len(pids)-1], syscall.SIGKILL) // The OOM killer does the same.
	expectExitCode(t, wrapper, 1)
	wrapper.WaitForOutput(resourceAdvice, testTimeout)
}

func TestCommandEnvironmentHasNoRuntimeSettings(t *testing.T) {
	t.Parallel()
	command := buildWrapperCommand("renewed", "/bin/sh", "-c", `echo "$GOMAXPROCS,${GOGC-unset}"`)
	command.Env = []string{"GOMAXPROCS=3"}
	if output := testenv.RunCommand(t, testTimeout, command); !strings.Contains(output, "3,unset\n") {
		t.Errorf("output = %q, expected 3,unset", output)
	}
}

func TestCommandRunsUnderFilterThatKillsOnOptionalCalls(t *testing.T) {
	t.Parallel()
	// The command leaves a descendant, so that the guard looks up process groups.
	command := buildWrapperCommand("renewed", "/bin/sh", "-c", "sleep 60 & exit 7")
	inheritFilter(command, unix.SYS_MEMFD_CREATE, unix.SYS_GETSID, unix.SYS_GETPGID, unix.SYS_PPOLL, unix.SYS_GETRLIMIT)
	expectExitCode(t, testenv.StartProcess(t, command), 7)
}

func TestLackOfSharedMemoryIsReported(t *testing.T) {
	t.Parallel()
	requireRoot(t)
	command := inheritFilter(buildWrapperCommand("renewed", "/bin/sh", "-c", "exit 7"), unix.SYS_MEMFD_CREATE)
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	command.Env = append(command.Env, hiddenTmpfsVariable+"=/dev/shm /run", "TMPDIR=/run")
	wrapper := testenv.StartProcess(t, command)
	expectExitCode(t, wrapper, 1)
	wrapper.WaitForOutput("memfd_create is denied", testTimeout)
}
