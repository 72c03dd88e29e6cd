package proposer

import "github.com/jinhae-cloud/volease/internal/clock"

// task is work that a timer or a ticket starts.
type task interface {
	run(e *Engine, now clock.Instant)
}

// timer is embedded in the object whose task it runs.
type timer struct {
	task task
	// at is when the timer is due. It may be later than its heap entry's instant.
	at clock.Instant
	// position is the heap index plus one, or 0 if the timer is not set.
	position int
}

func (t *timer) isSet() bool { return t.position != 0 }

type timerEntry struct {
	at    clock.Instant
	timer *timer
}

// timerHeap is a 4-ary min-heap. Postponing a timer, the common case, does not touch the heap:
// the entry is corrected when it reaches the top.
type timerHeap []timerEntry

// set makes t due at the given instant.
func (h *timerHeap) set(t *timer, at clock.Instant) {
	t.at = at
	if !t.isSet() {
		*h = append(*h, timerEntry{})
		h.moveUp(len(*h)-1, timerEntry{at, t})
	} else if at < (*h)[t.position-1].at {
		h.moveUp(t.position-1, timerEntry{at, t})
	}
}

// setNoLaterThan makes t due at the given instant, unless it is due earlier.
func (h *timerHeap) setNoLaterThan(t *timer, at clock.Instant) {
	if !t.isSet() || at < t.at {
		h.set(t, at)
	}
}

func (h *timerHeap) stop(t *timer) {
	if !t.isSet() {
		return
	}
	index, lastIndex := t.position-1, len(*h)-1
	removed, last := (*h)[index], (*h)[lastIndex]
	t.position = 0
	(*h)[lastIndex] = timerEntry{}
	*h = (*h)[:lastIndex]
	switch {
	case index == lastIndex:
	case last.at < removed.at:
		h.moveUp(index, last)
	default:
		h.moveDown(index, last)
	}
}

// findNext returns the timer that is due first, or nil.
func (h *timerHeap) findNext() *timer {
	for len(*h) > 0 {
		top := (*h)[0]
		if top.at == top.timer.at {
			return top.timer
		}
		h.moveDown(0, timerEntry{top.timer.at, top.timer})
	}
	return nil
}

func (h *timerHeap) store(index int, entry timerEntry) {
	(*h)[index] = entry
	entry.timer.position = index + 1
}

func (h *timerHeap) moveUp(index int, entry timerEntry) {
	for index > 0 && entry.at < (*h)[(index-1)/4].at {
		h.store(index, (*h)[(index-1)/4])
		index = (index - 1) / 4
	}
	h.store(index, entry)
}

func (h *timerHeap) moveDown(index int, entry timerEntry) {
	entries := *h
	for first := 4*index + 1; first < len(entries); first = 4*index + 1 {
		earliest := first
		for child := first + 1; child < min(first+4, len(entries)); child++ {
			if entries[child].at < entries[earliest].at {
				earliest = child
			}
		}
		if entry.at <= entries[earliest].at {
			break
		}
		h.store(index, entries[earliest])
		index = earliest
	}
	h.store(index, entry)
}
