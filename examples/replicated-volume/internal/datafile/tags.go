package datafile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"golang.org/x/sys/unix"
)

// A sector that does not match its entry has either damaged data or an outdated entry. A tag repeats a part of the entry in
// another block of the checksum file, after all entries, and so tells the two apart. It shares the sync of its entry.
const tagSize = 4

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
	f.updateTags(entries, offset)
	return f.checksums.commitEntries(entries, offset)
}

// updateTags does not sync the file, and ignores errors, because the next scrub repeats it. The caller holds writeMutex.
func (f *File) updateTags(entries []entry, offset int64) {
	tags := encodeTags(entries)
	stored, err := f.readTags(len(entries), offset)
	if err == nil && (bytes.Equal(stored, tags) || isZero(stored) && f.isDiskAlmostFull()) {
		return
	}
	_ = f.checksums.writeBytes(tags, f.getTagOffset(offset))
}

func (f *File) isDiskAlmostFull() bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(f.checksums.file.Fd()), &status) == nil && status.Blocks > 0 && status.Bavail*uint64(status.Bsize) < f.minFreeSize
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

// hasMatchingTags reports whether no tag contradicts the entries from offset on. Data that was imported, or written by an
// earlier release, has no tags before its first scrub.
func (f *File) hasMatchingTags(entries []entry, offset int64) bool {
	stored, err := f.readTags(len(entries), offset)
	expected := encodeTags(entries)
	for tag := range slices.Chunk(stored, tagSize) {
		if !isZero(tag) && !bytes.HasPrefix(expected, tag) {
			return false
		}
		expected = expected[tagSize:]
	}
	return err == nil
}
