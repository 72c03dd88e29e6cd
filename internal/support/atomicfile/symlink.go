package atomicfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// maxSymlinkCount is the limit of Linux for one path.
const maxSymlinkCount = 40

// ResolveSymlinks returns the path of the file that opening path would create or open.
// Unlike filepath.EvalSymlinks, it follows a link whose target does not exist.
func ResolveSymlinks(path string) (string, error) {
	for range maxSymlinkCount {
		directory, name := filepath.Split(path)
		if resolved, err := filepath.EvalSymlinks(directory + "."); err == nil {
			path = filepath.Join(resolved, name)
		}
		target, err := os.Readlink(path)
		if err != nil {
			return path, nil //nolint:nilerr // path is no link, or the caller's access reports the same error.
		}
		path = target
		if !filepath.IsAbs(target) {
			path = directory + target // filepath.Join would remove a ".." that follows a link.
		}
	}
	return "", &fs.PathError{Op: "resolve", Path: path, Err: syscall.ELOOP}
}
