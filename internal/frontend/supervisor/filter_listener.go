package supervisor

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notification and notificationResponse are struct seccomp_notif and struct seccomp_notif_resp.
type (
	notification struct {
		id                   uint64
		threadID             uint32
		_                    uint32
		number, architecture uint32
		_                    uint64
		arguments            [6]uint64
	}
	notificationResponse struct {
		id           uint64
		_            int64
		negatedErrno int32
		flags        uint32
	}
)

// namespaceCall is a call that may enter one of the evasiveNamespaces. It waits for its result, and proceeds if that is 0.
type namespaceCall struct {
	threadID int
	result   chan<- unix.Errno
}

// answerCalls runs until the process exits.
func (f *groupFilter) answerCalls(killer *groupKiller, namespaceCalls chan<- namespaceCall) {
	for {
		var call notification
		if errno := f.sendControl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)); errno == unix.EINTR || errno == unix.ENOENT {
			continue // ENOENT means that a signal has interrupted the caller.
		} else if errno != 0 {
			panic(os.NewSyscallError("ioctl(SECCOMP_IOCTL_NOTIF_RECV)", errno))
		}
		response := notificationResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		if errno := containCaller(&call, killer, namespaceCalls); errno != 0 {
			response = notificationResponse{id: call.id, negatedErrno: -int32(errno)}
		}
		// Any other failure means that the caller was killed.
		for errno := unix.EINTR; errno == unix.EINTR; {
			errno = f.sendControl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
		}
	}
}

func (f *groupFilter) sendControl(request uintptr, argument unsafe.Pointer) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(f.descriptor), request, uintptr(argument))
	return errno
}

// containCaller returns 0 if call may proceed, and otherwise its result.
func containCaller(call *notification, killer *groupKiller, namespaceCalls chan<- namespaceCall) unix.Errno {
	threadID, number := int(call.threadID), call.number&^x32Bit
	if slices.ContainsFunc(callNumbersByArchitecture[runtime.GOARCH], func(abi callNumbers) bool {
		return abi.architecture == call.architecture && (number == abi.setsid || number == abi.setpgid)
	}) {
		if addCallerGroups(killer, threadID) != nil {
			return unix.EPERM
		}
		return 0
	}
	if number == clone3Number {
		flags, err := readCloneFlags(threadID, call.arguments[0])
		if err != nil {
			return unix.ENOSYS // The C library then calls clone.
		}
		if flags&evasiveNamespaces == 0 {
			return 0
		}
	}
	result := make(chan unix.Errno, 1)
	namespaceCalls <- namespaceCall{threadID: threadID, result: result}
	return <-result
}

// readCloneFlags returns the first field of the struct clone_args at address.
func readCloneFlags(threadID int, address uint64) (uint64, error) {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", threadID))
	if err != nil {
		return 0, err
	}
	defer memory.Close()
	var flags [8]byte
	_, err = memory.ReadAt(flags[:], int64(address))
	return binary.NativeEndian.Uint64(flags[:]), err
}

// addCallerGroups ignores the arguments of the call, which may refer to another PID namespace: only the caller
// or one of its children can become a group's leader. It assumes a main thread if /proc hides the thread.
func addCallerGroups(killer *groupKiller, threadID int) error {
	value, statusError := readStatusField(threadID, "Tgid")
	pid, err := strconv.Atoi(value)
	if err != nil {
		pid = threadID
	}
	children, err := listChildren(pid)
	if err = cmp.Or(statusError, err); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return killer.addGroups(append(children, pid)...)
}
