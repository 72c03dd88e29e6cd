package datafile

import (
	"cmp"
	"errors"
	"log/slog"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// RecoveryHint ends the message of a permanent failure.
const RecoveryHint = "if another copy is current, serve a new directory to resynchronize this copy"

// Check fails permanently once the data file has been resized, replaced or unlinked. It does not block on a hung file
// system, and so can miss a change of the path.
func (f *File) Check() error {
	return f.updateIntegrity(f.checkPaths(getCachedFileStatus))
}

// CheckOnDisk is Check with the checks that may block. Every read and write ends with it.
func (f *File) CheckOnDisk() error {
	lookUp := func(path string) (fileStatus, error) { return getFileStatus(unix.AT_FDCWD, path) }
	return f.updateIntegrity(cmp.Or(f.checkPaths(lookUp), f.checkContent()))
}

// checkContent detects a truncation or rollback of the open files.
func (f *File) checkContent() error { return cmp.Or(f.checkTrailer(), f.checksums.checkWriteCount()) }

// updateIntegrity fails permanently if failure is not nil or the file's size is wrong.
func (f *File) updateIntegrity(failure error) error {
	f.integrityMutex.Lock()
	defer f.integrityMutex.Unlock()
	if f.integrityError != nil {
		return f.integrityError
	}
	if size := f.Size(); size > 0 && !errors.Is(failure, ErrReplaced) {
		status, err := getFileStatus(int(f.data.Fd()), "")
		if err != nil {
			return err
		}
		failure = cmp.Or(f.checkFileSize(status.size, size+trailerSize), failure)
	}
	if failure == nil {
		return nil
	}
	f.integrityError = failure
	f.onFailure(failure)
	// The next process may find a file of the expected size with outdated data. A replaced file needs no record: the
	// stored identity refuses the replacement, and admits the original file.
	if !errors.Is(failure, ErrReplaced) {
		if err := errors.Join(f.directory.overwriteFile(failureFileName, failure.Error()), f.directory.sync()); err != nil {
			slog.Error("cannot store the failure", "path", f.formatPath(failureFileName), "error", err)
		}
	}
	return failure
}

// formatPath returns the path of the file name, for messages only.
func (f *File) formatPath(name string) string {
	return filepath.Join(filepath.Dir(f.data.Name()), name)
}
