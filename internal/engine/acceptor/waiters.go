package acceptor

import (
	"cmp"
	"math"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// MaxWaiters bounds the waiters of one acceptor.
	MaxWaiters = 1 << 26
	// MaxWaitersPerVolume bounds those of one volume.
	MaxWaitersPerVolume = 256
	waiterChunkSize     = 256
)

// waiterID is an index in the waiterTable. 0 is no waiter.
type waiterID uint32

// waiter is a standing prepare (S1), in 32 bytes without pointers.
type waiter struct {
	// counter orders the requests of one server for the volume, and candidates of equal rank.
	counter uint64
	// session is an index, which is 0 in a free waiter. handle is the server's for the volume.
	session, handle uint32
	record          recordID
	// next is the record's next waiter, or the next free one.
	next  waiterID
	cell  placement.CellID
	rank  uint8
	kind  waiterKind
	offer offerState
	// flags has wire.FlagReserve from the prepare, those of the promise, and flagUnreported.
	flags wire.Flags
}

// flagUnreported marks a waiter whose record is in the unreportedRecords of its session. It is never sent.
const flagUnreported wire.Flags = 128

// flagSucceeded replaces wire.FlagLastHolder once another owner's ballot has been accepted. It is never sent.
const flagSucceeded wire.Flags = 2

// flagTry marks the waiter of a prepare with wire.FlagTry. It is never sent.
const flagTry wire.Flags = 4

func (w *waiter) getsPushes() bool {
	return !w.flags.Has(wire.FlagReserve) || w.flags.Has(wire.FlagNoBurst)
}

type waiterKind uint8

const (
	waiterStandby         waiterKind = iota
	waiterSoleCopy                   // its replica is the sole copy, so the other one cannot get a grant
	waiterDemoted                    // its last attempt failed
	waiterDemotedSoleCopy            // it is the sole copy, and its last attempt failed
	waiterBlocked                    // it proposes or holds, and another owner's record is in its way here
	waiterStale                      // its generation is too low, or it is a refused try; it only waits for its withdrawal
)

type offerState uint8

const (
	offerNone offerState = iota
	offerQueued
	offerSent
)

// waiterTable holds each record's waiters in a linked list.
type waiterTable struct {
	sessions *sessionTable
	chunks   [][]waiter
	// lastID is the highest ID that has been used.
	lastID, firstFree waiterID
	count             int
	listed            []waiterID
	// candidates describes the waiters that have stated a generation.
	candidates map[waiterKey]paxoslease.Candidate
}

func (t *waiterTable) get(id waiterID) *waiter {
	return &t.chunks[id/waiterChunkSize][id%waiterChunkSize]
}

// getSession returns the session of a waiter, which is not open if the waiter is free.
func (t *waiterTable) getSession(id waiterID) *session {
	if id > t.lastID {
		return t.sessions.nobody
	}
	return t.sessions.all.Values[t.get(id).session]
}

// list returns the waiters of open sessions that are not stale. The result is valid until the next call.
func (t *waiterTable) list(stored *slot) []waiterID {
	t.listed = t.listed[:0]
	if stored == nil {
		return nil
	}
	for id := stored.firstWaiter; id != 0; id = t.get(id).next {
		if t.getSession(id).canWait() && t.get(id).kind != waiterStale {
			t.listed = append(t.listed, id)
		}
	}
	return t.listed
}

// find returns the waiter of s, or 0.
func (t *waiterTable) find(stored *slot, s *session) waiterID {
	id := stored.firstWaiter
	for id != 0 && t.get(id).session != s.index {
		id = t.get(id).next
	}
	return id
}

// put registers w in place of the earlier waiter of its session. It returns 0 at a limit.
func (t *waiterTable) put(now clock.Instant, c *cursor, s *session, w waiter) waiterID {
	id := t.find(c.slot, s)
	if id != 0 {
		w.next = t.get(id).next
	} else {
		if t.count >= MaxWaiters || (len(t.list(c.slot)) >= MaxWaitersPerVolume && !t.evictSilentWaiter(now, c.slot)) {
			return 0
		}
		id = t.allocate()
		s.referenceCount++
		s.waiterCount++
		w.next = c.slot.firstWaiter
		c.slot.firstWaiter = id
	}
	w.session = s.index
	w.record = c.id
	*t.get(id) = w
	return id
}

// findSilentSession returns the session of the waiter that has been silent longest, or nil if none has missed a heartbeat.
// stored must have a waiter.
func (t *waiterTable) findSilentSession(now clock.Instant, stored *slot) *session {
	oldest := slices.MinFunc(t.list(stored), func(a, b waiterID) int { return cmp.Compare(t.getSession(a).aliveAt, t.getSession(b).aliveAt) })
	if s := t.getSession(oldest); !t.sessions.isAlive(now, s) {
		return s
	}
	return nil
}

// evictSilentWaiter reports whether it has made room in a full list (S1).
func (t *waiterTable) evictSilentWaiter(now clock.Instant, stored *slot) bool {
	s := t.findSilentSession(now, stored)
	if s == nil {
		return false
	}
	s.hasEvictedWaiter = true
	return t.withdraw(stored, s, math.MaxUint64)
}

func (t *waiterTable) allocate() waiterID {
	t.count++
	if id := t.firstFree; id != 0 {
		t.firstFree = t.get(id).next
		return id
	}
	t.lastID++
	if int(t.lastID/waiterChunkSize) == len(t.chunks) {
		t.chunks = append(t.chunks, make([]waiter, waiterChunkSize))
	}
	return t.lastID
}

// withdraw removes the waiter of s unless its counter exceeds counter, and reports whether it did.
func (t *waiterTable) withdraw(stored *slot, s *session, counter uint64) bool {
	return t.removeIf(stored, func(w *waiter) bool { return w.session == s.index && w.counter <= counter })
}

// removeIf reports whether it removed a waiter.
func (t *waiterTable) removeIf(stored *slot, shouldRemove func(*waiter) bool) bool {
	previousCount := t.count
	for link := &stored.firstWaiter; *link != 0; {
		id := *link
		w := t.get(id)
		if !shouldRemove(w) {
			link = &w.next
			continue
		}
		*link = w.next
		t.forgetCandidate(w)
		t.getSession(id).waiterCount--
		t.sessions.dropReference(t.getSession(id))
		*w = waiter{next: t.firstFree}
		t.firstFree = id
		t.count--
	}
	return t.count < previousCount
}

// compact returns the memory of an empty table.
func (t *waiterTable) compact() {
	if t.count == 0 {
		*t = waiterTable{sessions: t.sessions}
	}
}

// isStandby reports whether the waiter with id waits for the end of the acceptance in c.
func (t *waiterTable) isStandby(c *cursor, id waiterID) bool {
	return t.get(id).kind != waiterBlocked && t.getSession(id).owner != c.Accepted.Owner
}

// findFirstStandby returns the session of the live standby of c with the lowest rank, or nil.
func (t *waiterTable) findFirstStandby(now clock.Instant, c *cursor) *session {
	standbys := slices.DeleteFunc(t.list(c.slot), func(id waiterID) bool { return !t.isStandby(c, id) || !t.sessions.isLive(now, t.getSession(id)) })
	if len(standbys) == 0 {
		return nil
	}
	return t.getSession(slices.MinFunc(standbys, func(a, b waiterID) int {
		return cmp.Or(cmp.Compare(t.get(a).rank, t.get(b).rank), cmp.Compare(t.get(a).counter, t.get(b).counter))
	}))
}
