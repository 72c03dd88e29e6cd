package paxoslease

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// This file is a finite model of one cell around the production state machines.
//
// Time passes in ticks. Acceptors' clocks run 1% fast and proposers' 1% slow, the worst case for P1. A
// proposer transmits in every tick. The network may lose a request, or deliver it at any later time,
// any number of times, to any acceptor incarnation, with a stamp that is current or one tick low. So R8
// is no help. Each acceptor's latest vote for a term is in flight until it supports nothing, and may
// be lost, delayed and duplicated too.

const (
	acceptorCount   = 3
	maxCandidates   = 3
	maxVolumes      = 2
	maxModelCounter = 3

	acceptorTick = 1010 * time.Millisecond
	proposerTick = 990 * time.Millisecond
)

var modelQuorum = Quorum{Members: 1<<acceptorCount - 1}

// candidate is one owner's interest in one volume.
type candidate struct {
	owner  byte
	volume int
	// Its attempts use the counters from firstCounter to lastCounter.
	firstCounter, lastCounter uint64
	// releasedCounter, if set, is an earlier term whose requests and release are still in the network.
	releasedCounter uint64
	// With mayGroup, only the group extends the term: the replies to its joins are lost.
	mayGroup bool
	// neverEnds leaves out the release, and leaving the group. The term can still expire.
	neverEnds bool
	// isBrief leaves out renewals and the release. That is enough for a rival to cause an overlap.
	isBrief bool
	// skipsPrepare makes every attempt a takeover (R12).
	skipsPrepare bool
	// attachesAtPropose makes its proposes attach the record to the group, before it has won (R14).
	attachesAtPropose bool
}

// model holds the bounds of one search.
type model struct {
	candidates []candidate
	// leaseTicks is D, and max_lease_duration, on an acceptor's clock.
	leaseTicks    int
	restartCount  int
	joinCount     int
	hasLowStamps  bool
	initialEvents []event
}

func (m *model) getDuration() time.Duration { return time.Duration(m.leaseTicks) * acceptorTick }

type requestKind uint8

const (
	requestPrepare requestKind = iota
	requestPropose
	requestRenew
	requestJoin
	requestRelease
	requestKindCount
)

// ageSet has bit i if a request was sent i ticks ago. Bit oldAge stands for every copy whose reply is
// lost or too late to matter.
type ageSet uint8

const oldAge = 7

// vote is a promise, or an acceptance if hold is positive.
type vote struct {
	isPromise bool
	sentAt    clock.Instant
	hold      time.Duration
}

type acceptorState struct {
	gate    Gate
	records [maxVolumes]Record
	group   GroupRecord
	// attached holds the candidates whose records are in the group.
	attached  candidateSet
	votes     [maxCandidates]vote
	groupVote vote
}

type candidateSet uint8

type candidateState struct {
	term                Term
	sent                [maxModelCounter + 1][requestKindCount]ageSet
	membership          Membership
	isMember, isSettled bool
}

type state struct {
	tick                    int
	restartsLeft, joinsLeft int
	acceptors               [acceptorCount]acceptorState
	candidates              [maxCandidates]candidateState
	group                   Group
	// groupSent is indexed by the members at the time of the request, and groupDigests holds their digest.
	groupSent    [1 << maxCandidates]ageSet
	groupDigests [1 << maxCandidates]Digest
	lastTokens   [maxVolumes]uint64
	violation    string
}

func (s *state) readAcceptorClock() clock.Instant {
	return clock.Instant(time.Hour + time.Duration(s.tick)*acceptorTick)
}

func (s *state) readProposerClock(age uint8) clock.Instant {
	return clock.Instant(time.Hour + time.Duration(s.tick-int(age))*proposerTick)
}

func (s *state) isHeld(index int) bool {
	if s.candidates[index].isSettled {
		return s.readProposerClock(0) < s.group.Deadline
	}
	return s.candidates[index].term.IsHeld(s.readProposerClock(0))
}

func (s *state) listMembers() (members candidateSet) {
	for index := range s.candidates {
		if s.candidates[index].isMember {
			members |= 1 << index
		}
	}
	return members
}

type eventKind uint8

