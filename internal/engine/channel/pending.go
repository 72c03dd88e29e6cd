package channel

import (
	"slices"
	"sync"
)

const (
	// maxScannedCount is the size up to which a pendingSet finds duplicates without its bitmap.
	maxScannedCount = 64
	// maxRetainedCount bounds the elements for which an empty queue keeps memory.
	maxRetainedCount = 2048
)

// queue is first in, first out.
type queue[T any] struct {
	values []T
	head   int
}

func (q *queue[T]) list() []T { return q.values[q.head:] }

func (q *queue[T]) getLength() int { return len(q.values) - q.head }

func (q *queue[T]) push(value T) {
	if len(q.values) == cap(q.values) && q.head > len(q.values)/2 {
		q.values = slices.Delete(q.values, 0, q.head)
		q.head = 0
	}
	q.values = append(q.values, value)
}

func (q *queue[T]) pop() T {
	var zero T
	value := q.values[q.head]
	q.values[q.head] = zero
	q.head++
	if q.head == len(q.values) {
		q.values = truncate(q.values)
		q.head = 0
	}
	return value
}

func truncate[T any](values []T) []T {
	if cap(values) > maxRetainedCount {
		return nil
	}
	return values[:0]
}

// pendingSet is a queue of distinct handles. It takes memory only while it is not empty.
type pendingSet struct{ handles *handleQueue }

// idleHandleQueues holds empty *handleQueue values, so that a burst does not grow one per send queue and peer.
var idleHandleQueues = sync.Pool{New: func() any { return &handleQueue{bitmap: map[uint32]uint64{}} }}

func (s *pendingSet) getLength() int {
	if s.handles == nil {
		return 0
	}
	return s.handles.getLength()
}

// list returns the handles of a set that is not empty.
func (s *pendingSet) list() []uint32 { return s.handles.list() }

func (s *pendingSet) add(handle uint32) {
	if s.handles == nil {
		s.handles = idleHandleQueues.Get().(*handleQueue)
	}
	s.handles.add(handle)
}

func (s *pendingSet) removeFirst() {
	handles := s.handles
	handles.removeFirst()
	if handles.getLength() > 0 {
		return
	}
	s.handles = nil
	if handles.values != nil { // Otherwise the bitmap may be too large to keep, too.
		clear(handles.bitmap)
		idleHandleQueues.Put(handles)
	}
}

// handleQueue is the content of a pendingSet.
type handleQueue struct {
	queue[uint32]
	// bitmap is empty, or has a bit for each handle in the queue. It is keyed by word, because handles may be sparse.
	bitmap map[uint32]uint64
	// lowest and highest bound the handles in the queue. Bulk work comes in order, and so needs no bitmap.
	lowest, highest uint32
}

func (q *handleQueue) add(handle uint32) {
	switch {
	case q.getLength() == 0:
		q.lowest = handle
		q.highest = handle
	case handle > q.highest:
		q.highest = handle
	case handle < q.lowest:
		q.lowest = handle
	case q.contains(handle):
		return
	}
	q.push(handle)
	if len(q.bitmap) > 0 {
		q.setBit(handle)
	}
}

func (q *handleQueue) contains(handle uint32) bool {
	if len(q.bitmap) == 0 && q.getLength() <= maxScannedCount {
		return slices.Contains(q.list(), handle)
	}
	if len(q.bitmap) == 0 {
		for _, queued := range q.list() {
			q.setBit(queued)
		}
	}
	return q.bitmap[handle/64]&(1<<(handle%64)) != 0
}

func (q *handleQueue) setBit(handle uint32) { q.bitmap[handle/64] |= 1 << (handle % 64) }

func (q *handleQueue) removeFirst() {
	handle := q.pop()
	if len(q.bitmap) > 0 {
		q.bitmap[handle/64] &^= 1 << (handle % 64)
	}
}
