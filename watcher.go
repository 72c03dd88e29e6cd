package volease

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/proposer"
	"github.com/jinhae-cloud/volease/internal/transport"
)

// maxObservationAge is how long an answer may wait for a call of Next. An older one is asked for again. Time
// within the call does not count: a process that is short of CPU would only add to its load.
const maxObservationAge = 200 * time.Millisecond

// Observation is one answer of a Watcher.
type Observation struct {
	ID VolumeID
	// Holder.Server is empty for "unknown". Otherwise that server held the lease at an instant
	// between AskedAt and the return of Next.
	Holder  Holder
	AskedAt Instant
}

// Watcher reports the primary of each of its volumes every renewal interval and on each change.
type Watcher struct {
	client     *Client
	hasAnswers notifier
	stopAfter  func() bool
	// isOverLimit is set when the engine refuses a volume, until Next reports it.
	isOverLimit atomic.Bool

	// changeMutex orders Add, Remove and Close, and guards entries. The event loop never takes it.
	changeMutex sync.Mutex
	entries     map[VolumeID]*watchEntry
	isClosed    atomic.Bool

	answerMutex sync.Mutex
	answers     []pendingAnswer
	// generation counts the times that Next has taken answers.
	generation uint32

	// Next reuses these.
	spareAnswers []pendingAnswer
	observations []Observation
}

type watchEntry struct {
	watch     proposer.Watch
	watcher   *Watcher
	id        VolumeID
	isRemoved atomic.Bool
	// answerIndex is the entry's index in Watcher.answers plus one, while generation is current.
	answerIndex uint32
	generation  uint32
}

type pendingAnswer struct {
	entry      *watchEntry
	answer     proposer.Answer
	receivedAt Instant
}

// Watch returns a Watcher of ids. It is closed when ctx ends.
func (c *Client) Watch(ctx context.Context, ids []VolumeID) (*Watcher, error) {
	w := &Watcher{client: c, hasAnswers: make(notifier, 1), entries: make(map[VolumeID]*watchEntry, len(ids))}
	if err := w.add(ctx, ids); err != nil {
		return nil, err
	}
	w.changeMutex.Lock()
	defer w.changeMutex.Unlock()
	w.stopAfter = context.AfterFunc(ctx, w.Close)
	return w, nil
}

// Add watches ids too. If one of them is invalid, it adds none.
func (w *Watcher) Add(ids ...VolumeID) error { return w.add(context.Background(), ids) }

func (w *Watcher) add(ctx context.Context, ids []VolumeID) error {
	refs, err := w.client.resolveAll(ctx, ids)
	if err != nil {
		return err
	}
	w.changeMutex.Lock()
	defer w.changeMutex.Unlock()
	if w.isClosed.Load() {
		return ErrClosed
	}
	var added []*watchEntry
	for index, id := range ids {
		if w.entries[id] == nil {
			entry := &watchEntry{watcher: w, id: id}
			entry.watch = proposer.Watch{Volume: refs[index], Listener: entry}
			w.entries[id], added = entry, append(added, entry)
		}
	}
	return w.submitForEach(added, func(engine *proposer.Engine, now Instant, watch *proposer.Watch) {
		if !engine.Watch(now, watch) {
			w.isOverLimit.Store(true)
			w.hasAnswers.notify()
		}
	})
}

// submitForEach applies operation to entries on the event loop, in steps that do not delay renewals.
func (w *Watcher) submitForEach(entries []*watchEntry, operation func(*proposer.Engine, Instant, *proposer.Watch)) error {
	const stepSize = 256
	for len(entries) > 0 {
		step := entries[:min(stepSize, len(entries))]
		entries = entries[len(step):]
		err := w.client.submit(transport.ClassLookup, func(now Instant) {
			for _, entry := range step {
				operation(w.client.engine, now, &entry.watch)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Remove stops watching ids.
func (w *Watcher) Remove(ids ...VolumeID) {
	w.changeMutex.Lock()
	defer w.changeMutex.Unlock()
	w.remove(ids)
}

func (w *Watcher) remove(ids []VolumeID) {
	var removed []*watchEntry
	for _, id := range ids {
		if entry := w.entries[id]; entry != nil {
			entry.isRemoved.Store(true)
			delete(w.entries, id)
			removed = append(removed, entry)
		}
	}
	_ = w.submitForEach(removed, (*proposer.Engine).Unwatch) // A closed client watches nothing.
}

// Close stops the Watcher.
func (w *Watcher) Close() {
	w.changeMutex.Lock()
	defer w.changeMutex.Unlock()
	w.isClosed.Store(true)
	w.stopAfter()
	w.remove(slices.Collect(maps.Keys(w.entries)))
	w.hasAnswers.notify()
}

// OnAnswer runs on the event loop. A newer answer replaces one that Next has not taken.
func (e *watchEntry) OnAnswer(now Instant, answer proposer.Answer) {
	w := e.watcher
	w.answerMutex.Lock()
	defer w.answerMutex.Unlock()
	if e.answerIndex != 0 && e.generation == w.generation {
		w.answers[e.answerIndex-1] = pendingAnswer{e, answer, now}
		return
	}
	w.answers = append(w.answers, pendingAnswer{e, answer, now})
	if e.answerIndex, e.generation = uint32(len(w.answers)), w.generation; e.answerIndex == 1 {
		w.hasAnswers.notify()
	}
}

// Next waits for observations and returns them, at most one per volume. Nothing accumulates for a
// slow caller: answers that were not collected in time are dropped and asked for again. The result
// is valid until the next call, and only one goroutine may call Next at a time. The error is that
// of ctx, ErrClosed, or ErrLimit if the client could not watch one of the volumes.
func (w *Watcher) Next(ctx context.Context) ([]Observation, error) {
	calledAt := w.client.peekClock()
	for {
		if w.isClosed.Load() {
			return nil, ErrClosed
		}
		if w.isOverLimit.Swap(false) {
			return nil, ErrLimit
		}
		if w.collectObservations(calledAt); len(w.observations) > 0 {
			return w.observations, nil
		}
		if err := w.client.waitFor(ctx, w.hasAnswers); err != nil {
			return nil, err
		}
	}
}

func (w *Watcher) collectObservations(calledAt Instant) {
	w.answerMutex.Lock()
	answers := w.answers
	w.answers, w.spareAnswers = w.spareAnswers[:0], answers
	w.generation++
	w.answerMutex.Unlock()

	var outdated []*watchEntry
	w.observations = w.observations[:0]
	now := w.client.peekClock()
	for index := range answers {
		pending := &answers[index]
		holder := convertAnswer(pending.answer, now)
		switch {
		case pending.entry.isRemoved.Load():
		case calledAt.Sub(pending.receivedAt) > maxObservationAge || holder.Server != pending.answer.Holder:
			outdated = append(outdated, pending.entry)
		default:
			w.observations = append(w.observations, Observation{pending.entry.id, holder, pending.answer.AskedAt})
		}
	}
	_ = w.submitForEach(outdated, (*proposer.Engine).Refresh) // Next reports a closed client.
}
