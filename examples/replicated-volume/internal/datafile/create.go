package datafile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"
)

// Create makes the file a volume of size bytes, which are all zero. It can be repeated after an interruption, and
// refuses a file with any other data.
func (f *File) Create(size int64) error {
	if size <= 0 || size%SectorSize != 0 {
		return f.SetSize(size) // It names the error.
	}
	f.writeMutex.Lock() // A primary may already be filling the copy.
	defer f.writeMutex.Unlock()
	status, err := getFileStatus(int(f.data.Fd()), "")
	if err != nil {
		return err
	}
	dataSize := status.size
	if dataSize%SectorSize == trailerSize {
		dataSize -= trailerSize
	}
	if isBlank, err := f.hasOnlyZeros(dataSize); err != nil || !isBlank {
		return errors.Join(fmt.Errorf("%s already has %d bytes, which may be data", f.data.Name(), status.size), err)
	}
	f.integrityMutex.Lock()
	f.size.Store(0)
	f.integrityMutex.Unlock()
	if err := errors.Join(f.data.Truncate(0), f.checksums.reset(bytes.NewReader(nil), size)); err != nil {
		return err
	}
	return f.storeSize(size)
}

// hasOnlyZeros reads the first size bytes, except for holes.
func (f *File) hasOnlyZeros(size int64) (bool, error) {
	buffer := make([]byte, 128*SectorSize)
	for offset := int64(0); ; offset += int64(len(buffer)) {
		var err error
		if offset, err = unix.Seek(int(f.data.Fd()), offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) || offset >= size {
			return true, nil
		} else if err != nil {
			return false, err
		}
		chunk := buffer[:min(int64(len(buffer)), size-offset)]
		if _, err := io.ReadFull(io.NewSectionReader(f.data, offset, size), chunk); err != nil || !isZero(chunk) {
			return false, err
		}
	}
}
