package datafile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
)

// trailerSize is the number of bytes by which the data file exceeds the volume. No write reaches them, so a truncated
// file stays too short even if a concurrent write extends it.
const trailerSize = 1

// trailerValue is not 0, so that the extension of a truncated file does not restore the trailer.
const trailerValue = 0xa5

// PrepareComparison is SetSize for the current size.
func (f *File) PrepareComparison() error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	return f.checkAndDropCache()
}

// checkAndDropCache drops the page cache, in which a read may have kept the page of a failed write.
func (f *File) checkAndDropCache() error { return cmp.Or(f.Check(), dropPageCache(f.data)) }

// SetSize durably sets the volume's size before a resynchronization. If the size changes, only sectors of zeros stay readable.
func (f *File) SetSize(size int64) error {
	if size <= 0 || size%SectorSize != 0 {
		return fmt.Errorf("the volume's size is %d bytes, expected one or more whole sectors of %d bytes", size, SectorSize)
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if err := f.checkAndDropCache(); err != nil || size == f.Size() {
		return err
	}
	if err := f.checksums.reset(bytes.NewReader(nil), size); err != nil {
		return err
	}
	return f.storeSize(size)
}

// storeSize resizes the data file, and makes it this copy's. The size is unknown until all of that is durable.
func (f *File) storeSize(size int64) error {
	f.integrityMutex.Lock()
	f.size.Store(0)
	f.integrityMutex.Unlock()
	if err := f.data.Truncate(size + trailerSize); err != nil {
		return err
	}
	if _, err := f.data.WriteAt([]byte{trailerValue}, size); err != nil {
		return err
	}
	err := errors.Join(f.data.Sync(), f.directory.overwriteFile(sizeFileName, formatFileSize(size+trailerSize)),
		f.storeIdentity(), f.directory.removeFile(failureFileName), f.directory.sync())
	if err == nil {
		f.size.Store(size)
	}
	return err
}

// Import takes the data file of a copy without a generation for the volume. It may be a raw image.
func (f *File) Import() error {
	fileSize := f.statusAtOpen.size
	size := fileSize / SectorSize * SectorSize
	switch {
	case fileSize == 0:
		return fmt.Errorf("%s is empty, so it is not a copy of the volume", f.data.Name())
	case size == 0 || fileSize > size+trailerSize:
		return fmt.Errorf("%s has %d bytes, expected one or more whole sectors of %d bytes", f.data.Name(), fileSize, SectorSize)
	}
	if err := f.loadChecksums(size); err != nil {
		return err
	}
	return f.storeSize(size)
}

// Load reads the volume's size, and refuses a copy that has lost data. The size then stays unknown.
func (f *File) Load() error {
	err := f.loadFiles()
	if err != nil {
		f.size.Store(0)
		f.checksums.writeCount.Store(0)
	}
	return err
}

func (f *File) loadFiles() error {
	if reason, err := f.directory.readFile(failureFileName); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s records a failure: %s", f.formatPath(failureFileName), reason))
	}
	fileSize := f.statusAtOpen.size
	if fileSize == 0 {
		return fmt.Errorf("%s is empty, but the copy has a generation, so it is truncated or %w; unless the original file exists, %s",
			f.data.Name(), ErrReplaced, RecoveryHint)
	}
	if err := f.checkStoredIdentity(); err != nil {
		return err
	}
	expectedSize, err := f.loadFileSize(fileSize)
	if err != nil {
		return fmt.Errorf("read %s: %w; %s", f.formatPath(sizeFileName), err, RecoveryHint)
	}
	if err := f.checkFileSize(fileSize, expectedSize); err != nil {
		return err
	}
	f.size.Store(expectedSize - trailerSize)
	if err := f.checkTrailer(); err != nil {
		return err
	}
	return f.loadChecksums(f.Size())
}

// formatFileSize repeats size, so that damage cannot give another one.
func formatFileSize(size int64) string { return fmt.Sprintf("%020d %020d", size, size) }

// loadFileSize migrates the content of an earlier release, which has the size once, if actualSize confirms it.
func (f *File) loadFileSize(actualSize int64) (int64, error) {
	content, err := f.directory.readFile(sizeFileName)
	first, _, _ := strings.Cut(string(content), " ")
	size, parseError := strconv.ParseInt(first, 10, 64)
	switch err := cmp.Or(err, parseError); {
	case err != nil:
		return 0, err
	case string(content) == formatFileSize(size):
		return size, nil
	case size == actualSize:
		return size, f.directory.overwriteFile(sizeFileName, formatFileSize(size))
	default:
		return 0, fmt.Errorf("it is damaged, or %s is truncated or extended: that has %d bytes, expected %q", f.data.Name(), actualSize, content)
	}
}

// loadChecksums computes the checksums of a data file that has never had any.
func (f *File) loadChecksums(size int64) error {
	if exists, err := f.checksums.load(); exists || err != nil {
		return err
	}
	if err := f.checksums.reset(io.NewSectionReader(f.data, 0, size), size); err != nil {
		return fmt.Errorf("compute the checksums of %s: %w", f.data.Name(), err)
	}
	return f.directory.sync()
}

func (f *File) checkFileSize(fileSize, expectedSize int64) error {
	if fileSize < expectedSize {
		return fmt.Errorf("%s is truncated: it has %d of %d bytes; %s", f.data.Name(), fileSize, expectedSize, RecoveryHint)
	}
	return nil
}

// checkTrailer ignores a disk error, because an unreadable sector is no evidence of a truncation.
func (f *File) checkTrailer() error {
	size := f.Size()
	if size == 0 {
		return nil
	}
	var trailer [trailerSize]byte
	_, err := f.data.ReadAt(trailer[:], size)
	isMissing := errors.Is(err, io.EOF) || (err == nil && trailer[0] != trailerValue)
	if isMissing && size == f.Size() { // SetSize may have moved it.
		return fmt.Errorf("%s is truncated or overwritten: it has no byte %#x at offset %d; %s", f.data.Name(), trailerValue, size, RecoveryHint)
	}
	return nil
}
