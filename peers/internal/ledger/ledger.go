// Package ledger records the terms that a system under test reports to its clients, and
// checks them for overlap. All simulated servers share one process, so one clock is the
// reference. Memory is constant per volume: only its latest term is kept.
package ledger

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// NoServer is the holder of a volume that has none, or whose holder is unknown.
const NoServer = -1

const lockCount = 4096

var origin = time.Now()

// Now returns the reading of the reference clock.
func Now() time.Duration { return time.Since(origin) }

// Term is one server's tenure of one or more volumes.
type Term interface {
	// GetDeadline returns the last deadline given to the holder, on the reference clock.
	GetDeadline() time.Duration
}

// SuspendableTerm is a Term that may outlast its deadline.
type SuspendableTerm interface {
	// CanResume reports whether the term has not ended.
	CanResume() bool
}

type entry struct {
	term       Term
	server     int
	releasedAt time.Duration
	waiter     *Waiter
}

// Ledger is safe for concurrent use.
type Ledger struct {
	locks     [lockCount]sync.Mutex
	entries   []entry
	isStopped []atomic.Bool

	overlapCount  atomic.Int64
	replacedCount atomic.Int64
}

// New returns a ledger for volume indexes below volumeCount and server indexes below serverCount.
func New(volumeCount, serverCount int) *Ledger {
	l := &Ledger{entries: make([]entry, volumeCount), isStopped: make([]atomic.Bool, serverCount)}
	// Writing every entry now keeps the page faults out of the measurements.
	for volume := range l.entries {
		l.entries[volume].server = NoServer
	}
	return l
}

// Grant describes the start of a term.
type Grant struct {
	Volume, Server int
	// Gap is the time since the previous term's release or deadline, or 0 if there was none.
	Gap time.Duration
}

// Waiter waits for the next grant of each of a set of volumes.
type Waiter struct {
	onGrant      func(Grant)
	missingCount atomic.Int64
	done         chan struct{}
}

// ExpectGrants returns a waiter for volumes, which must not be empty. onGrant may be nil.
// It is called concurrently, once per volume.
func (l *Ledger) ExpectGrants(volumes []int, onGrant func(Grant)) *Waiter {
	waiter := &Waiter{onGrant: onGrant, done: make(chan struct{})}
	waiter.missingCount.Store(int64(len(volumes)))
	for _, volume := range volumes {
		current, lock := l.lockEntry(volume)
		current.waiter = waiter
		lock.Unlock()
	}
	return waiter
}

// Wait returns nil once every expected grant is recorded.
func (w *Waiter) Wait(ctx context.Context) error {
	select {
	case <-w.done:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%d volumes were not granted: %w", w.missingCount.Load(), context.Cause(ctx))
	}
}

// RecordGrant records that server was told that it holds volume.
func (l *Ledger) RecordGrant(volume, server int, term Term) {
	current, lock := l.lockEntry(volume)
	previous := *current
	*current = entry{term: term, server: server}
	now := Now()
	lock.Unlock()

	grant := Grant{Volume: volume, Server: server}
	switch {
	case previous.releasedAt != 0:
		grant.Gap = now - previous.releasedAt
	case previous.term != nil:
		grant.Gap = now - previous.term.GetDeadline()
		if !l.isStopped[previous.server].Load() {
			l.replacedCount.Add(1)
		}
	}
	if grant.Gap < 0 {
		l.overlapCount.Add(1)
	}
	if waiter := previous.waiter; waiter != nil {
		if waiter.onGrant != nil {
			waiter.onGrant(grant)
		}
		if waiter.missingCount.Add(-1) == 0 {
			close(waiter.done)
		}
	}
}

// RecordRelease ends the term of volume, and returns it. Call it before the release.
func (l *Ledger) RecordRelease(volume int) Term {
	current, lock := l.lockEntry(volume)
	defer lock.Unlock()
	term := current.term
	current.term, current.releasedAt = nil, Now()
	return term
}

// RecordStop records that server stops on purpose, so its terms are expected to expire.
func (l *Ledger) RecordStop(server int) { l.isStopped[server].Store(true) }

// GetHolder returns the server and the term of the latest grant of volume, or NoServer and
// nil if it was released.
func (l *Ledger) GetHolder(volume int) (int, Term) {
	current, lock := l.lockEntry(volume)
	defer lock.Unlock()
	if current.term == nil {
		return NoServer, nil
	}
	return current.server, current.term
}

// GetOverlapCount returns the number of grants made before the previous term had ended.
func (l *Ledger) GetOverlapCount() int { return int(l.overlapCount.Load()) }

// CountLostLeases returns the number of terms of running servers that ended without a release.
func (l *Ledger) CountLostLeases() int {
	count := int(l.replacedCount.Load())
	for volume := range l.entries {
		server, term := l.GetHolder(volume)
		if term == nil || l.isStopped[server].Load() || Now() <= term.GetDeadline() {
			continue
		}
		if suspended, isSuspendable := term.(SuspendableTerm); !isSuspendable || !suspended.CanResume() {
			count++
		}
	}
	return count
}

func (l *Ledger) lockEntry(volume int) (*entry, *sync.Mutex) {
	lock := &l.locks[volume%lockCount]
	lock.Lock()
	return &l.entries[volume], lock
}
