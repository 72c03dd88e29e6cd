package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

const fileFormat = 1

// syncsPerStoredValue is the number of fsync calls in storeValue: one for the file, and one for its directory.
const syncsPerStoredValue = 2

var errDirectoryReplaced = errors.New("is no longer the directory that was opened")

type versionedFile[T any] struct {
	Format int `json:"format"`
	Value  T   `json:"value"`
}

// openDirectory prefers the absolute form of path, so that storeValue also detects a replaced working directory.
func openDirectory(path string) (*os.File, error) {
	if workingDirectory, err := os.Getwd(); err == nil && path != "" && !filepath.IsAbs(path) {
		// filepath.Abs would remove a ".." that follows a link.
		if directory, err := os.Open(workingDirectory + "/" + path); err == nil {
			return directory, nil
		}
	}
	return os.Open(path)
}

// readFile takes path relative to directory. It refuses a symbolic link, which storeValue would replace.
func readFile(directory *os.File, path string) ([]byte, error) {
	file, err := atomicfile.OpenInDirectory(directory, path, os.O_RDONLY|syscall.O_NOFOLLOW)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// loadValue returns the zero value if path does not exist.
func loadValue[T any](directory *os.File, path string) (T, error) {
	var file versionedFile[T]
	data, err := readFile(directory, path)
	if errors.Is(err, fs.ErrNotExist) {
		return file.Value, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	path = filepath.Join(directory.Name(), path)
	if err != nil {
		return file.Value, fmt.Errorf("replica: load %s: %w", path, err)
	}
	if file.Format != fileFormat {
		return file.Value, fmt.Errorf("replica: %s has format %d, expected %d", path, file.Format, fileFormat)
	}
	return file.Value, nil
}

// storeValue takes path relative to directory. It fails if the next process, which opens directory by its name, would
// not load value.
func storeValue[T any](directory *os.File, path string, value T) error {
	data, err := json.Marshal(versionedFile[T]{fileFormat, value})
	if err != nil {
		return err
	}
	if err := atomicfile.WriteInDirectory(directory, path, data, 0o600); err != nil {
		return err
	}
	openedInfo, descriptorError := directory.Stat()
	currentInfo, pathError := os.Stat(directory.Name())
	if err := errors.Join(descriptorError, pathError); err != nil {
		return err
	}
	if !os.SameFile(openedInfo, currentInfo) {
		return fmt.Errorf("replica: %s %w", filepath.Clean(directory.Name()), errDirectoryReplaced)
	}
	return nil
}
