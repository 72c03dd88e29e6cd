package acceptor

import (
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/slab"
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
	slab.Slab[owner]
	indexes map[paxoslease.Owner]uint32
	// recent is the index that was acquired last. It saves a map lookup per entry of a datagram.
	recent uint32
}

func newOwnerTable() ownerTable {
	return ownerTable{
		Slab:    slab.Slab[owner]{Values: []owner{noOwner: {referenceCount: 1}}},
		indexes: map[paxoslease.Owner]uint32{{}: noOwner},
		recent:  noOwner,
	}
}

// acquire returns the index of id, with one more reference.
func (t *ownerTable) acquire(id paxoslease.Owner) uint32 {
	if t.Values[t.recent].id != id {
		index, found := t.indexes[id]
		if !found {
			index = t.Add(owner{id: id})
			t.indexes[id] = index
		}
		t.recent = index
	}
	t.Values[t.recent].referenceCount++
	return t.recent
}

// release drops one reference, and frees the entry with the last one.
func (t *ownerTable) release(index uint32) {
	entry := &t.Values[index]
	if entry.referenceCount--; entry.referenceCount > 0 {
		return
	}
	delete(t.indexes, entry.id)
	t.Remove(index)
	t.recent = noOwner
}

// updateContact stores the name and address from a datagram of the owner at index.
func (t *ownerTable) updateContact(index uint32, name []byte, address netip.AddrPort, sentAt clock.Instant) {
	entry := &t.Values[index]
	if sentAt <= entry.latestSentAt {
		return
	}
	entry.address, entry.latestSentAt = address, sentAt
	if entry.name != string(name) {
		entry.name = string(name)
	}
}
