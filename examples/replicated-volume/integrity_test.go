package main

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testenv"
)

// createTestServer returns a server that has only a data file.
func createTestServer(t *testing.T, size int64) *server {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "data"))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, file.Close()) })
	s := &server{data: file, cancel: func(error) {}}
	s.statusAtOpen, err = getFileStatus(file.Fd())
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
		if err := operation(s); s.readData(make([]byte, 1), 0) == nil || s.readData(make([]byte, 1), 1024) == nil {
			t.Errorf("%s returned %v and a later read succeeded, expected a read error", name, err)
		}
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

func TestDataFileWithoutTrailerIsExtended(t *testing.T) {
	const size = 1 << 20
	v := createTestVolume(t)
	for index := range v.directories {
		path := v.getDataPath(index)
		requireNoError(t, errors.Join(os.WriteFile(path, []byte("one"), 0o600), os.Truncate(path, size)))
		requireNoError(t, os.WriteFile(path+".size", fmt.Appendf(nil, "%020d", size), 0o600))
		v.startCopy(index)
	}
	c := v.startConnector()
	v.requireValue(c, "one")
	v.waitForEqualCopies()
	if fileSize := len(v.readFile(0, "data")); c.size.Load() != size || fileSize != size+trailerSize {
		t.Errorf("the volume has %d bytes and its file %d, expected %d and %d", c.size.Load(), fileSize, size, size+trailerSize)
	}
}
