package monitor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// ownerState follows from an owner's newest datagram.
type ownerState uint8

const (
	stateLive         ownerState = iota // a beacon without a flag
	stateIsolated                       // a beacon with wire.CoverageIsolated
	stateDeregistered                   // a deregistration
)

// server is what the owners with one name share. They may follow each other, or run side by side.
type server struct {
	newestOwner paxoslease.Owner
	ownerCount  int
}

// owner is what a monitor keeps for one server process.
type owner struct {
	id    paxoslease.Owner
	name  string
	rack  *rack
	state ownerState
	// registeredAt tells this record from an earlier one of the same owner, whose reports are forgotten (F15).
	registeredAt clock.Instant
	// server is shared by the owners with the same name.
	server *server
	// replacedAt is the arrival of the first beacon of the owner that may have replaced it, or 0.
	replacedAt clock.Instant
	// slotIndex, modulo the number of its rack's slots, selects the slot of its beacons.
	slotIndex int
	// sentAt, on the owner's clock, and receivedAt describe its newest datagram.
	sentAt, receivedAt clock.Instant
	// lapsedAt may be reported from dueAt on, which is clock.Never if there is nothing to report.
	lapsedAt, dueAt clock.Instant
	// queueDelay is how much longer its newest datagram was in transit than the earlier ones.
	queueDelay time.Duration
	// announcedDelay is how much later than usual its next beacon may arrive (F14).
	announcedDelay time.Duration
	// lateAt has the arrivals of its last late beacons, the newest first, or 0.
	lateAt [minSymptomCount]clock.Instant
	// reportedLapse is the highest lapsedAt that has been reported, or 0.
	reportedLapse clock.Instant
	counts        OwnerCounts
}

// observeDatagram reports whether the datagram with header is the owner's newest. No other may change its state (F3).
func (o *owner) observeDatagram(now clock.Instant, header *wire.Header) bool {
	if header.SentAt <= o.sentAt {
		return false
	}
	if !o.isDeregistered() {
		o.queueDelay = max(0, o.queueDelay+paxoslease.DivideByDrift(now.Sub(o.receivedAt))-header.SentAt.Sub(o.sentAt))
	}
	o.sentAt, o.receivedAt = header.SentAt, now
	return true
}

// observeLateness notes and reports a beacon that has waited for the owner's CPU, or in a queue of the network (F13). The
// monitor's own stall is neither.
func (o *owner) observeLateness(now clock.Instant, flags wire.Flags, stall time.Duration) bool {
	isLate := flags.Has(wire.FlagLate) || o.queueDelay-stall > timing.MaxBeaconQueueDelay
	if isLate {
		copy(o.lateAt[1:], o.lateAt[:])
		o.lateAt[0] = now
	}
	return isLate
}

// countLateBeacons returns how many late beacons have arrived within period before now, up to minSymptomCount.
func (o *owner) countLateBeacons(now clock.Instant, period time.Duration) int {
	count := 0
	for _, lateAt := range o.lateAt {
		if lateAt != 0 && now.Sub(lateAt) < period {
			count++
		}
	}
	return count
}

// observeBeacon restarts the timer (F3). Once timeout has passed on this clock, the owner's has passed lapsedAt.
func (o *owner) observeBeacon(now clock.Instant, beacon *wire.Entry) {
	timeout := beacon.Duration
	o.state, o.announcedDelay = stateLive, 0
	if beacon.Flags.Has(wire.FlagHeldDown) {
		o.announcedDelay = timeout / 3
	}
	o.lapsedAt = paxoslease.ComputeSupport(o.sentAt, timeout)
	o.dueAt = now.Add(timeout)
}

// observeIsolation leaves the owner one round trip from its first isolated beacon (F11). The owner itself states the lapse.
// After a report the timer stays stopped, so a host that only transmits is reported once.
func (o *owner) observeIsolation(now clock.Instant, timeout time.Duration) {
	switch {
	case o.isDeregistered():
		o.dueAt = now.Add(timeout) // Every owner is isolated until its first reply.
	case o.state == stateLive && o.dueAt != clock.Never:
		o.dueAt = now.Add(timing.IsolationReportDelay)
	}
	o.state = stateIsolated
	o.lapsedAt = o.sentAt
}

// observeDeregistration stops the timer.
func (o *owner) observeDeregistration() {
	o.state, o.queueDelay = stateDeregistered, 0
	o.dueAt = clock.Never
}

// takeLapse stops the timer, and returns the instant to report.
func (o *owner) takeLapse() clock.Instant {
	o.dueAt = clock.Never
	o.reportedLapse = max(o.reportedLapse, o.lapsedAt)
	return o.lapsedAt
}

func (o *owner) isDeregistered() bool { return o.state == stateDeregistered }

// isOverdue is the sign of a mass silence (F9).
func (o *owner) isOverdue(now clock.Instant) bool {
	return o.state == stateIsolated || (o.state == stateLive && now.Sub(o.receivedAt) >= timing.OverdueDelay+o.announcedDelay)
}

// isReplaced reports whether o is overdue, and has been silent since before its successor started. Its
// silence is then no sign of a fault of the network or of this monitor (F9).
func (o *owner) isReplaced(now clock.Instant) bool {
	return o.isOverdue(now) && o.receivedAt < o.replacedAt
}

// markPredecessor assumes that a process of s that starts now replaces the one that has been silent longest. It replaces
// no more than one, or a start would hide the mass silence of processes that share a name (F9).
func (s *server) markPredecessor(now clock.Instant, owners []*owner) {
	var predecessor *owner
	for _, o := range owners {
		isCandidate := o.server == s && !o.isDeregistered() && o.replacedAt <= o.receivedAt
		if isCandidate && (predecessor == nil || o.receivedAt < predecessor.receivedAt) {
			predecessor = o
		}
	}
	if predecessor != nil {
		predecessor.replacedAt = now
	}
}
