package datafile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// The checksum file has a header, one entry for each sector, and then their tags. The header is formatName and the number of
// writes so far. The file writeCountFileName repeats it, which reveals a rollback of the checksums together with the data.
const (
	formatName = "sectors1"
	headerSize = 16
	entrySize  = 16
)

// entry has the checksums that a sector may have. They differ only during a write, or after an interrupted one.
type entry struct{ current, previous uint64 }

func (e entry) check(checksum uint64) error {
	if checksum != e.current && checksum != e.previous {
		return ErrChecksum
	}
	return nil
}

var zeroSectorHash = xxhash.Sum64(make([]byte, SectorSize))

// computeChecksum returns 0 for a sector of zeros, so that the checksums of a new volume are a sparse file.
func computeChecksum(sector []byte) uint64 { return xxhash.Sum64(sector) ^ zeroSectorHash }

func computeEntries(sectors []byte) []entry {
	entries := make([]entry, len(sectors)/SectorSize)
	for index := range entries {
		checksum := computeChecksum(getSector(sectors, index))
		entries[index] = entry{checksum, checksum}
	}
	return entries
}

func getEntryOffset(dataOffset int64) int64 { return headerSize + dataOffset/SectorSize*entrySize }

// checksumFile takes the offsets and sizes of the data, which are multiples of SectorSize.
type checksumFile struct {
	file, writeCountFile device
	statusAtOpen         fileStatus
	// writeCount never exceeds the durable count in the header of file.
	writeCount          atomic.Uint64
	hasDiscardedEntries atomic.Bool
}

func openChecksumFile(directory Directory) (*checksumFile, error) {
	const flag = os.O_RDWR | os.O_CREATE | unix.O_NOFOLLOW
	file, err := directory(checksumFileName, flag)
	if err != nil {
		return nil, err
	}
	status, err := getFileStatus(int(file.Fd()), "")
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	writeCountFile, err := directory(writeCountFileName, flag)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &checksumFile{file: file, writeCountFile: writeCountFile, statusAtOpen: status}, nil
}

func (c *checksumFile) close() error { return errors.Join(c.file.Close(), c.writeCountFile.Close()) }

// load returns false if the checksums have never been completed, as for a raw image or a directory of an earlier release.
func (c *checksumFile) load() (exists bool, err error) {
	writeCount, err := readHeader(c.writeCountFile)
	if errors.Is(err, io.EOF) {
		if writeCount, _ = readHeader(c.file); writeCount == 0 { // Every error gives 0.
			return false, nil
		}
	} else if errors.Is(err, unix.EIO) { // An unreadable sector is no evidence of a rollback, and the next write repairs it.
		writeCount, err = readHeader(c.file)
	}
	if err != nil {
		return false, fmt.Errorf("read %s: %w; %s", c.writeCountFile.Name(), err, RecoveryHint)
	}
	c.writeCount.Store(writeCount)
	return true, c.checkWriteCount()
}

// reset durably replaces the checksums with those of size bytes: the content of data, and zeros after its end.
func (c *checksumFile) reset(data io.Reader, size int64) error {
	c.writeCount.Store(0)
	if err := errors.Join(c.clearWrittenBitmap(), c.file.Truncate(0), c.file.Truncate(getEntryOffset(size)), c.writeBytes(encodeHeader(0), 0)); err != nil {
		return err
	}
	buffer := make([]byte, 128*SectorSize)
	for offset := int64(0); ; offset += int64(len(buffer)) {
		byteCount, err := io.ReadFull(data, buffer)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if err := c.writeEntries(computeEntries(buffer[:byteCount]), offset); err != nil {
			return err
		}
	}
	if err := c.file.Sync(); err != nil {
		return err
	}
	return errors.Join(c.repeatWriteCount(0), c.writeCountFile.Sync())
}

func (c *checksumFile) readEntries(byteCount int, offset int64) ([]entry, error) {
	entries := make([]entry, byteCount/SectorSize)
	encoded := make([]byte, len(entries)*entrySize)
	if err := readAt(c.file, encoded, getEntryOffset(offset)); err != nil {
		return nil, err
	}
	for index := range entries {
		entries[index] = entry{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])}
		encoded = encoded[entrySize:]
	}
	c.interpretEntries(entries, offset)
	return entries, nil
}

