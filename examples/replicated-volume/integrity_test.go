package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/replica"
)

// createTestServer returns a server that has only a data file.
func createTestServer(t *testing.T, size int64) *server {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "data"))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, file.Close()) })
	s := &server{data: file, cancel: func(error) {}}
	s.openFile = func(name string, flag int) (*os.File, error) { return os.OpenFile(s.formatPath(name), flag, 0o600) }
	s.statusAtOpen, err = getFileStatus(int(file.Fd()), "")
	requireNoError(t, errors.Join(err, s.setSize(size)))
	return s
}

func (v *testVolume) getDataPath(index int) string {
	return filepath.Join(v.directories[index], "data")
}

func requireFailure(t *testing.T, process *testenv.Process, expected string) {
	t.Helper()
	if code := process.WaitForExit(testTimeout); code == 0 || !strings.Contains(process.GetOutput(), expected) {
		t.Fatalf("the copy exited with code %d, expected an error with %q", code, expected)
	}
}

func TestNoOperationRestoresTrailer(t *testing.T) {
	const size = 8192
	for name, operation := range map[string]func(*server) error{
		"write of the last byte": func(s *server) error { return s.writeData([]byte{1}, size-1) },
		"write of the trailer":   func(s *server) error { return s.writeData([]byte{1}, size) },
		"setSize":                func(s *server) error { return s.setSize(size) },
	} {
		s := createTestServer(t, size)
		requireNoError(t, s.data.Truncate(512))
		if err := operation(s); err == nil || s.readData(make([]byte, 1), 0) == nil || s.readData(make([]byte, 1), 1024) == nil {
			t.Errorf("%s returned %v, expected an error from it and from each later read", name, err)
		}
	}
}

func TestCallWithoutDiskAccessDetectsReplacedDataFile(t *testing.T) {
	s := createTestServer(t, sectorSize)
	requireNoError(t, s.checkIntegrity())
	if _, err := getCachedFileStatus(s.data.Name()); err != nil && !errors.Is(err, syscall.EAGAIN) {
		t.Skipf("openat2 with RESOLVE_CACHED is not available: %v", err)
	}
	runScript(t, filepath.Dir(s.data.Name()), "cp data duplicate; mv duplicate data")
	// A concurrent rename or mount on this host can fail a cached lookup with EAGAIN.
	testenv.WaitUntil(t, testTimeout, "checkIntegrity returns errReplaced", func() bool {
		_, err := os.Stat(s.data.Name()) // This fills the dentry cache.
		return err == nil && errors.Is(s.checkIntegrity(), errReplaced)
	})
}

func TestCopyWithoutTrailerDoesNotStart(t *testing.T) {
	v := createTestVolume(t)
	requireNoError(t, errors.Join(os.Truncate(v.getDataPath(0), 0), os.Truncate(v.getDataPath(0), 1<<20+trailerSize)))
	if err := v.openCopy(v.directories[0], func(*server) error { return nil }); err == nil || !strings.Contains(err.Error(), "is truncated or overwritten") {
		t.Errorf("the start returned %v, expected an error about the trailer", err)
	}
}

func TestRefusedCommandDoesNotValidateLostDataFile(t *testing.T) {
	for name, script := range map[string]string{"deleted": "rm data", "truncated": ": >data", "dangling link": "rm data; ln -s missing data"} {
		t.Run(name, func(t *testing.T) {
			v := createTestVolume(t)
			directory := v.directories[0]
			runScript(t, directory, script+"; cat data.size data.identity generation.json >expected")
			for _, arguments := range [][]string{{"create", directory, "--size-mib", "1"}, {"promote", directory, "--other-copy-is-lost"}} {
				requireFailure(t, testenv.StartProcess(t, v.buildCommand(arguments...)), "generation")
				runScript(t, directory, "test ! -s data; cat data.size data.identity generation.json | cmp - expected")
				requireFailure(t, v.startCopy(0), "is empty, but the copy has a generation")
			}
		})
	}
}

func TestTruncationDuringWriteOfLastSectorLosesNoData(t *testing.T) {
	const size = 1 << 20
	v := createTestVolume(t)
	disk, _ := v.startCopiesWithFaultyPrimary()
	c := v.startConnector()
	expected := bytes.Repeat([]byte("D"), sectorSize)
	for _, offset := range []int64{size / 2, size - sectorSize} {
		disk.truncatesBeforeWrite.Store(offset == size-sectorSize)
		requireNoError(t, c.repeatInOrder(t.Context(), func(primary *route) error { return c.sendWrite(t.Context(), primary, offset, expected) }))
	}
	result, err := c.callPrimary(c.route.Load(), "read", message{Offset: size / 2, Size: sectorSize})
	if err != nil || !bytes.Equal(result.Data, expected) {
		t.Fatalf("the read returned %.4q and %v, expected %.4q", result.Data, err, expected)
	}
}

