package clock

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readBySystemCall returns the kernel clock clockID in nanoseconds.
func readBySystemCall(clockID int32) int64 {
	var reading unix.Timespec
	if err := unix.ClockGettime(clockID, &reading); err != nil {
		// Without a clock no deadline can be checked, so the process must not continue.
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, err))
	}
	return reading.Nano()
}