// writeEntries does not sync the file.
func (c *checksumFile) writeEntries(entries []entry, offset int64) error {
	encoded := make([]byte, 0, len(entries)*entrySize)
	for _, e := range entries {
		if e == (entry{}) {
			e = storedZeroEntry
		}
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, e.current), e.previous)
	}
	return c.writeBytes(encoded, getEntryOffset(offset))
}

// writeBytes replaces an unreadable block as a whole. No sector matches its other entries then.
func (c *checksumFile) writeBytes(data []byte, offset int64) error {
	_, err := c.file.WriteAt(data, offset)
	if !errors.Is(err, unix.EIO) {
		return err
	}
	if writeCount := c.writeCount.Load(); writeCount > 0 { // The outage of a whole disk must discard no entry.
		if err := errors.Join(c.repeatWriteCount(writeCount), c.writeCountFile.Sync()); err != nil {
			return err
		}
	}
	for len(data) > 0 {
		start, block := offset/blockSize*blockSize, make([]byte, blockSize)
		size := min(len(data), int(start+blockSize-offset))
		_ = readAt(c.file, block, start) // After an error, the next read concerns only this block.
		if err := readAt(c.file, block, start); errors.Is(err, unix.EIO) {
			if block = bytes.Repeat([]byte{0xff}, blockSize); start == 0 {
				copy(block, encodeHeader(c.writeCount.Load()))
			}
			c.hasDiscardedEntries.Store(true)
		} else if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		copy(block[offset-start:], data[:size])
		if _, err := c.file.WriteAt(block, start); err != nil {
			return err
		}
		data, offset = data[size:], offset+int64(size)
	}
	return nil
}

// commitEntries durably discards the other checksums, or a sector that returns to its old data would pass after a power loss.
func (c *checksumFile) commitEntries(entries []entry, offset int64) error {
	err := errors.Join(c.writeEntries(entries, offset), unix.Fdatasync(int(c.file.Fd())))
	if err == nil {
		c.markWritten(entries, offset)
	}
	return err
}

// beginWrite durably stores entries, and counts the write.
func (c *checksumFile) beginWrite(entries []entry, offset int64) error {
	writeCount := c.writeCount.Load() + 1
	if err := errors.Join(c.writeEntries(entries, offset), c.writeBytes(encodeHeader(writeCount), 0), unix.Fdatasync(int(c.file.Fd()))); err != nil {
		return err
	}
	c.writeCount.Store(writeCount)
	return c.repeatWriteCount(writeCount)
}

// checkWriteCount ignores a disk error, because an unreadable sector is no evidence of a rollback.
func (c *checksumFile) checkWriteCount() error {
	expected := c.writeCount.Load()
	if stored, err := readHeader(c.file); stored < expected && !errors.Is(err, unix.EIO) {
		return fmt.Errorf("%s is rolled back or overwritten: it has %d of %d writes; %s", c.file.Name(), stored, expected, RecoveryHint)
	}
	return nil
}

func readHeader(file device) (writeCount uint64, err error) {
	var header [headerSize]byte
	if _, err := file.ReadAt(header[:], 0); err != nil {
		return 0, err
	}
	if name := string(header[:len(formatName)]); name != formatName {
		return 0, fmt.Errorf("the format is %q, expected %q", name, formatName)
	}
	return binary.LittleEndian.Uint64(header[len(formatName):]), nil
}

func encodeHeader(writeCount uint64) []byte {
	return binary.LittleEndian.AppendUint64([]byte(formatName), writeCount)
}

// repeatWriteCount writes a whole block, which also succeeds if that is unreadable.
func (c *checksumFile) repeatWriteCount(writeCount uint64) error {
	_, err := c.writeCountFile.WriteAt(append(encodeHeader(writeCount), make([]byte, blockSize-headerSize)...), 0)
	return err
}
