package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// groupFilter is the listener of a seccomp filter. The filter holds each descendant's call of
// setsid or setpgid until the guard has answered, so no process group is unknown to the guard.
type groupFilter struct {
	descriptor int
}

// exemptionMarker in the upper half of setpgid's second argument, which the kernel ignores,
// exempts the call that starts the command. The Go runtime can be unable to run the goroutine
// that answers until that child has called execve.
const exemptionMarker uint64 = 0x766c6731

// groupCalls are the numbers of setpgid and setsid in one system call ABI.
type groupCalls struct {
	architecture, setpgid, setsid uint32
}

const x32Bit = 0x40000000

// groupCallsByArchitecture has every ABI that a process on these little-endian kernels can use.
var groupCallsByArchitecture = map[string][]groupCalls{
	"amd64": {{unix.AUDIT_ARCH_X86_64, 109, 112}, {unix.AUDIT_ARCH_X86_64, x32Bit | 109, x32Bit | 112}, {unix.AUDIT_ARCH_I386, 57, 66}},
	"arm64": {{unix.AUDIT_ARCH_AARCH64, 154, 157}, {unix.AUDIT_ARCH_ARM, 57, 66}},
}

func buildFilterProgram(abis []groupCalls) (program []unix.SockFilter) {
	// Offsets in struct seccomp_data.
	const numberOffset, architectureOffset, markerOffset = 0, 4, 28
	const load, jumpIfEqual, returnValue = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	for _, abi := range abis {
		program = append(program, []unix.SockFilter{ // A jump skips Jt or Jf instructions.
			{Code: load, K: architectureOffset},
			{Code: jumpIfEqual, K: abi.architecture, Jf: 6},
			{Code: load, K: numberOffset},
			{Code: jumpIfEqual, K: abi.setsid, Jt: 3},
			{Code: jumpIfEqual, K: abi.setpgid, Jf: 3},
			{Code: load, K: markerOffset},
			{Code: jumpIfEqual, K: uint32(exemptionMarker), Jt: 1},
			{Code: returnValue, K: unix.SECCOMP_RET_USER_NOTIF},
		}...)
	}
	return append(program, unix.SockFilter{Code: returnValue, K: unix.SECCOMP_RET_ALLOW})
}

// installGroupFilter applies the filter to the calling thread and its later children.
func installGroupFilter() (*groupFilter, error) {
	abis := groupCallsByArchitecture[runtime.GOARCH]
	if abis == nil {
		return nil, fmt.Errorf("no seccomp filter for the architecture %s", runtime.GOARCH)
	}
	sets, err := readCapabilities()
	if err == nil && !sets.hasCapability(unix.CAP_SYS_ADMIN) {
		err = forbidNewPrivileges() // seccomp requires one of the two.
	}
	if err != nil {
		return nil, err
	}
	instructions := buildFilterProgram(abis)
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	// SPEC_ALLOW keeps the kernel from slowing the command with speculation mitigations.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, os.NewSyscallError("seccomp", errno)
	}
	return &groupFilter{descriptor: int(descriptor)}, nil
}

// notification and notificationResponse are struct seccomp_notif and struct seccomp_notif_resp.
type (
	notification struct {
		id       uint64
		threadID uint32
		_        [68]byte
	}
	notificationResponse struct {
		id           uint64
		_            int64
		negatedErrno int32
		flags        uint32
	}
)

// answerCalls runs until the process exits. It ignores the arguments of a call, which may refer
// to another PID namespace: only the caller or one of its children can become a group's leader.
func (f *groupFilter) answerCalls(killer *groupKiller) {
	for {
		var call notification
		if errno := f.sendControl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)); errno == unix.EINTR || errno == unix.ENOENT {
			continue // ENOENT means that a signal has interrupted the caller.
		} else if errno != 0 {
			panic(os.NewSyscallError("ioctl(SECCOMP_IOCTL_NOTIF_RECV)", errno))
		}
		response := notificationResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		if addCallerGroups(killer, int(call.threadID)) != nil {
			response = notificationResponse{id: call.id, negatedErrno: -int32(unix.EPERM)}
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

// addCallerGroups assumes a main thread if /proc hides the thread.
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
	return killer.addGroups(createRepeatingKillPipe, append(children, pid)...)
}
