package datafile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Bug 907. After a failed write to a hole, ext4 can fail the reads of that block until a remount or an overwrite.
func TestFailedWriteToHoleLeavesBlockReadable(t *testing.T) {
	f, _ := createFile(t)
	if !isUnallocated(f.data, f.Size()+blockSize) {
		t.Skip("the file system does not support FIEMAP")
	}
	disk := injectFaults(f)
	disk.beforeWrite = func() error { return syscall.EIO }
	requireError(t, f.Write(fillSectors("aaaaaaaa"), 0), syscall.EIO.Error())
	disk.beforeWrite, disk.unreadableSectors[0] = nil, true
	requireData(t, f, make([]byte, blockSize))
}

// Bug 907. d0ca6e42 did not sync a commit, so an acknowledged write can have entries that accept zeros.
func TestUnreadableBlockWithDataIsNotZeroed(t *testing.T) {
	f, _ := createFile(t)
	requireNoError(t, f.Write(fillSectors("a"), 0))
	requireNoError(t, f.checksums.writeEntries([]entry{{current: computeChecksum(fillSectors("a"))}}, 0))
	injectFaults(f).unreadableSectors[0] = true
	requireError(t, requireDamage(t, f, 0, 8), syscall.EIO.Error())
}

// Bug 907. The data file has lost an acknowledged block.
func TestUnreadableHoleWithChecksumsIsNotZeroed(t *testing.T) {
	f, _ := createFile(t)
	requireNoError(t, f.checksums.writeEntries(computeEntries(fillSectors("a")), 0))
	injectFaults(f).unreadableSectors[0] = true
	requireError(t, requireDamage(t, f, 0, 8), syscall.EIO.Error())
}

// Bug 907. A block that is only in the page cache has no location yet, as after a failed writeback.
func TestBlockWithDelayedAllocationIsUnallocated(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "data"))
	requireNoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(fillSectors("aaaaaaaa"), 0)
	requireNoError(t, err)
	wasUnallocated := isUnallocated(file, 0)
	request := fiemap{length: blockSize, extentCount: 1}
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapCommand, uintptr(unsafe.Pointer(&request)))
	if request.extent.flags&delayedAllocationFlag == 0 {
		t.Skip("the file system has not delayed the allocation, or does not support FIEMAP")
	}
	requireNoError(t, file.Sync())
	if isStillUnallocated := isUnallocated(file, 0); !wasUnallocated || isStillUnallocated {
		t.Fatalf("isUnallocated returned %t before the sync and %t after it, expected true and false", wasUnallocated, isStillUnallocated)
	}
}
