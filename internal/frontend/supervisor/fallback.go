package supervisor

import (
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// This file has the fallbacks for descendants that neither the filter nor the tracer contains.

const (
	minScanInterval = 100 * time.Millisecond
	// scanIdleFactor bounds the CPU time of scanGroups, which may run at real-time priority.
	scanIdleFactor = 20
)

// resumeAtExit makes the exit of this process send SIGCONT to wrapperPID. The wrapper then kills the
// descendants that the kernel has not, even if it was stopped.
func (k *groupKiller) resumeAtExit(wrapperPID int) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.isResumeArmed {
		return nil
	}
	reader, err := k.pipe.openReader()
	if err != nil {
		return err
	}
	k.isResumeArmed = true
	return ignoreExited(reader.setSignal(wrapperPID, unix.SIGCONT))
}

// scanGroups adds the process groups of all descendants to killer, until this process exits.
// The next scan repeats what has failed.
func scanGroups(killer *groupKiller) {
	for {
		start, groups := time.Now(), map[int]bool{}
		children, _ := listChildren(os.Getpid())
		_ = walkProcesses(children, func(pid int) error {
			if group, err := getProcessGroup(pid); err == nil && group > 0 { // A process that is being reaped has the group 0.
				groups[group] = true
			}
			return nil
		})
		_ = killer.addGroups(slices.Sorted(maps.Keys(groups))...)
		time.Sleep(max(minScanInterval, scanIdleFactor*time.Since(start)))
	}
}
