package supervisor

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// groupFilter is the listener of a seccomp filter. Until the guard has answered, the filter holds each call by
// which a descendant could evade the killPipe: one that creates a process group or enters one of the evasiveNamespaces.
type groupFilter struct {
	descriptor int
}

// exemptionMarker in the upper half of setpgid's second argument, which the kernel ignores,
// exempts the call that starts the command. The Go runtime can be unable to run the goroutine
// that answers until that child has called execve.
const exemptionMarker uint64 = 0x766c6731

// callNumbers are the numbers of the filtered calls in one system call ABI.
type callNumbers struct {
	architecture, setpgid, setsid, clone, unshare, setns uint32
}

const (
	// clone3Number is the same in all ABIs.
	clone3Number = 435
	// x32Bit is the only difference between the numbers of the x32 ABI and of x86-64.
	x32Bit = 0x40000000
)

// callNumbersByArchitecture has every ABI that a process on these little-endian kernels can use.
var callNumbersByArchitecture = map[string][]callNumbers{
	"amd64": {{unix.AUDIT_ARCH_X86_64, 109, 112, 56, 272, 308}, {unix.AUDIT_ARCH_I386, 57, 66, 120, 310, 346}},
	"arm64": {{unix.AUDIT_ARCH_AARCH64, 154, 157, 220, 97, 268}, {unix.AUDIT_ARCH_ARM, 57, 66, 120, 337, 375}},
}

func buildFilterProgram(abis []callNumbers) (program []unix.SockFilter) {
	// Offsets in struct seccomp_data.
	const numberOffset, architectureOffset, firstArgumentOffset, secondArgumentOffset, markerOffset = 0, 4, 16, 24, 28
	const load, jumpIfEqual, jumpIfSet = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_JMP | unix.BPF_JSET
	notify := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF}
	allow := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
	for _, abi := range abis {
		// addRule runs body for one call. A jump skips Jt or Jf instructions, and the end of body allows the call.
		addRule := func(number uint32, body ...unix.SockFilter) {
			program = slices.Concat(program, []unix.SockFilter{
				{Code: load, K: architectureOffset},
				{Code: jumpIfEqual, K: abi.architecture, Jf: uint8(len(body) + 4)},
				{Code: load, K: numberOffset},
				{Code: unix.BPF_ALU | unix.BPF_AND, K: ^uint32(x32Bit)},
				{Code: jumpIfEqual, K: number, Jf: uint8(len(body) + 1)},
			}, body, []unix.SockFilter{allow})
		}
		skipOtherNamespaces := unix.SockFilter{Code: jumpIfSet, K: evasiveNamespaces, Jf: 1}
		addRule(abi.setsid, notify)
		addRule(abi.setpgid, unix.SockFilter{Code: load, K: markerOffset}, unix.SockFilter{Code: jumpIfEqual, K: uint32(exemptionMarker), Jt: 1}, notify)
		addRule(abi.clone, unix.SockFilter{Code: load, K: firstArgumentOffset}, skipOtherNamespaces, notify)
		addRule(abi.unshare, unix.SockFilter{Code: load, K: firstArgumentOffset}, skipOtherNamespaces, notify)
		// The type 0 accepts any namespace.
		addRule(abi.setns, unix.SockFilter{Code: load, K: secondArgumentOffset}, unix.SockFilter{Code: jumpIfEqual, K: 0, Jt: 1}, skipOtherNamespaces, notify)
		addRule(clone3Number, notify) // Its flags are in memory, which a filter cannot read.
	}
	return append(program, allow)
}

// installGroupFilter applies the filter to the calling thread and its later children.
func installGroupFilter() (*groupFilter, error) {
	abis := callNumbersByArchitecture[runtime.GOARCH]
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
