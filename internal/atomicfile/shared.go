package atomicfile

import (
	"errors"
	"io/fs"
)

// WriteShared is Write for a file that several accounts replace. If this one may not keep the
// owner of an existing file, it becomes the owner, and mode must let the others read the file.
func WriteShared(path string, data []byte, mode fs.FileMode) error {
	err := Write(path, data, mode)
	if errors.Is(err, fs.ErrPermission) {
		return WriteOwned(path, data, mode)
	}
	return err
}
