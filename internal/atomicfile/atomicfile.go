// Package atomicfile replaces files so that a reader, also after a power loss, sees either
// the complete old content or the complete new content. Callers serialize concurrent writes
// to one path if the order matters.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Write durably replaces the file at path with data. A new file gets the permissions mode.
// An existing file keeps its permissions and its owner, so that a service can still read a
// file that root has replaced. A symbolic link is followed.
func Write(path string, data []byte, mode fs.FileMode) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	err = errors.Join(err, setAttributes(file, path, mode), file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(directory)
}

func setAttributes(file *os.File, replacedPath string, mode fs.FileMode) error {
	replaced, err := os.Stat(replacedPath)
	if err != nil {
		return file.Chmod(mode)
	}
	if owner, ok := replaced.Sys().(*syscall.Stat_t); ok {
		if err := file.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
			return err
		}
	}
	return file.Chmod(replaced.Mode().Perm())
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
