package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"

	"github.com/jinhae-cloud/volease/replica"
)

// trailerSize is the number of bytes by which the data file exceeds the volume. No write reaches them, so a truncated
// file stays too short even if a concurrent write extends it.
const trailerSize = 1

// trailerValue is not 0, so that the extension of a truncated file does not restore the trailer.
const trailerValue = 0xa5

// syncsPerSetSize is the maximum number of synchronous disk operations in setSize: the write of the trailer, the fsync of
// the data file, and the writes of two state files.
const syncsPerSetSize = 4

// setSize durably sets the volume's size.
func (s *server) setSize(size int64) error {
	if err := s.checkIntegrity(); err != nil {
		return err
	}
	if err := s.resizeDataFile(size); err != nil {
		return err
	}
	if err := s.data.Sync(); err != nil {
		return err
	}
	// The copy syncs the directory when it stores a generation.
	return errors.Join(s.overwriteStateFile(sizeFileName, fmt.Sprintf("%020d", size+trailerSize)), s.storeIdentity())
}

// resizeDataFile does nothing if size is unchanged, because it would restore the trailer of a truncated file.
func (s *server) resizeDataFile(size int64) error {
	s.integrityMutex.Lock()
	defer s.integrityMutex.Unlock()
	if size == s.size.Load() {
		return nil
	}
	if err := s.data.Truncate(size + trailerSize); err != nil {
		return err
	}
	if _, err := s.data.WriteAt([]byte{trailerValue}, size); err != nil {
		return err
	}
	s.size.Store(size)
	return nil
}

// adoptFileSize derives the volume's size from fileSize, and appends the trailer to an image that has none.
func (s *server) adoptFileSize(fileSize int64) error {
	size := fileSize / sectorSize * sectorSize
	switch {
	case fileSize == 0:
		return fmt.Errorf("%s is empty, so it is not a copy of the volume", s.data.Name())
	case size == 0 || fileSize > size+trailerSize:
		return fmt.Errorf("%s has %d bytes, expected one or more whole sectors of %d bytes", s.data.Name(), fileSize, sectorSize)
	}
	return s.setSize(size)
}

// loadSize refuses a copy that has lost data but kept its generation. Without a generation, the size stays 0.
func (s *server) loadSize(ctx context.Context) error {
	if _, err := s.local.GetGeneration(ctx); errors.Is(err, replica.ErrNoGeneration) {
		return s.removeStateFile(failureFileName)
	}
	if reason, err := s.readStateFile(failureFileName); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s records a failure: %s", s.formatPath(failureFileName), reason))
	}
	fileSize := s.statusAtOpen.size
	if fileSize == 0 {
		return fmt.Errorf("%s is empty, but the copy has a generation, so it is truncated or %w; unless the original file exists, %s",
			s.data.Name(), errReplaced, recoveryHint)
	}
	if err := s.checkStoredIdentity(); err != nil {
		return err
	}
	content, err := s.readStateFile(sizeFileName)
	expectedSize, parseError := strconv.ParseInt(string(content), 10, 64)
	if err := cmp.Or(err, parseError); err != nil {
		return fmt.Errorf("read %s: %w", s.formatPath(sizeFileName), err)
	}
	if err := s.checkFileSize(fileSize, expectedSize); err != nil {
		return err
	}
	s.size.Store(expectedSize - trailerSize)
	return s.checkTrailer()
}

func (s *server) checkFileSize(fileSize, expectedSize int64) error {
	if fileSize < expectedSize {
		return fmt.Errorf("%s is truncated: it has %d of %d bytes; %s", s.data.Name(), fileSize, expectedSize, recoveryHint)
	}
	return nil
}

// checkTrailer ignores a disk error, because an unreadable sector is no evidence of a truncation.
func (s *server) checkTrailer() error {
	size := s.size.Load()
	if size == 0 {
		return nil
	}
	var trailer [trailerSize]byte
	if _, err := s.data.ReadAt(trailer[:], size); errors.Is(err, io.EOF) || (err == nil && trailer[0] != trailerValue) {
		return fmt.Errorf("%s is truncated or overwritten: it has no byte %#x at offset %d; %s", s.data.Name(), trailerValue, size, recoveryHint)
	}
	return nil
}
