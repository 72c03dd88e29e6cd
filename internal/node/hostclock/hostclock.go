// Package hostclock expresses deadlines on CLOCK_BOOTTIME and CLOCK_MONOTONIC_RAW. Unlike a
// clock.Instant, such a deadline has the same meaning in every process of a time namespace.
package hostclock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Time is a value of each clock, in nanoseconds.
type Time struct {
	Boottime     int64
	MonotonicRaw int64
}

// Now reads both clocks.
func Now() Time {
	return Time{Boottime: readClock(unix.CLOCK_BOOTTIME), MonotonicRaw: readClock(unix.CLOCK_MONOTONIC_RAW)}
}

func readClock(id int32) int64 {
	var reading unix.Timespec
	if err := unix.ClockGettime(id, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", id, err))
	}
	return reading.Nano()
}

// Add advances both values by duration.
func (t Time) Add(duration time.Duration) Time {
	return Time{Boottime: t.Boottime + int64(duration), MonotonicRaw: t.MonotonicRaw + int64(duration)}
}

// GetTimeLeft returns the time from now until the first of the two clocks reaches t. The
// deadline t has passed if the result is not positive.
func (t Time) GetTimeLeft(now Time) time.Duration {
	return time.Duration(min(t.Boottime-now.Boottime, t.MonotonicRaw-now.MonotonicRaw))
}

// DeductSlew shortens a duration so that it has elapsed on each host clock when the full
// duration has elapsed on any other clock of the host. Linux slews CLOCK_BOOTTIME by at most
// 10.05%, and a lease's own clock follows whichever host clock is faster at each moment.
func DeductSlew(duration time.Duration) time.Duration {
	return duration - duration/8
}
