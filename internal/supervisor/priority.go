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

// raisePriority gives all threads of this process the first place on a busy CPU that its privileges allow.
// Even a killed process must be scheduled before the kernel acts on its exit. Later children would inherit the priority.
func raisePriority() {
	isRaised := map[int]bool{}
	for hasNewThreads := true; hasNewThreads; {
		hasNewThreads = false
		threadIDs, _ := listThreads(os.Getpid()) // The deadline is also enforced at the inherited priority.
		for _, threadID := range threadIDs {
			if !isRaised[threadID] {
				isRaised[threadID], hasNewThreads = true, true
				raiseThreadPriority(threadID)
			}
		}
	}
}

func raiseThreadPriority(threadID int) {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_RTPRIO, &limit) // The kernel refuses the priority 0.
	for _, priority := range []uint64{maxRealTimePriority, min(limit.Cur, maxRealTimePriority)} {
		if unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: uint32(priority)}, 0) == nil {
			return
		}
	}
	if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil {
		attributes.Runtime = uint64(minTimeSlice)
		_ = unix.SchedSetAttr(threadID, attributes, 0) // No lower request remains.
	}
}
