package acceptor

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	maxSubscribers = 1 << 17
	// relayBudget bounds the datagrams that one Advance sends, so that votes are handled in between.
	relayBudget = 64
	// A holder that has missed maxMissedRounds in a row is no longer challenged.
	maxMissedRounds = 2
	// relayClass carries a round's datagrams between members. They are few, and if a mass takeover starved
	// them, every follower would add its direct confirmations to the overload.
	relayClass = transport.ClassRenewal
)

// relayPhase is the step of a round. A round challenges every holder, challenges the silent ones
// again, and reports.
type relayPhase uint8

const (
	relayIdle relayPhase = iota
	relayChallenging
	relayRechallenging
	relayReporting
)

// relay confirms all holders that have joined it once per renewal interval, for all its subscribers
// (R11). It casts no vote, so it also works during the restart wait.
type relay struct {
	endpoint *wire.Endpoint
	self     wire.RelayRef
	// interval is 0 until the acceptor has a map.
	interval time.Duration
	// minTimeLeft is what every term that a holder vouches for must have left.
	minTimeLeft time.Duration

	slots       []relaySlot
	slotIndexes map[wire.NodeID]uint32
	// logs holds the retractions of the latest rounds, by round number.
	logs [wire.RelayLogRounds][]byte

	// waiting are served by the next round, serving by the current one.
	waiting, serving []subscriber
	waitingIndexes   map[subscriberKey]int

	round     uint64
	phase     relayPhase
	startedAt clock.Instant
	// activeAt is the time of the round's last challenge or vouch.
	activeAt clock.Instant
	// cursor is the next slot to challenge, or the next subscriber to report to.
	cursor       int
	pendingCount int
	// reports caches the current round's report by the number of earlier rounds in its log.
	reports [wire.RelayLogRounds]wire.Report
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

type subscriberKey struct {
	node     wire.NodeID
	readerID uint64
}

type subscriber struct {
	contact  wire.Contact
	readerID uint64
	// nonce identifies the subscription, and firstRound is the first round whose log it needs.
	nonce, firstRound uint64
	arrivedAt         clock.Instant
	// standingRounds is the number of reports still due to a standing subscription, or 0 for another.
	standingRounds int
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
	r.challenge(now, index)
}

func (r *relay) challenge(now clock.Instant, index uint32) {
	slot, ref := &r.slots[index], r.self
	slot.challengedRound, ref.Slot, ref.Round = r.round, index, r.round
	batch := r.endpoint.BeginRequest(slot.contact.Address, wire.Header{Class: relayClass, Receiver: slot.contact.Node, SentAt: now})
	batch.Append(&wire.Entry{Kind: wire.KindChallenge, Relay: ref, Value: slot.generation, Duration: r.minTimeLeft})
	batch.Finish()
}

// handleVouch counts a holder's answer. The round number proves that it follows the round's start.
func (r *relay) handleVouch(now clock.Instant, node wire.NodeID, entry *wire.Entry) {
	isOpen := r.phase == relayChallenging || r.phase == relayRechallenging
	ref := entry.Relay
	if !isOpen || ref.Incarnation != r.self.Incarnation || ref.Round != r.round || int(ref.Slot) >= len(r.slots) {
		return
	}
	slot := &r.slots[ref.Slot]
	if slot.contact.Node != node || slot.vouchedRound == r.round {
		return
	}
	if entry.Flags&wire.FlagRetractAll != 0 {
		r.log(wire.Retraction{Slot: ref.Slot, IsAll: true})
	}
	for hashes := entry.Data; len(hashes) >= 4; hashes = hashes[4:] {
		r.log(wire.Retraction{Slot: ref.Slot, Hash: wire.KeyHash(binary.LittleEndian.Uint32(hashes))})
	}
	slot.generation, slot.vouchedRound, slot.lastHeardRound = entry.Value, r.round, r.round
	if slot.isPending {
		slot.isPending = false
		r.pendingCount--
		r.activeAt = now
	}
}

func (r *relay) log(retraction wire.Retraction) {
	log := &r.logs[r.round%wire.RelayLogRounds]
	*log = retraction.AppendTo(*log)
}

// handleSubscribe queues a subscriber for the next round that starts.
func (r *relay) handleSubscribe(now clock.Instant, contact wire.Contact, readerID uint64, entry *wire.Entry) {
	if entry.Relay.Incarnation != r.self.Incarnation || r.interval == 0 {
		return
	}
	s := subscriber{contact: contact, readerID: readerID, nonce: entry.Counter, firstRound: entry.Relay.Round, arrivedAt: now}
	if entry.Flags&wire.FlagStanding != 0 {
		s.standingRounds = wire.StandingRounds
	}
	r.queueSubscriber(s)
}

// continueSubscription queues a standing subscriber that has had this round's report for the next round.
func (r *relay) continueSubscription(s subscriber) {
	if s.standingRounds > 1 {
		s.standingRounds, s.firstRound = s.standingRounds-1, r.round+1
		r.queueSubscriber(s)
	}
}

// queueSubscriber keeps each node's latest subscribe, and of its duplicates the first to arrive.
func (r *relay) queueSubscriber(s subscriber) {
	key := subscriberKey{s.contact.Node, s.readerID}
	if index, found := r.waitingIndexes[key]; found {
		if queued := &r.waiting[index]; s.nonce > queued.nonce || (s.nonce == queued.nonce && s.arrivedAt < queued.arrivedAt) {
			*queued = s
		}
	} else if len(r.waiting) < maxSubscribers {
		r.waitingIndexes[key], r.waiting = len(r.waiting), append(r.waiting, s)
	}
}

// advance runs the round, and returns when it must be called again.
func (r *relay) advance(now clock.Instant) clock.Instant {
	switch r.phase {
	case relayIdle:
		if len(r.waiting) == 0 {
			return clock.Never
		}
		if next := r.startedAt.Add(r.interval); r.round > 0 && now < next {
			return next
		}
		r.beginRound(now)
	case relayChallenging:
		return r.runChallengePhase(now, wire.ComputeMaxRoundDuration(r.interval)*2/3, relayRechallenging)
	case relayRechallenging:
		return r.runChallengePhase(now, wire.ComputeMaxRoundDuration(r.interval), relayReporting)
	case relayReporting:
		for end := min(r.cursor+relayBudget, len(r.serving)); r.cursor < end; r.cursor++ {
			r.sendReport(now, &r.serving[r.cursor])
			r.continueSubscription(r.serving[r.cursor])
		}
		if r.cursor == len(r.serving) {
			r.phase = relayIdle
		}
	}
	return now
}

func (r *relay) beginRound(now clock.Instant) {
	r.round++
	r.phase, r.startedAt, r.cursor, r.pendingCount = relayChallenging, now, 0, 0
	r.logs[r.round%wire.RelayLogRounds] = nil
	clear(r.reports[:])
	r.serving, r.waiting = r.waiting, r.serving[:0]
	clear(r.waitingIndexes)
	for index := range r.slots {
		slot := &r.slots[index]
		if slot.isPending = slot.contact.Node != 0 && r.round <= slot.lastHeardRound+maxMissedRounds; slot.isPending {
			r.pendingCount++
		} else if slot.contact.Node != 0 && r.round > slot.challengedRound+2*wire.RelayLogRounds {
			// Subscribers must forget the holder before another one vouches in its slot.
			r.log(wire.Retraction{Slot: uint32(index), IsAll: true})
			delete(r.slotIndexes, slot.contact.Node)
			*slot = relaySlot{}
		}
	}
}

// runChallengePhase ends when all have vouched, or the vouches have stopped coming, or the round is
// maxDuration old. Waiting for slow holders costs less than all their followers asking them directly,
// which would slow them further.
func (r *relay) runChallengePhase(now clock.Instant, maxDuration time.Duration, nextPhase relayPhase) clock.Instant {
	for budget := relayBudget; r.cursor < len(r.slots); r.cursor++ {
		if budget == 0 {
			return now
		}
		if r.slots[r.cursor].isPending {
			r.challenge(now, uint32(r.cursor))
			r.activeAt = now
			budget--
		}
	}
	end := min(r.startedAt.Add(maxDuration), r.activeAt.Add(wire.ComputeQuietPeriod(r.interval)))
	if r.pendingCount > 0 && now < end {
		return end
	}
	r.phase, r.cursor = nextPhase, 0
	return now
}

// buildReport returns the current round's report with the log since firstRound, or nil if that log
// is no longer kept or is too long.
func (r *relay) buildReport(firstRound uint64) wire.Report {
	if firstRound > r.round || r.round-firstRound >= wire.RelayLogRounds {
		return nil
	}
	report := &r.reports[r.round-firstRound]
	if *report == nil {
		*report = wire.NewReport(len(r.slots))
		for index := range r.slots {
			if r.slots[index].vouchedRound == r.round {
				report.SetVouched(index)
			}
		}
		for round := firstRound; round <= r.round; round++ {
			*report = append(*report, r.logs[round%wire.RelayLogRounds]...)
		}
	}
	if len(*report) > wire.MaxReportParts*wire.MaxDataSize {
		return nil
	}
	return *report
}

func (r *relay) sendReport(now clock.Instant, s *subscriber) {
	header := wire.Header{Class: relayClass, ReaderID: s.readerID, Receiver: s.contact.Node, SentAt: now}
	if s.readerID != 0 {
		header.Class = transport.ClassLookup
	}
	batch := r.endpoint.BeginRequest(s.contact.Address, header)
	entry := wire.Entry{Kind: wire.KindReport, Relay: r.self, Counter: s.nonce, Duration: r.minTimeLeft, Value: uint64(r.startedAt.Sub(s.arrivedAt))}
	entry.Relay.Round = r.round
	if s.standingRounds > 0 {
		entry.Handle = uint32(r.round + 1 - s.firstRound)
	}
	// An empty report tells the subscriber to start over.
	for report := r.buildReport(s.firstRound); entry.Flags == 0; entry.Position++ {
		size := min(len(report), wire.MaxDataSize)
		if entry.Data, report = report[:size], report[size:]; len(report) == 0 {
			entry.Flags = wire.FlagLastPart
		}
		batch.Append(&entry)
	}
	batch.Finish()
}
