package paxoslease

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// appendEvents appends every event that is possible in s.
func (m *model) appendEvents(events []event, s *state) []event {
	events = append(events, event{kind: eventTick})
	if s.listMembers() != 0 {
		events = append(events, event{kind: eventSendGroup})
	}
	for index := range m.candidates {
		events = m.appendCandidateEvents(events, s, uint8(index))
	}
	for acceptor := range uint8(acceptorCount) {
		if s.restartsLeft > 0 {
			events = append(events, event{kind: eventRestart, acceptor: acceptor})
		}
		if s.acceptors[acceptor].groupVote != (vote{}) {
			events = append(events, event{kind: eventGroupVote, acceptor: acceptor})
		}
		for members, ages := range s.groupSent {
			events = m.appendCopies(events, event{kind: eventGroupRequest, acceptor: acceptor, members: candidateSet(members)}, ages)
		}
	}
	return events
}

func (m *model) appendCandidateEvents(events []event, s *state, index uint8) []event {
	c, bounds := &s.candidates[index], &m.candidates[index]
	switch {
	case c.term.Phase == PhaseIdle && c.term.Counter < bounds.lastCounter && bounds.skipsPrepare:
		events = append(events, event{kind: eventTakeover, candidate: index})
	case c.term.Phase == PhaseIdle && c.term.Counter < bounds.lastCounter:
		events = append(events, event{kind: eventBegin, candidate: index})
	case c.term.Phase == PhaseIdle || bounds.neverEnds || bounds.isBrief:
	case c.isMember:
		events = append(events, event{kind: eventEnd, candidate: index}, event{kind: eventLeave, candidate: index})
	default:
		events = append(events, event{kind: eventEnd, candidate: index})
	}
	if bounds.mayGroup && !c.isMember && s.joinsLeft > 0 && s.isHeld(int(index)) {
		events = append(events, event{kind: eventJoin, candidate: index})
	}
	for acceptor := range uint8(acceptorCount) {
		if s.acceptors[acceptor].votes[index] != (vote{}) && !c.isSettled {
			events = append(events, event{kind: eventVote, acceptor: acceptor, candidate: index})
		}
		for counter := range max(c.term.Counter, bounds.releasedCounter) + 1 {
			for kind, ages := range c.sent[counter] {
				request := event{kind: eventRequest, acceptor: acceptor, candidate: index, request: requestKind(kind), counter: uint8(counter)}
				events = m.appendCopies(events, request, ages)
			}
		}
	}
	return events
}

// appendCopies appends the delivery of each copy of a request.
func (m *model) appendCopies(events []event, request event, ages ageSet) []event {
	hasStamp := request.kind == eventGroupRequest || (request.request != requestPrepare && request.request != requestRelease)
	for ; ages != 0; ages, request.age = ages>>1, request.age+1 {
		if ages&1 == 0 {
			continue
		}
		if events = append(events, request); m.hasLowStamps && hasStamp {
			events = append(events, request)
			events[len(events)-1].hasLowStamp = true
		}
	}
	return events
}

// fingerprint is a 64-bit hash. Among 10^8 states, two collide with a probability of 0.03%.
type fingerprint uint64

func (f *fingerprint) add(values ...uint64) {
	for _, value := range values {
		*f = fingerprint(mixBits(uint64(*f) ^ value))
	}
}

func encodeTimeLeft(instant, now clock.Instant) uint64 { return uint64(max(0, instant.Sub(now))) }

func encodeBallot(ballot Ballot) uint64 { return ballot.Counter<<8 | uint64(ballot.Owner[0]) }

func encodeFlag(flag bool) uint64 {
	if flag {
		return 1
	}
	return 0
}

// computeFingerprint identifies the states that have the same future: it ignores the order of the
// acceptors and what has expired, and takes instants relative to now. So the search needs no bound on time.
func (m *model) computeFingerprint(s *state) fingerprint {
	var result fingerprint
	now := s.readProposerClock(0)
	result.add(uint64(s.restartsLeft<<8|s.joinsLeft), encodeTimeLeft(s.group.Deadline, now), encodeTimeLeft(s.group.horizon, now))
	result.add(s.lastTokens[:]...)
	for _, ages := range s.groupSent {
		result = result*257 + fingerprint(ages)
	}
	for index := range m.candidates {
		c := &s.candidates[index]
		result.add(c.term.Counter<<8 | uint64(c.term.Phase)<<2 | encodeFlag(c.isMember)<<1 | encodeFlag(c.isSettled))
		if c.term.Phase != PhaseIdle && !c.isSettled {
			result.add(encodeTimeLeft(c.term.Deadline, now), encodeTimeLeft(c.membership.horizon, now))
		}
		for counter := range c.term.Counter + 1 {
			var sent uint64
			for _, ages := range c.sent[counter] {
				sent = sent<<8 | uint64(ages)
			}
			result.add(sent)
		}
	}
	var acceptors [acceptorCount]uint64
	for acceptor := range acceptors {
		acceptors[acceptor] = uint64(m.computeAcceptorFingerprint(s, acceptor))
	}
	slices.Sort(acceptors[:])
	result.add(acceptors[:]...)
	return result
}

// computeAcceptorFingerprint covers an acceptor, its votes in flight and what the proposers have counted of it.
func (m *model) computeAcceptorFingerprint(s *state, acceptor int) fingerprint {
	var result fingerprint
	a, now, proposerNow := &s.acceptors[acceptor], s.readAcceptorClock(), s.readProposerClock(0)
	result.add(uint64(a.gate.ComputeWaitLeft(now))<<8|uint64(a.attached), encodeTimeLeft(a.group.Expiry, now))
	for index := range a.records {
		record := &a.records[index]
		if result.add(encodeBallot(record.Promised)); record.IsLive(now) {
			result.add(encodeBallot(record.Accepted), encodeTimeLeft(record.Expiry, now))
		}
		for _, tombstone := range record.Tombstones {
			if tombstone.Expiry > now {
				result += fingerprint(mixBits(encodeTimeLeft(tombstone.Expiry, now)<<16 | encodeBallot(tombstone.Ballot)))
			}
		}
	}
	// An acceptance matters only if it supports more than has been counted.
	addSupport := func(support *Support, v vote) {
		counted := max(support.until[acceptor], support.Deadline, proposerNow)
		result.add(encodeTimeLeft(counted, proposerNow), encodeTimeLeft(ComputeSupport(v.sentAt, v.hold), counted))
	}
	addSupport(&s.group.Support, a.groupVote)
	for index := range m.candidates {
		switch c := &s.candidates[index]; {
		case c.term.Phase == PhasePreparing:
			result.add(encodeFlag(c.term.Promised.Has(acceptor))<<1 | encodeFlag(a.votes[index].isPromise))
		case c.term.Phase != PhaseIdle && !c.isSettled:
			addSupport(&c.term.Support, a.votes[index])
		}
	}
	return result
}
