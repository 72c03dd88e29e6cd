package acceptor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
)

// A slot's state is an owner index and these flags. The owner and the slot's counter are the
// accepted ballot or, without stateAccepted, the promised one; expiry is then the last use.
const (
	stateAccepted  = 1 << 31
	stateExtended  = 1 << 30 // the store has an extension for the key
	stateContended = 1 << 29 // another owner asked while the accepted ballot was live
	stateGrouped   = 1 << 28 // the index is that of a group, which names the owner
	stateAtFloor   = 1 << 27 // a renewal below the floor created the record, so the floor is its promise
	stateIndexMask = 1<<27 - 1
)

// idleRetention is how long a record without an acceptance or a tombstone is kept. It exceeds
// the longest attempt, so that a promise outlasts its propose.
const idleRetention = 4 * time.Second

// extension holds what does not fit a slot. A record needs one only around a change of holder.
type extension struct {
	promised   paxoslease.Ballot
	tombstones []paxoslease.Tombstone
}

// store keeps the records of all volumes in compact form.
type store struct {
	table      table
	owners     ownerTable
	groups     groupTable
	extensions map[placement.VolumeKey]extension
	// floor is the highest promise of any freed record. It stands in for a missing record's.
	floor uint64
}

// cursor is one unpacked record. It is valid until another record is saved.
type cursor struct {
	paxoslease.Record
	key placement.VolumeKey
	// slot is nil if the volume has no record.
	slot *slot
	// groupID, if set before save, attaches an accepted record to that group of its owner.
	groupID uint32
}

func newStore(seed uint64) store {
	return store{table: table{seed: seed}, owners: newOwnerTable(), groups: groupTable{indexes: map[groupKey]uint32{}}}
}

// getGroup returns the group to which a slot is attached, or nil.
func (s *store) getGroup(stored *slot) *group {
	if stored.state&stateGrouped == 0 {
		return nil
	}
	return &s.groups.Values[stored.state&stateIndexMask]
}

func (s *store) getOwnerIndex(stored *slot) uint32 {
	if g := s.getGroup(stored); g != nil {
		return g.key.owner
	}
	return stored.state & stateIndexMask
}

func (s *store) getOwner(stored *slot) *owner { return &s.owners.Values[s.getOwnerIndex(stored)] }

func (s *store) getBallot(stored *slot) paxoslease.Ballot {
	return paxoslease.Ballot{Counter: stored.counter, Owner: s.getOwner(stored).id}
}

// getExpiry returns the later of a slot's own expiry and its group's.
func (s *store) getExpiry(stored *slot) clock.Instant {
	if g := s.getGroup(stored); g != nil {
		return max(stored.expiry, g.Expiry)
	}
	return stored.expiry
}

// load unpacks the record of key into c.
func (s *store) load(key *placement.VolumeKey, c *cursor) {
	c.key, c.slot, c.groupID = *key, s.table.find(key), 0
	if c.slot == nil {
		c.Record = paxoslease.Record{Promised: paxoslease.Ballot{Counter: s.floor}}
		return
	}
	s.unpack(c)
}

func (s *store) unpack(c *cursor) {
	c.Record = paxoslease.Record{Promised: s.getBallot(c.slot)}
	if c.slot.state&stateAccepted != 0 {
		c.Accepted, c.Expiry = c.Promised, s.getExpiry(c.slot)
	}
	if c.slot.state&stateExtended != 0 {
		stored := s.extensions[c.key]
		c.Promised, c.Tombstones = stored.promised, stored.tombstones
	}
	if c.slot.state&stateAtFloor != 0 || c.hasFloorAsPromise() {
		c.Promised = paxoslease.Ballot{Counter: s.floor}
	}
}

func (c *cursor) hasFloorAsPromise() bool { return c.Promised.Owner == paxoslease.Owner{} }

