package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// syncsPerStoredValue is the largest number of syncs that an update of the state takes, in a directory or a stateLog.
const syncsPerStoredValue = 2

var errDirectoryReplaced = errors.New("is no longer the directory that was opened")

type versionedFile[T any] struct {
	Format int `json:"format"`
	Value  T   `json:"value"`
}

// directory is an open directory with versioned files.
type directory struct {
	// File has the absolute path as its name, if that can be opened.
	*os.File
	// path is the caller's.
	path string
}

// openDirectory prefers the absolute form of path, so that storeValue also detects a replaced working directory.
func openDirectory(path string) (directory, error) {
	if workingDirectory, err := os.Getwd(); err == nil && path != "" && !filepath.IsAbs(path) {
		// filepath.Abs would remove a ".." that follows a link.
		if file, err := os.Open(workingDirectory + "/" + path); err == nil {
			return directory{file, path}, nil
		}
	}
	file, err := os.Open(path)
	return directory{file, path}, err
}

// readFile refuses a symbolic link, which storeValue would replace.
func (d directory) readFile(name string) ([]byte, error) {
	file, err := atomicfile.OpenInDirectory(d.File, name, os.O_RDONLY|syscall.O_NOFOLLOW)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	diskFile{file}.disableReadahead()
	return readIntactBlocks(file)
}

// readIntactBlocks returns zeros for an unreadable block, which the checksums then treat as a damaged one.
func readIntactBlocks(file io.ReadSeeker) (data []byte, err error) {
	for hasSkippedBlock := false; ; {
		block := make([]byte, fileBlockSize)
		switch size, err := io.ReadFull(file, block); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return append(data, block[:size]...), nil
		case errors.Is(err, syscall.EIO) && !hasSkippedBlock: // A second one may have the other half of the latest slot.
			hasSkippedBlock = true
			if _, err := file.Seek(int64(len(data)+len(block)), io.SeekStart); err != nil {
				return nil, err
			}
		case err != nil:
			return nil, err
		}
		data = append(data, block...)
	}
}

// loadValue decodes the file into the element of valuesByFormat for its format. It changes none if the file does not exist.
// The caller must have synced d: a killed process may have renamed the file without making that durable.
func (d directory) loadValue(name string, valuesByFormat map[int]any) error {
	data, err := d.readFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = d.decodeFile(name, data, valuesByFormat)
	}
	if err != nil {
		return fmt.Errorf("replica: load %s: %w", filepath.Join(d.Name(), name), err)
	}
	return nil
}

func (d directory) decodeFile(name string, data []byte, valuesByFormat map[int]any) error {
	records := decodeSlots(data)
	needsReplacement := !isOneSyncedSlot(records)
	if len(records) == 0 {
		records = decodeEarlierFormats(data)
	}
	if len(records) == 0 {
		return errors.New("no record has a valid checksum")
	}
	content := records[0].versionedFile
	value, isKnown := valuesByFormat[content.Format]
	if !isKnown {
		return fmt.Errorf("the format is %d, expected one of %v", content.Format, slices.Sorted(maps.Keys(valuesByFormat)))
	}
	if err := json.Unmarshal(content.Value, value); err != nil || !needsReplacement {
		return err
	}
	// This migrates or repairs the file. A later record may be in the page cache only, even after another sync if the first has failed.
	return d.replaceFile(name, content)
}

func (d directory) replaceFile(name string, content versionedFile[json.RawMessage]) error {
	data, err := encodeSlots(content)
	if err != nil {
		return err
	}
	return atomicfile.WriteInDirectory(d.File, name, data, 0o600)
}

// writeFile replaces the file only if it cannot be updated in place.
func (d directory) writeFile(name string, content versionedFile[json.RawMessage], mode syncMode) error {
	if file, err := atomicfile.OpenInDirectory(d.File, name, os.O_RDWR|syscall.O_NOFOLLOW); err == nil {
		if err := errors.Join(overwriteSlot(file, content, mode), file.Close()); !errors.Is(err, errNoBlankSlot) {
			return err
		}
	}
	return d.replaceFile(name, content)
}

// storeValue fails if the next process, which opens d by its path, would not load value.
func (d directory) storeValue(name string, format int, value any, mode syncMode) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := d.writeFile(name, versionedFile[json.RawMessage]{format, data}, mode); err != nil {
		return err
	}
	openedInfo, descriptorError := d.Stat()
	currentInfo, pathError := os.Stat(d.Name())
	if pathError != nil { // The working directory may have been renamed, without another taking its path.
		currentInfo, pathError = os.Stat(d.path)
	}
	if err := errors.Join(descriptorError, pathError); err != nil {
		return err
	}
	if !os.SameFile(openedInfo, currentInfo) {
		return fmt.Errorf("replica: %s %w", filepath.Clean(d.Name()), errDirectoryReplaced)
	}
	return nil
}
