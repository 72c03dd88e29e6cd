package datafile

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	testTimeout = 30 * time.Second
	testSize    = 16 * SectorSize
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one with %q", err, expected)
	}
}

func runScript(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = directory
	testenv.RunCommand(t, testTimeout, command)
}

func openFile(t *testing.T, directory string) *File {
	t.Helper()
	f, err := Open(func(name string, flag int) (*os.File, error) {
		return os.OpenFile(filepath.Join(directory, name), flag, 0o600)
	}, func(error) {})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, f.Close()) })
	return f
}

func loadFile(t *testing.T, directory string) *File {
	t.Helper()
	f := openFile(t, directory)
	requireNoError(t, f.Load())
	return f
}

func createFile(t *testing.T) (f *File, directory string) {
	t.Helper()
	directory = t.TempDir()
	f = openFile(t, directory)
	requireNoError(t, f.Create(testSize))
	return f, directory
}

func requireData(t *testing.T, f *File, expected []byte) {
	t.Helper()
	data := make([]byte, len(expected))
	if err := f.Read(data, 0); err != nil || !bytes.Equal(data, expected) {
		t.Fatalf("Read returned %.8q and %v, expected %.8q", data, err, expected)
	}
}

func TestNoOperationRestoresTrailer(t *testing.T) {
	for name, operation := range map[string]func(*File) error{
		"write of the last byte":   func(f *File) error { return f.Write([]byte{1}, testSize-1) },
		"write of the last sector": func(f *File) error { return f.Write(fillSectors("a"), testSize-SectorSize) },
		"write of the trailer":     func(f *File) error { return f.Write([]byte{1}, testSize) },
		"SetSize":                  func(f *File) error { return f.SetSize(testSize) },
	} {
		f, _ := createFile(t)
		requireNoError(t, f.data.Truncate(512))
		if err := operation(f); err == nil || f.Read(make([]byte, 1), 0) == nil || f.Read(make([]byte, 1), 1024) == nil {
			t.Errorf("%s returned %v, expected an error from it and from each later read", name, err)
		}
	}
}

func TestTruncationDuringWriteOfLastSectorFailsIt(t *testing.T) {
	f, directory := createFile(t)
	disk := injectFaults(f)
	disk.beforeWrite = func() error { return disk.Truncate(SectorSize) }
	requireError(t, f.Write(fillSectors("a"), testSize-SectorSize), "is truncated")
	requireError(t, openFile(t, directory).Load(), "is truncated")
}

func TestCallWithoutDiskAccessDetectsReplacedDataFile(t *testing.T) {
	f, directory := createFile(t)
	requireNoError(t, f.Check())
	if _, err := getCachedFileStatus(f.data.Name()); err != nil && !errors.Is(err, syscall.EAGAIN) {
		t.Skipf("openat2 with RESOLVE_CACHED is not available: %v", err)
	}
	runScript(t, directory, "cp data duplicate; mv duplicate data")
	// A concurrent rename or mount on this host can fail a cached lookup with EAGAIN.
	testenv.WaitUntil(t, testTimeout, "Check returns ErrReplaced", func() bool {
		_, err := os.Stat(f.data.Name()) // This fills the dentry cache.
		return err == nil && errors.Is(f.Check(), ErrReplaced)
	})
}

func TestCopyWithoutTrailerDoesNotStart(t *testing.T) {
	f, directory := createFile(t)
	requireNoError(t, errors.Join(f.data.Truncate(0), f.data.Truncate(testSize+trailerSize)))
	requireError(t, openFile(t, directory).Load(), "is truncated or overwritten")
}

