// Package slab stores values under small indexes that are reused.
package slab

// Slab is a dense table. Its zero value is empty.
type Slab[T any] struct {
	// Values has the zero value at each free index. Add may move it.
	Values      []T
	freeIndexes []uint32
}

// Add stores value, and returns its index.
func (s *Slab[T]) Add(value T) uint32 {
	last := len(s.freeIndexes) - 1
	if last < 0 {
		s.Values = append(s.Values, value)
		return uint32(len(s.Values) - 1)
	}
	index := s.freeIndexes[last]
	s.freeIndexes, s.Values[index] = s.freeIndexes[:last], value
	return index
}

// Len returns the number of values.
func (s *Slab[T]) Len() int { return len(s.Values) - len(s.freeIndexes) }

// Remove frees index, which must be in use.
func (s *Slab[T]) Remove(index uint32) {
	var zero T
	s.Values[index] = zero
	s.freeIndexes = append(s.freeIndexes, index)
}

// Handles gives objects small reusable indexes, which replies carry in place of volume keys.
type Handles[T any] struct{ Slab[*T] }

// Find returns the object with handle, or nil.
func (t *Handles[T]) Find(handle uint32) *T {
	if int(handle) >= len(t.Values) {
		return nil
	}
	return t.Values[handle]
}

// All iterates in handle order, which unlike a map's order is deterministic.
func (t *Handles[T]) All(yield func(*T) bool) {
	for handle := range len(t.Values) {
		if object := t.Values[handle]; object != nil && !yield(object) {
			return
		}
	}
}
