// Package statefile stores data whose earlier versions must not return. A file records its own inode number, inode
// generation and birth time, which no copy has, and a write truncates the previous inode, which a backup of hard links
// shares. It cannot detect the rollback of a block device, a file system snapshot or a virtual machine, or a directory
// that was renamed away and back while the file was closed.
//
// The caller ensures that one process at a time opens a path.
package statefile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

const (
	// A file consists of magic, which ends with the format version, the identity, the payload, and their SHA-256.
	magic      = "VLSTATE\x01"
	headerSize = len(magic) + identitySize
	// maxSize admits two maps of the largest size.
	maxSize = 64 << 20

	// These names exist only during a write.
	nextSuffix     = ".next"
	previousSuffix = ".previous"
)

// Origin is what Open has found.
type Origin string

// The origins of a file. Only Original and Copied have a payload.
const (
	Original Origin = "original"
	// Copied means that the file is intact, but may have been superseded.
	Copied  Origin = "copied"
	Damaged Origin = "damaged"
	Missing Origin = "missing"
)

// File is an open state file. It is not safe for concurrent use.
type File struct {
	path string
	// original is the one inode that has its own identity, or nil.
	original *os.File
	// failure is set if a write has left two such inodes. Only Open can tell which one is current.
	failure error
}

// Open reads the file at path, which need not exist. An I/O error is returned, and never taken for an Origin.
func Open(path string) (file *File, payload []byte, origin Origin, err error) {
	file = &File{path: path}
	if err := file.finishInterruptedWrite(); err != nil {
		return nil, nil, "", err
	}
	if payload, origin, err = Read(path); origin == Original {
		file.original, err = os.OpenFile(path, os.O_WRONLY, 0)
	}
	return file, payload, origin, err
}

// Read returns the payload of the file at path. While another process writes, the file can appear to be Damaged.
func Read(path string) ([]byte, Origin, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, Missing, ignoreMissing(err)
	}
	defer file.Close()
	data, readErr := io.ReadAll(io.LimitReader(file, maxSize))
	identity, err := readIdentity(file)
	checkedSize := len(data) - sha256.Size
	switch {
	case readErr != nil || err != nil:
		return nil, "", errors.Join(readErr, err)
	case checkedSize < headerSize || sha256.Sum256(data[:checkedSize]) != [sha256.Size]byte(data[checkedSize:]):
		return nil, Damaged, nil
	case !bytes.HasPrefix(data, []byte(magic)):
		return nil, "", fmt.Errorf("%s has the format %q, expected %q", path, data[:len(magic)], magic)
	case !bytes.Equal(data[len(magic):headerSize], identity.encode()):
		return data[headerSize:checkedSize], Copied, nil
	}
	return data[headerSize:checkedSize], Original, nil
}

// finishInterruptedWrite does what a process that was killed in Write has left undone.
func (f *File) finishInterruptedWrite() error {
	if err := atomicfile.SyncDirectory(filepath.Dir(f.path)); err != nil {
		return err
	}
	previousPath := f.path + previousSuffix
	current, currentErr := os.Stat(f.path)
	previous, previousErr := os.Stat(previousPath)
	if err := errors.Join(ignoreMissing(currentErr), ignoreMissing(previousErr)); err != nil || previousErr != nil {
		return err
	}
	// Without a further link, no backup shares the inode, so it need not be readable.
	if previous.Sys().(*syscall.Stat_t).Nlink == 1 {
		return os.Remove(previousPath)
	}
	_, origin, err := Read(previousPath)
	if err != nil || origin == Missing {
		return err
	}
	if origin != Original || os.SameFile(current, previous) {
		return os.Remove(previousPath)
	}
	replaced, err := os.OpenFile(previousPath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return f.invalidate(replaced)
}

// Write durably replaces the payload. After an error, a later Open finds either the previous payload or this one.
func (f *File) Write(payload []byte) error {
	if f.failure != nil {
		return f.failure
	}
	next, err := f.replace(payload)
	if err != nil {
		return err
	}
	replaced := f.original
	f.original = next
	if err = atomicfile.SyncDirectory(filepath.Dir(f.path)); err == nil && replaced != nil {
		err = f.invalidate(replaced)
	}
	if err != nil {
		f.failure = fmt.Errorf("%w; %s accepts no further write until the process restarts", err, f.path)
	}
	return f.failure
}

// replace syncs a new inode with payload, and renames it to f.path.
func (f *File) replace(payload []byte) (*os.File, error) {
	nextPath, previousPath := f.path+nextSuffix, f.path+previousSuffix
	if err := errors.Join(ignoreMissing(os.Remove(nextPath)), ignoreMissing(os.Remove(previousPath))); err != nil {
		return nil, err
	}
	next, err := os.OpenFile(nextPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	identity, identityErr := readIdentity(next)
	data := append(slices.Grow(append([]byte(magic), identity.encode()...), len(payload)+sha256.Size), payload...)
	checksum := sha256.Sum256(data)
	_, err = next.Write(append(data, checksum[:]...))
	// The link lets Open find the replaced inode after a crash.
	if err = errors.Join(identityErr, err, next.Sync(), ignoreMissing(os.Link(f.path, previousPath))); err == nil {
		err = os.Rename(nextPath, f.path)
	}
	if err != nil {
		return nil, errors.Join(err, next.Close(), os.Remove(nextPath))
	}
	return next, nil
}

// invalidate truncates and closes a replaced inode.
func (f *File) invalidate(replaced *os.File) error {
	defer replaced.Close()
	if err := replaced.Truncate(0); err != nil {
		return err
	}
	if err := ignoreMissing(os.Remove(f.path + previousSuffix)); err != nil {
		return err
	}
	if info, err := replaced.Stat(); err != nil || info.Sys().(*syscall.Stat_t).Nlink == 0 {
		return err
	}
	return replaced.Sync()
}

// Close releases the file, which may be nil.
func (f *File) Close() error {
	if f == nil || f.original == nil {
		return nil
	}
	return f.original.Close()
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
