package datafile

import (
	"errors"
	"io"
	"math"
	"slices"
)

// The entry of a sector that was never written is a hole, which looks like a zeroed entry. A bitmap of the written sectors, after
// the first block of writeCountFileName, tells them apart. A bit is set only once the entry is durable, and no write stores
// an entry of zeros. So the bitmap needs no sync, and a scrub restores the bits that a power loss or a disk error has cost.
const (
	writtenBitmapOffset = blockSize
	bitsPerBlock        = 8 * blockSize
)

var (
	// storedZeroEntry is how a write stores the entry of a sector of zeros.
	storedZeroEntry = entry{0, math.MaxUint64}
	// invalidEntry matches no data.
	invalidEntry = entry{math.MaxUint64, math.MaxUint64}
)

// writtenBitmap is a range of whole blocks of the bitmap.
type writtenBitmap struct {
	bits       []byte
	fileOffset int64
	// firstIndex is the bit of the first requested sector.
	firstIndex int
}

// readWrittenBitmap returns zeros for the part that is missing or unreadable.
func (c *checksumFile) readWrittenBitmap(sectorCount int, offset int64) writtenBitmap {
	sector := offset / SectorSize
	b := writtenBitmap{fileOffset: writtenBitmapOffset + sector/bitsPerBlock*blockSize, firstIndex: int(sector % bitsPerBlock)}
	b.bits = make([]byte, (b.firstIndex+sectorCount+bitsPerBlock-1)/bitsPerBlock*blockSize)
	size, _ := c.writeCountFile.ReadAt(b.bits, b.fileOffset)
	clear(b.bits[size:])
	return b
}

func (b writtenBitmap) getBit(index int) (element *byte, mask byte) {
	return &b.bits[(b.firstIndex+index)/8], 1 << ((b.firstIndex + index) % 8)
}

// interpretEntries converts the stored entries from offset on.
func (c *checksumFile) interpretEntries(entries []entry, offset int64) {
	var written writtenBitmap
	for index, e := range entries {
		switch e {
		case storedZeroEntry:
			entries[index] = entry{}
		case entry{}:
			if written.bits == nil {
				written = c.readWrittenBitmap(len(entries), offset)
			}
			if element, mask := written.getBit(index); *element&mask != 0 {
				entries[index] = invalidEntry
			}
		}
	}
}

// markWritten sets the bits of the committed entries with data other than zeros. The caller holds writeMutex.
func (c *checksumFile) markWritten(entries []entry, offset int64) {
	written, isChanged := c.readWrittenBitmap(len(entries), offset), false
	for index, e := range entries {
		if element, mask := written.getBit(index); e.current != 0 && e.current == e.previous && *element&mask == 0 {
			*element, isChanged = *element|mask, true
		}
	}
	if isChanged {
		_, _ = c.writeCountFile.WriteAt(written.bits, written.fileOffset) // The next scrub repeats it.
	}
}

// clearWrittenBitmap does not extend the file, because an empty one means that the checksums are incomplete.
func (c *checksumFile) clearWrittenBitmap() error {
	if _, err := c.writeCountFile.ReadAt(make([]byte, 1), writtenBitmapOffset); errors.Is(err, io.EOF) {
		return nil
	}
	return c.writeCountFile.Truncate(writtenBitmapOffset)
}

// Verify is Read for a scrub. offset and the size of buffer are multiples of SectorSize.
func (f *File) Verify(buffer []byte, offset int64) error {
	if err := f.Read(buffer, offset); err != nil {
		return err
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	entries, err := f.checksums.readEntries(len(buffer), offset)
	f.checksums.markWritten(entries, offset)
	hasData := slices.ContainsFunc(entries, func(e entry) bool { return e != entry{} }) || !isHole(f.data, offset, int64(len(buffer)))
	if err == nil && hasData { // The tags of unwritten data stay a hole.
		_ = f.updateTags(entries, offset) // The data is intact, and the next scrub repeats it.
	}
	return err
}
