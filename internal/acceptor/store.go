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
	stateIndexMask = 1<<29 - 1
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
}

func newStore(seed uint64) store {
	return store{table: table{seed: seed}, owners: newOwnerTable()}
}

func (s *store) getOwner(stored *slot) *owner { return &s.owners.entries[stored.state&stateIndexMask] }

// load unpacks the record of key into c.
func (s *store) load(key *placement.VolumeKey, c *cursor) {
	c.key, c.slot = *key, s.table.find(key)
	if c.slot == nil {
		c.Record = paxoslease.Record{Promised: paxoslease.Ballot{Counter: s.floor}}
		return
	}
	s.unpack(c)
}

func (s *store) unpack(c *cursor) {
	ballot := paxoslease.Ballot{Counter: c.slot.counter, Owner: s.getOwner(c.slot).id}
	c.Record = paxoslease.Record{Promised: ballot}
	if c.slot.state&stateAccepted != 0 {
		c.Accepted, c.Expiry = ballot, c.slot.expiry
	}
	if c.slot.state&stateExtended != 0 {
		stored := s.extensions[c.key]
		c.Promised, c.Tombstones = stored.promised, stored.tombstones
	}
}

// save packs c back into the table.
func (s *store) save(c *cursor, now clock.Instant) {
	ballot, expiry, state := c.Promised, now, uint32(0)
	if c.IsLive(now) {
		ballot, expiry, state = c.Accepted, c.Expiry, stateAccepted
	}
	if c.slot == nil {
		c.slot = s.table.insert(&c.key)
		c.slot.state = s.owners.acquire(ballot.Owner)
	}
	index := c.slot.state & stateIndexMask
	if s.owners.entries[index].id != ballot.Owner {
		s.owners.release(index)
		index = s.owners.acquire(ballot.Owner)
	} else if c.slot.counter == ballot.Counter {
		state |= c.slot.state & stateContended
	}
	c.slot.state = state | index | s.saveExtension(c, ballot)
	c.slot.counter, c.slot.expiry = ballot.Counter, expiry
}

// saveExtension stores or removes the extension of c, whose slot holds slotBallot, and returns
// the slot's new stateExtended flag.
func (s *store) saveExtension(c *cursor, slotBallot paxoslease.Ballot) uint32 {
	if c.Promised != slotBallot || len(c.Tombstones) > 0 {
		if s.extensions == nil {
			s.extensions = map[placement.VolumeKey]extension{}
		}
		s.extensions[c.key] = extension{c.Promised, c.Tombstones}
		return stateExtended
	}
	if c.slot.state&stateExtended != 0 {
		s.deleteExtension(c.key)
	}
	return 0
}

func (s *store) deleteExtension(key placement.VolumeKey) {
	delete(s.extensions, key)
	if len(s.extensions) == 0 {
		s.extensions = nil // A Go map does not return its memory.
	}
}

// sweep frees the idle records and expired tombstones of one shard.
func (s *store) sweep(shardIndex int, now clock.Instant) {
	var c cursor
	s.table.sweep(shardIndex, func(stored *slot) bool {
		if stored.state&stateExtended == 0 && now < stored.expiry {
			return true
		}
		c.key, c.slot = stored.key, stored
		s.unpack(&c)
		c.DropExpiredTombstones(now)
		if len(c.Tombstones) > 0 || now < max(c.Expiry, stored.expiry).Add(idleRetention) {
			slotBallot := paxoslease.Ballot{Counter: stored.counter, Owner: s.getOwner(stored).id}
			stored.state = stored.state&^stateExtended | s.saveExtension(&c, slotBallot)
			return true
		}
		s.floor = max(s.floor, c.Promised.Counter)
		s.deleteExtension(stored.key)
		s.owners.release(stored.state & stateIndexMask)
		return false
	})
}
