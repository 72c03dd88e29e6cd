package acceptor

import (
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
)

// noOwner is the index of the permanent entry for records whose ballot has no owner.
const noOwner = 1

// owner is what all records of one proposer incarnation share.
type owner struct {
	id      paxoslease.Owner
	name    string
	address netip.AddrPort
	// latestSentAt is the send time of the datagram that supplied address, so that a replay
	// from another source cannot redirect lookups.
	latestSentAt clock.Instant
	// referenceCount counts the slots that name this owner, and the datagram in progress.
	referenceCount int
}

// ownerTable interns owners, so that a slot needs only an index. Index 0 is unused.
type ownerTable struct {
	entries     []owner
	indexes     map[paxoslease.Owner]uint32
	freeIndexes []uint32
	// recent is the index that was acquired last. It saves a map lookup per entry of a datagram.
	recent uint32
}

func newOwnerTable() ownerTable {
	return ownerTable{
		entries: []owner{noOwner: {referenceCount: 1}},
		indexes: map[paxoslease.Owner]uint32{{}: noOwner},
		recent:  noOwner,
	}
}

// acquire returns the index of id, with one more reference.
func (t *ownerTable) acquire(id paxoslease.Owner) uint32 {
	if t.entries[t.recent].id != id {
		index, found := t.indexes[id]
		if !found {
			index = t.add(id)
		}
		t.recent = index
	}
	t.entries[t.recent].referenceCount++
	return t.recent
}

func (t *ownerTable) add(id paxoslease.Owner) uint32 {
	index := allocateIndex(&t.entries, &t.freeIndexes)
	t.entries[index].id = id
	t.indexes[id] = index
	return index
}

// release drops one reference, and frees the entry with the last one.
func (t *ownerTable) release(index uint32) {
	entry := &t.entries[index]
	if entry.referenceCount--; entry.referenceCount > 0 {
		return
	}
	delete(t.indexes, entry.id)
	*entry = owner{}
	t.freeIndexes = append(t.freeIndexes, index)
	t.recent = noOwner
}

// updateContact stores the name and address from a datagram of the owner at index.
func (t *ownerTable) updateContact(index uint32, name []byte, address netip.AddrPort, sentAt clock.Instant) {
	entry := &t.entries[index]
	if sentAt <= entry.latestSentAt {
		return
	}
	entry.address, entry.latestSentAt = address, sentAt
	if entry.name != string(name) {
		entry.name = string(name)
	}
}