func TestCopyWithDamagedDataFileYieldsAndDoesNotRestart(t *testing.T) {
	for _, fault := range []struct {
		name, expected string
		inject         func(path string) error
	}{
		{"truncated", "is truncated", func(path string) error { return os.Truncate(path, 4096) }},
		{"truncated and extended", "is truncated", func(path string) error {
			return errors.Join(os.Truncate(path, 0), os.Truncate(path, 1<<20+trailerSize))
		}},
		{"unlinked", "replaced or unlinked", os.Remove},
		{"replaced", "replaced or unlinked", func(path string) error {
			return errors.Join(os.Rename(path, path+".old"), os.WriteFile(path, make([]byte, 1<<20+trailerSize), 0o600))
		}},
	} {
		t.Run(fault.name, func(t *testing.T) {
			v := createTestVolume(t)
			copies := []*testenv.Process{v.startCopy(0), v.startCopy(1)}
			c := v.startConnector()
			v.delayedMethod.Store("mirror-write") // This forces an advance, so one copy can win alone.
			v.sendRequest(c, http.MethodPut, "one")
			v.waitForEqualCopies()
			primary := c.route.Load()
			primaryIndex := slices.Index(v.addresses[:], primary.ServiceAddress)
			copies[1-primaryIndex].Kill()
			requireNoError(t, fault.inject(v.getDataPath(primaryIndex)))
			if c.sendWrite(t.Context(), primary, 0, []byte("two")) == nil {
				t.Fatal("the damaged copy acknowledged a write as the sole copy")
			}
			requireFailure(t, copies[primaryIndex], fault.expected)
			requireFailure(t, v.startCopy(primaryIndex), fault.expected)
			v.startCopy(1 - primaryIndex)
			v.requireValue(c, "one")
		})
	}
}

func TestPromotedImageGetsTrailer(t *testing.T) {
	const size = 1 << 20
	v := createTestVolume(t)
	v.directories[0] = t.TempDir()
	requireNoError(t, errors.Join(os.WriteFile(v.getDataPath(0), []byte("one"), 0o600), os.Truncate(v.getDataPath(0), size)))
	testenv.RunCommand(t, testTimeout, v.buildCommand("promote", v.directories[0], "--other-copy-is-lost"))
	v.startCopy(0)
	v.startCopy(1)
	c := v.startConnector()
	v.requireValue(c, "one")
	v.waitForEqualCopies()
	if fileSize := len(v.readFile(0, "data")); c.size.Load() != size || fileSize != size+trailerSize {
		t.Errorf("the volume has %d bytes and its file %d, expected %d and %d", c.size.Load(), fileSize, size, size+trailerSize)
	}
}

// The context of Run is not that of the server, so only checkIntegrity can mark the lease.
func TestFailedIntegrityCheckLeavesVolumeReportedAsVacant(t *testing.T) {
	binary := testenv.BuildBinary(t, "cmd/volease")
	v := createTestVolume(t)
	testenv.RunCommand(t, testTimeout, v.buildCommand("promote", v.directories[0], "--other-copy-is-lost"))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err := v.openCopy(v.directories[0], func(s *server) error {
		return s.local.Run(ctx, func(_ context.Context, term *replica.Term) error {
			s.term.Store(term)
			cancel() // Run must not compete again.
			if err := s.data.Truncate(sectorSize); err != nil || s.checkIntegrity() == nil || term.Lease().IsValid() {
				t.Errorf("Truncate returned %v, expected nil, then a failed check and an invalid lease", err)
			}
			return nil
		})
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("Run returned %v, expected context.Canceled", err)
	}
	testenv.WaitUntil(t, testTimeout, "a majority counts the lease as failed", func() bool {
		output, err := exec.CommandContext(t.Context(), binary, "status", "--json", "--config", v.cluster.ReadOnlyConfigFile()).Output()
		return err == nil && strings.Count(string(output), `"failed_lease_count":1,`) >= 2
	})
}

func TestDataFileOverwrittenInPlaceIsNotServed(t *testing.T) {
	v := createTestVolume(t)
	backup := v.readFile(0, "data")
	requireNoError(t, v.openCopy(v.directories[0], func(s *server) error {
		return errors.Join(writeValue(s), os.WriteFile(v.getDataPath(0), backup, 0o600))
	}))
	var failure error
	value := make([]byte, 3)
	if v.openCopy(v.directories[0], func(s *server) error { return s.readData(value, 0) }) == nil && string(value) != "one" {
		failure = fmt.Errorf("the read returned %q, expected %q or an error", value, "one")
	}
	testenv.ExpectFailure(t, 277, failure)
}

func TestRemovingCheckFailsTest(t *testing.T) {
	const directory = "examples/replicated-volume"
	var mutants []mutation.Mutant
	for _, m := range []struct{ name, file, old, replacement, test string }{
		{"no check after a write", "server.go", "err = cmp.Or(s.checkIntegrityOnDisk(), err)", "", "NoOperationRestoresTrailer"},
		{"no MarkFailed", "integrity.go", "term.Lease().MarkFailed()", "", "FailedIntegrityCheck"},
		{"no cached path check", "integrity.go", "s.checkPathStatus(getCachedFileStatus(s.data.Name()))", "nil", "CallWithoutDiskAccess"},
		{"no trailer check at the start", "size.go", "return s.checkTrailer()", "return nil", "CopyWithoutTrailer"},
		{"no stored identity", "size.go", "s.checkStoredIdentity()", "error(nil)", "OnlyOriginalDataFile"},
	} {
		mutants = append(mutants, mutation.Mutant{
			Name: m.name, Edits: []mutation.Edit{{File: directory + "/" + m.file, Old: m.old, New: m.replacement}}, Package: directory, Tests: "^Test" + m.test,
		})
	}
	mutation.Run(t, mutants)
}
