package history

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// DirectoryName is the subdirectory of an output directory that holds the history.
const DirectoryName = "history"

const logSuffix = ".log"

// heapStorage allocates chunks on the Go heap.
type heapStorage struct{}

func (heapStorage) allocate(size int) ([]byte, error) {
	return make([]byte, roundUp(size, chunkHeaderSize)), nil
}

func (heapStorage) close() error { return nil }

// fileStorage allocates chunks as shared mappings of one growing file. The mappings stay
// until the process exits, because callers hold pointers to slots.
type fileStorage struct {
	file *os.File
	size int64
}

func createLogFile(outputDirectory, name string) (*os.File, error) {
	directory := filepath.Join(outputDirectory, DirectoryName)
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	return os.CreateTemp(directory, name+"-*"+logSuffix)
}

func (s *fileStorage) allocate(size int) ([]byte, error) {
	size = roundUp(size, 4*os.Getpagesize())
	descriptor := int(s.file.Fd())
	// Reserving the blocks turns a full disk into an error instead of SIGBUS.
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(descriptor, 0, s.size, int64(size))
	}
	if errors.Is(err, unix.EOPNOTSUPP) {
		err = s.file.Truncate(s.size + int64(size))
	}
	if err != nil {
		return nil, fmt.Errorf("extend %s by %d bytes: %w", s.file.Name(), size, err)
	}
	data, err := unix.Mmap(descriptor, s.size, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", s.file.Name(), err)
	}
	s.size += int64(size)
	return data, nil
}

func (s *fileStorage) close() error { return s.file.Close() }

func roundUp(size, unit int) int { return (size + unit - 1) / unit * unit }
