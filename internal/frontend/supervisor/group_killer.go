package supervisor

import (
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// groupKiller holds a pipeReader for each process group of the descendants. It is safe for
// concurrent use.
type groupKiller struct {
	mutex   sync.Mutex
	pipe    *killPipe
	readers map[int]pipeReader
	// order has the keys of readers in the order of insertion.
	order []int
}

// addGroups covers the groups that these processes lead or will create. An ID whose process and
// group are both gone is ignored.
func (k *groupKiller) addGroups(pids ...int) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.removeEndedGroups()
	for _, pid := range pids {
		reader, exists := k.readers[pid]
		if !exists {
			var err error
			if reader, err = k.pipe.openReader(); err != nil {
				return err
			}
			k.readers[pid], k.order = reader, append(k.order, pid)
		}
		// An existing reader may belong to an earlier process with this ID.
		if err := reader.arm(pid); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// signalGroups returns the groups that it has signalled. They exclude the group of this process.
// It starts with the oldest, so that the command cannot react to the death of a descendant.
func (k *groupKiller) signalGroups(signal syscall.Signal) map[int]bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	groups, ownGroup := map[int]bool{}, os.Getpid()
	for _, group := range k.order {
		if group != ownGroup && k.readers[group].hasGroup() && !errors.Is(unix.Kill(-group, signal), unix.ESRCH) {
			groups[group] = true
		}
	}
	return groups
}

// hasMembers reports whether a process that has not exited may be in one of the groups. An orphan in
// another PID namespace becomes a child of that namespace's init process, which may never reap it.
func (k *groupKiller) hasMembers() bool {
	k.mutex.Lock()
	k.removeEndedGroups() // The exit of this process takes time quadratic in the number of readers.
	k.mutex.Unlock()
	groups := k.signalGroups(0)
	if len(groups) == 0 {
		return false
	}
	pids, err := listIDs("/proc")
	return err != nil || slices.ContainsFunc(pids, func(pid int) bool {
		group, err := getProcessGroup(pid)
		return err == nil && groups[group] && !hasExited(pid)
	})
}

func (k *groupKiller) removeEndedGroups() {
	k.order = slices.DeleteFunc(k.order, func(pid int) bool {
		hasEnded := errors.Is(unix.Kill(pid, 0), unix.ESRCH) && errors.Is(unix.Kill(-pid, 0), unix.ESRCH)
		if hasEnded {
			k.readers[pid].close()
			delete(k.readers, pid)
		}
		return hasEnded
	})
}
