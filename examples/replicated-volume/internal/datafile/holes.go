package datafile

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are FS_IOC_FIEMAP and FIEMAP_EXTENT_DELALLOC.
const (
	fiemapCommand         = 0xc020660b
	delayedAllocationFlag = 0x4
)

// fiemap is struct fiemap of Linux with one extent.
type fiemap struct {
	start, length                  uint64
	_, mappedCount, extentCount, _ uint32
	extent                         struct {
		logical, _, length uint64
		_                  [2]uint64
		flags              uint32
		_                  [3]uint32
	}
}

// isUnallocated reports whether the file system states that the block at offset has no location on the disk.
func isUnallocated(file device, offset int64) bool {
	request := fiemap{start: uint64(offset), length: blockSize, extentCount: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapCommand, uintptr(unsafe.Pointer(&request)))
	isDelayed := request.extent.flags&delayedAllocationFlag != 0 && request.extent.logical <= request.start &&
		request.extent.logical+request.extent.length >= request.start+blockSize
	return errno == 0 && (request.mappedCount == 0 || isDelayed)
}

// isHole reports whether file has no data in size bytes from offset. Written zeros are data.
func isHole(file device, offset, size int64) bool {
	dataOffset, err := unix.Seek(int(file.Fd()), offset, unix.SEEK_DATA)
	return err == nil && dataOffset >= offset+size
}

// zeroUnallocatedBlocks reports whether it has made a block of damage readable. After a failed write to a hole, ext4 can fail
// each read of that block until a remount, after which it has zeros.
func (f *File) zeroUnallocatedBlocks(damage *DamageError) (isChanged bool) {
	for offset, end := damage.Offset, damage.Offset+damage.Size; offset < end; offset += blockSize {
		if isUnallocated(f.data, offset) && f.zeroUnallocatedBlock(make([]byte, min(blockSize, end-offset)), offset) {
			isChanged = true
		}
	}
	return isChanged
}

func (f *File) zeroUnallocatedBlock(zeros []byte, offset int64) bool {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if !isUnallocated(f.data, offset) { // A write may have come first.
		return false
	}
	entries, err := f.checksums.readEntries(len(zeros), offset)
	return err == nil && !slices.ContainsFunc(entries, func(e entry) bool { return e.check(0) != nil }) && f.writeSectors(zeros, offset) == nil
}
