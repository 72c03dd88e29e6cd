package kernel

import (
	"math"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Host is a machine: one clock, one CPU budget and one network attachment, shared by its nodes.
// Methods that change a Host are for world context.
type Host struct {
	index    int32
	shard    *shard
	endpoint *netfault.Endpoint
	nodes    []*Node

	clockStops []clockStop
	// The clock read baseReading at the reference time baseTime.
	baseTime    time.Duration
	baseReading clock.Instant
	rateError   float64

	isPaused, isClockStopped bool
	cores                    float64
	busyUntil                time.Duration
}

// AddHost adds a host to a shard. Its clock is exact, and reads one second now.
func (w *World) AddHost(shardIndex int) *Host {
	host := &Host{
		index: int32(len(w.hostShards)), shard: w.shards[shardIndex],
		baseTime: w.now, baseReading: clock.Instant(time.Second), busyUntil: w.now,
	}
	if w.config.Network != nil {
		host.endpoint = w.config.Network.NewEndpoint(host.index, w.config.Seed)
	}
	w.hostShards = append(w.hostShards, host.shard)
	w.hostBottlenecks = append(w.hostBottlenecks, nil)
	return host
}

// GetTime returns the reference time, in either context.
func (h *Host) GetTime() time.Duration { return max(h.shard.now, h.shard.world.now) }

// Now reads the host's clock. It implements clock.Clock.
func (h *Host) Now() clock.Instant { return h.ConvertToLocal(h.GetTime()) }

// GetClockRate returns the local nanoseconds per reference nanosecond.
func (h *Host) GetClockRate() float64 {
	if h.isClockStopped {
		return 0
	}
	return 1 + h.rateError
}

// ConvertToLocal returns the clock reading at a reference time, at the current rate.
func (h *Host) ConvertToLocal(at time.Duration) clock.Instant {
	if h.isClockStopped {
		return h.baseReading
	}
	elapsed := at - h.baseTime
	return h.baseReading.Add(elapsed + time.Duration(math.Floor(float64(elapsed)*h.rateError)))
}

// ConvertToReference returns the earliest reference time at which the clock reads at least
// reading, at the current rate. The clock must not be stopped.
func (h *Host) ConvertToReference(reading clock.Instant) time.Duration {
	elapsed := float64(reading.Sub(h.baseReading)) / (1 + h.rateError)
	if elapsed >= float64(never)/2 {
		return never
	}
	at := h.baseTime + time.Duration(elapsed) - 1
	for h.ConvertToLocal(at) < reading {
		at++
	}
	return at
}

// clockStop is a period in which a clock kept one reading.
type clockStop struct {
	reading  clock.Instant
	duration time.Duration
}

// ConvertPastReading is ConvertToReference for a reading after which the clock may have stopped.
func (h *Host) ConvertPastReading(reading clock.Instant) time.Duration {
	at := h.ConvertToReference(reading)
	for _, stop := range h.clockStops {
		if stop.reading >= reading {
			at -= stop.duration
		}
	}
	return at
}

// changeClock applies change without a jump in the reading, and recomputes the nodes' timers.
func (h *Host) changeClock(change func()) {
	if h.isClockStopped {
		h.clockStops = append(h.clockStops, clockStop{h.baseReading, h.GetTime() - h.baseTime})
	}
	h.baseTime, h.baseReading = h.GetTime(), h.Now()
	change()
	for _, node := range h.nodes {
		node.scheduleWake()
	}
}

// SetClockRate sets the rate error of the clock, in parts per million above -1,000,000.
func (h *Host) SetClockRate(ppm float64) { h.changeClock(func() { h.rateError = ppm / 1e6 }) }

// SetClock sets the reading, as a power cycle does. The host's nodes must be stopped.
func (h *Host) SetClock(reading clock.Instant) { h.changeClock(func() { h.baseReading = reading }) }

// Pause freezes the nodes, and with stopsClock the clock too. Datagrams and tasks queue.
func (h *Host) Pause(stopsClock bool) {
	h.changeClock(func() { h.isPaused, h.isClockStopped = true, stopsClock })
}

// Resume ends Pause.
func (h *Host) Resume() { h.changeClock(func() { h.isPaused, h.isClockStopped = false, false }) }

// IsPaused reports whether the host is paused.
func (h *Host) IsPaused() bool { return h.isPaused }

// LimitCPU makes the nodes share cores. With 0, each node has a core of its own.
func (h *Host) LimitCPU(cores float64) {
	h.cores = cores
	// Work in progress was timed under the previous limit.
	h.busyUntil = h.GetTime()
	for _, node := range h.nodes {
		node.busyUntil = min(node.busyUntil, h.busyUntil)
		node.scheduleWake()
	}
}

// getFinishTime returns when work that starts at now and needs cost of CPU time is complete.
func (h *Host) getFinishTime(now, cost time.Duration) time.Duration {
	if h.cores == 0 {
		return now + cost
	}
	return max(now+cost, max(now, h.busyUntil)+time.Duration(float64(cost)/h.cores))
}

// consumeCPU is getFinishTime, and also takes the time from the host's budget.
func (h *Host) consumeCPU(now, cost time.Duration) time.Duration {
	finish := h.getFinishTime(now, cost)
	if h.cores != 0 {
		h.busyUntil = max(now, h.busyUntil) + time.Duration(float64(cost)/h.cores)
	}
	return finish
}
