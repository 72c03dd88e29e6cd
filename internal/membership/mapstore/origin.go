package mapstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// Origin tells whether a store can have missed a version.
type Origin int

// The results of Store.GetOrigin.
const (
	// OriginUnknown means that the store would not notice a restore.
	OriginUnknown Origin = iota
	// OriginOriginal means that the store is the one that was last committed to or marked.
	OriginOriginal
	// OriginCopy means that the store has been copied or restored since.
	OriginCopy
)

// getOriginPath names the file that has the result of computeIdentity. It is the same for every name of the store.
func (f *File) getOriginPath() string {
	target, _ := filepath.EvalSymlinks(f.path)
	return cmp.Or(target, f.path) + ".origin"
}

// getPendingOriginPath names the write-ahead record: the identity of the file that Swap is about to rename to the store.
func (f *File) getPendingOriginPath() string { return f.getOriginPath() + ".pending" }

// resolvePendingOrigin marks the store as original if it matches the write-ahead record, and deletes that record in either case.
func (f *File) resolvePendingOrigin() error {
	pendingPath := f.getPendingOriginPath()
	origin, err := f.compareWithRecord(pendingPath)
	if err != nil || origin == OriginUnknown {
		return err
	}
	if origin == OriginOriginal {
		document, err := f.readDocument()
		if err != nil {
			return err
		}
		if err := writeIdentity(f.getOriginPath(), f.path, document); err != nil {
			return err
		}
	}
	invalidateHardLinks(pendingPath)
	return os.Remove(pendingPath)
}

// GetOrigin implements Store.
func (f *File) GetOrigin(ctx context.Context) (Origin, error) {
	directory, err := f.lockDirectory(ctx)
	if err != nil {
		return OriginUnknown, err
	}
	defer directory.Close()
	if origin, err := f.compareWithRecord(f.getPendingOriginPath()); err == nil && origin == OriginOriginal {
		return origin, nil
	}
	return f.compareWithRecord(f.getOriginPath())
}

// compareWithRecord compares the store's identity with the one in recordPath. It returns OriginUnknown if that file does not exist.
func (f *File) compareWithRecord(recordPath string) (Origin, error) {
	recorded, err := os.ReadFile(recordPath)
	if errors.Is(err, fs.ErrNotExist) {
		return OriginUnknown, nil
	}
	if err != nil {
		return OriginUnknown, err
	}
	document, err := f.readDocument()
	if err != nil {
		return OriginUnknown, err
	}
	identity, err := computeIdentity(f.path, document)
	if err != nil || !bytes.Equal(identity, recorded) {
		return OriginCopy, err
	}
	return OriginOriginal, nil
}

// MarkOriginal implements Store.
func (f *File) MarkOriginal(ctx context.Context, confirmed []byte) error {
	directory, err := f.lockDirectory(ctx)
	if err != nil {
		return err
	}
	defer directory.Close()
	return writeIdentity(f.getOriginPath(), f.path, confirmed)
}

func writeIdentity(recordPath, storePath string, document []byte) error {
	identity, err := computeIdentity(storePath, document)
	if err != nil {
		return err
	}
	invalidateHardLinks(recordPath)
	return atomicfile.WriteOwned(recordPath, identity, 0o644)
}

// invalidateHardLinks truncates recordPath, which only its owner can do. A backup made of hard links shares the inodes
// of the store and the record, and would keep a matching record.
func invalidateHardLinks(recordPath string) { _ = os.Truncate(recordPath, 0) }

// computeIdentity describes the file by what no copy preserves, its inode and birth time, and by its content.
func computeIdentity(path string, document []byte) ([]byte, error) {
	var attributes unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &attributes); err != nil {
		return nil, fmt.Errorf("statx %s: %w", path, err)
	}
	return fmt.Appendf(nil, "1 %d %d.%09d %x\n", attributes.Ino, attributes.Btime.Sec, attributes.Btime.Nsec, sha256.Sum256(document)), nil
}

// GetOrigin implements Store. A restored snapshot can have the IDs of the original etcd cluster.
func (*Etcd) GetOrigin(context.Context) (Origin, error) { return OriginUnknown, nil }

// MarkOriginal implements Store.
func (*Etcd) MarkOriginal(context.Context, []byte) error { return nil }
