package supervisor

import (
	"cmp"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// localFileSystems close a file without waiting for I/O.
var localFileSystems = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}

// detachRemoteFiles replaces each inherited file that is not known to be local with a pipe that has
// no reader. An exiting process flushes all its files before any killPipe fires, and on NFS or FUSE
// that waits for the server.
func detachRemoteFiles() error {
	descriptors, err := listIDs("/proc/self/fd")
	if err != nil {
		return err
	}
	var standardError unix.Stat_t
	var ends [2]int
	if err := cmp.Or(unix.Fstat(unix.Stderr, &standardError), unix.Pipe2(ends[:], unix.O_CLOEXEC)); err != nil {
		return os.NewSyscallError("fstat or pipe2", err)
	}
	defer func() { _, _ = unix.Close(ends[0]), unix.Close(ends[1]) }()
	for _, descriptor := range descriptors {
		if isRemoteInheritedFile(descriptor, &standardError) {
			if err := unix.Dup3(ends[1], descriptor, unix.O_CLOEXEC); err != nil {
				return os.NewSyscallError("dup3", err)
			}
		}
	}
	return nil
}

// isRemoteInheritedFile counts a duplicate of standardError, which the logger uses, as inherited.
func isRemoteInheritedFile(descriptor int, standardError *unix.Stat_t) bool {
	var file unix.Stat_t
	var fileSystem unix.Statfs_t
	flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0)
	if err != nil || unix.Fstat(descriptor, &file) == nil && file.Mode&unix.S_IFMT != unix.S_IFREG {
		return false
	}
	isInherited := flags&unix.FD_CLOEXEC == 0 || file.Dev == standardError.Dev && file.Ino == standardError.Ino
	return isInherited && (unix.Fstatfs(descriptor, &fileSystem) != nil || !slices.Contains(localFileSystems, uint32(fileSystem.Type)))
}
