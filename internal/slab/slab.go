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

// Remove frees index, which must be in use.
func (s *Slab[T]) Remove(index uint32) {
	var zero T
	s.Values[index] = zero
	s.freeIndexes = append(s.freeIndexes, index)
}
