package atomicfile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	lockRetryInterval = 10 * time.Millisecond
	lockTimeout       = 30 * time.Second
)

// LockDirectory takes an exclusive flock on the directory of the file at path, which serializes the programs that read
// and replace that file. The file cannot carry the lock, because it is replaced. Closing the result releases the lock.
func LockDirectory(ctx context.Context, path string) (*os.File, error) {
	path, err := ResolveSymlinks(path) // every name of the file must lead to the same lock
	if err != nil {
		return nil, err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	for {
		err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			return directory, nil
		}
		if errors.Is(err, unix.EWOULDBLOCK) {
			select {
			case <-time.After(lockRetryInterval):
				continue
			case <-ctx.Done():
				err = fmt.Errorf("another process holds the lock: %w", ctx.Err())
			}
		}
		return nil, errors.Join(fmt.Errorf("lock directory %s: %w", directory.Name(), err), directory.Close())
	}
}

// UnlockAndClose releases the flock of file. Close alone would not while a child process, which shares the descriptor, is
// between fork and exec. A lock that is taken without retries needs this.
func UnlockAndClose(file *os.File) error {
	return errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_UN), file.Close())
}
