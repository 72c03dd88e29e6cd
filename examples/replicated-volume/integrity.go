package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const recoveryHint = "if the other copy is current, empty this directory to resynchronize it"

// getFailurePath names the file whose existence keeps a copy with a generation from starting.
func (s *server) getFailurePath() string { return s.data.Name() + ".failed" }

// fileStatus describes an open file. Its path changes when it is renamed, replaced or unlinked.
type fileStatus struct {
	path string
	size int64
}

// getFileStatus uses only the kernel's caches, so it does not block on a hung file system.
func getFileStatus(descriptor uintptr) (fileStatus, error) {
	var info unix.Statx_t
	if err := unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &info); err != nil {
		return fileStatus{}, fmt.Errorf("read the size of the data file: %w", err)
	}
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
	return fileStatus{path: path, size: int64(info.Size)}, err
}

// checkIntegrity fails permanently once the data file has been truncated, replaced or unlinked. It then ends the term
// before it returns, and stops the server. It follows every read, write and call, before the result is used.
func (s *server) checkIntegrity() error {
	s.integrityMutex.Lock()
	defer s.integrityMutex.Unlock()
	if errors.Is(s.integrityError, os.ErrClosed) {
		return s.integrityError
	}
	if s.integrityError == nil {
		status, err := getFileStatus(s.data.Fd())
		if err != nil {
			return err
		}
		if s.integrityError = s.checkFileStatus(status); s.integrityError == nil {
			return nil
		}
	}
	if term := s.term.Load(); term != nil {
		term.Lease().MarkFailed()
		term.Lease().StartRelease()
	}
	err := errors.Join(fmt.Errorf("%w; %s", s.integrityError, recoveryHint), s.storeFailure(s.integrityError))
	s.cancel(err)
	return err
}

func (s *server) checkFileStatus(status fileStatus) error {
	if status.path != s.statusAtOpen.path {
		return fmt.Errorf("%s was renamed, replaced or unlinked while it was open", s.data.Name())
	}
	if size := s.size.Load(); size > 0 {
		return s.checkFileSize(status.size, size+trailerSize)
	}
	return nil
}

// closeData keeps handlers that are still running from checking a reused descriptor or storing a failure.
func (s *server) closeData() {
	s.integrityMutex.Lock()
	defer s.integrityMutex.Unlock()
	s.integrityError = os.ErrClosed
	_ = s.data.Close() // Every write was synchronous.
}

// storeFailure is needed because the next process may find a file of the expected size with outdated data.
func (s *server) storeFailure(reason error) error {
	directory, err := os.Open(filepath.Dir(s.data.Name()))
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(s.getFailurePath(), []byte(reason.Error()), 0o600), directory.Sync(), directory.Close())
}
