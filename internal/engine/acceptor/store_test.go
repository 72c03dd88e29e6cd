package acceptor

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	modelMaxLease   = 10 * time.Second
	modelKeyCount   = 4
	modelOwnerCount = 3
)

// modelGroup names a group in the model. Its zero value is no group.
type modelGroup struct {
	owner paxoslease.Owner
	id    paxoslease.GroupID
}

// storeModel runs each operation on a store and on plain Records, where a group renewal is one renewal
// (R5) of each attached record.
type storeModel struct {
	store  store
	owners map[paxoslease.Owner]*session
	// expiries holds the expiry of each group.
	expiries map[modelGroup]clock.Instant
	now      clock.Instant
	records  [modelKeyCount]paxoslease.Record
	groups   [modelKeyCount]modelGroup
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

func newStoreModel() *storeModel {
	sessions := newSessionTable(Config{}, nil)
	m := &storeModel{store: store{sessions: sessions}, owners: map[paxoslease.Owner]*session{}, expiries: map[modelGroup]clock.Instant{}, now: 1}
	for index := range byte(modelOwnerCount) {
		s := &session{owner: paxoslease.Owner{1 + index}, referenceCount: 1}
		s.index = sessions.all.Add(s)
		m.owners[s.owner] = s
	}
	return m
}

// drawRecord returns the index of a record, and the store's copy of it with a slot.
func (m *storeModel) drawRecord(t *rapid.T) (int, *cursor) {
	index := rapid.IntRange(0, modelKeyCount-1).Draw(t, "key")
	c := m.load(index)
	m.store.reserve(m.now, c)
	return index, c
}

// extendGroup renews each record of the model that is attached to name.
func (m *storeModel) extendGroup(t *rapid.T, name modelGroup, expiry clock.Instant) {
	m.expiries[name] = max(m.expiries[name], expiry)
	for index := range m.records {
		record := &m.records[index]
		if m.groups[index] == name && record.Propose(record.Accepted, true, m.expiries[name], m.now) != paxoslease.VerdictAccepted {
			t.Fatalf("record %d is attached, but its own renewal is not accepted", index)
		}
	}
}

func (m *storeModel) propose(t *rapid.T) {
	index, c := m.drawRecord(t)
	ballot := drawBallot(t)
	expiry := m.now.Add(drawDuration(t))
	isRenewal := rapid.Bool().Draw(t, "isRenewal")
	name := modelGroup{ballot.Owner, paxoslease.GroupID(rapid.IntRange(1, 3).Draw(t, "group"))}
	previous := m.records[index].Accepted
	expected := m.records[index].Propose(ballot, isRenewal, expiry, m.now)
	verdict := c.Propose(ballot, isRenewal, expiry, m.now)
	if verdict != expected {
		t.Fatalf("record %d gives verdict %d, expected %d", index, verdict, expected)
	}
	if verdict != paxoslease.VerdictAccepted {
		return
	}
	m.store.observeCounter(ballot.Counter)
	m.store.saveAcceptance(m.now, c, m.owners[ballot.Owner], name.id, expiry)
	if previous != ballot || name.id >= m.groups[index].id {
		m.groups[index] = name
		m.extendGroup(t, name, expiry)
	}
}

func (m *storeModel) release(t *rapid.T) {
	index, c := m.drawRecord(t)
	ballot := drawBallot(t)
	c.Release(ballot, modelMaxLease, m.now)
	m.store.saveRelease(m.now, c)
	m.records[index].Release(ballot, modelMaxLease, m.now)
	if !m.records[index].IsLive(m.now) {
		m.groups[index] = modelGroup{}
	}
}

func (m *storeModel) renewGroup(t *rapid.T) {
	name := modelGroup{drawBallot(t).Owner, paxoslease.GroupID(rapid.IntRange(1, 3).Draw(t, "group"))}
	expiry := m.now.Add(drawDuration(t))
	isRenewed := m.store.groups.renew(m.now, m.owners[name.owner], name.id, expiry) != nil
	if isRenewed != (m.now < m.expiries[name]) {
		t.Fatalf("at %d, isRenewed = %t for a group with expiry %d", m.now, isRenewed, m.expiries[name])
	}
	if isRenewed {
		m.extendGroup(t, name, expiry)
	}
}

func (m *storeModel) sweep(t *rapid.T) {
	m.now = m.now.Add(drawDuration(t))
	m.store.groups.expiries.RunDue(m.now, func(_ clock.Instant, g *group) {
		for len(g.records) > 0 {
			m.store.saveExpiry(m.store.table.get(g.records[0]))
		}
		m.store.groups.remove(g)
	})
	for shardIndex := range shardCount {
		m.store.table.sweep(shardIndex, func(stored *slot, id recordID) bool {
			var c cursor
			m.store.unpack(stored, id, &c)
			return !m.store.freeIfIdle(m.now, &c)
		})
	}
	for index := range m.records {
		if m.now >= m.expiries[m.groups[index]] {
			m.groups[index] = modelGroup{}
		}
	}
}

func listLiveTombstones(record *paxoslease.Record, now clock.Instant) []paxoslease.Tombstone {
	return slices.DeleteFunc(slices.Clone(record.Tombstones), func(t paxoslease.Tombstone) bool { return t.Expiry <= now })
}

func (m *storeModel) checkRecords(t *rapid.T) {
	for index := range m.records {
		actual, expected := m.load(index), &m.records[index]
		if expected.Promised.Counter <= m.store.floor {
			expected.Promised = paxoslease.Ballot{Counter: m.store.floor}
		}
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
	ownerCounts, groupCounts, extensionCount := map[*session]int{}, map[*group]int{}, 0
	for index := range m.records {
		stored := m.load(index).slot
		if stored == nil {
			continue
		}
		ownerCounts[m.store.getSession(stored)]++
		var name modelGroup
		if g := m.store.getGroup(stored); g != nil {
			groupCounts[g]++
			name = modelGroup{g.session.owner, g.id}
			if m.store.table.get(g.records[stored.groupPosition]) != stored {
				t.Fatalf("record %d is not at position %d of its group", index, stored.groupPosition)
			}
		}
		if name != m.groups[index] {
			t.Fatalf("record %d is in group %v, expected %v", index, name, m.groups[index])
		}
		if stored.state&stateExtended != 0 {
			extensionCount++
		}
	}
	for s := range m.store.sessions.all.All {
		if s.referenceCount != 1+ownerCounts[s] {
			t.Fatalf("owner %d has %d references, expected %d", s.index, s.referenceCount, 1+ownerCounts[s])
		}
	}
	for g := range m.store.groups.all.All {
		if count := groupCounts[g]; len(g.records) != count || g.session.groups[g.id] != g {
			t.Fatalf("group %+v has %d records", g, count)
		}
	}
	if m.store.extensions.count != extensionCount {
		t.Fatalf("%d extensions, expected %d", m.store.extensions.count, extensionCount)
	}
}

func TestRenewalBelowFloorNeedsNoExtension(t *testing.T) {
	m := newStoreModel()
	m.store.floor = 9
	c, ballot := m.load(0), paxoslease.Ballot{Counter: 5, Owner: paxoslease.Owner{1}}
	c.Propose(ballot, true, m.now.Add(time.Second), m.now)
	m.store.reserve(m.now, c)
	m.store.saveAcceptance(m.now, c, m.owners[ballot.Owner], 1, c.Expiry)
	if c = m.load(0); c.Accepted != ballot || c.Promised.Counter != 9 || m.store.extensions.count != 0 {
		t.Errorf("the record is %+v with %d extensions, expected promise 9 and none", c.Record, m.store.extensions.count)
	}
}

func TestStoreBehavesAsPlainRecords(t *testing.T) {
	// Each run is short, and the cases that matter need several steps in a row on one record.
	for range 10 {
		rapid.Check(t, func(t *rapid.T) {
			m := newStoreModel()
			t.Repeat(map[string]func(*rapid.T){
				"propose": m.propose, "propose again": m.propose, "release": m.release, "renew group": m.renewGroup, "sweep": m.sweep,
				"": func(t *rapid.T) {
					m.checkRecords(t)
					m.checkReferences(t)
				},
			})
		})
	}
}
