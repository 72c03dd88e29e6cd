package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// countArmedReaders returns the number of the descriptors of guardPID that have O_ASYNC.
func countArmedReaders(guardPID int) (count int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", guardPID))
	for _, path := range paths {
		info, _ := os.ReadFile(path) // The descriptor may be closed.
		_, value, _ := strings.Cut(string(info), "flags:\t")
		value, _, _ = strings.Cut(value, "\n")
		if flags, err := strconv.ParseUint(value, 8, 32); err == nil && flags&unix.O_ASYNC != 0 {
			count++
		}
	}
	return count
}

// killGuardAndWrapper stops the guard first, so that neither process reacts to the death of the other.
func killGuardAndWrapper(t *testing.T, wrapper *testenv.Process) {
	t.Helper()
	children, err := listChildren(wrapper.PID())
	if err != nil || len(children) != 1 {
		t.Fatalf("children of the wrapper = %v, %v, expected only the guard", children, err)
	}
	sendSignal(t, children[0], syscall.SIGSTOP)
	wrapper.Signal(syscall.SIGKILL)
	_ = syscall.Kill(children[0], syscall.SIGKILL) // After a long delay, the guard has resumed and exited.
}

func expectSurvival(t *testing.T, pid int) {
	t.Helper()
	waitForLeaseDuration(t)
	var survival error
	if isRunning(pid) {
		survival = fmt.Errorf("descendant %d has outlived the lease", pid)
		_ = syscall.Kill(pid, syscall.SIGKILL) // It also exits by itself.
	}
	testenv.ExpectIntermittentFailure(t, 64, survival) // After a delay of the test, the guard's timer resumes it.
}

func TestKernelKillsScannedGroup(t *testing.T) {
	wrapper := startScript(t, "group-only", daemonScript)
	descendantPID, guardPID := readPIDs(t, wrapper)
	// The readers belong to the guard, the wrapper, the command and the descendant.
	testenv.WaitUntil(t, testTimeout, "the guard has found the group", func() bool { return countArmedReaders(guardPID) == 4 })
	killGuardAndWrapper(t, wrapper)
	waitForProcessExit(t, descendantPID)
}

func TestStoppedWrapperKillsUnscannedGroup(t *testing.T) {
	const script = `read -r _ _ _ wrapper _ </proc/$PPID/stat; kill -STOP $PPID
		setsid sh -c 'echo "pids $$ $0."; kill -STOP $1; kill -KILL $0; exec sleep 60' $PPID $wrapper & wait`
	wrapper := startScript(t, "group-only", script)
	expectExitCode(t, wrapper, 1)
	if descendantPID, _ := parsePIDs(t, wrapper); isRunning(descendantPID) {
		t.Errorf("descendant %d is running after the wrapper exited", descendantPID)
	}
}

func TestUnscannedGroupAfterDeathOfGuardAndWrapper(t *testing.T) {
	const script = `read -r _ _ _ wrapper _ </proc/$PPID/stat; kill -STOP $PPID; trap '' TERM
		setsid sh -c 'echo "pids $$ $0."; kill -KILL $1 $0; exec sleep 60 >&- 2>&-' $PPID $wrapper & wait`
	descendantPID, _ := parsePIDs(t, startScript(t, "group-only", script))
	expectSurvival(t, descendantPID)
}

func TestUntracedInitAfterDeathOfGuardAndWrapper(t *testing.T) {
	requireNamespaces(t)
	wrapper := startRootWrapper(t, "no-ptrace", "unshare", "--pid", "--fork", "sh", "-c", hostPIDScript)
	descendantPID, _ := readPIDs(t, wrapper)
	killGuardAndWrapper(t, wrapper)
	expectSurvival(t, descendantPID)
}
