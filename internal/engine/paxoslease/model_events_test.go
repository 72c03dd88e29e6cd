package paxoslease

import "fmt"

type eventKind uint8

const (
	eventTick eventKind = iota
	eventRestart
	eventEndSession
	eventSwitchSession
	eventRegister
	eventPropose
	eventGrant
	eventMove
	eventRelease
	eventRequest
	eventReply
)

type requestKind uint8

const (
	requestPropose requestKind = iota
	requestRenew
	requestRenewGroup
	requestRelease
)

// delivery is what the network does with a request's reply.
type delivery uint8

const (
	deliveryLost delivery = iota
	deliveryImmediate
	deliveryDelayed
)

// event is one transition. Each kind uses only some of the fields.
type event struct {
	kind                       eventKind
	acceptor, owner, candidate uint8
	session, group, counter    uint8
	request                    requestKind
	age                        uint8
	hasLowStamp                bool
	delivery                   delivery
	// slot is an index into state.delayedReplies.
	slot uint8
}

func (e event) getBallot() Ballot { return Ballot{uint64(e.counter), Owner{e.owner}} }

func (e event) String() string {
	return []string{
		eventTick:          "one tick passes",
		eventRestart:       fmt.Sprintf("acceptor %d restarts", e.acceptor),
		eventEndSession:    fmt.Sprintf("acceptor %d ends its sessions", e.acceptor),
		eventSwitchSession: fmt.Sprintf("owner %d switches to session %d of acceptor %d", e.owner, e.session, e.acceptor),
		eventRegister:      fmt.Sprintf("candidate %d registers with ticket %d", e.candidate, e.counter),
		eventPropose:       fmt.Sprintf("candidate %d proposes counter %d in group %d", e.candidate, e.counter, e.group),
		eventGrant:         fmt.Sprintf("the other members grant the attempt of candidate %d", e.candidate),
		eventMove:          fmt.Sprintf("candidate %d moves to group %d", e.candidate, e.group),
		eventRelease:       fmt.Sprintf("candidate %d releases", e.candidate),
		eventRequest:       fmt.Sprintf("acceptor %d receives %s", e.acceptor, e.formatRequest()),
		eventReply:         fmt.Sprintf("the reply in slot %d arrives", e.slot),
	}[e.kind]
}

func (e event) formatRequest() string {
	outcome := []string{"lost", "delivered", fmt.Sprintf("delayed in slot %d", e.slot)}[e.delivery]
	details := fmt.Sprintf("group %d, age %d, low stamp %t; the reply is %s", e.group, e.age, e.hasLowStamp, outcome)
	return []string{
		requestPropose:    fmt.Sprintf("propose(%d) of candidate %d, %s", e.counter, e.candidate, details),
		requestRenew:      fmt.Sprintf("renew(%d) of candidate %d, %s", e.counter, e.candidate, details),
		requestRenewGroup: fmt.Sprintf("a group renewal of owner %d, %s", e.owner, details),
		requestRelease:    fmt.Sprintf("release(%d) of candidate %d", e.counter, e.candidate),
	}[e.request]
}

// appendEvents appends every event that is possible in s.
func (m *model) appendEvents(events []event, s *state) []event {
	events = append(events, event{kind: eventTick})
	for slot := range m.delayedReplyCount {
		if s.delayedReplies[slot].isAcceptance() {
			events = append(events, event{kind: eventReply, slot: slot})
		}
	}
	for index := range m.candidates {
		events = m.appendCandidateEvents(events, s, uint8(index))
	}
	for acceptor := range m.countAcceptors() {
		if s.restartCount < m.restartCount {
			events = append(events, event{kind: eventRestart, acceptor: acceptor})
		}
		if s.sessionEndCount < m.sessionEndCount {
			events = append(events, event{kind: eventEndSession, acceptor: acceptor})
		}
		for owner := range uint8(maxOwners) {
			events = m.appendSessionEvents(events, s, owner, acceptor)
		}
		for index := range m.candidates {
			events = m.appendRequests(events, s, uint8(index), acceptor)
		}
	}
	return events
}

