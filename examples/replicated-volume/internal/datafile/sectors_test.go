package datafile

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

// faultyDevice injects disk faults.
type faultyDevice struct {
	device
	// unreadableSectors has the indexes of the sectors that fail their blocks until they are overwritten.
	unreadableSectors map[int64]bool
	// beforeWrite, if set, can fail a write.
	beforeWrite func() error
}

func injectFaults(f *File) *faultyDevice {
	disk := &faultyDevice{device: f.data, unreadableSectors: map[int64]bool{}}
	f.data = disk
	return disk
}

// isUnreadable reports whether the block at blockOffset has an unreadable sector.
func (d *faultyDevice) isUnreadable(blockOffset int64) bool {
	for index := range d.unreadableSectors {
		if index*SectorSize/blockSize*blockSize == blockOffset {
			return true
		}
	}
	return false
}

func (d *faultyDevice) ReadAt(buffer []byte, offset int64) (int, error) {
	for start := offset / blockSize * blockSize; start < offset+int64(len(buffer)); start += blockSize {
		if d.isUnreadable(start) {
			return 0, syscall.EIO
		}
	}
	return d.device.ReadAt(buffer, offset)
}

// WriteAt must read a block that it writes in part, as the page cache does.
func (d *faultyDevice) WriteAt(data []byte, offset int64) (int, error) {
	if d.beforeWrite != nil {
		if err := d.beforeWrite(); err != nil {
			return 0, err
		}
	}
	end := offset + int64(len(data))
	for _, boundary := range []int64{offset, end} {
		if len(data) > 0 && boundary%blockSize != 0 && d.isUnreadable(boundary/blockSize*blockSize) {
			return 0, syscall.EIO
		}
	}
	maps.DeleteFunc(d.unreadableSectors, func(index int64, _ bool) bool { return offset <= index*SectorSize && index*SectorSize < end })
	return d.device.WriteAt(data, offset)
}

// fillSectors returns one sector for each byte of values.
func fillSectors(values string) (sectors []byte) {
	for _, value := range []byte(values) {
		sectors = append(sectors, bytes.Repeat([]byte{value}, SectorSize)...)
	}
	return sectors
}

func requireDamage(t *testing.T, f *File, firstSector, sectorCount int64) *DamageError {
	t.Helper()
	err := f.Read(make([]byte, testSize), 0)
	damage, isDamage := errors.AsType[*DamageError](err)
	if !isDamage || damage.Offset != firstSector*SectorSize || damage.Size != sectorCount*SectorSize {
		t.Fatalf("Read returned %v, expected damage to %d sectors from sector %d", err, sectorCount, firstSector)
	}
	return damage
}

func TestReadReturnsLastWrites(t *testing.T) {
	f, _ := createFile(t)
	expected := make([]byte, testSize)
	rapid.Check(t, func(t *rapid.T) {
		offset := rapid.IntRange(0, testSize).Draw(t, "offset")
		data := bytes.Repeat([]byte{rapid.Byte().Draw(t, "value")}, rapid.IntRange(0, testSize-offset).Draw(t, "size"))
		copy(expected[offset:], data)
		readOffset := rapid.IntRange(0, offset).Draw(t, "readOffset")
		buffer := make([]byte, rapid.IntRange(offset+len(data), testSize).Draw(t, "readEnd")-readOffset)
		if err := errors.Join(f.Write(data, int64(offset)), f.Read(buffer, int64(readOffset))); err != nil || !bytes.HasPrefix(expected[readOffset:], buffer) {
			t.Fatalf("the error is %v, expected nil and the written data", err)
		}
	})
}

// Each of two consecutive writes to two sectors reaches any subset of them before a crash.
func TestInterruptedWritesLoseNoSector(t *testing.T) {
	for writtenMask := range 16 {
		f, directory := createFile(t)
		expected := []byte("aa")
		requireNoError(t, f.Write(fillSectors("aa"), 0))
		for writeIndex, value := range []string{"b", "c"} {
			injectFaults(f).beforeWrite = func() error { return syscall.EIO }
			requireError(t, f.Write(fillSectors(value+value), 0), syscall.EIO.Error())
			f = loadFile(t, directory)
			for index := range expected {
				if writtenMask&(1<<(2*writeIndex+index)) != 0 {
					expected[index] = value[0]
					_, err := f.data.WriteAt(fillSectors(value), int64(index)*SectorSize)
					requireNoError(t, err)
				}
			}
		}
		requireData(t, f, fillSectors(string(expected)))
		for _, value := range []byte("abc") { // Once it has been read, no other outcome is valid.
			_, err := f.data.WriteAt(fillSectors(string(value)), 0)
			if requireNoError(t, err); value != expected[0] {
				requireError(t, requireDamage(t, f, 0, 1), ErrChecksum.Error())
			}
		}
	}
}

