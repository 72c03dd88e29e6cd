package slab

import "unsafe"

// Prefetch starts loading object into the CPU's cache, and does not wait for it. A loop of calls overlaps cache
// misses that would otherwise follow each other. object may be nil.
func Prefetch[T any](object *T) {
	prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object)) //nolint:gosec // Nothing is read through the pointer.
}
