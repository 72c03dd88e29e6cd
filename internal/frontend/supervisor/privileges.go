package supervisor

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// capabilities are the capability sets of one thread. Index 0 has CAP_KILL and CAP_SETUID.
type capabilities [2]unix.CapUserData

// readCapabilities avoids capget, which an inherited seccomp filter may deny.
func readCapabilities() (capabilities, error) {
	var masks [3]uint64
	for index, field := range []string{"CapEff", "CapPrm", "CapInh"} {
		value, err := readStatusField(unix.Gettid(), field)
		if err == nil {
			masks[index], err = strconv.ParseUint(value, 16, 64)
		}
		if err != nil {
			return capabilities{}, fmt.Errorf("read %s of this thread: %w", field, err)
		}
	}
	return capabilities{
		{Effective: uint32(masks[0]), Permitted: uint32(masks[1]), Inheritable: uint32(masks[2])},
		{Effective: uint32(masks[0] >> 32), Permitted: uint32(masks[1] >> 32), Inheritable: uint32(masks[2] >> 32)},
	}, nil
}

// hasCapability requires a capability below 32.
func (c capabilities) hasCapability(capability int) bool { return c[0].Effective&(1<<capability) != 0 }

func (c capabilities) canSignalAllUsers() bool { return c.hasCapability(unix.CAP_KILL) }

// canEvadeKillPipe reports whether a descendant could change to a user for whom the kernel discards the
// signal of a killPipe. The kernel ignores CAP_KILL there, and exempts only the host's root.
func (c capabilities) canEvadeKillPipe() bool {
	userMap, _ := os.ReadFile("/proc/self/uid_map") // A kernel without user namespaces has all users.
	fields := strings.Fields(string(userMap))
	hasOneUser := len(fields) == 3 && fields[2] == "1"
	return !isHostRoot() && !hasOneUser && c.canSignalAllUsers() && c.hasCapability(unix.CAP_SETUID)
}

// isHostRoot recognizes the host's root as the owner of /proc.
func isHostRoot() bool {
	var procfs unix.Stat_t
	return os.Geteuid() == 0 && unix.Stat("/proc", &procfs) == nil && procfs.Uid == 0
}

func forbidNewPrivileges() error {
	return os.NewSyscallError("prctl(PR_SET_NO_NEW_PRIVS)", unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
}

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
	err = forbidNewPrivileges()
	if err != nil {
		return err
	}
	if !sets.mustDropSetUID() {
		return nil
	}
	sets[0].Effective &^= 1 << unix.CAP_SETUID
	sets[0].Permitted &^= 1 << unix.CAP_SETUID // The kernel also removes it from the ambient set.
	err = unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return os.NewSyscallError("capset without CAP_SETUID", err)
}
