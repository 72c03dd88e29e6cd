// Package pages returns the memory of dead slices to the kernel ahead of the garbage collector.
package pages

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minDiscardSize is the size below which the system call costs more than the memory is worth.
const minDiscardSize = 32 << 10

// Discard frees the resident memory of slice, whose elements must hold no pointers and are
// unspecified afterwards. Without it, a table that is replaced as it grows would keep about twice
// its size resident.
func Discard[T any](slice []T) {
	var element T
	size := uintptr(cap(slice)) * unsafe.Sizeof(element)
	if size < minDiscardSize {
		return
	}
	data := unsafe.Pointer(unsafe.SliceData(slice)) //nolint:gosec // The bytes are those of slice.
	bytes := unsafe.Slice((*byte)(data), size)      //nolint:gosec // As above.
	pageSize := uintptr(os.Getpagesize())
	start := -uintptr(data) % pageSize
	if start+pageSize > size {
		return
	}
	// On failure the memory stays resident until the runtime releases it.
	_ = unix.Madvise(bytes[start:size-(size-start)%pageSize], unix.MADV_DONTNEED)
}
