package atomicfile

import (
	"errors"
	"io/fs"
	"os"
)

// WriteShared is Write for a file that several accounts replace. If this one may not keep the
// owner of an existing file, it becomes the owner, and mode must let the others read the file.
func WriteShared(path string, data []byte, mode fs.FileMode) error {
	return WriteSharedWithHook(path, data, mode, func(string) error { return nil })
}

// WriteSharedWithHook is WriteShared that calls beforeRename with the file that is to replace path. If that fails, path is unchanged.
func WriteSharedWithHook(path string, data []byte, mode fs.FileMode, beforeRename func(temporaryPath string) error) error {
	return replaceFile(path, newContentWriter(data), func(file *os.File) error {
		err := copyAttributes(file, path, mode)
		if errors.Is(err, fs.ErrPermission) {
			err = file.Chmod(mode)
		}
		if err != nil {
			return err
		}
		return beforeRename(file.Name())
	})
}