const (
	eventTick eventKind = iota
	eventRestart
	eventBegin
	eventTakeover
	eventEnd
	eventRequest
	eventVote
	eventJoin
	eventLeave
	eventSendGroup
	eventGroupRequest
	eventGroupVote
)

// event is one transition. Each kind uses only some of the fields.
type event struct {
	kind                eventKind
	acceptor, candidate uint8
	request             requestKind
	counter, age        uint8
	members             candidateSet
	hasLowStamp         bool
}

func (e event) String() string {
	request := []string{"prepare", "propose", "renewal", "join", "release"}[e.request]
	return []string{
		eventTick:         "one tick passes",
		eventRestart:      fmt.Sprintf("acceptor %d restarts", e.acceptor),
		eventBegin:        fmt.Sprintf("candidate %d begins an attempt", e.candidate),
		eventTakeover:     fmt.Sprintf("candidate %d proposes without a prepare", e.candidate),
		eventEnd:          fmt.Sprintf("candidate %d ends its attempt or term", e.candidate),
		eventRequest:      fmt.Sprintf("acceptor %d receives %s(%d) of candidate %d, age %d, low stamp %t", e.acceptor, request, e.counter, e.candidate, e.age, e.hasLowStamp),
		eventVote:         fmt.Sprintf("candidate %d receives the vote of acceptor %d", e.candidate, e.acceptor),
		eventJoin:         fmt.Sprintf("candidate %d joins the group", e.candidate),
		eventLeave:        fmt.Sprintf("candidate %d leaves the group", e.candidate),
		eventSendGroup:    "the group sends a renewal",
		eventGroupRequest: fmt.Sprintf("acceptor %d receives the group renewal of members %03b, age %d, low stamp %t", e.acceptor, e.members, e.age, e.hasLowStamp),
		eventGroupVote:    fmt.Sprintf("the group receives the vote of acceptor %d", e.acceptor),
	}[e.kind]
}

func (m *model) buildInitialState() state {
	s := state{restartsLeft: m.restartCount, joinsLeft: maxCandidates}
	for index := range s.acceptors {
		s.acceptors[index].gate = Gate{MaxLeaseDuration: m.getDuration()}
	}
	for _, e := range m.initialEvents {
		m.apply(&s, e)
	}
	// The requests of the initial events are gone from the network.
	for index, c := range m.candidates {
		s.candidates[index].sent = candidateState{}.sent
		if c.releasedCounter != 0 {
			s.candidates[index].sent[c.releasedCounter] = [...]ageSet{requestPropose: 1 << oldAge, requestRenew: 1 << oldAge, requestRelease: 1 << oldAge}
		}
	}
	s.joinsLeft = m.joinCount
	return s
}

// apply changes s, which may share its tombstones with other states.
func (m *model) apply(s *state, e event) {
	c, now := &s.candidates[e.candidate], s.readProposerClock(0)
	switch e.kind {
	case eventTick:
		m.advanceTime(s)
	case eventRestart:
		a := &s.acceptors[e.acceptor]
		*a = acceptorState{gate: Gate{MaxLeaseDuration: m.getDuration(), StartedAt: s.readAcceptorClock()}, votes: a.votes, groupVote: a.groupVote}
		s.restartsLeft, s.lastTokens = s.restartsLeft-1, [maxVolumes]uint64{}
	case eventBegin:
		c.term = BeginAttempt(max(c.term.Counter+1, m.candidates[e.candidate].firstCounter))
	case eventTakeover:
		c.term = BeginUnprepared(max(c.term.Counter+1, m.candidates[e.candidate].firstCounter))
	case eventEnd:
		m.endTerm(s, int(e.candidate))
	case eventRequest:
		m.deliverRequest(s, e)
	case eventVote:
		m.deliverVote(s, int(e.acceptor), int(e.candidate))
	case eventJoin:
		c.membership, c.isMember = s.group.Join(m.computeDigest(int(e.candidate), c.term.Counter)), true
		s.joinsLeft--
	case eventLeave:
		m.leaveGroup(s, int(e.candidate))
	case eventSendGroup:
		s.group.RecordRequest(now, m.getDuration())
		s.groupSent[s.listMembers()] |= 1 | 1<<oldAge
		s.groupDigests[s.listMembers()] = s.group.Digest
	case eventGroupRequest:
		m.deliverGroupRequest(s, e)
	case eventGroupVote:
		m.deliverGroupVote(s, int(e.acceptor))
	}
	m.transmit(s)
	m.checkHolders(s)
}

