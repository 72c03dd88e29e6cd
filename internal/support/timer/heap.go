// Package timer orders the deadlines of an engine's objects. It reads no clock and starts no goroutine.
package timer

import "github.com/jinhae-cloud/volease/internal/node/clock"

const arity = 4

// Timer is embedded in the object whose deadline it holds.
type Timer[T any] struct {
	// Value is what Heap.PopDue returns.
	Value T
	// position is the heap index plus one, or 0 if the timer is not set.
	position int32
	// dueAt may be later than the instant of the timer's heap entry.
	dueAt clock.Instant
}

// IsSet reports whether the timer is in a heap.
func (t *Timer[T]) IsSet() bool { return t.position != 0 }

type entry[T any] struct {
	dueAt clock.Instant
	timer *Timer[T]
}

// Heap is a min-heap of timers. Postponing a timer, the common case, does not touch the heap: the
// entry is corrected when it reaches the top. The zero value is empty.
type Heap[T any] struct {
	entries []entry[T]
	// next is the result of FindNext while isNextKnown. An engine asks all its heaps at each wake-up, and
	// reading the first timer of one that has not changed would cost two cache misses.
	next        clock.Instant
	isNextKnown bool
}

// Set makes t due at dueAt.
func (h *Heap[T]) Set(t *Timer[T], dueAt clock.Instant) {
	h.isNextKnown = false
	t.dueAt = dueAt
	if !t.IsSet() {
		h.entries = append(h.entries, entry[T]{})
		h.moveUp(len(h.entries)-1, entry[T]{dueAt, t})
	} else if index := int(t.position - 1); dueAt < h.entries[index].dueAt {
		h.moveUp(index, entry[T]{dueAt, t})
	}
}

// SetNoLaterThan makes t due at dueAt, unless it is due earlier.
func (h *Heap[T]) SetNoLaterThan(t *Timer[T], dueAt clock.Instant) {
	if !t.IsSet() || dueAt < t.dueAt {
		h.Set(t, dueAt)
	}
}

// Stop removes t, if it is set.
func (h *Heap[T]) Stop(t *Timer[T]) {
	if !t.IsSet() {
		return
	}
	h.isNextKnown = false
	index := int(t.position - 1)
	lastIndex := len(h.entries) - 1
	removed := h.entries[index]
	last := h.entries[lastIndex]
	t.position = 0
	h.entries[lastIndex] = entry[T]{}
	h.entries = h.entries[:lastIndex]
	switch {
	case index == lastIndex:
	case last.dueAt < removed.dueAt:
		h.moveUp(index, last)
	default:
		h.moveDown(index, last)
	}
}

// FindNext returns when the first timer is due, or clock.Never.
func (h *Heap[T]) FindNext() clock.Instant {
	if !h.isNextKnown {
		h.next = h.correctTop()
		h.isNextKnown = true
	}
	return h.next
}

// correctTop moves postponed timers down, and returns when the top one is then due, or clock.Never.
func (h *Heap[T]) correctTop() clock.Instant {
	for len(h.entries) > 0 {
		top := h.entries[0]
		if top.dueAt == top.timer.dueAt {
			return top.dueAt
		}
		h.moveDown(0, entry[T]{top.timer.dueAt, top.timer})
	}
	return clock.Never
}

// PopDue stops the first timer and returns its value, if it is due at now.
func (h *Heap[T]) PopDue(now clock.Instant) (value T, isDue bool) {
	if h.FindNext() > now {
		return value, false
	}
	first := h.entries[0].timer
	h.Stop(first)
	return first.Value, true
}

// MaxRunCount bounds the timers of one RunDue, so that received datagrams are handled in between.
const MaxRunCount = 2048

// RunDue calls handle for up to MaxRunCount timers that are due at now.
func (h *Heap[T]) RunDue(now clock.Instant, handle func(clock.Instant, T)) {
	for range MaxRunCount {
		value, isDue := h.PopDue(now)
		if !isDue {
			return
		}
		handle(now, value)
	}
}

func (h *Heap[T]) store(index int, stored entry[T]) {
	h.entries[index] = stored
	stored.timer.position = int32(index + 1)
}

func (h *Heap[T]) moveUp(index int, moved entry[T]) {
	for index > 0 && moved.dueAt < h.entries[(index-1)/arity].dueAt {
		h.store(index, h.entries[(index-1)/arity])
		index = (index - 1) / arity
	}
	h.store(index, moved)
}

func (h *Heap[T]) moveDown(index int, moved entry[T]) {
	entries := h.entries
	for first := arity*index + 1; first < len(entries); first = arity*index + 1 {
		earliest := first
		for child := first + 1; child < min(first+arity, len(entries)); child++ {
			if entries[child].dueAt < entries[earliest].dueAt {
				earliest = child
			}
		}
		if moved.dueAt <= entries[earliest].dueAt {
			break
		}
		h.store(index, entries[earliest])
		index = earliest
	}
	h.store(index, moved)
}
