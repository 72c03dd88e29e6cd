package datafile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// sweepSize needs three blocks of checksums.
const sweepSize = 2 * blockSize / entrySize * SectorSize

// requireRepair reads each sector, and overwrites each damaged range with expected, as the store does with another copy's data.
func requireRepair(t *testing.T, f *File, expected []byte, description string) {
	t.Helper()
	actual := make([]byte, len(expected))
	for offset := int64(0); offset < sweepSize; offset += SectorSize {
		err := f.Read(actual[offset:][:SectorSize], offset)
		if damage, isDamage := errors.AsType[*DamageError](err); isDamage {
			err = errors.Join(f.Write(expected[damage.Offset:][:damage.Size], damage.Offset), f.Read(actual[offset:][:SectorSize], offset))
		}
		if err != nil {
			t.Fatalf("with %s, the sector at offset %d is not repaired: %v", description, offset, err)
		}
	}
	if !bytes.Equal(actual, expected) {
		t.Fatalf("with %s, the data is wrong", description)
	}
}

// createFilledFile puts the trailer's value into every sector.
func createFilledFile(t *testing.T) (directory string, content []byte) {
	t.Helper()
	directory = testenv.CreateMemoryDirectory(t)
	for index := range sweepSize / SectorSize {
		content = fmt.Appendf(append(content, trailerValue), "%511d", index)
	}
	f := openFile(t, directory)
	requireNoError(t, errors.Join(f.Create(sweepSize), f.Write(content, 0)))
	return directory, content
}

// Bug 700.
func TestDamagedSectorOfAnyFileIsRepairedOrRefused(t *testing.T) {
	t.Parallel()
	directory, expected := createFilledFile(t)
	originals := map[string][]byte{}
	for _, name := range []string{dataFileName, checksumFileName, writeCountFileName, identityFileName, sizeFileName} {
		data, err := os.ReadFile(filepath.Join(directory, name))
		requireNoError(t, err)
		originals[name] = data
	}
	check := func(damagedName, description string, damaged []byte) {
		for name, data := range originals {
			if name == damagedName {
				data = damaged
			}
			requireNoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
		}
		requireNoError(t, os.RemoveAll(filepath.Join(directory, failureFileName)))
		description += " of " + damagedName
		t.Run(description, func(t *testing.T) {
			f := openFile(t, directory)
			switch err := f.Load(); {
			case err == nil && f.Size() == sweepSize:
				requireRepair(t, f, expected, description)
			case err == nil || !strings.Contains(err.Error(), RecoveryHint):
				t.Fatalf("the size is %d and the error %v, expected size %d or a refusal with a remedy", f.Size(), err, sweepSize)
			}
		})
	}
	for name, original := range originals {
		step := SectorSize
		if len(original) < SectorSize {
			step = 1
		} else if name == dataFileName {
			step = sweepSize / 8
		}
		for offset := 0; offset < len(original); offset += step {
			zeroed, flipped := slices.Clone(original), slices.Clone(original)
			clear(zeroed[offset:min(offset+SectorSize, len(zeroed))])
			flipped[min(offset+offset/SectorSize, len(flipped)-1)] ^= 1
			check(name, fmt.Sprint("zeros at offset ", offset), zeroed)
			check(name, fmt.Sprint("a flipped bit after offset ", offset), flipped)
			check(name, fmt.Sprint("a truncation at offset ", offset), original[:offset])
		}
	}
	check(sizeFileName, "another valid size", bytes.Replace(originals[sizeFileName], fmt.Append(nil, sweepSize+1), fmt.Append(nil, sweepSize/2+1), 1))
}

// Bug 763.
func TestUnreadableSectorOfAnyFileIsRepaired(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int64{dataFileName: 2 * blockSize, checksumFileName: getEntryOffset(sweepSize), writeCountFileName: 1} {
		for offset := int64(0); offset < size; offset += SectorSize {
			directory, expected := createFilledFile(t)
			f := openFile(t, directory)
			file := map[string]*device{dataFileName: &f.data, checksumFileName: &f.checksums.file, writeCountFileName: &f.checksums.writeCountFile}[name]
			disk := &faultyDevice{device: *file, unreadableSectors: map[int64]bool{offset / SectorSize: true}}
			*file = disk
			description := fmt.Sprintf("an unreadable sector at offset %d of %s", offset, name)
			requireNoError(t, errors.Join(f.Load(), f.Write(expected[sweepSize/2:][:SectorSize], sweepSize/2)))
			requireRepair(t, f, expected, description)
			if len(disk.unreadableSectors) > 0 || f.HasDiscardedChecksums() != (name == checksumFileName) {
				t.Fatalf("%s remains, or HasDiscardedChecksums is wrong", description)
			}
			requireData(t, loadFile(t, directory), expected)
		}
	}
}

