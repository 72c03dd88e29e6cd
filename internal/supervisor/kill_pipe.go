package supervisor

import (
	"cmp"
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// killPipe makes the kernel send SIGKILL to a process group when this process exits. This
// process holds both ends. Closing either raises the other's I/O signal, which F_SETSIG changes
// to SIGKILL.
type killPipe [2]int

// arm works before the group exists, if a process has the ID processGroup.
func (p killPipe) arm(processGroup int) (err error) {
	for _, end := range p {
		_, ownerError := unix.FcntlInt(uintptr(end), unix.F_SETOWN, -processGroup)
		_, signalError := unix.FcntlInt(uintptr(end), unix.F_SETSIG, int(unix.SIGKILL))
		_, flagError := unix.FcntlInt(uintptr(end), unix.F_SETFL, unix.O_ASYNC)
		err = errors.Join(err, ownerError, signalError, flagError)
	}
	return os.NewSyscallError("fcntl", err)
}

// hasGroup reports whether the group has members, which may be zombies. Since Linux 5.11 it is
// false for a later group with the same ID.
func (p killPipe) hasGroup() bool {
	var owner struct{ _, id int32 } // struct f_owner_ex
	_, _, errno := unix.Syscall(unix.SYS_FCNTL, uintptr(p[0]), unix.F_GETOWN_EX, uintptr(unsafe.Pointer(&owner)))
	return errno != 0 || owner.id != 0
}

// reservedDescriptorCount is the number of descriptors that pipes leave free for reading /proc.
const reservedDescriptorCount = 8

// createKillPipe returns a pipe that is not armed.
func createKillPipe(int) (pipe killPipe, err error) {
	var limit unix.Rlimit
	if err := cmp.Or(unix.Getrlimit(unix.RLIMIT_NOFILE, &limit), unix.Pipe2(pipe[:], unix.O_CLOEXEC)); err != nil {
		return killPipe{}, os.NewSyscallError("pipe2", err)
	}
	if uint64(pipe[1])+reservedDescriptorCount >= limit.Cur {
		pipe.close()
		return killPipe{}, os.NewSyscallError("pipe2", unix.EMFILE)
	}
	return pipe, nil
}

// createRepeatingKillPipe returns a socket pair that is not armed, and whose queue holds an armed
// killPipe. The kernel closes queued files after all descriptors of an exiting process, so processGroup
// gets a second SIGKILL after every other group has had its first. That kills a process which has
// entered processGroup between the first signals of its new group and its old one, and one that the
// first signal has missed: its delivery to a group is not atomic with fork and setsid on every kernel.
func createRepeatingKillPipe(processGroup int) (killPipe, error) {
	queued, err := createKillPipe(processGroup)
	if err != nil {
		return killPipe{}, err
	}
	defer queued.close()
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return killPipe{}, os.NewSyscallError("socketpair", err)
	}
	// The pipe is armed last, because closing it after a failure would kill processGroup.
	if err = unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(queued[:]...), nil, 0); err != nil {
		killPipe(ends).close()
		return killPipe{}, os.NewSyscallError("sendmsg", err)
	}
	_ = queued.arm(processGroup) // Arming the result reports the same error.
	return ends, nil
}

func (p killPipe) close() { _, _ = unix.Close(p[0]), unix.Close(p[1]) }