func (m *model) appendCandidateEvents(events []event, s *state, index uint8) []event {
	c := &s.candidates[index]
	bounds := &m.candidates[index]
	for counter := max(c.usedCounter+1, bounds.firstCounter); counter <= bounds.lastCounter; counter++ {
		if bounds.usesTickets {
			events = append(events, event{kind: eventRegister, candidate: index, counter: counter})
		}
		for group := bounds.firstGroup; c.phase == phaseWaiting && group <= bounds.lastGroup; group++ {
			events = append(events, event{kind: eventPropose, candidate: index, counter: counter, group: group})
		}
	}
	if c.usedCounter != 0 && !bounds.neverReleases {
		events = append(events, event{kind: eventRelease, candidate: index})
	}
	if c.phase == phaseProposing && m.isSingleMember {
		events = append(events, event{kind: eventGrant, candidate: index})
	}
	for group := c.group + 1; c.phase == phaseHolding && group <= bounds.lastGroup; group++ {
		events = append(events, event{kind: eventMove, candidate: index, group: group})
	}
	return events
}

func (m *model) appendSessionEvents(events []event, s *state, owner, acceptor uint8) []event {
	for session := range s.acceptors[acceptor].session + 1 {
		if session != s.owners[owner].sessions[acceptor] {
			events = append(events, event{kind: eventSwitchSession, owner: owner, acceptor: acceptor, session: session})
		}
	}
	for group := range uint8(maxGroups) {
		if m.isRenewed(owner, group) {
			request := event{kind: eventRequest, request: requestRenewGroup, owner: owner, acceptor: acceptor, group: group}
			events = m.appendCopies(events, request, allAges)
		}
	}
	return events
}

// isRenewed reports whether the owner renews the group. It then does so in every tick, even while it is empty.
func (m *model) isRenewed(owner, group uint8) bool {
	for _, bounds := range m.candidates {
		if bounds.owner == owner && !bounds.neverRenews && bounds.firstGroup <= group && group <= bounds.lastGroup {
			return true
		}
	}
	return false
}

func (m *model) appendRequests(events []event, s *state, index, acceptor uint8) []event {
	c := &s.candidates[index]
	for counter := range uint8(maxModelCounter + 1) {
		request := event{kind: eventRequest, acceptor: acceptor, owner: m.candidates[index].owner, candidate: index, counter: counter}
		if c.isReleaseSent[counter] {
			request.request = requestRelease
			events = append(events, request)
		}
		for group := range uint8(maxGroups) {
			for kind, ages := range c.sent[counter][group] {
				request.request = requestKind(kind)
				request.group = group
				events = m.appendCopies(events, request, ages)
			}
		}
	}
	return events
}

// appendCopies appends the arrival of each copy of a request, with each stamp.
func (m *model) appendCopies(events []event, request event, ages ageSet) []event {
	for age := range uint8(maxAge + 1) {
		if ages&(1<<age) == 0 {
			continue
		}
		request.age = age
		request.hasLowStamp = false
		events = m.appendDeliveries(events, request)
		if m.hasLowStamps {
			request.hasLowStamp = true
			events = m.appendDeliveries(events, request)
		}
	}
	return events
}

// appendDeliveries appends a request with each delivery of its reply.
func (m *model) appendDeliveries(events []event, request event) []event {
	// The age only affects the reply, so one age is enough for a lost reply.
	if request.age == maxAge {
		request.delivery = deliveryLost
		events = append(events, request)
	}
	request.delivery = deliveryImmediate
	events = append(events, request)
	request.delivery = deliveryDelayed
	for slot := range m.delayedReplyCount {
		request.slot = slot
		events = append(events, request)
	}
	return events
}