func TestSizeFileOfEarlierReleaseMigrates(t *testing.T) {
	_, directory := createFile(t)
	path := filepath.Join(directory, sizeFileName)
	requireNoError(t, os.WriteFile(path, fmt.Appendf(nil, "%020d", testSize+1), 0o600))
	requireData(t, loadFile(t, directory), make([]byte, testSize))
	if content, err := os.ReadFile(path); string(content) != formatFileSize(testSize+1) {
		t.Errorf("the file has %q and the error %v, expected the size twice", content, err)
	}
}

// countCachedPages counts those in the first size bytes of file.
func countCachedPages(t *testing.T, file device, size int) (count int) {
	t.Helper()
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	requireNoError(t, err)
	defer func() { requireNoError(t, unix.Munmap(mapping)) }()
	residency := make([]byte, (size+os.Getpagesize()-1)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(size), uintptr(unsafe.Pointer(&residency[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, flags := range residency {
		count += int(flags & 1)
	}
	return count
}

// createCachedFile skips the test on a file system whose pages cannot be evicted.
func createCachedFile(t *testing.T, size int64) (f *File, directory string) {
	t.Helper()
	directory = t.TempDir()
	f = openFile(t, directory)
	var fileSystem unix.Statfs_t
	requireNoError(t, unix.Fstatfs(int(f.data.Fd()), &fileSystem))
	if fileSystem.Type == unix.TMPFS_MAGIC {
		testenv.SkipUnlessCI(t, "tmpfs has nothing but the page cache")
	}
	requireNoError(t, f.Create(size))
	return f, directory
}

// Bug 851.
func TestDropCacheLeavesNoDataOrChecksumCached(t *testing.T) {
	const size = cacheDropSize + sweepSize
	f, _ := createCachedFile(t, size)
	requireNoError(t, errors.Join(f.Write(fillSectors("a"), 0), f.Write(fillSectors("b"), size-SectorSize), f.DropCache()))
	if count := countCachedPages(t, f.data, size) + countCachedPages(t, f.checksums.file, int(getEntryOffset(size))); count > 0 {
		t.Errorf("%d pages are cached, expected none", count)
	}
}

// Bug 853. Linux evicts only the pages that are on the disk.
func TestOldChecksumIsDurablyDiscardedBeforeAnswer(t *testing.T) {
	f, directory := createCachedFile(t, testSize)
	requireSynced := func(operation string) {
		requireNoError(t, dropPageCache(f.checksums.file))
		if countCachedPages(t, f.checksums.file, headerSize) > 0 {
			t.Errorf("the checksums are not synced after %s", operation)
		}
	}
	requireNoError(t, f.Write(fillSectors("a"), 0))
	requireSynced("a write")
	injectFaults(f).beforeWrite = func() error { return unix.EIO }
	requireError(t, f.Write(fillSectors("b"), 0), unix.EIO.Error())
	f = loadFile(t, directory)
	requireData(t, f, fillSectors("a"))
	requireSynced("the read of an interrupted write")
}

// Bug 857.
func TestZeroedSectorWithZeroedChecksumIsDamaged(t *testing.T) {
	const offset = sweepSize / 2
	for _, losesBitmap := range []bool{false, true} {
		directory, content := createFilledFile(t)
		f := loadFile(t, directory)
		if losesBitmap { // As after a power loss, or in a directory of an earlier release.
			requireNoError(t, errors.Join(f.checksums.writeCountFile.Truncate(headerSize), f.Verify(make([]byte, sweepSize), 0)))
		}
		_, dataError := f.data.WriteAt(make([]byte, SectorSize), offset)
		_, checksumError := f.checksums.file.WriteAt(make([]byte, entrySize), getEntryOffset(offset))
		requireNoError(t, errors.Join(dataError, checksumError))
		requireError(t, f.Read(make([]byte, SectorSize), offset), ErrChecksum.Error())
		requireRepair(t, f, content, "two zeroed sectors")
		requireNoError(t, f.Write(make([]byte, SectorSize), 0))
		requireData(t, loadFile(t, directory), make([]byte, SectorSize))
	}
}

func TestResizedVolumeHasNoWrittenSector(t *testing.T) {
	f, _ := createFile(t)
	requireNoError(t, errors.Join(f.Write(fillSectors("a"), 0), f.Write(make([]byte, SectorSize), 0), f.SetSize(2*testSize)))
	requireData(t, f, make([]byte, testSize))
}

// Bug 905.
func TestCopiedDirectoryIsRecognizedBeforeItsIdentityIsDeleted(t *testing.T) {
	t.Parallel()
	source, _ := createFilledFile(t)
	target := t.TempDir()
	requireNoError(t, os.CopyFS(target, os.DirFS(source)))
	if IsCopied(source) || !IsCopied(target) {
		t.Errorf("IsCopied = %v for the source and %v for the target, expected false and true", IsCopied(source), IsCopied(target))
	}
	requireNoError(t, os.Remove(filepath.Join(target, identityFileName)))
	if !IsCopied(target) {
		t.Error("IsCopied = false without a stored identity, expected true")
	}
}
