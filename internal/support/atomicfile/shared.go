package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// WriteSharedIf is Write for a file that several processes and accounts replace, if isOutdated returns true. No other call
// replaces the file between the last call of isOutdated and the rename. It takes no lock, so a paused process delays no
// other: each call deletes the others' temporary files before that check, and starts again if it has lost its own.
//
// If this account cannot keep the owner or the ACL of an existing file, the file gets mode, which must let the others read it.
func WriteSharedIf(path string, data []byte, mode fs.FileMode, isOutdated func() (bool, error)) error {
	if isNeeded, err := isOutdated(); !isNeeded {
		return err
	}
	path, err := ResolveSymlinks(path)
	if err != nil {
		return err
	}
	temporaryPath, err := writeTemporaryFile(path, newContentWriter(data), func(file *os.File) error {
		if copyAttributes(file, path, mode) != nil {
			return file.Chmod(mode)
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer os.Remove(temporaryPath) //nolint:errcheck // It is gone after a rename, and otherwise the next call deletes it.
	entries, err := os.ReadDir(filepath.Dir(path))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, formatTemporaryPrefix(path)) && name != filepath.Base(temporaryPath) {
			_ = os.Remove(filepath.Join(filepath.Dir(path), name)) // Its writer may have renamed it.
		}
	}
	if isNeeded, err := isOutdated(); !isNeeded {
		return err
	}
	if err := os.Rename(temporaryPath, path); errors.Is(err, fs.ErrNotExist) {
		return WriteSharedIf(path, data, mode, isOutdated)
	} else if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}
