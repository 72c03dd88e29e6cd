// Package atomicfile replaces files so that a reader, also after a power loss, sees either
// the complete old content or the complete new content. Callers serialize concurrent writes
// to one path with LockDirectory if the order matters.
package atomicfile

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Write durably replaces the file at path with data. A new file gets the permissions mode.
// An existing file keeps its permissions, owner and extended attributes, so that a service can still read a
// file that root has replaced. If the owner or the ACL cannot be kept, path stays unchanged. A symbolic link is followed.
func Write(path string, data []byte, mode fs.FileMode) error {
	return replaceFile(path, newContentWriter(data), func(file *os.File) error { return copyAttributes(file, path, mode) })
}

// WriteState is Write for a daemon's state, with the content that writeContent produces. If the ACL cannot be kept,
// the file gets mode, which should admit only its owner.
func WriteState(path string, mode fs.FileMode, writeContent func(io.Writer) error) error {
	return replaceFile(path, writeContent, func(file *os.File) error { return useModeWithoutACL(file, mode, copyAttributes(file, path, mode)) })
}

// Replacement is the synced content that Commit gives to a file.
type Replacement struct {
	TemporaryPath string
	path          string
}

// PrepareReplacement is the part of Write that leaves path unchanged, with the content that writeContent produces.
// The caller must call Commit or Discard.
func PrepareReplacement(path string, mode fs.FileMode, writeContent func(io.Writer) error) (Replacement, error) {
	return prepareReplacement(path, writeContent, func(file *os.File) error { return copyAttributes(file, path, mode) })
}

// Commit durably replaces the file.
func (r Replacement) Commit() error {
	if err := os.Rename(r.TemporaryPath, r.path); err != nil {
		return errors.Join(err, os.Remove(r.TemporaryPath))
	}
	return SyncDirectory(filepath.Dir(r.path))
}

// Discard removes the temporary file. It has no effect after Commit.
func (r Replacement) Discard() { _ = os.Remove(r.TemporaryPath) }

// RemoveAbandonedReplacements removes the temporary files of killed writers of path, which is no symbolic link.
// The caller must exclude other writers.
func RemoveAbandonedReplacements(path string) {
	entries, _ := os.ReadDir(filepath.Dir(path)) // A file that stays only takes space.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), formatTemporaryPrefix(path)) {
			_ = os.Remove(filepath.Join(filepath.Dir(path), entry.Name()))
		}
	}
}

// WriteOwned is Write for a file that only this process's user needs: that user always becomes its owner,
// and mode its permissions. It needs no privilege, whoever owns an existing file.
func WriteOwned(path string, data []byte, mode fs.FileMode) error {
	return replaceFile(path, newContentWriter(data), func(file *os.File) error { return file.Chmod(mode) })
}

// Create has writeFile write a temporary file, and gives that the name path. It never replaces a file, also not one
// that appears meanwhile: the error then matches fs.ErrExist. The name is durable after SyncDirectory.
func Create(path string, writeFile func(temporaryPath string) error) error {
	temporaryPath := filepath.Join(filepath.Dir(path), "."+rand.Text())
	if err := writeFile(temporaryPath); err != nil {
		return err
	}
	return errors.Join(os.Link(temporaryPath, path), os.Remove(temporaryPath))
}

func newContentWriter(data []byte) func(io.Writer) error {
	return func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	}
}

func replaceFile(path string, writeContent func(io.Writer) error, setAttributes func(*os.File) error) error {
	replacement, err := prepareReplacement(path, writeContent, setAttributes)
	if err != nil {
		return err
	}
	return replacement.Commit()
}

func prepareReplacement(path string, writeContent func(io.Writer) error, setAttributes func(*os.File) error) (Replacement, error) {
	path, err := ResolveSymlinks(path)
	if err != nil {
		return Replacement{}, err
	}
	temporaryPath, err := writeTemporaryFile(path, writeContent, setAttributes)
	return Replacement{temporaryPath, path}, err
}

func formatTemporaryPrefix(path string) string { return "." + filepath.Base(path) + ".pending-" }

// writeTemporaryFile returns the path of a synced file beside path.
func writeTemporaryFile(path string, writeContent func(io.Writer) error, setAttributes func(*os.File) error) (string, error) {
	file, err := os.CreateTemp(filepath.Dir(path), formatTemporaryPrefix(path)+"*")
	if err != nil {
		return "", err
	}
	if err := errors.Join(writeContent(file), setAttributes(file), file.Sync(), file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
