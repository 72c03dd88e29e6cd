package paxoslease

import "github.com/jinhae-cloud/volease/internal/node/clock"

type ownerState struct {
	sessions [maxAcceptors]uint8
	groups   [maxGroups]GroupSupport
}

type phase uint8

const (
	phaseWaiting phase = iota
	phaseProposing
	phaseHolding
)

// ageSet has bit i if a request was sent i ticks ago. Bit maxAge also stands for every older copy: its
// reply gives no support, but still reports an instance and an attachment.
type ageSet uint8

const (
	maxAge         = leaseTicks
	allAges ageSet = 1<<(maxAge+1) - 1
)

type candidateState struct {
	phase phase
	// counter is the current ballot's, or 0. usedCounter is the highest of all ballots and tickets.
	counter, usedCounter uint8
	group                uint8
	attached             MemberSet
	// deadline is the highest that the term has had, since its user may have read that one (R2).
	deadline clock.Instant
	// sent holds the proposes and renewals in the network, and isReleaseSent the releases, by counter.
	sent          [maxModelCounter + 1][maxGroups][requestRenew + 1]ageSet
	isReleaseSent [maxModelCounter + 1]bool
}

func (c *candidateState) beginAttempt(counter, group uint8) {
	c.phase = phaseProposing
	c.counter = counter
	c.usedCounter = counter
	c.group = group
}

func (c *candidateState) moveToGroup(target uint8) {
	c.group = target
	c.attached = 0
}

func (c *candidateState) endBallot() {
	*c = candidateState{usedCounter: c.usedCounter, sent: c.sent, isReleaseSent: c.isReleaseSent}
}

// release ends the attempt or term and withdraws the waiter. If the network loses every copy, that is
// a term that leaves without a message.
func (c *candidateState) release() {
	c.endBallot()
	c.isReleaseSent[c.usedCounter] = true
}

func (c *candidateState) ageRequests() {
	for counter := range c.sent {
		for group := range maxGroups {
			for kind, ages := range c.sent[counter][group] {
				c.sent[counter][group][kind] = ages&(1<<maxAge) | ages<<1&allAges
			}
		}
	}
}

// transmitRequest also adds copies with every earlier send time, which only give less support.
func (c *candidateState) transmitRequest(bounds *candidate) {
	switch {
	case c.phase == phaseProposing:
		c.sent[c.counter][c.group][requestPropose] = allAges
	case c.phase == phaseHolding && !bounds.neverRenews:
		c.sent[c.counter][c.group][requestRenew] = allAges
	}
}

func (m *model) switchSession(s *state, owner, acceptor, session uint8) {
	s.owners[owner].sessions[acceptor] = session
	for group := range uint8(maxGroups) {
		m.setInstance(s, owner, group, int(acceptor), 0)
	}
}

func (m *model) isInGroup(s *state, index int, owner, group uint8) bool {
	c := &s.candidates[index]
	return m.candidates[index].owner == owner && c.phase != phaseWaiting && c.group == group
}

func (m *model) setInstance(s *state, owner, group uint8, member int, instance uint64) {
	s.owners[owner].groups[group].SetInstance(member, instance)
	for index := range m.candidates {
		if m.isInGroup(s, index, owner, group) {
			s.candidates[index].attached.Remove(member)
		}
	}
}

func (m *model) deliverReply(s *state, r reply) {
	member := int(r.acceptor)
	if r.session != s.owners[r.owner].sessions[member] {
		return
	}
	support := &s.owners[r.owner].groups[r.group]
	if r.instance > support.GetInstance(member) {
		m.setInstance(s, r.owner, r.group, member, r.instance)
	}
	if !support.Add(member, r.instance, r.sentAt, r.hold) {
		return
	}
	for index := range m.candidates {
		if !m.isInGroup(s, index, r.owner, r.group) {
			continue
		}
		c := &s.candidates[index]
		if r.ballot == newBallotSet(uint8(index), c.counter) {
			c.attached.Add(member)
		}
		m.extendDeadline(s, index, support.ComputeDeadline(m.getQuorum(), c.attached))
	}
}

func (m *model) extendDeadline(s *state, index int, deadline clock.Instant) {
	if deadline <= s.readOwnerClock() {
		return
	}
	if m.checksTokenOrder && !s.isHeld(index) {
		m.checkTokenOrder(s, index)
	}
	c := &s.candidates[index]
	c.deadline = max(c.deadline, deadline)
	if !m.isSingleMember {
		c.phase = phaseHolding
	}
}