// save packs c back into the table.
func (s *store) save(c *cursor, now clock.Instant) {
	ballot, expiry, flags := c.Promised, now, uint32(0)
	if c.IsLive(now) {
		ballot, expiry, flags = c.Accepted, c.Expiry, stateAccepted
	}
	switch {
	case c.slot == nil:
		c.slot = s.table.insert(&c.key)
		c.slot.state = s.owners.acquire(ballot.Owner)
	case s.getBallot(c.slot) != ballot || flags == 0:
		// R10: a released, expired or replaced acceptance leaves its group.
		ownerIndex := s.owners.acquire(ballot.Owner)
		s.releaseOwner(c.slot)
		c.slot.state = c.slot.state&stateExtended | ownerIndex
	}
	c.slot.counter, c.slot.expiry = ballot.Counter, expiry
	c.slot.state = c.slot.state&^(stateExtended|stateAtFloor) | flags | s.saveExtension(c, ballot)
	if c.groupID != 0 {
		s.attach(c.slot, c.groupID)
	}
}

// attach moves an accepted slot to a group of its owner, unless the request was delayed.
func (s *store) attach(stored *slot, groupID uint32) {
	// Group IDs increase, so a delayed renewal cannot move a record back to an earlier group.
	if current := s.getGroup(stored); current != nil && current.key.id >= groupID {
		return
	}
	// R8: nor can it give the record an expiry that the group has reached without it.
	key := groupKey{s.getOwnerIndex(stored), groupID}
	if target := s.groups.find(key); target != nil && target.Expiry > stored.expiry {
		return
	}
	s.detach(stored)
	stored.state = stored.state&^stateIndexMask | stateGrouped | s.groups.attach(key, stored.computeDigest())
}

func (s *slot) computeDigest() paxoslease.Digest {
	return paxoslease.ComputeDigest((*[12]byte)(&s.key), s.counter)
}

// detach takes a slot out of its group, if it has one.
func (s *store) detach(stored *slot) {
	if stored.state&stateGrouped != 0 {
		ownerIndex := s.getOwnerIndex(stored)
		s.groups.detach(stored.state&stateIndexMask, stored.computeDigest())
		stored.state = stored.state&^(stateGrouped|stateIndexMask) | ownerIndex
	}
}

func (s *store) releaseOwner(stored *slot) {
	s.detach(stored)
	s.owners.release(stored.state & stateIndexMask)
}

// saveExtension stores or removes the extension of c, whose slot holds slotBallot, and returns
// the slot's new stateExtended and stateAtFloor flags.
func (s *store) saveExtension(c *cursor, slotBallot paxoslease.Ballot) uint32 {
	if (c.Promised != slotBallot && !c.hasFloorAsPromise()) || len(c.Tombstones) > 0 {
		if s.extensions == nil {
			s.extensions = map[placement.VolumeKey]extension{}
		}
		s.extensions[c.key] = extension{c.Promised, c.Tombstones}
		return stateExtended
	}
	if c.slot.state&stateExtended != 0 {
		delete(s.extensions, c.key)
	}
	if c.Promised != slotBallot {
		return stateAtFloor
	}
	return 0
}

// sweep frees the idle records and expired tombstones of one shard. It returns the number of live
// records without an extension, and that of the others.
func (s *store) sweep(shardIndex int, now clock.Instant) (liveCount, otherCount int) {
	var c cursor
	s.table.sweep(shardIndex, func(stored *slot) bool {
		if stored.state&stateExtended == 0 && (now < stored.expiry || now < s.getExpiry(stored)) {
			liveCount++
			return true
		}
		otherCount++
		c.key, c.slot = stored.key, stored
		s.unpack(&c)
		c.DropExpiredTombstones(now)
		if len(c.Tombstones) > 0 || now < max(c.Expiry, stored.expiry).Add(idleRetention) {
			stored.state = stored.state&^(stateExtended|stateAtFloor) | s.saveExtension(&c, s.getBallot(stored))
			return true
		}
		s.floor = max(s.floor, c.Promised.Counter)
		delete(s.extensions, stored.key)
		s.releaseOwner(stored)
		return false
	})
	if shardIndex == shardCount-1 {
		s.extensions = compactMap(s.extensions)
	}
	return liveCount, otherCount
}