// checkHolders checks P1. A model of a group need not have a rival, so for its terms it also checks
// that a majority would keep any rival out.
func (m *model) checkHolders(s *state) {
	now := s.readAcceptorClock()
	for index, c := range m.candidates {
		var protectors MemberSet
		for acceptor := range s.acceptors {
			a := &s.acceptors[acceptor]
			if record := &a.records[c.volume]; (record.IsLive(now) && record.Accepted.Owner[0] == c.owner) || a.gate.ComputeWaitLeft(now) > 0 {
				protectors.Add(acceptor)
			}
		}
		if c.mayGroup && s.isHeld(index) && !modelQuorum.HasMajority(protectors) {
			s.violation = "a rival could win a held volume"
		}
	}
	for first := range m.candidates {
		for second := range first {
			if m.candidates[first].volume == m.candidates[second].volume && s.isHeld(first) && s.isHeld(second) {
				s.violation = "overlap"
			}
		}
	}
}

func (m *model) advanceTime(s *state) {
	s.tick++
	age := func(ages *ageSet) { *ages = *ages&(1<<oldAge) | *ages<<1&(1<<m.leaseTicks-1) }
	for index := range m.candidates {
		for c, kind := &s.candidates[index], requestPrepare; kind < requestKindCount; kind++ {
			age(&c.sent[c.term.Counter][kind])
		}
	}
	for members := range s.groupSent {
		age(&s.groupSent[members])
	}
}

// transmit sends each candidate's current request. The age of a prepare does not matter.
func (m *model) transmit(s *state) {
	for index := range m.candidates {
		c := &s.candidates[index]
		switch sent := &c.sent[c.term.Counter]; {
		case c.term.Phase == PhasePreparing:
			sent[requestPrepare] |= 1 << oldAge
		case c.term.Phase == PhaseProposing:
			sent[requestPropose] |= 1 | 1<<oldAge
		case c.isSettled || !s.isHeld(index):
		case c.isMember:
			sent[requestJoin] |= 1 << oldAge
		case !m.candidates[index].mayGroup && !m.candidates[index].isBrief:
			sent[requestRenew] |= 1 | 1<<oldAge
		}
	}
}

func (m *model) endTerm(s *state, index int) {
	m.leaveGroup(s, index)
	c := &s.candidates[index]
	if c.term.End() {
		c.sent[c.term.Counter][requestRelease] = 1 << oldAge
	}
	m.forgetVotes(s, index)
}

// forgetVotes drops what can only produce votes that the candidate would ignore.
func (m *model) forgetVotes(s *state, index int) {
	c := &s.candidates[index]
	for kind := range requestKindCount {
		c.sent[c.term.Counter][kind] &= 1 << oldAge
	}
	for acceptor := range s.acceptors {
		s.acceptors[acceptor].votes[index] = vote{}
	}
}

func (m *model) computeDigest(index int, counter uint64) Digest {
	return ComputeDigest(&[12]byte{byte(m.candidates[index].volume)}, counter)
}

func (m *model) leaveGroup(s *state, index int) {
	c := &s.candidates[index]
	if c.isSettled {
		c.term.Deadline = s.group.Deadline
	}
	if c.isMember {
		s.group.Leave(m.computeDigest(index, c.term.Counter))
	}
	c.membership, c.isMember, c.isSettled = Membership{}, false, false
}

// computeExpiry passes a vote through the acceptor's gate.
func (m *model) computeExpiry(s *state, e event) (clock.Instant, bool) {
	gate, now := s.acceptors[e.acceptor].gate, s.readAcceptorClock()
	stamp := Stamp{Clock: now}
	if e.hasLowStamp {
		stamp.Clock = now.Add(-acceptorTick)
	}
	expiry, ok := gate.ComputeExpiry(stamp, m.getDuration(), now)
	return expiry, ok && gate.ComputeWaitLeft(now) == 0
}

