package proposer

import (
	"iter"

	"github.com/jinhae-cloud/volease/internal/slab"
)

// handleTable gives objects small reusable indexes, which replies carry in place of volume keys.
type handleTable[T any] struct{ slab.Slab[*T] }

// find returns the object with handle, or nil.
func (t *handleTable[T]) find(handle uint32) *T {
	if int(handle) >= len(t.Values) {
		return nil
	}
	return t.Values[handle]
}

// all iterates in handle order, which unlike a map's order is deterministic.
func (t *handleTable[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for handle := range len(t.Values) {
			if object := t.Values[handle]; object != nil && !yield(object) {
				return
			}
		}
	}
}
