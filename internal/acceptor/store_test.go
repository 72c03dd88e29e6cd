package acceptor

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
)

const (
	modelMaxLease   = 10 * time.Second
	modelKeyCount   = 4
	modelOwnerCount = 3
)

// modelGroup names a group in the model. Its zero value is no group.
type modelGroup struct {
	owner paxoslease.Owner
	id    uint32
}

// storeModel runs each operation on a store and on plain Records, where a group renewal is one renewal
// (R5) of each attached record.
type storeModel struct {
	store   store
	now     clock.Instant
	records [modelKeyCount]paxoslease.Record
	groups  [modelKeyCount]modelGroup
}

func drawBallot(t *rapid.T) paxoslease.Ballot {
	return paxoslease.Ballot{Counter: rapid.Uint64Range(1, 4).Draw(t, "counter"), Owner: paxoslease.Owner{rapid.ByteRange(1, modelOwnerCount).Draw(t, "owner")}}
}

func drawDuration(t *rapid.T) time.Duration {
	return time.Duration(rapid.IntRange(1, 10).Draw(t, "seconds")) * time.Second
}

func (m *storeModel) load(index int) *cursor {
	var c cursor
	key := makeKey(index)
	m.store.load(&key, &c)
	return &c
}

// update applies change to both records, and saves the store's if change returns true.
func (m *storeModel) update(t *rapid.T, index int, groupID uint32, change func(*paxoslease.Record) bool) {
	c, record := m.load(index), &m.records[index]
	if c.slot == nil {
		record.Promised = c.Promised
	}
	previous := record.Accepted
	isSaved := change(record)
	if change(&c.Record) != isSaved {
		t.Fatalf("the verdicts for record %d differ", index)
	}
	if !isSaved {
		return
	}
	c.groupID = groupID
	m.store.save(c, m.now)
	if record.Accepted != previous || !record.IsLive(m.now) {
		m.groups[index] = modelGroup{}
	}
	// Whether a join takes effect is the store's choice, except that it must not go back.
	if g := m.store.getGroup(c.slot); g != nil && g.key.id == groupID && groupID > m.groups[index].id {
		m.groups[index] = modelGroup{record.Accepted.Owner, groupID}
	}
}

func (m *storeModel) prepare(t *rapid.T) {
	index, ballot := rapid.IntRange(0, modelKeyCount-1).Draw(t, "key"), drawBallot(t)
	m.update(t, index, 0, func(r *paxoslease.Record) bool { return r.Prepare(ballot, m.now) == paxoslease.VerdictPromised })
}

func (m *storeModel) renew(t *rapid.T) {
	index, ballot, expiry := rapid.IntRange(0, modelKeyCount-1).Draw(t, "key"), drawBallot(t), m.now.Add(drawDuration(t))
	m.update(t, index, rapid.Uint32Max(2).Draw(t, "group"), func(r *paxoslease.Record) bool {
		return r.Propose(ballot, true, expiry, m.now) == paxoslease.VerdictAccepted
	})
}

func (m *storeModel) release(t *rapid.T) {
	index, ballot := rapid.IntRange(0, modelKeyCount-1).Draw(t, "key"), drawBallot(t)
	m.update(t, index, 0, func(r *paxoslease.Record) bool {
		r.Release(ballot, modelMaxLease, m.now)
		return true
	})
}

func (m *storeModel) renewGroup(t *rapid.T) {
	name, expiry := m.groups[rapid.IntRange(0, modelKeyCount-1).Draw(t, "key")], m.now.Add(drawDuration(t))
	if name.id == 0 {
		return
	}
	var digest paxoslease.Digest
	for index := range m.records {
		if record := &m.records[index]; m.groups[index] == name {
			digest += (&slot{key: makeKey(index), counter: record.Accepted.Counter}).computeDigest()
			if verdict := record.Propose(record.Accepted, true, expiry, m.now); verdict != paxoslease.VerdictAccepted {
				t.Fatalf("record %d is attached, but its own renewal gets verdict %d", index, verdict)
			}
		}
	}
	if g := m.store.groups.find(groupKey{m.store.owners.indexes[name.owner], name.id}); g == nil || !g.Renew(digest, expiry) {
		t.Fatalf("group %+v does not have the digest %x of its records", g, digest)
	}
}