func (m *model) deliverRequest(s *state, e event) {
	a, c, now := &s.acceptors[e.acceptor], &s.candidates[e.candidate], s.readAcceptorClock()
	ballot := Ballot{uint64(e.counter), Owner{m.candidates[e.candidate].owner}}
	record := &a.records[m.candidates[e.candidate].volume]
	previous := record.Accepted
	switch expiry, mayVote := m.computeExpiry(s, e); {
	case e.request == requestRelease:
		record.Tombstones = slices.Clone(record.Tombstones)
		record.Release(ballot, m.getDuration(), now)
	case !mayVote:
		return
	case e.request == requestPrepare:
		if record.Prepare(ballot, now) != VerdictPromised {
			return
		}
		if c.term.Counter == ballot.Counter && c.term.Phase == PhasePreparing {
			a.votes[e.candidate] = vote{isPromise: true}
		}
	case record.Propose(ballot, e.request != requestPropose, expiry, now) != VerdictAccepted:
		return
	case e.age != oldAge:
		a.votes[e.candidate] = vote{sentAt: s.readProposerClock(e.age), hold: min(m.getDuration(), record.Expiry.Sub(now))}
	}
	// The duty that GroupRecord states: a released, expired or replaced acceptance is detached.
	for index, other := range m.candidates {
		isAttached := a.attached&(1<<index) != 0
		if isAttached && &a.records[other.volume] == record && (record.Accepted != previous || !record.IsLive(now)) {
			a.attached &^= 1 << index
			a.group.Digest -= m.computeDigest(index, previous.Counter)
		}
	}
	isAttaching := e.request == requestJoin || (e.request == requestPropose && m.candidates[e.candidate].attachesAtPropose)
	if isAttaching && a.attached&(1<<e.candidate) == 0 && a.group.Expiry <= record.Expiry {
		a.attached |= 1 << e.candidate
		a.group.Digest += m.computeDigest(int(e.candidate), ballot.Counter)
	}
}

// deliverVote also checks that tokens rise, until an acceptor restarts.
func (m *model) deliverVote(s *state, acceptor, index int) {
	term, v := &s.candidates[index].term, s.acceptors[acceptor].votes[index]
	if v.isPromise {
		term.AddPromise(modelQuorum, acceptor)
		return
	}
	wasProposing := term.Phase == PhaseProposing
	isGranted := term.AddAcceptance(modelQuorum, acceptor, v.sentAt, v.hold, s.readProposerClock(0)) && wasProposing
	if lastToken := &s.lastTokens[m.candidates[index].volume]; isGranted && s.restartsLeft == m.restartCount {
		if term.Counter <= *lastToken {
			s.violation = "token order"
		}
		*lastToken = term.Counter
	}
}

func (m *model) deliverGroupRequest(s *state, e event) {
	a := &s.acceptors[e.acceptor]
	expiry, mayVote := m.computeExpiry(s, e)
	if !mayVote || a.attached == 0 || !a.group.Renew(s.groupDigests[e.members], expiry) {
		return
	}
	if a.attached&^e.members != 0 {
		s.violation = "a group kept a dropped term alive"
	}
	for index := range m.candidates {
		if record := &a.records[m.candidates[index].volume]; a.attached&(1<<index) != 0 {
			record.Expiry = max(record.Expiry, a.group.Expiry)
		}
	}
	if e.age != oldAge {
		a.groupVote = vote{sentAt: s.readProposerClock(e.age), hold: min(m.getDuration(), a.group.Expiry.Sub(s.readAcceptorClock()))}
	}
}

func (m *model) deliverGroupVote(s *state, acceptor int) {
	for index := range m.candidates {
		if s.candidates[index].isSettled && !s.isHeld(index) {
			return
		}
	}
	if v := s.acceptors[acceptor].groupVote; !s.group.Add(modelQuorum, acceptor, v.sentAt, v.hold) {
		return
	}
	for index := range m.candidates {
		if c := &s.candidates[index]; c.isMember && s.group.Covers(c.membership) && s.group.Deadline >= c.term.Deadline && s.isHeld(index) {
			c.isSettled = true
			m.forgetVotes(s, index)
		}
	}
}
