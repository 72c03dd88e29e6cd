package supervisor

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxRealTimePriority = 99
	// minTimeSlice is the shortest that Linux accepts. Since 6.12, a thread with a shorter slice runs sooner after a wakeup.
	minTimeSlice = 100 * time.Microsecond
)

// raisePriority gives all threads of this process the highest priority that its privileges allow, because
// even a killed process must be scheduled before the kernel acts on its exit. Later children would inherit it.
// A real-time priority that does not exceed the inherited one gives no preemption, so childPID is then lowered by 1.
func raisePriority(childPID int) {
	inherited, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return
	}
	var limit unix.Rlimit
	_ = unix.Prlimit(0, unix.RLIMIT_RTPRIO, nil, &limit) // The kernel refuses the priority 0.
	for _, priority := range []uint32{maxRealTimePriority, uint32(min(limit.Cur, maxRealTimePriority))} {
		if priority > inherited.Priority && setScheduling(os.Getpid(), &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: priority}) {
			return
		}
	}
	if inherited.Priority > 1 {
		inherited.Priority--
		setScheduling(childPID, inherited)
		return
	}
	inherited.Runtime = uint64(minTimeSlice)
	setScheduling(os.Getpid(), inherited)
}

// setScheduling applies attributes to all threads of the process pid, and reports whether the kernel accepted them.
func setScheduling(pid int, attributes *unix.SchedAttr) bool {
	isVisited := map[int]bool{}
	for hasNewThreads := true; hasNewThreads; {
		hasNewThreads = false
		threadIDs, err := listThreads(pid)
		for _, threadID := range threadIDs {
			if err == nil && !isVisited[threadID] {
				isVisited[threadID], hasNewThreads = true, true
				err = ignoreExited(unix.SchedSetAttr(threadID, attributes, 0))
			}
		}
		if err != nil {
			return false
		}
	}
	return true
}
