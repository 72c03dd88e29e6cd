package main

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// The state files describe the data file. All access to them is relative to the locked directory.
const (
	// identityFileName binds the generation to one data file, so that a duplicate does not inherit it.
	identityFileName = "data.identity"
	// sizeFileName has the size that the data file must have.
	sizeFileName = "data.size"
	// failureFileName, if it exists, keeps a copy with a generation from starting.
	failureFileName = "data.failed"
)

// formatPath returns the path of the state file name, for messages only.
func (s *server) formatPath(name string) string {
	return filepath.Join(filepath.Dir(s.data.Name()), name)
}

// checkStateFiles refuses a symbolic link at the start, also in a copy that would first open it in a resynchronization.
func (s *server) checkStateFiles() error {
	for _, name := range []string{identityFileName, sizeFileName, failureFileName} {
		if _, err := s.readStateFile(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (s *server) readStateFile(name string) ([]byte, error) {
	file, err := s.openFile(name, os.O_RDONLY|unix.O_NOFOLLOW)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// overwriteStateFile durably replaces the file's content in one write, so content must not be shorter than before.
func (s *server) overwriteStateFile(name, content string) error {
	file, err := s.openFile(name, os.O_WRONLY|os.O_CREATE|unix.O_DSYNC|unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	_, err = file.WriteString(content)
	return errors.Join(err, file.Close())
}

// removeStateFile succeeds if the file does not exist.
func (s *server) removeStateFile(name string) error {
	return s.accessDirectory(func(directory *os.File) error {
		if err := unix.Unlinkat(int(directory.Fd()), name, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return &fs.PathError{Op: "remove", Path: s.formatPath(name), Err: err}
		}
		return nil
	})
}

func (s *server) accessDirectory(access func(directory *os.File) error) error {
	directory, err := s.openFile(".", os.O_RDONLY)
	if err != nil {
		return err
	}
	return errors.Join(access(directory), directory.Close())
}