func TestDataFileOverwrittenInPlaceIsNotServed(t *testing.T) {
	f, directory := createFile(t)
	requireNoError(t, f.Write(fillSectors("aaaa"), 0))
	runScript(t, directory, "cp data backup")
	requireNoError(t, f.Write(fillSectors("bb"), SectorSize))
	runScript(t, directory, "cp backup data")
	for _, f := range []*File{f, loadFile(t, directory)} {
		requireError(t, f.Restore(requireDamage(t, f, 1, 2), fillSectors("ba")), ErrChecksum.Error())
		requireError(t, f.Write([]byte("part"), SectorSize), ErrChecksum.Error())
		requireData(t, f, fillSectors("a"))
	}
	requireNoError(t, f.Restore(requireDamage(t, f, 1, 2), fillSectors("bb")))
	requireData(t, f, fillSectors("abba"))
}

func TestRolledBackChecksumsAreRefused(t *testing.T) {
	for _, script := range []string{"cp backup/data* .", "cp backup/data.checksums .", "cp backup/data .; : >data.checksums"} {
		f, directory := createFile(t)
		requireNoError(t, f.Write(fillSectors("a"), 0))
		runScript(t, directory, "mkdir backup; cp data* backup")
		requireNoError(t, f.Write(fillSectors("b"), 0))
		reader := loadFile(t, directory)
		runScript(t, directory, script)
		requireError(t, openFile(t, directory).Load(), "is rolled back")
		requireError(t, reader.Read(make([]byte, 1), 0), "is rolled back")
		requireError(t, f.Write(fillSectors("c"), SectorSize), "is rolled back")
	}
}

func TestErasedChecksumDoesNotAdmitZeros(t *testing.T) {
	f, _ := createFile(t)
	requireNoError(t, errors.Join(f.Write(fillSectors("a"), 0), f.checksums.writeEntries([]entry{{}}, 0)))
	requireError(t, f.Restore(requireDamage(t, f, 0, 1), make([]byte, SectorSize)), ErrChecksum.Error())
}

// Bug 990.
func TestOutdatedChecksumDoesNotAdmitOldData(t *testing.T) {
	for _, value := range []string{"b", "\x00"} {
		f, directory := createFile(t)
		requireNoError(t, errors.Join(f.Write(fillSectors("a"), 0), f.Write(fillSectors(value), 0)))
		requireNoError(t, f.checksums.writeEntries(computeEntries(fillSectors("a")), 0))
		for _, f := range []*File{f, loadFile(t, directory)} {
			requireError(t, f.Restore(requireDamage(t, f, 0, 1), fillSectors("a")), ErrChecksum.Error())
		}
	}
}

// Bugs 996 and 999. An earlier release has written no tags.
func TestSectorIsRestoredOnlyAfterScrubHasAddedTag(t *testing.T) {
	f, _ := createFile(t)
	requireNoError(t, errors.Join(f.Write(fillSectors("ab"), 0), f.checksums.file.Truncate(getEntryOffset(f.Size()))))
	requireOutdatedEntryIsRefused := func() {
		for _, value := range []string{"o", "\x00"} {
			requireNoError(t, f.checksums.writeEntries(computeEntries(fillSectors(value)), SectorSize))
			requireError(t, f.Restore(requireDamage(t, f, 1, 1), fillSectors(value)), ErrChecksum.Error())
		}
		requireNoError(t, f.checksums.writeEntries(computeEntries(fillSectors("b")), SectorSize))
	}
	requireOutdatedEntryIsRefused()
	requireNoError(t, f.Verify(make([]byte, 2*SectorSize), 0))
	requireOutdatedEntryIsRefused()
	_, err := f.data.WriteAt([]byte("x"), 0)
	requireNoError(t, errors.Join(err, f.Restore(requireDamage(t, f, 0, 1), fillSectors("a"))))
}

// Bugs 997 and 999.
func TestAlmostFullDiskGetsNoNewTag(t *testing.T) {
	f, _ := createFile(t)
	requireNoError(t, f.Write(fillSectors("a"), 0))
	freeBlockCount := uint64(1<<20/blockSize - 1)
	f.statFileSystem = func(_ int, status *unix.Statfs_t) error {
		*status = unix.Statfs_t{Bsize: blockSize, Blocks: 1 << 20, Bavail: freeBlockCount}
		return nil
	}
	requireNoError(t, f.Write(fillSectors("bc"), 0))
	expected := append(encodeTags(computeEntries(fillSectors("b"))), make([]byte, tagSize)...)
	if stored, err := f.readTags(2, 0); err != nil || !bytes.Equal(stored, expected) {
		t.Fatalf("the tags are %x (error: %v), expected %x", stored, err, expected)
	}
	whileFull := f.CanAddOmittedTags()
	freeBlockCount++
	if results := [3]bool{whileFull, f.CanAddOmittedTags(), f.CanAddOmittedTags()}; results != [3]bool{false, true, false} {
		t.Fatalf("CanAddOmittedTags returned %v, expected true only for the first call with free space", results)
	}
}

// Bug 999. The old tag would confirm the old entry.
func TestWriteFailsIfOldTagStays(t *testing.T) {
	f, _ := createFile(t)
	requireNoError(t, f.Write(fillSectors("a"), 0))
	f.checksums.file = limitedWriter{f.checksums.file, f.getTagOffset(0)}
	requireError(t, f.Write(fillSectors("b"), 0), syscall.ENOSPC.Error())
}

