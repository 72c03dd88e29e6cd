package supervisor

import (
	"os"

	"golang.org/x/sys/unix"
)

// capabilities are the capability sets of one thread. Index 0 has CAP_KILL and CAP_SETUID.
type capabilities [2]unix.CapUserData

func readCapabilities() (capabilities, error) {
	var sets capabilities
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return sets, os.NewSyscallError("capget", err)
}

func (c capabilities) canSignalAllUsers() bool { return c[0].Effective&(1<<unix.CAP_KILL) != 0 }

// mustDropSetUID reports whether a child could change to a user that this thread cannot signal.
func (c capabilities) mustDropSetUID() bool {
	return c[0].Permitted&(1<<unix.CAP_SETUID) != 0 && !c.canSignalAllUsers()
}

// restrictPrivileges ensures that this process can signal every later descendant of the calling thread.
func restrictPrivileges() error {
	sets, err := readCapabilities()
	if err != nil {
		return err
	}
	if os.Geteuid() == 0 && sets.canSignalAllUsers() {
		return nil
	}
	// This disables set-user-ID programs, and keeps root from regaining CAP_SETUID in execve.
	err = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	if err != nil {
		return os.NewSyscallError("prctl(PR_SET_NO_NEW_PRIVS)", err)
	}
	if !sets.mustDropSetUID() {
		return nil
	}
	sets[0].Effective &^= 1 << unix.CAP_SETUID
	sets[0].Permitted &^= 1 << unix.CAP_SETUID // The kernel also removes it from the ambient set.
	err = unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return os.NewSyscallError("capset without CAP_SETUID", err)
}
