package agent

import (
	"iter"
	"maps"
	"slices"
	"sync"
)

// lockBatchSize bounds the elements that a loop handles per critical section. The slowest loop takes about 1 ms for them.
const lockBatchSize = 256

// iterateInBatches unlocks mutex, which the caller holds, after every lockBatchSize elements, so that a Heartbeat does not wait
// for the whole loop. A sync.Mutex passes to a goroutine that has waited for 1 ms. Each element is read and handled
// in one critical section, but any other state can change between two elements.
func iterateInBatches[K, V any](mutex sync.Locker, elements iter.Seq2[K, V]) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		count := 0
		for key, value := range elements {
			if !yield(key, value) {
				return
			}
			if count++; count%lockBatchSize == 0 {
				mutex.Unlock()
				mutex.Lock()
			}
		}
	}
}

// iterateSlice is iterateInBatches for a slice.
func iterateSlice[V any](t *table, elements []V) iter.Seq2[int, V] {
	return iterateInBatches(t.mutex, slices.All(elements))
}

// iterateMap is iterateInBatches for a map. It may skip the entries that are added meanwhile.
func iterateMap[K comparable, V any](t *table, entries map[K]V) iter.Seq2[K, V] {
	return iterateInBatches(t.mutex, maps.All(entries))
}
