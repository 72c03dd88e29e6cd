package proposer

import "iter"

// handleTable gives objects small reusable indexes, which replies carry in place of volume keys.
type handleTable[T any] struct {
	objects     []*T
	freeHandles []uint32
}

func (t *handleTable[T]) add(object *T) uint32 {
	last := len(t.freeHandles) - 1
	if last < 0 {
		t.objects = append(t.objects, object)
		return uint32(len(t.objects) - 1)
	}
	handle := t.freeHandles[last]
	t.freeHandles, t.objects[handle] = t.freeHandles[:last], object
	return handle
}

// find returns the object with handle, or nil.
func (t *handleTable[T]) find(handle uint32) *T {
	if int(handle) >= len(t.objects) {
		return nil
	}
	return t.objects[handle]
}

func (t *handleTable[T]) remove(handle uint32) {
	t.objects[handle] = nil
	t.freeHandles = append(t.freeHandles, handle)
}

// all iterates in handle order, which unlike a map's order is deterministic.
func (t *handleTable[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for handle := range len(t.objects) {
			if object := t.objects[handle]; object != nil && !yield(object) {
				return
			}
		}
	}
}