// limitedWriter fails the writes from endOffset on.
type limitedWriter struct {
	device
	endOffset int64
}

func (w limitedWriter) WriteAt(data []byte, offset int64) (int, error) {
	if offset >= w.endOffset {
		return 0, syscall.ENOSPC
	}
	return w.device.WriteAt(data, offset)
}

// Bug 996.
func TestScrubReplacesUnreadableTags(t *testing.T) {
	f, _ := createFile(t)
	requireNoError(t, f.Write(fillSectors("a"), 0))
	f.checksums.file = &faultyDevice{device: f.checksums.file, unreadableSectors: map[int64]bool{f.getTagOffset(0) / SectorSize: true}}
	requireNoError(t, f.Verify(make([]byte, SectorSize), 0))
	if !f.hasMatchingTags(computeEntries(fillSectors("a")), 0) {
		t.Fatal("the tag of sector 0 is unreadable or wrong after a scrub")
	}
}

// Bug 763.
func TestUnreadableSectorsAreReportedAndRestored(t *testing.T) {
	f, _ := createFile(t)
	requireNoError(t, f.Write(fillSectors("aaaaaaaabc"), 0))
	injectFaults(f).unreadableSectors = map[int64]bool{9: true, 10: true}
	requireData(t, f, fillSectors("aaaaaaaa"))
	damage := requireDamage(t, f, 8, 8)
	requireError(t, damage, syscall.EIO.Error())
	requireError(t, f.Read(make([]byte, SectorSize), 9*SectorSize), damage.Error())
	for boundary, expected := range map[int64]bool{SectorSize: false, blockSize: false, blockSize + SectorSize: true} {
		if f.IsInsideUnreadableBlock(boundary) != expected {
			t.Errorf("IsInsideUnreadableBlock(%d) is not %t", boundary, expected)
		}
	}
	requireNoError(t, f.Restore(damage, fillSectors("bc\x00\x00\x00\x00\x00\x00")))
	requireData(t, f, fillSectors("aaaaaaaabc\x00"))
}

// Bug 800. A write fails while the disk cannot tell the old checksum, and the disk then works again.
func TestFailedWriteWithReadErrorKeepsOldChecksum(t *testing.T) {
	for _, hasUnreadableChecksums := range []bool{false, true} {
		f, directory := createFile(t)
		requireNoError(t, f.Write(fillSectors("a"), 0))
		disk := injectFaults(f)
		disk.beforeWrite = func() error { return syscall.EIO }
		requireError(t, f.Write(fillSectors("b"), 0), syscall.EIO.Error())
		if hasUnreadableChecksums {
			f.checksums.file = failingReader{f.checksums.file}
		} else {
			disk.unreadableSectors[0] = true
		}
		requireError(t, f.Write(fillSectors("c"), 0), syscall.EIO.Error())
		requireData(t, loadFile(t, directory), fillSectors("a"))
	}
}

// Bug 763. The disk works again just after the write has failed to read the checksums.
func TestOutageOfDiskDiscardsNoChecksum(t *testing.T) {
	f, directory := createFile(t)
	requireNoError(t, f.Write(fillSectors("ab"), 0))
	f.checksums.file = &faultyDevice{device: f.checksums.file, unreadableSectors: map[int64]bool{0: true}}
	f.checksums.writeCountFile = &faultyDevice{device: f.checksums.writeCountFile, beforeWrite: func() error { return syscall.EIO }}
	requireError(t, f.Write(fillSectors("c"), 0), syscall.EIO.Error())
	requireData(t, loadFile(t, directory), fillSectors("ab"))
}

type failingReader struct{ device }

func (failingReader) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestImportedImageGetsChecksums(t *testing.T) {
	directory := t.TempDir()
	image := bytes.Repeat(fillSectors("ab\x00"), 100)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "data"), image, 0o600))
	requireNoError(t, openFile(t, directory).Import())
	requireData(t, loadFile(t, directory), image)
	runScript(t, directory, "printf x | dd of=data conv=notrunc")
	requireError(t, requireDamage(t, loadFile(t, directory), 0, 1), ErrChecksum.Error())
}

// Bug 1027. d0ca6e42 has stored zeros with an entry of zeros, which is also that of an unwritten sector.
func TestScrubAddsTagsToWrittenZerosButNotToHole(t *testing.T) {
	f, _ := createFile(t)
	zeros := make([]byte, blockSize)
	requireNoError(t, f.Verify(zeros, 0))
	if f.hasMatchingTags(computeEntries(zeros), 0) {
		t.Fatal("a hole has tags after a scrub, expected none")
	}
	_, err := f.data.WriteAt(zeros, 0)
	requireNoError(t, errors.Join(err, f.Verify(zeros, 0)))
	_, err = f.data.WriteAt([]byte("x"), 0)
	requireNoError(t, errors.Join(err, f.Restore(requireDamage(t, f, 0, 1), zeros[:SectorSize])))
}
