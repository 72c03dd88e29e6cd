package mapstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// File is a Store in one local file, whose content is the signed map itself. Each operation
// holds an exclusive flock on the file's directory, because the file is replaced by rename.
type File struct{ path string }

// NewFile returns the store at path. The directory must exist.
func NewFile(path string) *File { return &File{path: path} }

// Load implements Store.
func (f *File) Load(ctx context.Context) ([]byte, error) {
	directory, err := f.lockDirectory(ctx)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	// A writer that was killed after its rename has left a version that is not yet durable.
	if err := directory.Sync(); err != nil {
		return nil, err
	}
	return f.readDocument()
}

// Swap implements Store.
func (f *File) Swap(ctx context.Context, previous, next []byte) error {
	directory, err := f.lockDirectory(ctx)
	if err != nil {
		return err
	}
	defer directory.Close()
	current, err := f.readDocument()
	if err != nil && !errors.Is(err, ErrEmpty) {
		return err
	}
	if !bytes.Equal(current, previous) {
		return ErrConflict
	}
	err = atomicfile.WriteSharedWithHook(f.path, next, 0o644, func(temporaryPath string) error {
		// The first version may be copied to the admin host before any acceptor runs.
		if previous == nil {
			return nil
		}
		return writeIdentity(f.getPendingOriginPath(), temporaryPath, next)
	})
	if err != nil {
		return err
	}
	return f.resolvePendingOrigin()
}

// Close implements Store.
func (*File) Close() error { return nil }

func (f *File) readDocument() ([]byte, error) {
	file, err := os.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s does not exist", ErrEmpty, f.path)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, placement.MaxMapSize+1))
}

// lockDirectory returns the locked directory; closing it releases the lock.
func (f *File) lockDirectory(ctx context.Context) (*os.File, error) {
	directory, err := atomicfile.LockDirectory(ctx, f.path)
	if err != nil {
		return nil, fmt.Errorf("open map store: %w", err)
	}
	// An interrupted Swap is completed first. If that fails, as in a read-only directory, GetOrigin reads the write-ahead record.
	_ = f.resolvePendingOrigin()
	return directory, nil
}
