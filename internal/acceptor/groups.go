package acceptor

import "github.com/jinhae-cloud/volease/internal/paxoslease"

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
	entries     []group
	indexes     map[groupKey]uint32
	freeIndexes []uint32
	// recent is the index that was found last. It saves map lookups for the entries of a datagram.
	recent uint32
}

// find returns the group with key, or nil.
func (t *groupTable) find(key groupKey) *group {
	if int(t.recent) >= len(t.entries) || t.entries[t.recent].key != key {
		index, found := t.indexes[key]
		if !found {
			return nil
		}
		t.recent = index
	}
	return &t.entries[t.recent]
}

// attach adds a record to the group with key, creating it if necessary, and returns its index.
func (t *groupTable) attach(key groupKey, digest paxoslease.Digest) uint32 {
	if t.find(key) == nil {
		t.recent = allocateIndex(&t.entries, &t.freeIndexes)
		t.entries[t.recent].key, t.indexes[key] = key, t.recent
	}
	t.entries[t.recent].Digest += digest
	t.entries[t.recent].recordCount++
	return t.recent
}

func (t *groupTable) detach(index uint32, digest paxoslease.Digest) {
	entry := &t.entries[index]
	entry.Digest -= digest
	if entry.recordCount--; entry.recordCount == 0 {
		delete(t.indexes, entry.key)
		*entry = group{}
		t.freeIndexes = append(t.freeIndexes, index)
	}
}

// allocateIndex returns the index of a zero element of entries.
func allocateIndex[T any](entries *[]T, freeIndexes *[]uint32) uint32 {
	if last := len(*freeIndexes) - 1; last >= 0 {
		index := (*freeIndexes)[last]
		*freeIndexes = (*freeIndexes)[:last]
		return index
	}
	var zero T
	*entries = append(*entries, zero)
	return uint32(len(*entries) - 1)
}
