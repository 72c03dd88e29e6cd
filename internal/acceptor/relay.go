package acceptor

import (
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// Once a round's log has maxLogSize bytes, a holder that retracts a term retracts all.
	maxLogSize = 1 << 18
	// relayBudget bounds the holders, and the subscribers, that one Advance sends to, so that votes are handled in between.
	relayBudget = 64
	// A holder that has missed maxMissedRounds in a row is no longer challenged.
	maxMissedRounds = 2
	// relayClass carries a round's datagrams between members. They are few, and if a mass takeover starved
	// them, every follower would add its direct confirmations to the overload.
	relayClass = transport.ClassRenewal
)

// relayPhase is the step of a round. A round challenges every holder, and then the silent ones again.
type relayPhase uint8

const (
	relayIdle relayPhase = iota
	relayChallenging
	relayRechallenging
)

// relay confirms all holders that have joined it once per renewal interval, for all its subscribers
// (R11). It casts no vote, so it also works during the restart wait.
type relay struct {
	endpoint   *wire.Endpoint
	clusterMap *placement.Map
	// interval is 0 until the acceptor has a map.
	interval time.Duration
	// minTimeLeft is what every term that a holder vouches for must have left.
	minTimeLeft time.Duration

	slots       []relaySlot
	slotIndexes map[wire.NodeID]uint32

	// The round in progress, or the last one.
	log       wire.AddressedLog
	round     uint64
	phase     relayPhase
	startedAt clock.Instant
	// activeAt is the time of the round's last challenge or vouch.
	activeAt clock.Instant
	// cursor is the next slot to challenge.
	cursor       int
	pendingCount int
	pacer        relayPacer

	feed      feed
	upstreams []*upstream
	// relays get their report when a round ends, and followers theirs at reportAt.
	relays, followers subscriberTable
	reportAt          clock.Instant
	// report is a buffer.
	report wire.Report
}

// relaySlot is free if contact.Node is 0.
type relaySlot struct {
	contact wire.Contact
	// generation counts the holder's retractions that have been logged or precede the slot.
	generation      uint64
	challengedRound uint64
	vouchedRound    uint64
	// lastHeardRound is the latest round in which the holder vouched or joined.
	lastHeardRound uint64
	isPending      bool
}

func newRelay(endpoint *wire.Endpoint, config Config) relay {
	return relay{
		endpoint: endpoint, feed: feed{ref: wire.RelayRef{Acceptor: wire.NodeID(config.ID), Incarnation: config.Incarnation}},
		slotIndexes: map[wire.NodeID]uint32{}, reportAt: clock.Never,
		relays: subscriberTable{indexes: map[subscriberKey]int{}}, followers: subscriberTable{indexes: map[subscriberKey]int{}},
	}
}

func (r *relay) configure(clusterMap *placement.Map) {
	r.clusterMap, r.interval = clusterMap, clusterMap.Timing.RenewInterval
	r.minTimeLeft = wire.ComputeMinVouchedTimeLeft(clusterMap.Timing.LeaseDuration)
}

// computeSubscriptionLifetime returns how long a subscribe is kept if its rounds do not come.
func (r *relay) computeSubscriptionLifetime() time.Duration {
	return (wire.StandingRounds + 2) * r.interval
}

// handleJoin gives the holder a slot, and tells it which by a challenge.
func (r *relay) handleJoin(now clock.Instant, contact wire.Contact, entry *wire.Entry) {
	index, found := r.slotIndexes[contact.Node]
	if !found {
		if r.interval == 0 || contact.Node == 0 || len(r.slotIndexes) == wire.MaxRelaySlots {
			return
		}
		if len(r.slotIndexes) == len(r.slots) {
			index, r.slots = uint32(len(r.slots)), append(r.slots, relaySlot{})
		} else {
			index = uint32(slices.IndexFunc(r.slots, func(s relaySlot) bool { return s.contact.Node == 0 }))
		}
		r.slots[index], r.slotIndexes[contact.Node] = relaySlot{contact: contact, generation: entry.Value}, index
	}
	r.slots[index].lastHeardRound = r.round
	// While only earlier slots have vouched, the round's own challenge is still queued.
	if r.phase != relayChallenging || !r.slots[index].isPending || r.pacer.lastArrivedAt < r.startedAt || r.pacer.lastSlot > index {
		r.challenge(now, index)
	}
}

func (r *relay) challenge(now clock.Instant, index uint32) {
	slot, ref := &r.slots[index], r.feed.ref
	slot.challengedRound, ref.Slot, ref.Round = r.round, index, r.round
	batch := r.endpoint.BeginRequest(slot.contact.Address, wire.Header{Class: relayClass, Receiver: slot.contact.Node, SentAt: now})
	batch.Append(&wire.Entry{Kind: wire.KindChallenge, Flags: wire.FlagForwarding | wire.FlagAudiences, Relay: ref, Value: slot.generation, Duration: r.minTimeLeft})
	batch.Finish()
}

// handleVouch counts a holder's answer. The round number proves that it follows the round's start.
func (r *relay) handleVouch(now clock.Instant, header *wire.Header, entry *wire.Entry) {
	r.followers.observeClock(now, header, header.Stamp.Clock)
	ref := entry.Relay
	if r.phase == relayIdle || ref.Incarnation != r.feed.ref.Incarnation || ref.Round != r.round || int(ref.Slot) >= len(r.slots) {
		return
	}
	slot := &r.slots[ref.Slot]
	if slot.contact.Node != wire.GetNodeID(header.Sender) || slot.vouchedRound == r.round {
		return
	}
	r.pacer.observeVouch(now, header.SentAt, ref.Slot)
	if entry.Flags&wire.FlagRetractAll != 0 || (len(entry.Data) > 0 && len(r.log) >= maxLogSize) {
		r.retractSlot(ref.Slot)
	} else {
		for term := range entry.RetractedTerms {
			r.log = r.log.Append(wire.Retraction{Slot: ref.Slot, Hash: term.Hash}, term.Audience)
		}
	}
	slot.generation, slot.vouchedRound, slot.lastHeardRound = entry.Value, r.round, r.round
	if slot.isPending {
		slot.isPending = false
		r.pendingCount--
		r.activeAt = now
	}
}

