package clock

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxSampleWidth is the longest time between the first and the last system clock reading of
// one sample. It bounds the lag that Now leaves uncorrected.
const maxSampleWidth = 100 * time.Microsecond

// maxSampleAttempts bounds the repetitions of a sample that exceeds maxSampleWidth.
const maxSampleAttempts = 4

// HolderClock advances, between any two results of Now, at least as much as each of
// CLOCK_BOOTTIME (which counts suspend) and CLOCK_MONOTONIC_RAW (which NTP cannot slow
// down). A deadline on it therefore passes as soon as either system clock says so.
//
// Its value is the maximum of the two system clocks, each plus an offset. Now raises the
// offset of the lagging one, so an earlier lag cannot hide a later suspend or slew.
type HolderClock struct {
	rawOffset  atomic.Int64
	bootOffset atomic.Int64
	read       func(clockID int32) int64
}

// NewHolderClock returns a holder's clock.
func NewHolderClock() *HolderClock { return &HolderClock{read: readSystemClock} }

// Now returns the current instant. Deadlines must be computed from Now, not from Peek.
func (c *HolderClock) Now() Instant {
	// The offsets are loaded first: an offset that another goroutine raised after a
	// suspend must not be added to a reading from before that suspend.
	rawOffset, bootOffset := c.rawOffset.Load(), c.bootOffset.Load()
	rawBefore, boot, rawAfter := c.sampleClocks()

	// Each clock is compared with an earlier reading of the other, so the time between
	// the readings is never mistaken for a lag.
	raiseTo(&c.bootOffset, rawBefore+rawOffset-boot)
	raiseTo(&c.rawOffset, boot+bootOffset-rawAfter)
	return Instant(max(rawAfter+rawOffset, boot+bootOffset))
}

// Peek returns what Now would return, with fewer clock reads and no stores. It is for
// comparisons with an existing deadline.
func (c *HolderClock) Peek() Instant {
	rawOffset, bootOffset := c.rawOffset.Load(), c.bootOffset.Load()
	return Instant(max(c.read(unix.CLOCK_MONOTONIC_RAW)+rawOffset, c.read(unix.CLOCK_BOOTTIME)+bootOffset))
}

// sampleClocks reads CLOCK_BOOTTIME between two readings of CLOCK_MONOTONIC_RAW.
func (c *HolderClock) sampleClocks() (rawBefore, boot, rawAfter int64) {
	rawAfter = c.read(unix.CLOCK_MONOTONIC_RAW)
	for range maxSampleAttempts {
		rawBefore = rawAfter
		boot = c.read(unix.CLOCK_BOOTTIME)
		rawAfter = c.read(unix.CLOCK_MONOTONIC_RAW)
		if rawAfter-rawBefore <= int64(maxSampleWidth) {
			break
		}
	}
	return rawBefore, boot, rawAfter
}

// raiseTo sets offset to the maximum of its value and minimum.
func raiseTo(offset *atomic.Int64, minimum int64) {
	for {
		current := offset.Load()
		if current >= minimum || offset.CompareAndSwap(current, minimum) {
			return
		}
	}
}
