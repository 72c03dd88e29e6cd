package datafile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"golang.org/x/sys/unix"
)

// A sector that does not match its entry has either damaged data or an outdated entry. A tag repeats a part of the entry in
// another block of the checksum file, after all entries, and so tells the two apart. It shares the sync of its entry.
const tagSize = 4

// minFreeSize is the space in bytes that new tags leave on the file system for the other files of the server.
const minFreeSize = 1 << 20

func (f *File) getTagOffset(dataOffset int64) int64 {
	return (getEntryOffset(f.Size())/blockSize+1)*blockSize + dataOffset/SectorSize*tagSize
}

// encodeTags returns no tag of zeros, which is that of a sector without a tag.
func encodeTags(entries []entry) []byte {
	encoded := make([]byte, 0, len(entries)*tagSize)
	for _, e := range entries {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(e.current)|1)
	}
	return encoded
}

// commitWithTags is checksumFile.commitEntries. The caller holds writeMutex.
func (f *File) commitWithTags(entries []entry, offset int64) error {
	if err := f.updateTags(entries, offset); err != nil {
		return err
	}
	return f.checksums.commitEntries(entries, offset)
}

// updateTags does not sync the file. On a full disk it omits new tags, and still replaces old ones. The caller holds writeMutex.
func (f *File) updateTags(entries []entry, offset int64) error {
	tags := encodeTags(entries)
	stored, err := f.readTags(len(entries), offset)
	if err == nil && bytes.Equal(stored, tags) {
		return nil
	}
	if err != nil || !f.isDiskAlmostFull() {
		return f.checksums.writeBytes(tags, f.getTagOffset(offset))
	}
	for index := 0; index < len(tags); index += tagSize { // The existing tags need no space.
		if isZero(stored[index:][:tagSize]) {
			f.hasOmittedTags.Store(true)
		} else if err := f.checksums.writeBytes(tags[index:][:tagSize], f.getTagOffset(offset)+int64(index)); err != nil {
			return err
		}
	}
	return nil
}

// CanAddOmittedTags reports once that a disk that was too full for a tag has space again. Verify adds the tags.
func (f *File) CanAddOmittedTags() bool {
	return f.hasOmittedTags.Load() && !f.isDiskAlmostFull() && f.hasOmittedTags.Swap(false)
}

func (f *File) isDiskAlmostFull() bool {
	var status unix.Statfs_t
	return f.statFileSystem(int(f.checksums.file.Fd()), &status) == nil && status.Blocks > 0 && status.Bavail*uint64(status.Bsize) < minFreeSize
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

// readTags returns zeros for the tags after the end of the file.
func (f *File) readTags(sectorCount int, offset int64) ([]byte, error) {
	stored := make([]byte, sectorCount*tagSize)
	if err := readAt(f.checksums.file, stored, f.getTagOffset(offset)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return stored, nil
}

// hasMatchingTags reports whether tags confirm all entries from offset on. A sector has none before its first write or scrub.
func (f *File) hasMatchingTags(entries []entry, offset int64) bool {
	stored, err := f.readTags(len(entries), offset)
	return err == nil && bytes.Equal(stored, encodeTags(entries))
}