func (r *relay) retractSlot(index uint32) {
	r.log = r.log.Append(wire.Retraction{Slot: index, IsAll: true}, wire.Everyone)
}

// handleSubscribe registers a subscriber for the rounds that start from now on.
func (r *relay) handleSubscribe(now clock.Instant, header *wire.Header, address netip.AddrPort, entry *wire.Entry) {
	key := makeSubscriberKey(header)
	isOwn := entry.Relay.Incarnation == r.feed.ref.Incarnation
	switch {
	case r.interval == 0:
	case isOwn && header.FromAcceptor:
		key.isRelay, key.incarnation = true, entry.Handle
		r.relays.add(now, key, address, &r.feed, entry)
	case isOwn:
		r.followers.add(now, key, address, &r.feed, entry)
	case entry.Relay.Acceptor != r.feed.ref.Acceptor && !header.FromAcceptor && header.ReaderID == 0:
		if forwarded := r.requestUpstream(now, entry.Relay); forwarded != nil {
			r.followers.add(now, key, address, forwarded, entry)
		}
	}
	r.followers.observeClock(now, header, header.SentAt)
}

// advance runs the round and sends reports, and returns when it must be called again.
func (r *relay) advance(now clock.Instant) clock.Instant {
	next := r.advanceRound(now)
	if now >= r.reportAt && r.followers.remainingCount == 0 {
		r.followers.beginPass()
		r.reportAt, r.feed.isUnsent = clock.Never, false
		for _, u := range r.upstreams {
			u.isUnsent = false
		}
	}
	r.continuePass(now, &r.relays)
	if r.continuePass(now, &r.followers); r.relays.remainingCount+r.followers.remainingCount > 0 {
		return min(next, max(now, r.pacer.idleAt))
	}
	return min(next, r.reportAt)
}

func (r *relay) advanceRound(now clock.Instant) clock.Instant {
	switch r.phase {
	case relayIdle:
		if len(r.followers.subscribers)+len(r.relays.subscribers) == 0 {
			r.upstreams = nil
			return clock.Never
		}
		if next := r.findNextRoundStart(); r.round > 0 && now < next {
			return next
		}
		r.beginRound(now)
	case relayChallenging:
		return r.runChallengePhase(now, wire.ComputeMaxRoundDuration(r.interval)*2/3, relayRechallenging)
	case relayRechallenging:
		if next := r.runChallengePhase(now, wire.ComputeMaxRoundDuration(r.interval), relayIdle); r.phase != relayIdle {
			return next
		}
		r.finishRound()
	}
	return now
}

func (r *relay) beginRound(now clock.Instant) {
	r.round++
	r.phase, r.startedAt, r.cursor, r.pendingCount, r.log = relayChallenging, now, 0, 0, nil
	r.maintainUpstreams(now)
	for index := range r.slots {
		slot := &r.slots[index]
		if slot.isPending = slot.contact.Node != 0 && r.round <= slot.lastHeardRound+maxMissedRounds; slot.isPending {
			r.pendingCount++
		} else if slot.contact.Node != 0 && r.round > slot.challengedRound+2*wire.RelayLogRounds {
			// Subscribers must forget the holder before another one vouches in its slot.
			r.retractSlot(uint32(index))
			delete(r.slotIndexes, slot.contact.Node)
			*slot = relaySlot{}
		}
	}
}

// runChallengePhase ends when all have vouched, or the vouches have stopped coming, or the round is
// maxDuration old. Waiting for slow holders costs less than all their followers asking them directly,
// which would slow them further.
func (r *relay) runChallengePhase(now clock.Instant, maxDuration time.Duration, nextPhase relayPhase) clock.Instant {
	if r.cursor < len(r.slots) && now < r.pacer.idleAt {
		return r.pacer.idleAt
	}
	for budget := relayBudget; r.cursor < len(r.slots); r.cursor++ {
		if budget == 0 {
			return now
		}
		if r.slots[r.cursor].isPending {
			r.challenge(now, uint32(r.cursor))
			r.activeAt = now
			if budget--; !r.pacer.observeBatch(now, challengeCost) {
				budget = 0
			}
		}
	}
	end := min(r.startedAt.Add(maxDuration), r.activeAt.Add(wire.ComputeQuietPeriod(r.interval)))
	if r.pendingCount > 0 && now < end {
		return end
	}
	r.phase, r.cursor = nextPhase, 0
	r.pacer.updateEstimate(wire.ComputeMaxRoundDuration(r.interval) * 3 / 4 / time.Duration(max(len(r.slots), 1)))
	return now
}

func (r *relay) finishRound() {
	vouches := wire.NewReport(len(r.slots))
	// No follower has a term in a slot that is not in use, and marking those keeps the report's list form short.
	for index := range (len(r.slots) + 7) &^ 7 {
		if index >= len(r.slots) || r.slots[index].contact.Node == 0 || r.slots[index].vouchedRound == r.round {
			vouches.SetVouched(index)
		}
	}
	r.feed.publish(r.round, r.round, r.startedAt, vouches, r.log)
	r.feed.minTimeLeft = r.minTimeLeft
	r.relays.beginPass()
	r.scheduleReports()
}
