package acceptor

import (
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// A slot's state is a session's index and these flags. That session's owner and the slot's counter are the
// last accepted ballot. Without stateAccepted that is not live, and expiry is when it ended.
const (
	stateUsed      = 1 << 31
	stateAccepted  = 1 << 30
	stateExtended  = 1 << 29 // the store has an extension for the record
	stateGrouped   = 1 << 28 // the index is that of a group, which names the session
	stateVacancy   = 1 << 27 // the promiser has a vacancy for the record
	stateOverhang  = 1 << 26 // the last acceptance expired before it had the full duration, so its holder may have been unable to receive
	stateUnrenewed = 1 << 25 // the record is grouped or expired with its group, and its ballot has had no renewal, so it may be an attempt without a grant
	stateIndexMask = 1<<25 - 1
)

// idleSweepCount is for how many sweep intervals a record is kept after its acceptance has ended. Its
// counter then raises the floor, and must by now be below those of the proposes in flight.
const idleSweepCount = 4

// extension holds what does not fit a slot. A record needs one only around a change of holder.
type extension struct {
	promised   paxoslease.Ballot
	tombstones []paxoslease.Tombstone
}

// store keeps the records of all volumes in compact form.
type store struct {
	table      table
	sessions   *sessionTable
	groups     groupTable
	extensions sparseArray[extension]
	// failureCounts counts the terms of each cell that have ended by expiry or with wire.FlagExpired.
	failureCounts map[placement.CellID]uint64
	// floor is a lower bound for the promise of every record, also of a missing one.
	floor uint64
	// highestCounter is at least floor, and every counter seen that may apply to all volumes.
	highestCounter uint64
	// volumeFloors holds the highest counter of each volume that highestCounter does not cover: one that was accepted
	// or released as a term here, or that a peer has reported.
	volumeFloors pagedMap[uint64]
}

// cursor is one unpacked record.
type cursor struct {
	paxoslease.Record
	key placement.VolumeKey
	// slot is nil if the volume has no record.
	slot *slot
	id   recordID
}

func (s *store) raiseFloor(floor uint64) {
	s.floor = max(s.floor, floor)
	s.highestCounter = max(s.highestCounter, floor)
}

func (s *store) raiseVolumeFloor(key placement.VolumeKey, floor uint64) {
	if floor <= s.highestCounter || floor <= s.volumeFloors.get(key) {
		return
	}
	s.volumeFloors.set(key, floor)
}

// applyFloors raises the promise of c. The ballot that has set its volume's floor stays allowed, because its propose may be repeated.
func (s *store) applyFloors(c *cursor) {
	if c.Promised.Counter <= s.floor {
		c.Promised = paxoslease.Ballot{Counter: s.floor}
	}
	if floor := s.volumeFloors.get(c.key); c.Promised.Counter < floor {
		c.Promised = paxoslease.Ballot{Counter: floor}
	}
}

func (s *store) observeCounter(counter uint64) {
	if paxoslease.IsSharedCounter(counter, s.highestCounter) {
		s.highestCounter = max(s.highestCounter, counter)
	}
}

// getUnsharedCounter returns the promised counter of c if highestCounter does not cover it, and otherwise 0.
func (s *store) getUnsharedCounter(c *cursor) uint64 {
	if c.Promised.Counter <= s.highestCounter {
		return 0
	}
	return c.Promised.Counter
}

// getGroup returns the group to which a slot is attached, or nil.
func (s *store) getGroup(stored *slot) *group {
	if stored.state&stateGrouped == 0 {
		return nil
	}
	return s.groups.all.Values[stored.state&stateIndexMask]
}

// getSession returns the session of a slot's last accepted ballot.
func (s *store) getSession(stored *slot) *session {
	if g := s.getGroup(stored); g != nil {
		return g.session
	}
	return s.sessions.all.Values[stored.state&stateIndexMask]
}

func (s *store) getBallot(stored *slot) paxoslease.Ballot {
	return paxoslease.Ballot{Counter: stored.counter, Owner: s.getSession(stored).owner}
}

// getExpiry returns when the acceptance in a slot ends.
func (s *store) getExpiry(stored *slot) clock.Instant {
	if g := s.getGroup(stored); g != nil {
		return g.computeRecordExpiry(stored.expiry)
	}
	return stored.expiry
}

// load unpacks the record of key into c.
func (s *store) load(key *placement.VolumeKey, c *cursor) {
	stored, id := s.table.find(key)
	if stored == nil {
		*c = cursor{key: *key}
		s.applyFloors(c)
		return
	}
	s.unpack(stored, id, c)
}

// loadByID unpacks the record with id into c, and reports whether it exists.
func (s *store) loadByID(id recordID, c *cursor) bool {
	stored := s.table.get(id)
	if stored != nil {
		s.unpack(stored, id, c)
	}
	return stored != nil
}

func (s *store) unpack(stored *slot, id recordID, c *cursor) {
	*c = cursor{key: stored.key, slot: stored, id: id, Record: paxoslease.Record{Promised: s.getBallot(stored)}}
	if stored.state&stateAccepted != 0 {
		c.Accepted = c.Promised
		c.Expiry = s.getExpiry(stored)
	}
	if stored.state&stateExtended != 0 {
		extended := s.extensions.get(id)
		c.Promised = extended.promised
		c.Tombstones = extended.tombstones
	}
	s.applyFloors(c)
}

// reserve gives c a slot if it has none, and reports whether there was room.
func (s *store) reserve(now clock.Instant, c *cursor) bool {
	if c.slot == nil && s.table.hasRoom(&c.key) {
		s.sessions.nobody.referenceCount++
		c.slot, c.id = s.table.insert(slot{key: c.key, state: stateUsed | s.sessions.nobody.index, expiry: now})
	}
	return c.slot != nil
}

// saveAcceptance stores the ballot that c has accepted from owner until expiry. It attaches the record to
// the group groupID and renews that, unless the request was delayed. It returns the record's group (R10).
func (s *store) saveAcceptance(now clock.Instant, c *cursor, owner *session, groupID paxoslease.GroupID, expiry clock.Instant) *group {
	current := s.getGroup(c.slot)
	target := current
	if current == nil || now >= current.Expiry || s.getBallot(c.slot) != c.Accepted || current.id.MayMoveTo(groupID) {
		target = s.groups.renew(now, owner, groupID, expiry)
	}
	if target == nil {
		target = s.groups.add(owner, groupID, expiry)
	}
	if target != current {
		s.detach(c.slot)
		s.attach(c, target)
	}
	s.raiseVolumeFloor(c.key, c.Accepted.Counter)
	c.slot.counter = c.Accepted.Counter
	c.slot.expiry = c.Expiry
	c.slot.state = c.slot.state&^stateOverhang | stateAccepted
	s.saveExtension(c)
	return target
}

// saveRelease stores c after a release.
func (s *store) saveRelease(now clock.Instant, c *cursor) {
	if !c.IsLive(now) {
		s.detach(c.slot)
		c.slot.state &^= stateAccepted
		c.slot.expiry = now
	}
	s.saveExtension(c)
}

func (s *store) attach(c *cursor, g *group) {
	g.session.referenceCount++
	s.sessions.dropReference(s.getSession(c.slot))
	c.slot.state = c.slot.state&^(stateUnrenewed|stateIndexMask) | stateGrouped | g.index
	c.slot.groupPosition = uint32(len(g.records))
	g.records = append(g.records, c.id)
}

// detach takes a slot out of its group, if it has one. It keeps the group's expiry (R1).
func (s *store) detach(stored *slot) {
	g := s.getGroup(stored)
	if g == nil {
		return
	}
	g.clearUnrenewed(stored)
	last := g.records[len(g.records)-1]
	s.table.get(last).groupPosition = stored.groupPosition
	g.records[stored.groupPosition] = last
	g.records = g.records[:len(g.records)-1]
	stored.expiry = g.computeRecordExpiry(stored.expiry)
	stored.state = stored.state&^(stateGrouped|stateIndexMask) | g.session.index
}

// saveExpiry takes a slot out of its group, which has expired.
func (s *store) saveExpiry(stored *slot) {
	g := s.getGroup(stored)
	unrenewedFlag := stored.state & stateUnrenewed
	if unrenewedFlag == 0 {
		s.countFailure(g)
	}
	s.detach(stored)
	stored.state |= unrenewedFlag
	if !g.hasFullDuration {
		stored.state |= stateOverhang
	}
}

// saveExtension stores or removes the extension of c.
func (s *store) saveExtension(c *cursor) {
	hasOwnPromise := c.Promised.Counter > s.floor && c.Promised != s.getBallot(c.slot)
	switch {
	case hasOwnPromise || len(c.Tombstones) > 0:
		if c.slot.state&stateExtended == 0 {
			s.extensions.add(c.id)
		}
		*s.extensions.get(c.id) = extension{c.Promised, c.Tombstones}
		c.slot.state |= stateExtended
	case c.slot.state&stateExtended != 0:
		s.extensions.remove(c.id)
		c.slot.state &^= stateExtended
	}
}

// freeIfIdle drops the expired tombstones of c. If nothing else is left, it returns true, and the caller
// must free the slot.
func (s *store) freeIfIdle(now clock.Instant, c *cursor) bool {
	c.DropExpiredTombstones(now)
	isInUse := len(c.Tombstones) > 0 || c.slot.firstWaiter != 0 || c.slot.state&(stateGrouped|stateVacancy) != 0
	isIdle := !isInUse && s.getUnsharedCounter(c) == 0 && now.Sub(c.slot.expiry) >= idleSweepCount*timing.SweepInterval
	if isIdle {
		s.raiseFloor(c.Promised.Counter)
	}
	s.saveExtension(c)
	if isIdle {
		s.sessions.dropReference(s.getSession(c.slot))
	}
	return isIdle
}
