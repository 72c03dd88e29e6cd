package datafile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrReplaced means that the path of the data file no longer names it. The file itself may be intact.
var ErrReplaced = errors.New("was renamed, replaced or unlinked")

// IsCopied reports whether directory has no stored identity, as after a move, or that of another data file.
func IsCopied(directory string) bool {
	stored, err := os.ReadFile(filepath.Join(directory, identityFileName))
	if err != nil || len(stored) == 0 {
		return err == nil || errors.Is(err, fs.ErrNotExist)
	}
	status, err := getFileStatus(unix.AT_FDCWD, filepath.Join(directory, dataFileName))
	return err == nil && string(stored) != status.identity.String()
}

// fileIdentity is stable across reboots, unlike a device number.
type fileIdentity struct {
	inode        uint64
	creationTime unix.StatxTimestamp
}

func (i fileIdentity) String() string {
	return fmt.Sprintf("%020d %020d.%09d", i.inode, i.creationTime.Sec, i.creationTime.Nsec)
}

// fileStatus describes a file.
type fileStatus struct {
	identity fileIdentity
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
	identity := fileIdentity{info.Ino, info.Btime}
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

// checkPaths fails if lookUp proves that the path of the data or of the checksums does not name the open file.
func (f *File) checkPaths(lookUp func(path string) (fileStatus, error)) error {
	return cmp.Or(checkPath(f.data.Name(), f.statusAtOpen, lookUp), checkPath(f.checksums.file.Name(), f.checksums.statusAtOpen, lookUp))
}

func checkPath(path string, opened fileStatus, lookUp func(path string) (fileStatus, error)) error {
	status, err := lookUp(path)
	isMissing := errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR)
	if isMissing || (err == nil && (status.identity != opened.identity || status.device != opened.device)) {
		return fmt.Errorf("%s %w while it was open; start the copy with the original file if that still exists", path, ErrReplaced)
	}
	return nil
}

func (f *File) storeIdentity() error {
	return f.directory.overwriteFile(identityFileName, f.statusAtOpen.identity.String())
}

// checkStoredIdentity accepts any data file after the operator has deleted the stored identity.
func (f *File) checkStoredIdentity() error {
	switch stored, err := f.directory.readFile(identityFileName); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case len(stored) == 0:
		return f.storeIdentity()
	case string(stored) != f.statusAtOpen.identity.String():
		return fmt.Errorf("%s %w; start the copy with the original file, or delete %s if this one was copied from it after the copy's last exit; otherwise, %s",
			f.data.Name(), ErrReplaced, f.formatPath(identityFileName), RecoveryHint)
	}
	return nil
}
