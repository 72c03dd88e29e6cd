package main

import (
	"cmp"
	"errors"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

const recoveryHint = "if the other copy is current, serve a new directory to resynchronize this copy"

// checkIntegrity fails permanently once the data file has been resized, replaced or unlinked. It follows every call
// before the result is used, and does not block on a hung file system.
func (s *server) checkIntegrity() error {
	return s.updateIntegrity(s.checkPathStatus(getCachedFileStatus(s.data.Name())))
}

// checkIntegrityOnDisk is checkIntegrity with the checks that may block. It follows every read and write.
func (s *server) checkIntegrityOnDisk() error {
	return s.updateIntegrity(cmp.Or(s.checkPathStatus(getFileStatus(unix.AT_FDCWD, s.data.Name())), s.checkTrailer()))
}

// updateIntegrity fails if failure is not nil or the file's size is wrong. It then stops the server, and ends the term
// before it returns.
func (s *server) updateIntegrity(failure error) error {
	s.integrityMutex.Lock()
	defer s.integrityMutex.Unlock()
	if s.integrityError != nil {
		s.failTerm()
		return s.integrityError
	}
	if size := s.size.Load(); failure == nil && size > 0 {
		status, err := getFileStatus(int(s.data.Fd()), "")
		if err != nil {
			return err
		}
		failure = s.checkFileSize(status.size, size+trailerSize)
	}
	if failure == nil {
		return nil
	}
	s.integrityError = failure
	s.cancel(failure) // This precedes the release, or the copy would compete again.
	s.failTerm()
	if !errors.Is(failure, errReplaced) { // The stored identity refuses a replacement, and admits the original file.
		if err := s.storeFailure(failure); err != nil {
			slog.Error("cannot store the failure", "path", s.formatPath(failureFileName), "error", err)
		}
	}
	return failure
}

func (s *server) failTerm() {
	if term := s.term.Load(); term != nil && term.Lease().IsValid() {
		term.Lease().MarkFailed()
		term.Lease().StartRelease()
	}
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
	return errors.Join(s.overwriteStateFile(failureFileName, reason.Error()), s.accessDirectory((*os.File).Sync))
}
