package datafile

import (
	"bytes"
	"encoding/binary"
)

// A sector that does not match its entry has either damaged data or an outdated entry. A tag repeats a part of the entry in
// another block of the checksum file, after all entries, and so tells the two apart. It shares the sync of its entry.
const tagSize = 4

func (f *File) getTagOffset(dataOffset int64) int64 {
	return (getEntryOffset(f.Size())/blockSize+1)*blockSize + dataOffset/SectorSize*tagSize
}

// encodeTags returns no tag of zeros, which is that of a sector without a write.
func encodeTags(entries []entry) []byte {
	encoded := make([]byte, 0, len(entries)*tagSize)
	for _, e := range entries {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(e.current)|1)
	}
	return encoded
}

// commitWithTags is checksumFile.commitEntries. The caller holds writeMutex.
func (f *File) commitWithTags(entries []entry, offset int64) error {
	_, _ = f.checksums.file.WriteAt(encodeTags(entries), f.getTagOffset(offset)) // Without its tag, an entry permits no Restore.
	return f.checksums.commitEntries(entries, offset)
}

// hasMatchingTags reports whether the tags confirm the entries from offset on.
func (f *File) hasMatchingTags(entries []entry, offset int64) bool {
	stored := make([]byte, len(entries)*tagSize)
	return readAt(f.checksums.file, stored, f.getTagOffset(offset)) == nil && bytes.Equal(stored, encodeTags(entries))
}