func (m *storeModel) sweep(t *rapid.T) {
	m.now = m.now.Add(drawDuration(t))
	for shardIndex := range shardCount {
		m.store.sweep(shardIndex, m.now)
	}
	for index := range m.records {
		if m.load(index).slot == nil {
			m.groups[index] = modelGroup{}
		}
		if promised := &m.records[index].Promised; promised.Owner == (paxoslease.Owner{}) {
			promised.Counter = m.store.floor
		}
	}
}

func listLiveTombstones(record *paxoslease.Record, now clock.Instant) []paxoslease.Tombstone {
	return slices.DeleteFunc(slices.Clone(record.Tombstones), func(t paxoslease.Tombstone) bool { return t.Expiry <= now })
}

func (m *storeModel) checkRecords(t *rapid.T) {
	for index := range m.records {
		actual, expected := m.load(index), &m.records[index]
		isEqual := actual.Promised == expected.Promised || (actual.slot == nil && actual.Promised.Counter >= expected.Promised.Counter)
		if actual.IsLive(m.now) || expected.IsLive(m.now) {
			isEqual = isEqual && actual.Accepted == expected.Accepted && actual.Expiry == expected.Expiry
		}
		if !isEqual || !slices.Equal(listLiveTombstones(&actual.Record, m.now), listLiveTombstones(expected, m.now)) {
			t.Fatalf("at %d, record %d is %+v, expected %+v", m.now, index, actual.Record, *expected)
		}
	}
}

// checkReferences requires that owners, groups and extensions exist exactly for the slots that use them.
func (m *storeModel) checkReferences(t *rapid.T) {
	ownerCounts, groupCounts, extensionCount := map[uint32]int{noOwner: 1}, map[*group]uint32{}, 0
	for index := range m.records {
		stored := m.load(index).slot
		if stored == nil {
			continue
		}
		ownerCounts[m.store.getOwnerIndex(stored)]++
		var name modelGroup
		if g := m.store.getGroup(stored); g != nil {
			groupCounts[g]++
			name = modelGroup{m.store.getOwner(stored).id, g.key.id}
		}
		if name != m.groups[index] {
			t.Fatalf("record %d is in group %v, expected %v", index, name, m.groups[index])
		}
		if stored.state&stateExtended != 0 {
			extensionCount++
		}
	}
	for index, count := range ownerCounts {
		if actual := m.store.owners.Values[index].referenceCount; actual != count {
			t.Fatalf("owner %d has %d references, expected %d", index, actual, count)
		}
	}
	for g, count := range groupCounts {
		if g.recordCount != count || m.store.groups.find(g.key) != g {
			t.Fatalf("group %+v has %d records", g, count)
		}
	}
	actual := [3]int{len(m.store.owners.indexes), len(m.store.groups.indexes), len(m.store.extensions)}
	if expected := [3]int{len(ownerCounts), len(groupCounts), extensionCount}; actual != expected {
		t.Fatalf("owners, groups and extensions number %v, expected %v", actual, expected)
	}
}

func TestRenewalBelowFloorNeedsNoExtension(t *testing.T) {
	m := &storeModel{store: newStore(1), now: 1}
	m.store.floor = 9
	c, ballot := m.load(0), paxoslease.Ballot{Counter: 5, Owner: paxoslease.Owner{1}}
	c.Propose(ballot, true, m.now.Add(time.Second), m.now)
	m.store.save(c, m.now)
	if c = m.load(0); c.Accepted != ballot || c.Promised.Counter != 9 || len(m.store.extensions) != 0 {
		t.Errorf("the record is %+v with %d extensions, expected promise 9 and none", c.Record, len(m.store.extensions))
	}
}

func TestStoreBehavesAsPlainRecords(t *testing.T) {
	// Each run is short, and the cases that matter need several steps in a row on one record.
	for range 10 {
		rapid.Check(t, func(t *rapid.T) {
			m := &storeModel{store: newStore(1), now: 1}
			t.Repeat(map[string]func(*rapid.T){
				"prepare": m.prepare, "renew": m.renew, "renew again": m.renew, "release": m.release, "renew group": m.renewGroup, "sweep": m.sweep,
				"": func(t *rapid.T) {
					m.checkRecords(t)
					m.checkReferences(t)
				},
			})
		})
	}
}
