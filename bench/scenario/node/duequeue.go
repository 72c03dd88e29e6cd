package node

import (
	"container/heap"

	"github.com/jinhae-cloud/volease/bench/history"
)

// dueQueue is a priority queue by due time. Equal times keep their insertion order.
type dueQueue[T any] struct {
	entries  dueEntries[T]
	sequence uint64
}

type dueEntry[T any] struct {
	dueAt    history.Time
	sequence uint64
	value    T
}

func (q *dueQueue[T]) push(dueAt history.Time, value T) {
	q.sequence++
	// Appending and fixing avoids the allocation of heap.Push.
	q.entries = append(q.entries, dueEntry[T]{dueAt, q.sequence, value})
	heap.Fix(&q.entries, len(q.entries)-1)
}

// getNextTime returns the earliest due time, or history.Never.
func (q *dueQueue[T]) getNextTime() history.Time {
	if len(q.entries) == 0 {
		return history.Never
	}
	return q.entries[0].dueAt
}

// pop removes the earliest value, which must exist.
func (q *dueQueue[T]) pop() T {
	value := q.entries[0].value
	heap.Pop(&q.entries)
	return value
}

// dueEntries implements heap.Interface.
type dueEntries[T any] []dueEntry[T]

func (e *dueEntries[T]) Len() int      { return len(*e) }
func (e *dueEntries[T]) Swap(i, j int) { (*e)[i], (*e)[j] = (*e)[j], (*e)[i] }
func (e *dueEntries[T]) Push(x any)    { *e = append(*e, x.(dueEntry[T])) }

func (e *dueEntries[T]) Less(i, j int) bool {
	a, b := &(*e)[i], &(*e)[j]
	return a.dueAt < b.dueAt || a.dueAt == b.dueAt && a.sequence < b.sequence
}

// Pop returns nil, because dueQueue.pop has already read the value.
func (e *dueEntries[T]) Pop() any {
	lastIndex := len(*e) - 1
	(*e)[lastIndex] = dueEntry[T]{}
	*e = (*e)[:lastIndex]
	return nil
}
