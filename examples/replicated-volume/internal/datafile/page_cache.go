package datafile

import (
	"errors"

	"golang.org/x/sys/unix"
)

// cacheDropSize is a multiple of the page cache's largest unit.
const cacheDropSize = 16 << 20

// DropCache makes later reads verify the disk. It delays a write only briefly, and keeps one from retaining a cached page.
func (f *File) DropCache() (err error) {
	for offset := int64(0); offset < f.Size() && err == nil; offset += cacheDropSize {
		f.writeMutex.Lock()
		err = errors.Join(unix.Fadvise(int(f.data.Fd()), offset, cacheDropSize, unix.FADV_DONTNEED),
			unix.Fadvise(int(f.checksums.file.Fd()), offset, cacheDropSize, unix.FADV_DONTNEED))
		f.writeMutex.Unlock()
	}
	return err
}

// readAt is ReadAt for a file that may have an unreadable sector. Readahead can cache many blocks as a unit, all of which that
// sector fails, so the first error turns it off.
func readAt(file device, buffer []byte, offset int64) error {
	_, err := file.ReadAt(buffer, offset)
	if errors.Is(err, unix.EIO) {
		start := offset / cacheDropSize * cacheDropSize
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
		_ = unix.Fadvise(int(file.Fd()), start, offset-start+int64(len(buffer))+cacheDropSize, unix.FADV_DONTNEED)
	}
	return err
}

// dropPageCache makes later reads see the disk. Linux keeps the data of a failed write in clean pages, which a
// resynchronization would take for stored.
func dropPageCache(file device) error {
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
