package inventory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

const lockSuffix = ".lock"

// lock waits for the exclusive lock on a second file, because writers replace the inventory itself. The result unlocks it.
func (f File) lock(ctx context.Context) (func(), error) {
	if err := f.checkExists(); err != nil && !errors.Is(err, ErrNoInventory) {
		return nil, err
	}
	path, err := atomicfile.ResolveSymlinks(f.Path)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path+lockSuffix, os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	unlock := func() { _ = atomicfile.UnlockAndClose(file) } // The file has no content to lose.
	results := make(chan error)
	go func() {
		select {
		case results <- unix.Flock(int(file.Fd()), unix.LOCK_EX):
		case <-ctx.Done():
			unlock()
		}
	}()
	select {
	case err := <-results:
		if err != nil {
			return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
		}
		atomicfile.RemoveAbandonedReplacements(path)
		return unlock, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for another command that is changing %s: %w", path, ctx.Err())
	}
}

// WaitForWriters returns when the command that is changing the file has finished.
func (f File) WaitForWriters(ctx context.Context) error {
	unlock, err := f.lock(ctx)
	if err == nil {
		unlock()
	}
	return err
}

// lockBoth locks the files in the order of their paths, so that two commands cannot wait for each other.
func lockBoth(ctx context.Context, first, second File) (isSameFile bool, unlock func(), err error) {
	firstPath, firstErr := resolvePath(first.Path)
	secondPath, secondErr := resolvePath(second.Path)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return false, nil, err
	}
	if firstPath > secondPath {
		first, second = second, first
	}
	unlockFirst, err := first.lock(ctx)
	// A bind mount gives one file two paths, and only its lock file exists for certain.
	if err != nil || haveSameInode(firstPath+lockSuffix, secondPath+lockSuffix) {
		return true, unlockFirst, err
	}
	unlockSecond, err := second.lock(ctx)
	if err != nil {
		unlockFirst()
		return false, nil, err
	}
	return false, func() { unlockSecond(); unlockFirst() }, nil
}

func resolvePath(path string) (string, error) {
	resolved, err := atomicfile.ResolveSymlinks(path)
	if err != nil {
		return "", err
	}
	return filepath.Abs(resolved)
}

func haveSameInode(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
