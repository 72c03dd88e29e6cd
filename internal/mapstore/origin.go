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

	"github.com/jinhae-cloud/volease/internal/atomicfile"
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

// GetOrigin implements Store.
func (f *File) GetOrigin(ctx context.Context) (Origin, error) {
	directory, err := f.lockDirectory(ctx)
	if err != nil {
		return OriginUnknown, err
	}
	defer directory.Close()
	recorded, err := os.ReadFile(f.getOriginPath())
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
	identity, err := f.computeIdentity(document)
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
	return f.writeIdentity(confirmed)
}

func (f *File) writeIdentity(document []byte) error {
	identity, err := f.computeIdentity(document)
	if err != nil {
		return err
	}
	// A backup made of hard links shares both inodes, and would keep a matching record. Only its owner can empty it.
	_ = os.Truncate(f.getOriginPath(), 0)
	return atomicfile.WriteOwned(f.getOriginPath(), identity, 0o644)
}

// computeIdentity describes the file by what no copy preserves, its inode and birth time, and by its content.
func (f *File) computeIdentity(document []byte) ([]byte, error) {
	var attributes unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, f.path, 0, unix.STATX_INO|unix.STATX_BTIME, &attributes); err != nil {
		return nil, fmt.Errorf("statx %s: %w", f.path, err)
	}
	return fmt.Appendf(nil, "1 %d %d.%09d %x\n", attributes.Ino, attributes.Btime.Sec, attributes.Btime.Nsec, sha256.Sum256(document)), nil
}

// GetOrigin implements Store. A restored snapshot can have the IDs of the original etcd cluster.
func (*Etcd) GetOrigin(context.Context) (Origin, error) { return OriginUnknown, nil }

// MarkOriginal implements Store.
func (*Etcd) MarkOriginal(context.Context, []byte) error { return nil }