func TestOnlyOriginalDataFileIsServed(t *testing.T) {
	for _, fault := range []struct{ name, setup, replace, restore string }{
		{"file", "", "mv a/data old; mv new/data a", "mv old a/data"},
		{"directory", "", "mv a old; mv new a", "mv a new; mv old a"},
		{"file symlink", "mv a/data image; ln -s ../image a/data", "mv new/data a", "ln -sf ../image a/data"},
		{"directory symlink", "mv a disk; ln -s disk a", "ln -sfn new a", "ln -sfn disk a"},
		{"accepted duplicate", "", "mv new/data a", "rm a/data.identity"},
	} {
		t.Run(fault.name, func(t *testing.T) {
			for _, exitsBeforeCheck := range []bool{false, true} {
				parent := t.TempDir()
				directory := filepath.Join(parent, "a")
				requireNoError(t, os.Mkdir(directory, 0o700))
				requireNoError(t, openFile(t, directory).Create(testSize))
				runScript(t, parent, fault.setup+"\ncp -rL a new")
				f := loadFile(t, directory)
				requireNoError(t, f.Write([]byte("one"), 0))
				runScript(t, parent, fault.replace)
				if !exitsBeforeCheck {
					requireError(t, f.Write([]byte("one"), 0), ErrReplaced.Error())
				}
				requireError(t, openFile(t, directory).Load(), ErrReplaced.Error())
				runScript(t, parent, fault.restore)
				requireNoError(t, loadFile(t, directory).Write(fillSectors("a"), 0))
			}
		})
	}
}

// After a failed write, Linux keeps the new data in the page cache, marked as clean.
func TestFailedWriteLeavesNothingInThePageCache(t *testing.T) {
	f, _ := createFile(t)
	requireNoError(t, errors.Join(f.Write(make([]byte, 4096), 0), f.data.Sync()))
	mapping, err := unix.Mmap(int(f.data.Fd()), 0, 4096, unix.PROT_READ, unix.MAP_SHARED)
	requireNoError(t, err)
	defer func() { requireNoError(t, unix.Munmap(mapping)) }()
	var fileSystem unix.Statfs_t
	requireNoError(t, unix.Fstatfs(int(f.data.Fd()), &fileSystem))
	if fileSystem.Type == unix.TMPFS_MAGIC {
		testenv.SkipUnlessCI(t, "tmpfs has nothing but the page cache")
	}
	isCached := func() bool {
		var residency byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&residency)))
		return errno != 0 || residency&1 != 0
	}
	injectFaults(f).beforeWrite = func() error { return syscall.EIO }
	if !isCached() || f.Write([]byte{1}, 0) == nil || isCached() {
		t.Error("expected a cached page, then a failed write, and then no cached page")
	}
}

func TestRemovingCheckFailsTest(t *testing.T) {
	const directory = "examples/replicated-volume/internal/datafile"
	var mutants []mutation.Mutant
	for _, m := range []struct{ name, file, old, replacement, test string }{
		{"no check after a write", "sectors.go", "return cmp.Or(f.CheckOnDisk(), err)", "return cmp.Or(err)", "TruncationDuringWrite"},
		{"no cached path check", "integrity.go", "f.checkPaths(getCachedFileStatus)", "nil", "CallWithoutDiskAccess"},
		{"no trailer check at the start", "size.go", "err := f.checkTrailer()", "err := error(nil)", "CopyWithoutTrailer"},
		{"no stored identity", "size.go", "f.checkStoredIdentity()", "error(nil)", "OnlyOriginalDataFile"},
		{"no commit of a write", "sectors.go", "return f.commitWithTags(committed, offset)", "return nil", "DataFileOverwrittenInPlace"},
		{"no check of the tags", "sectors.go", "!f.hasMatchingTags(stored, damage.Offset)", "false", "OutdatedChecksum"},
		{"no previous checksum", "checksums.go", " && checksum != e.previous", "", "InterruptedWrites"},
	} {
		mutants = append(mutants, mutation.Mutant{
			Name: m.name, Edits: []mutation.Edit{{File: directory + "/" + m.file, Old: m.old, New: m.replacement}}, Package: directory, Tests: "^Test" + m.test,
		})
	}
	mutation.Run(t, mutants)
}
