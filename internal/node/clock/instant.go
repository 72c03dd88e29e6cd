package clock

import (
	"math"
	"time"
)

// Instant is a reading of one process's local clock, in nanoseconds. Instants of
// different clocks are not comparable. Every clock returns positive readings, so the
// zero Instant precedes all of them.
type Instant int64

// Never is later than every clock reading.
const Never Instant = math.MaxInt64

// Add returns the instant that is duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the duration from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Clock is a monotonic time source. Now is safe for concurrent use and does not allocate.
type Clock interface {
	Now() Instant
}
