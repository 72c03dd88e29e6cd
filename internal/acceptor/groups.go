package acceptor

import (
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/slab"
)

// groupKey names a group: its owner's index, and an ID that the owner never reuses.
type groupKey struct {
	owner uint32
	id    uint32
}

// group is a set of one owner's records that are renewed together (R10). It exists while a record
// is attached to it.
type group struct {
	paxoslease.GroupRecord
	key         groupKey
	recordCount uint32
}

// groupTable holds the groups, so that a slot needs only an index.
type groupTable struct {
	slab.Slab[group]
	indexes map[groupKey]uint32
	// recent is the index that was found last. It saves map lookups for the entries of a datagram.
	recent uint32
}

// find returns the group with key, or nil.
func (t *groupTable) find(key groupKey) *group {
	if int(t.recent) >= len(t.Values) || t.Values[t.recent].key != key {
		index, found := t.indexes[key]
		if !found {
			return nil
		}
		t.recent = index
	}
	return &t.Values[t.recent]
}

// attach adds a record to the group with key, creating it if necessary, and returns its index.
func (t *groupTable) attach(key groupKey, digest paxoslease.Digest) uint32 {
	if t.find(key) == nil {
		t.recent = t.Add(group{key: key})
		t.indexes[key] = t.recent
	}
	t.Values[t.recent].Digest += digest
	t.Values[t.recent].recordCount++
	return t.recent
}

func (t *groupTable) detach(index uint32, digest paxoslease.Digest) {
	entry := &t.Values[index]
	entry.Digest -= digest
	if entry.recordCount--; entry.recordCount == 0 {
		delete(t.indexes, entry.key)
		t.Remove(index)
	}
}
