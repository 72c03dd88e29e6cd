package paxoslease

import (
	"cmp"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// fingerprint is a 64-bit hash. Among 10^8 states, two collide with a probability of 0.03%.
type fingerprint uint64

// add mixes in each value with one step of SplitMix64.
func (f *fingerprint) add(values ...uint64) {
	for _, value := range values {
		hash := (uint64(*f) ^ value) + 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		*f = fingerprint(hash ^ hash>>31)
	}
}

func encodeTimeLeft(instant, now clock.Instant) uint64 { return uint64(max(0, instant.Sub(now))) }

func encodeBallot(ballot Ballot) uint64 { return ballot.Counter<<8 | uint64(ballot.Owner[0]) }

func encodeInstance(session uint8, instance uint64) uint64 { return uint64(session)<<32 | instance }

func encodeOrder(first, second uint64) uint8 { return uint8(cmp.Compare(first, second) + 1) }

func encodeFlag(flag bool) uint8 {
	if flag {
		return 1
	}
	return 0
}

func packBytes(values ...uint8) uint64 {
	var result uint64
	for _, value := range values {
		result = result<<8 | uint64(value)
	}
	return result
}

// computeFingerprint identifies the states that have the same future. It ignores the order of the acceptors
// and what has expired, takes instants relative to now, and keeps only the order of instance numbers. So the
// search needs no bound on time or on instances.
func (m *model) computeFingerprint(s *state) fingerprint {
	var result fingerprint
	var isActive [maxOwners]bool
	result.add(packBytes(s.restartCount, s.sessionEndCount)<<16 | uint64(s.granted))
	for index := range m.candidates {
		c := &s.candidates[index]
		bounds := &m.candidates[index]
		if c.phase != phaseWaiting || c.usedCounter < bounds.lastCounter {
			isActive[bounds.owner] = true
		}
		result.add(packBytes(uint8(c.phase), c.counter, c.usedCounter, c.group), encodeTimeLeft(c.deadline, s.readOwnerClock()))
		for counter := bounds.firstCounter; counter <= bounds.lastCounter; counter++ {
			sent := uint64(encodeFlag(c.isReleaseSent[counter]))
			for _, ages := range c.sent[counter] {
				sent = sent<<16 | uint64(ages[requestPropose])<<8 | uint64(ages[requestRenew])
			}
			result.add(sent)
		}
	}
	var sum fingerprint
	for acceptor := range m.countAcceptors() {
		member := s.acceptors[acceptor].computeFingerprint(s.readAcceptorClock())
		if m.checksTokenOrder {
			member.add(uint64(s.acceptors[acceptor].accepted))
		}
		for owner := range uint8(maxOwners) {
			// The knowledge of an owner that has ended its last ballot has no effect.
			if isActive[owner] {
				member.add(uint64(m.computeKnowledgeFingerprint(s, owner, acceptor)))
			}
		}
		sum += member
	}
	result.add(uint64(sum))
	return result
}

func (a *acceptorState) computeFingerprint(now clock.Instant) fingerprint {
	var result fingerprint
	result.add(uint64(a.getGate().ComputeWaitLeft(now))<<8 | uint64(a.session))
	for volume := range a.records {
		record := &a.records[volume]
		result.add(encodeBallot(record.Promised))
		if now < a.getExpiry(record) {
			result.add(encodeTimeLeft(a.getExpiry(record), now)<<16 | encodeBallot(record.Accepted))
		}
		if record.isAttached {
			// isExtended matters only to a mutant that loses the instance's expiry.
			isExtended := record.Expiry < a.getInstance(record).Expiry
			result.add(encodeTimeLeft(record.ended.Expiry, now)<<32 | packBytes(1, encodeFlag(isExtended), record.owner, record.group))
		}
		var tombstones fingerprint
		for _, tombstone := range record.Tombstones {
			if now < tombstone.Expiry {
				var element fingerprint
				element.add(encodeTimeLeft(tombstone.Expiry, now)<<16 | encodeBallot(tombstone.Ballot))
				tombstones += element
			}
		}
		result += tombstones
	}
	for owner := range a.instances {
		for _, instance := range a.instances[owner] {
			result.add(encodeTimeLeft(instance.Expiry, now))
		}
	}
	return result
}

// computeKnowledgeFingerprint covers what an owner has counted of an acceptor, and the delayed replies between them.
func (m *model) computeKnowledgeFingerprint(s *state, owner, acceptor uint8) fingerprint {
	var result fingerprint
	a := &s.acceptors[acceptor]
	member := int(acceptor)
	session := s.owners[owner].sessions[acceptor]
	result.add(uint64(session))
	for group := range uint8(maxGroups) {
		support := &s.owners[owner].groups[group]
		current := encodeInstance(a.session, a.instances[owner][group].Instance)
		known := encodeInstance(session, 0)
		// R10 makes an obsolete instance equivalent to none. The searches of a single member verify R10,
		// so they do not assume that.
		if support.GetInstance(member) != 0 && (m.isSingleMember || !s.isKnownInstanceObsolete(owner, acceptor, group)) {
			known = encodeInstance(session, support.GetInstance(member))
			var attached uint8
			for index := range m.candidates {
				attached = attached<<1 | encodeFlag(m.isInGroup(s, index, owner, group) && s.candidates[index].attached.Has(member))
			}
			result.add(packBytes(1, attached, encodeOrder(known, current)), encodeTimeLeft(support.GetUntil(member), s.readOwnerClock()))
			result.add(uint64(a.listRecordsOfEndedInstance(known)))
		}
		result.add(uint64(s.computeReplyFingerprint(owner, acceptor, group, known, current)))
	}
	return result
}

// isKnownInstanceObsolete reports whether the instance that an owner knows gives no support, now or later.
func (s *state) isKnownInstanceObsolete(owner, acceptor, group uint8) bool {
	support := &s.owners[owner].groups[group]
	known := support.GetInstance(int(acceptor))
	for _, r := range s.delayedReplies {
		if r.isFor(owner, acceptor, group) && r.instance <= known {
			return false
		}
	}
	current := s.acceptors[acceptor].instances[owner][group]
	isCurrent := s.owners[owner].sessions[acceptor] == s.acceptors[acceptor].session && known == current.Instance
	isRenewable := isCurrent && s.readAcceptorClock() < current.Expiry
	return !isRenewable && support.GetUntil(int(acceptor)) <= s.readOwnerClock()
}

// computeReplyFingerprint covers the delayed replies for one group, in any order. known and current are
// the owner's and the acceptor's encoded instances.
func (s *state) computeReplyFingerprint(owner, acceptor, group uint8, known, current uint64) fingerprint {
	var sum fingerprint
	for slot := range s.delayedReplies {
		r := &s.delayedReplies[slot]
		if !r.isFor(owner, acceptor, group) {
			continue
		}
		instance := encodeInstance(r.session, r.instance)
		var rank uint8
		for _, other := range s.delayedReplies {
			rank += encodeFlag(other.isFor(owner, acceptor, group) && encodeInstance(other.session, other.instance) < instance)
		}
		var element fingerprint
		element.add(packBytes(r.session, rank, encodeOrder(instance, known), encodeOrder(instance, current))<<16 | uint64(r.ballot))
		element.add(encodeTimeLeft(ComputeSupport(r.sentAt, r.hold), s.readOwnerClock()))
		element.add(uint64(s.acceptors[acceptor].listRecordsOfEndedInstance(instance)))
		sum += element
	}
	return sum
}

// listRecordsOfEndedInstance returns a bit for each record for which the current session may still report
// an encoded instance of an earlier session.
func (a *acceptorState) listRecordsOfEndedInstance(instance uint64) uint8 {
	var records uint8
	for volume := range a.records {
		records = records<<1 | encodeFlag(encodeInstance(a.session, a.records[volume].ended.Instance) == instance)
	}
	return records
}

func (r *reply) isFor(owner, acceptor, group uint8) bool {
	return r.isAcceptance() && r.owner == owner && r.acceptor == acceptor && r.group == group
}
