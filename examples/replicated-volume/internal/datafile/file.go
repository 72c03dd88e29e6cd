// Package datafile stores one copy of a volume as a raw image with a checksum for each sector.
//
// A write is durable when it returns. A read returns what was last written, or an error: a *DamageError for sectors that
// are unreadable or that another program has changed, and a permanent failure once a file has been truncated, replaced,
// deleted or rolled back. Only a rollback of all files together while the copy is stopped is left to package replica.
package datafile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// SectorSize is the unit that a disk writes atomically.
	SectorSize = 512
	// blockSize is the unit of the page cache. An unreadable sector fails each read of its block, and each write of a part of it.
	blockSize = 4096
)

// device is an *os.File. Tests inject disk faults through it.
type device interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Name() string
	Fd() uintptr
	Sync() error
	Truncate(size int64) error
}

// File is the data of one copy. Its methods are safe for concurrent use.
type File struct {
	directory    Directory
	data         device
	checksums    *checksumFile
	statusAtOpen fileStatus
	// statFileSystem is unix.Fstatfs.
	statFileSystem func(descriptor int, status *unix.Statfs_t) error
	hasOmittedTags atomic.Bool
	// size is the volume's size, or 0 while it is unknown.
	size atomic.Int64
	// writeMutex keeps the data and the checksums consistent.
	writeMutex sync.Mutex
	// integrityMutex guards integrityError, and makes a change of size atomic with that of data.
	integrityMutex sync.Mutex
	integrityError error
	onFailure      func(error)
}

// Open opens the files in directory. The volume has no size before Load, Import or SetSize. onFailure is called once
// with a permanent failure, before any method returns that failure.
func Open(directory Directory, onFailure func(error)) (*File, error) {
	if err := directory.checkLinks(); err != nil {
		return nil, err
	}
	// The data file may be a symbolic link: it is opened once, and the stored identity refuses another target.
	data, err := directory(dataFileName, os.O_RDWR|os.O_CREATE|unix.O_DSYNC)
	if err != nil {
		return nil, err
	}
	f := &File{directory: directory, data: data, statFileSystem: unix.Fstatfs, onFailure: onFailure}
	f.statusAtOpen, err = getFileStatus(int(data.Fd()), "")
	// A write that a crash interrupted, or that failed, may be readable without being durable.
	if err = errors.Join(err, data.Sync(), dropPageCache(data)); err == nil {
		f.checksums, err = openChecksumFile(directory)
	}
	if err != nil {
		return nil, errors.Join(err, data.Close())
	}
	return f, nil
}

// Close makes every later call fail. No call may be in progress.
func (f *File) Close() error {
	f.integrityMutex.Lock()
	defer f.integrityMutex.Unlock()
	f.integrityError = os.ErrClosed
	return errors.Join(f.data.Close(), f.checksums.close())
}

// Size returns the volume's size in bytes, or 0 while it is unknown.
func (f *File) Size() int64 { return f.size.Load() }

// Read fills buffer with verified data.
func (f *File) Read(buffer []byte, offset int64) error {
	if err := f.checkRange(len(buffer), offset); err != nil {
		return err
	}
	sectors, start := alignToSectors(buffer, offset)
	// The first attempt takes no lock, so that a slow sector delays no write. It fails if it overlaps one.
	var err error
	if !f.readCommitted(sectors, start) {
		err = f.readDamaged(sectors, start)
	}
	copy(buffer, sectors[offset-start:])
	return cmp.Or(f.CheckOnDisk(), err)
}

// Write durably stores data. It returns a *DamageError, and changes nothing, if data covers a part of a damaged sector.
func (f *File) Write(data []byte, offset int64) error {
	if err := f.checkRange(len(data), offset); err != nil || len(data) == 0 {
		return err
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	sectors, start := alignToSectors(data, offset)
	if len(sectors) != len(data) {
		for _, boundary := range []int64{offset, offset + int64(len(data))} {
			if sectorOffset := boundary / SectorSize * SectorSize; sectorOffset != boundary {
				if err := f.readAndCommit(sectors[sectorOffset-start:][:SectorSize], sectorOffset); err != nil {
					return cmp.Or(f.CheckOnDisk(), err)
				}
			}
		}
		copy(sectors[offset-start:], data)
	}
	return f.writeSectors(sectors, start)
}

func (f *File) checkRange(byteCount int, offset int64) error {
	if size := f.Size(); offset < 0 || offset > size-int64(byteCount) {
		return fmt.Errorf("%d bytes at offset %d exceed the volume's %d bytes", byteCount, offset, size)
	}
	return nil
}

// alignToSectors returns buffer if it covers whole sectors, and otherwise a new buffer for the sectors that it touches.
func alignToSectors(buffer []byte, offset int64) (sectors []byte, start int64) {
	start = offset / SectorSize * SectorSize
	end := (offset + int64(len(buffer)) + SectorSize - 1) / SectorSize * SectorSize
	if end-start == int64(len(buffer)) {
		return buffer, start
	}
	return make([]byte, end-start), start
}

// IsInsideUnreadableBlock reports whether a write that begins or ends at boundary needs a repair of that block first.
func (f *File) IsInsideUnreadableBlock(boundary int64) bool {
	if boundary%blockSize == 0 || boundary >= f.Size() {
		return false
	}
	return readAt(f.data, make([]byte, 1), boundary) != nil
}

// HasDiscardedChecksums reports whether a write has replaced an unreadable block of checksums since the last call. Its
// other sectors are damaged.
func (f *File) HasDiscardedChecksums() bool { return f.checksums.hasDiscardedEntries.Swap(false) }
