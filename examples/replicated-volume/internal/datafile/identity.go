package datafile

import (
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// ErrReplaced means that the path of the data file no longer names it. The file itself may be intact.
var ErrReplaced = errors.New("was renamed, replaced or unlinked")

// fileStatus describes a file.
type fileStatus struct {
	// identity has the inode number and the creation time. Unlike device, it is stable across reboots.
	identity string
	device   uint64
	size     int64
}

// getFileStatus describes path relative to descriptor. With an empty path it does not block on a hung file system.
func getFileStatus(descriptor int, path string) (fileStatus, error) {
	var info unix.Statx_t
	const fields = unix.STATX_SIZE | unix.STATX_INO | unix.STATX_BTIME
	if err := unix.Statx(descriptor, path, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, fields, &info); err != nil {
		return fileStatus{}, fmt.Errorf("statx of the data file: %w", err)
	}
	identity := fmt.Sprintf("%020d %020d.%09d", info.Ino, info.Btime.Sec, info.Btime.Nsec)
	return fileStatus{identity: identity, device: unix.Mkdev(info.Dev_major, info.Dev_minor), size: int64(info.Size)}, nil
}

// getCachedFileStatus fails with EAGAIN if the resolution of path could block.
func getCachedFileStatus(path string) (fileStatus, error) {
	descriptor, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolveCached})
	if err != nil {
		return fileStatus{}, err
	}
	status, err := getFileStatus(descriptor, "")
	return status, errors.Join(err, unix.Close(descriptor))
}

// resolveCached is RESOLVE_CACHED of openat2(2).
const resolveCached = 0x20

// checkPathStatus fails if status and lookupError prove that the path of the data file does not name the open file.
func (f *File) checkPathStatus(status fileStatus, lookupError error) error {
	isMissing := errors.Is(lookupError, unix.ENOENT) || errors.Is(lookupError, unix.ENOTDIR)
	if isMissing || (lookupError == nil && (status.identity != f.statusAtOpen.identity || status.device != f.statusAtOpen.device)) {
		return fmt.Errorf("%s %w while it was open; start the copy with the original file if that still exists", f.data.Name(), ErrReplaced)
	}
	return nil
}

func (f *File) storeIdentity() error {
	return f.directory.overwriteFile(identityFileName, f.statusAtOpen.identity)
}

// checkStoredIdentity accepts any data file after the operator has deleted the stored identity.
func (f *File) checkStoredIdentity() error {
	switch stored, err := f.directory.readFile(identityFileName); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case len(stored) == 0:
		return f.storeIdentity()
	case string(stored) != f.statusAtOpen.identity:
		return fmt.Errorf("%s %w; start the copy with the original file, or delete %s if this one was copied from it after the copy's last exit; otherwise, %s",
			f.data.Name(), ErrReplaced, f.formatPath(identityFileName), RecoveryHint)
	}
	return nil
}
