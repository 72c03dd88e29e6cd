package sharedstate

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"
	_ "unsafe" // for go:linkname

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// stoppedClockSleep is the sleep of a process that finds its clock stopped, which is possible
// only between the resumption of the process and that of its clock.
const stoppedClockSleep = time.Millisecond

// segmentCount is the number of recent changes of rate that a Clock retains.
const segmentCount = 8

// readMonotonicClock is CLOCK_MONOTONIC through the vDSO. Package time hides the absolute
// value, and the system call is ten times as slow.
//
//go:linkname readMonotonicClock runtime.nanotime
func readMonotonicClock() int64

// ReadReferenceClock returns the reference time, which all processes of a machine share.
func ReadReferenceClock() history.Time { return history.Time(readMonotonicClock()) }

// Traffic counts the datagrams that one process sent. That process writes it.
type Traffic struct {
	PacketCount, ByteCount atomic.Int64
}

// Host is the shared state of one host.
type Host struct {
	Clock Clock
	// WallOffset is the error of the host's wall clock in nanoseconds.
	WallOffset   atomic.Int64
	IsPoweredOff atomic.Bool
	// HeldCount is the number of leases that the server holds. The server writes it while it runs.
	HeldCount atomic.Int32
	Traffic   [history.RoleCount]Traffic
	// The host's processes write the counters. SkippedLookupCount counts the lookups that the
	// VM process was too busy to start.
	GrantCount, LookupCount, UnknownCount, SkippedLookupCount atomic.Int64

	stopCount atomic.Int32
}

// EndTerms records that the host's server process is gone and holds nothing.
func (h *Host) EndTerms() {
	h.HeldCount.Store(0)
	h.stopCount.Add(1)
}

// Clock is a host's monotonic clock: a piecewise linear function of the reference clock. It
// implements clock.Clock and transport.SleepScaler.
type Clock struct {
	// sequence is twice the number of segments, plus one while a segment is being added.
	sequence atomic.Uint64
	segments [segmentCount]struct {
		at, local atomic.Int64
		rateBits  atomic.Uint64
	}
}

// clockSegment states that the clock read local at reference time at, and advances at rate.
type clockSegment struct {
	at    history.Time
	local int64
	rate  float64
}

func (s clockSegment) convertToLocal(now history.Time) int64 {
	return s.local + int64(float64(now-s.at)*s.rate)
}

func (c *Clock) loadSegment(index uint64) clockSegment {
	stored := &c.segments[index%segmentCount]
	return clockSegment{history.Time(stored.at.Load()), stored.local.Load(), math.Float64frombits(stored.rateBits.Load())}
}

// readSegmentCount returns the number of complete segments, which is at least 1 after Restart.
func (c *Clock) readSegmentCount() uint64 { return c.sequence.Load() / 2 }

// readSegment returns the current segment and a reference time at which it applied.
func (c *Clock) readSegment() (clockSegment, history.Time) {
	for {
		sequence := c.sequence.Load()
		segment, now := c.loadSegment(sequence/2-1), ReadReferenceClock()
		if sequence%2 == 0 && c.sequence.Load() == sequence {
			return segment, now
		}
		runtime.Gosched()
	}
}

// Now returns the local time.
func (c *Clock) Now() clock.Instant {
	segment, now := c.readSegment()
	return clock.Instant(segment.convertToLocal(now))
}

// ScaleSleep returns the reference time in which the clock advances by duration.
func (c *Clock) ScaleSleep(duration time.Duration) time.Duration {
	segment, _ := c.readSegment()
	if segment.rate == 0 {
		return min(duration, stoppedClockSleep)
	}
	return time.Duration(math.Ceil(float64(duration) / segment.rate))
}

// Restart makes the clock read local now and advance at rate. The result has no Host.
func (c *Clock) Restart(local clock.Instant, rate float64) history.ClockChange {
	return c.replaceSegment(rate, func(history.Time) int64 { return int64(local) })
}

// SetRate changes the rate without a step; 0 stops the clock. The result has no Host.
func (c *Clock) SetRate(rate float64) history.ClockChange {
	return c.replaceSegment(rate, c.loadSegment(c.readSegmentCount()-1).convertToLocal)
}

func (c *Clock) replaceSegment(rate float64, getLocal func(history.Time) int64) history.ClockChange {
	c.sequence.Add(1)
	defer c.sequence.Add(1)
	now := ReadReferenceClock()
	local := getLocal(now)
	stored := &c.segments[c.readSegmentCount()%segmentCount]
	stored.at.Store(int64(now))
	stored.local.Store(local)
	stored.rateBits.Store(math.Float64bits(rate))
	return history.ClockChange{At: now, Local: local, Rate: rate}
}

// ConvertToReference returns the earliest reference time at which the clock read instant. An
// instant from before the retained segments is extrapolated from the oldest one.
func (c *Clock) ConvertToReference(instant clock.Instant) history.Time {
	count := c.readSegmentCount()
	segment := c.loadSegment(count - 1)
	for age := uint64(2); (int64(instant) <= segment.local || segment.rate == 0) && age <= min(count, segmentCount-1); age++ {
		segment = c.loadSegment(count - age)
	}
	if segment.rate == 0 {
		return segment.at
	}
	return segment.at + history.Time(float64(int64(instant)-segment.local)/segment.rate)
}
