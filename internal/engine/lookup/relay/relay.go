package relay

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// idleIntervalCount is the number of renewal intervals without a request after which the rounds stop, or a
	// mirror is removed.
	idleIntervalCount = 3
	// reportBurstSize is the number of holders that get their reports at one instant.
	reportBurstSize = 64
	// pollsPerTimeout is how often a node that waits for a round's end asks for it, per round timeout.
	pollsPerTimeout = 4
)

// Relay schedules the rounds, and answers clients.
type Relay struct {
	endpoint  *wire.Endpoint
	collector *collector
	mirrors   *mirrorSet
	announcer startAnnouncer
	timing    placement.Timing

	state state
	// dueAt is the time of the next step in stateMirroring and stateReporting.
	dueAt clock.Instant
	// roundAt is the start of the next round whose reports have not begun.
	roundAt clock.Instant
	// reportDelay is the time from the last round's start to its reports.
	reportDelay time.Duration
	// activeUntil is when the rounds stop, unless a request arrives.
	activeUntil clock.Instant
	// heartbeats are answered when the round's reports are ready.
	heartbeats []heartbeat
	// pollCount counts the polls since then, to spread the next ones.
	pollCount int
}

type state uint8

const (
	stateWaiting    state = iota // until roundAt
	stateCollecting              // holders answer
	stateMirroring               // the other relays finish their rounds
	stateReporting               // heartbeats are answered
)

// heartbeat has what is needed to answer a holder after the round.
type heartbeat struct {
	slot *slot
	// sentAt is on the holder's clock.
	sentAt, arrivedAt clock.Instant
	fetches           []fetch
}

type fetch struct {
	ref      wire.RelayRef
	position uint64
}

// New returns the relay of the acceptor incarnation that ref names. It adds send queues of the first priority to sender.
func New(endpoint *wire.Endpoint, sender *channel.Channel, ref wire.RelayRef) *Relay {
	return &Relay{endpoint: endpoint, collector: newCollector(sender, ref), mirrors: newMirrorSet(sender, ref.Incarnation)}
}

// Configure sets the map. Until the first call the relay ignores polls.
func (r *Relay) Configure(clusterMap *placement.Map) {
	r.timing = clusterMap.Timing
	r.mirrors.clusterMap = clusterMap
}

// estimateReportWait returns after what time a poll is likely to find the next round's reports.
func (r *Relay) estimateReportWait(now clock.Instant) time.Duration {
	spread := time.Duration(r.pollCount) * timing.ReportSpacing % (r.timing.RenewInterval / 3)
	return max(0, r.roundAt.Add(r.reportDelay).Sub(now)) + r.computePollInterval() + spread
}

func (r *Relay) computePollInterval() time.Duration {
	return ComputeRoundTimeout(r.timing.RenewInterval) / pollsPerTimeout
}

// Advance runs the round, and returns when it must be called again.
func (r *Relay) Advance(now clock.Instant) clock.Instant {
	announceAt := r.announcer.advance(now, r.endpoint, r.collector.feed.ref, r.mirrors.clusterMap)
	for {
		if dueAt := r.findDueInstant(); now < dueAt {
			return min(dueAt, announceAt)
		}
		switch r.state {
		case stateWaiting:
			r.beginCollecting(now)
		case stateCollecting:
			r.beginMirroring(now)
		case stateMirroring:
			r.continueMirroring(now)
		case stateReporting:
			r.continueReporting(now)
		}
	}
}

func (r *Relay) findDueInstant() clock.Instant {
	switch r.state {
	case stateWaiting:
		if r.roundAt >= r.activeUntil {
			return clock.Never
		}
		return r.roundAt
	case stateCollecting:
		if r.collector.pendingCount == 0 {
			return 0
		}
		timeout := ComputeRoundTimeout(r.timing.RenewInterval) + 2*r.collector.channel.RoundTrip()
		return min(r.collector.heartbeatAt.Add(timeout), r.findRoundDeadline())
	case stateMirroring:
		if !r.mirrors.isUpdating() {
			return 0
		}
	case stateReporting:
	}
	return r.dueAt
}

func (r *Relay) findRoundDeadline() clock.Instant {
	return r.collector.startedAt.Add(ComputeMaxRoundDuration(r.timing.RenewInterval))
}

func (r *Relay) beginCollecting(now clock.Instant) {
	r.state = stateCollecting
	r.collector.beginRound(now, r.timing.LeaseDuration/2)
}

func (r *Relay) beginMirroring(now clock.Instant) {
	r.state = stateMirroring
	r.dueAt = now
	r.collector.finishRound()
	r.mirrors.beginUpdate(now.Add(-idleIntervalCount * r.timing.RenewInterval))
}

func (r *Relay) continueMirroring(now clock.Instant) {
	if r.mirrors.isUpdating() && now <= r.findRoundDeadline().Add(r.computePollInterval()) {
		r.mirrors.pollPending()
		r.dueAt = now.Add(r.computePollInterval())
		return
	}
	r.state = stateReporting
	r.dueAt = now
	r.reportDelay = min(now.Sub(r.collector.startedAt), ComputeMaxRoundDuration(r.timing.RenewInterval))
	r.roundAt = r.findNextRoundStart()
	r.pollCount = 0
}

func (r *Relay) continueReporting(now clock.Instant) {
	count := min(reportBurstSize, len(r.heartbeats))
	for index := range count {
		r.answerHeartbeat(now, &r.heartbeats[index])
	}
	r.heartbeats = slices.Delete(r.heartbeats, 0, count)
	r.dueAt = r.dueAt.Add(reportBurstSize * timing.ReportSpacing)
	if len(r.heartbeats) == 0 {
		r.state = stateWaiting
	}
}

// findNextRoundStart moves the rounds into phase with the mirrored relay with the lowest ID, so that mirroring
// adds little age. An interval may be halved, but is lengthened only by about the drift.
func (r *Relay) findNextRoundStart() clock.Instant {
	interval := r.timing.RenewInterval
	var offset time.Duration
	if leader := r.mirrors.findLeader(r.collector.feed.ref.Acceptor); leader != nil {
		offset = (leader.phase.Sub(r.collector.startedAt)%interval + interval) % interval
	}
	if offset < interval/16 {
		return r.collector.startedAt.Add(interval + offset)
	}
	return r.collector.startedAt.Add(max(offset, interval/2))
}
