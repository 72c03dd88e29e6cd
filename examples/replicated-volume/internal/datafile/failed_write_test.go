package datafile

import (
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Bug 907. After a failed write to a hole, ext4 can fail the reads of that block until a remount or an overwrite.
func TestFailedWriteToHoleLeavesBlockReadable(t *testing.T) {
	f, _ := createFile(t)
	disk := injectFaults(f)
	disk.beforeWrite = func() error { return syscall.EIO }
	requireError(t, f.Write(fillSectors("aaaaaaaa"), 0), syscall.EIO.Error())
	disk.beforeWrite, disk.unreadableSectors[0] = nil, true
	testenv.ExpectFailure(t, 907, f.Read(make([]byte, blockSize), 0))
}
