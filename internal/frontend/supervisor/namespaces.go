package supervisor

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// evasiveNamespaces are the namespaces in which the kernel can discard the signal of a killPipe: it does so
// for the init process of a PID namespace, and for a process that has become another user.
const evasiveNamespaces = unix.CLONE_NEWPID | unix.CLONE_NEWUSER

// isNamespaceInit reports whether the thread is known to belong to the init process of a PID namespace.
func isNamespaceInit(threadID int) bool {
	pids, _ := readStatusField(threadID, "NStgid")
	return strings.HasSuffix(pids, "\t1")
}

// isKillPipeSufficient reports whether a killPipe is known to kill the single-threaded process pid and its
// descendants, until one of them creates or joins one of the evasiveNamespaces.
func isKillPipeSufficient(pid int) bool {
	directory := fmt.Sprintf("/proc/%d/", pid)
	if isNamespaceInit(pid) || !isSameNamespace(directory+"ns/pid", directory+"ns/pid_for_children") {
		return false
	}
	// For a reader in another namespace, the second column has the reader's IDs.
	userMap, _ := os.ReadFile(directory + "uid_map")
	fields := strings.Fields(string(userMap))
	hasOnlyOwnUser := len(fields) == 3 && fields[1] == strconv.Itoa(os.Geteuid()) && fields[2] == "1"
	return hasOnlyOwnUser || isHostRoot() || isSameNamespace(directory+"ns/user", "/proc/self/ns/user")
}

func isSameNamespace(firstPath, secondPath string) bool {
	first, firstError := os.Readlink(firstPath)
	second, secondError := os.Readlink(secondPath)
	return cmp.Or(firstError, secondError) == nil && first == second
}

// signalInfo is at least as large as siginfo_t, whose sender unix.Siginfo omits.
type signalInfo struct {
	_, _, code int32
	_          [0]uintptr
	// senderPID is 0 for a sender outside the receiver's PID namespace.
	senderPID int32
	_         [112]byte
}

// readSignalInfo describes the signal for which the traced thread has stopped.
func readSignalInfo(threadID int) (info signalInfo, errno unix.Errno) {
	_, _, errno = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(threadID), 0, uintptr(unsafe.Pointer(&info)), 0, 0)
	return info, errno
}

// isIgnoredStop reports whether signal is a SIGSTOP for an init process from its own PID namespace.
// The kernel ignores it only without a tracer.
func isIgnoredStop(threadID int, signal unix.Signal) bool {
	if signal != unix.SIGSTOP {
		return false
	}
	info, errno := readSignalInfo(threadID)
	return errno == 0 && info.code <= 0 && info.senderPID != 0 && isNamespaceInit(threadID)
}

var faultSignals = []unix.Signal{unix.SIGSEGV, unix.SIGBUS, unix.SIGILL, unix.SIGFPE, unix.SIGTRAP, unix.SIGSYS}

// isDiscardedFault reports whether signal, for which the traced thread has stopped, is a fault that is fatal
// only without a tracer. The kernel discards the unhandled faults of a traced init process.
func isDiscardedFault(threadID int, signal unix.Signal) bool {
	if !slices.Contains(faultSignals, signal) {
		return false
	}
	if info, errno := readSignalInfo(threadID); errno != 0 || info.code <= 0 || !isNamespaceInit(threadID) { // Only the kernel uses positive codes.
		return false
	}
	value, _ := readStatusField(threadID, "SigCgt")
	handledSignals, err := strconv.ParseUint(value, 16, 64)
	return err == nil && handledSignals&(1<<(signal-1)) == 0
}
