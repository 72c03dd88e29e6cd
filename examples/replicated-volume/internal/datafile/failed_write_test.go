package datafile

import (
	"syscall"
	"testing"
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
