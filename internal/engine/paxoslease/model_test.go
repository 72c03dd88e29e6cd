package paxoslease

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// The model_*_test.go files are a finite model of one cell around the production state machines.
//
// Time passes in ticks. Acceptors' clocks run 1% fast and owners' 1% slow, the worst case for P1. An owner
// transmits in every tick. The network may lose a request, or deliver it at any later time and any number of
// times. A reply is lost, delivered at once, or delayed and then delivered any number of times.
//
// The model allows more than the engines do, so safety does not depend on these mechanisms:
//   - A prepare changes no Record, and a promise only influences when a candidate proposes which counter. So a
//     candidate may propose at any time, with any counter above those that it has used. That covers every
//     order of waiters, and every stale or duplicated promise.
//   - A request is valid in every session and incarnation, with a stamp that is current or one tick low (R8).
//     Its reply names the session that processed it.
//   - An owner may switch to any past or current session of an acceptor at any time.
//
// The model restates how the engines attach records, end sessions and count replies, and does not run their code for that.
// States are compared by a 64-bit hash, up to the order of the acceptors. Two majorities share a member, so the search of a
// single member implies P1 for a cell of any size.

const (
	maxAcceptors      = 3
	maxOwners         = 2
	maxCandidates     = 2
	maxVolumes        = 2
	maxGroups         = 2
	maxDelayedReplies = 2
	maxModelCounter   = 2

	acceptorTick = 1010 * time.Millisecond
	ownerTick    = 990 * time.Millisecond

	// leaseDuration is D, and max_lease_duration.
	leaseTicks    = 2
	leaseDuration = leaseTicks * acceptorTick
)

// candidate holds the bounds of one owner's claim for one volume.
type candidate struct {
	owner, volume uint8
	// Its ballots and tickets use the counters from firstCounter to lastCounter.
	firstCounter, lastCounter uint8
	// Its attempts and terms use the groups from firstGroup to lastGroup.
	firstGroup, lastGroup uint8
	// usesTickets lets it register as a waiter in any phase, which uses a counter.
	usesTickets bool
	// neverReleases omits the release. Its term can still expire.
	neverReleases bool
	// neverRenews omits R5. Its group is renewed only if another candidate of the owner renews.
	neverRenews bool
}

// model holds the bounds of one search.
type model struct {
	candidates []candidate
	// isSingleMember models one member of a cell of any size. The other members may grant any attempt and
	// extend any term, and a candidate's deadline stands for the support that it counts from this member.
	isSingleMember                bool
	restartCount, sessionEndCount uint8
	// delayedReplyCount bounds the replies that are delayed at the same time.
	delayedReplyCount uint8
	hasLowStamps      bool
	checksTokenOrder  bool
}

func (m *model) countAcceptors() uint8 {
	if m.isSingleMember {
		return 1
	}
	return maxAcceptors
}

func (m *model) getQuorum() Quorum { return Quorum{Members: 1<<m.countAcceptors() - 1} }

// state is one state of the model. The zero value is the initial state.
type state struct {
	tick                          int
	restartCount, sessionEndCount uint8
	acceptors                     [maxAcceptors]acceptorState
	owners                        [maxOwners]ownerState
	candidates                    [maxCandidates]candidateState
	delayedReplies                [maxDelayedReplies]reply
	granted                       ballotSet
	violation                     string
}

// ballotSet holds pairs of a candidate index and a counter.
type ballotSet uint16

func newBallotSet(index, counter uint8) ballotSet { return 1 << (index*(maxModelCounter+1) + counter) }

func (s *state) readAcceptorClock() clock.Instant {
	return clock.Instant(time.Hour + time.Duration(s.tick)*acceptorTick)
}

func (s *state) readOwnerClock() clock.Instant {
	return clock.Instant(time.Hour + time.Duration(s.tick)*ownerTick)
}

func (s *state) isHeld(index int) bool { return s.readOwnerClock() < s.candidates[index].deadline }

// applyEvent changes s, which may share its tombstones with other states.
func (m *model) applyEvent(s *state, e event) {
	c := &s.candidates[e.candidate]
	switch e.kind {
	case eventTick:
		m.advanceTime(s)
	case eventRestart:
		s.restartCount++
		s.acceptors[e.acceptor].restart(s.readAcceptorClock())
	case eventEndSession:
		s.sessionEndCount++
		s.acceptors[e.acceptor].endSession()
	case eventSwitchSession:
		m.switchSession(s, e.owner, e.acceptor, e.session)
	case eventRegister:
		c.usedCounter = e.counter
	case eventPropose:
		c.beginAttempt(e.counter, e.group)
	case eventGrant:
		c.phase = phaseHolding
	case eventMove:
		c.moveToGroup(e.group)
	case eventRelease:
		c.release()
	case eventRequest:
		m.deliverRequest(s, e)
	case eventReply:
		m.deliverReply(s, s.delayedReplies[e.slot])
	}
	for index := range m.candidates {
		s.candidates[index].transmitRequest(&m.candidates[index])
	}
	m.checkHolders(s)
}

func (m *model) advanceTime(s *state) {
	s.tick++
	for index := range s.acceptors {
		s.acceptors[index].detachExpiredRecords(s.readAcceptorClock())
	}
	for index := range s.candidates {
		c := &s.candidates[index]
		c.ageRequests()
		if !m.isSingleMember && c.phase == phaseHolding && !s.isHeld(index) {
			c.endBallot()
		}
	}
}

func (m *model) deliverRequest(s *state, e event) {
	a := &s.acceptors[e.acceptor]
	r := a.handleRequest(e, m.candidates[e.candidate].volume, s.readAcceptorClock())
	if !r.isAcceptance() {
		return
	}
	r.sentAt = s.readOwnerClock().Add(-time.Duration(e.age) * ownerTick)
	switch e.delivery {
	case deliveryImmediate:
		m.deliverReply(s, r)
	case deliveryDelayed:
		s.delayedReplies[e.slot] = r
	case deliveryLost:
	}
}

// checkHolders checks P1. For a single member it also checks that the member refuses every other owner
// while a candidate counts its support. That implies P1 for any cell, because two majorities share a member.
func (m *model) checkHolders(s *state) {
	for index, bounds := range m.candidates {
		if !s.isHeld(index) {
			continue
		}
		for other := range index {
			if m.candidates[other].volume == bounds.volume && s.isHeld(other) {
				s.violation = violationOverlap
			}
		}
		if m.isSingleMember && !s.acceptors[0].isReservedFor(bounds.owner, bounds.volume, s.readAcceptorClock()) {
			s.violation = violationSupport
		}
	}
}

// checkTokenOrder checks a new term's token against each earlier one that a majority remembers. A member
// remembers a token if it has accepted that ballot since its start.
func (m *model) checkTokenOrder(s *state, index int) {
	token := s.candidates[index].counter
	for other, bounds := range m.candidates {
		if bounds.volume != m.candidates[index].volume {
			continue
		}
		for counter := token; counter <= maxModelCounter; counter++ {
			var members MemberSet
			for member := range s.acceptors {
				if s.acceptors[member].accepted&s.granted&newBallotSet(uint8(other), counter) != 0 {
					members.Add(member)
				}
			}
			if m.getQuorum().HasMajority(members) {
				s.violation = violationTokenOrder
			}
		}
	}
	s.granted |= newBallotSet(uint8(index), token)
}

const (
	violationOverlap    = "overlap"
	violationSupport    = "support without a live record"
	violationTokenOrder = "token order"
)
