package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/jinhae-cloud/volease/internal/atomicfile"
)

const fileFormat = 1

type versionedFile[T any] struct {
	Format int `json:"format"`
	Value  T   `json:"value"`
}

// loadValue returns the zero value if path does not exist.
func loadValue[T any](path string) (T, error) {
	var file versionedFile[T]
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file.Value, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	if err != nil {
		return file.Value, fmt.Errorf("replica: load %s: %w", path, err)
	}
	if file.Format != fileFormat {
		return file.Value, fmt.Errorf("replica: %s has format %d, expected %d", path, file.Format, fileFormat)
	}
	return file.Value, nil
}

// storeValue takes path relative to directory, unless that is nil.
func storeValue[T any](directory *os.File, path string, value T) error {
	data, err := json.Marshal(versionedFile[T]{fileFormat, value})
	if err != nil {
		return err
	}
	if directory != nil {
		return atomicfile.WriteInDirectory(directory, path, data, 0o600)
	}
	return atomicfile.Write(path, data, 0o600)
}
