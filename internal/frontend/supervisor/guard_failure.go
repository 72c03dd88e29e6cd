package supervisor

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"
)

// listUnrelatedSessions returns the sessions of this process and of its children other than guardPID.
// While the guard lives, it adopts all orphans of the command. The guard leads a new session, and no
// process can join an existing one, so no descendant of the command is ever in these.
func listUnrelatedSessions(guardPID int) map[int]bool {
	sessions := map[int]bool{}
	children, _ := listChildren(os.Getpid()) // The processes of an omitted session are killed with the command.
	for _, pid := range append(children, os.Getpid()) {
		if session, err := getSession(pid); err == nil && pid != guardPID {
			sessions[session] = true
		}
	}
	return sessions
}

func (w *wrapper) updateUnrelatedSessions() {
	sessions := listUnrelatedSessions(w.guardPID)
	// The kernel gives the guard's children to this process only when all its threads are exiting, which can be before
	// one of them closes the socket. The socket shows that guardPID has not been reused.
	if isBeforeExit(w.guardPID) && w.guard.isConnected() {
		w.unrelatedSessions = sessions
	}
}

func (w *wrapper) killGuard() {
	if w.guard.isConnected() {
		_ = killProcess(w.guardPID) // Its exit kills what it contains, without a walk of /proc. The walk reports an error.
	}
}

// killCommand kills a guard that has failed and its descendants, and returns when they have exited.
func (w *wrapper) killCommand() {
	w.killGuard()
	killUntilGone(w.config.Logger, w.killDescendantsOnce)
}

func (w *wrapper) killDescendantsOnce() (isGone bool, err error) {
	reapChildren(w.recordExit)
	// A debugger can keep the guard from being reaped.
	isGuardGone := hasExited(w.guardPID)
	children, err := listChildren(os.Getpid())
	children = slices.DeleteFunc(children, func(pid int) bool {
		if pid == w.guardPID {
			return isGuardGone
		}
		session, err := getSession(pid)
		return err == nil && w.unrelatedSessions[session]
	})
	return len(children) == 0, cmp.Or(walkProcesses(children, killProcess), err)
}

// reapGuard waits at most cleanupTimeout for the exit of the guard.
func (w *wrapper) reapGuard() {
	waitForCleanup(func() bool { return !reapChildren(w.recordExit) || w.guardStatus != "" })
}

// waitForCleanup reports whether isFinished returns true within cleanupTimeout.
func waitForCleanup(isFinished func() bool) bool {
	for deadline := time.Now().Add(cleanupTimeout); !isFinished(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// reportGuardFailure returns the result of Run for a guard that has sent no resultMessage.
func (w *wrapper) reportGuardFailure(isLeaseEnding bool, failure error) (Result, error) {
	if isLeaseEnding || w.shared.isLeaseLost.Load() {
		return Result{LeaseLost: true}, nil
	}
	return Result{}, fmt.Errorf("guard process %d (%s) %w", w.guardPID, cmp.Or(w.guardStatus, "status unknown"), failure)
}
