package atomicfile

import (
	"errors"
	"io/fs"
	"os"
)

// WriteShared is Write for a file that several accounts replace. If this one may not keep the
// owner of an existing file, it becomes the owner, and mode must let the others read the file.
func WriteShared(path string, data []byte, mode fs.FileMode) error {
	return replaceFile(path, newContentWriter(data), func(file *os.File) error {
		err := copyAttributes(file, path, mode)
		if errors.Is(err, fs.ErrPermission) {
			err = file.Chmod(mode)
		}
		return err
	})
}
