package statefile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newPath(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	if err := CheckDurable(directory); errors.Is(err, ErrEphemeral) {
		t.Skip(err)
	}
	return filepath.Join(directory, "state")
}

func writePayloads(t *testing.T, path string, payloads ...string) {
	t.Helper()
	file, _, _, err := Open(path)
	requireNoError(t, err)
	defer file.Close()
	for _, payload := range payloads {
		requireNoError(t, file.Write([]byte(payload)))
	}
}

func requireContent(t *testing.T, path, expectedPayload string, expectedOrigin Origin) {
	t.Helper()
	file, payload, origin, err := Open(path)
	requireNoError(t, err)
	defer file.Close()
	if string(payload) != expectedPayload || origin != expectedOrigin {
		t.Fatalf("Open returned %q, %s; expected %q, %s", payload, origin, expectedPayload, expectedOrigin)
	}
}

func TestLastWriteIsOriginal(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	requireContent(t, path, "", Missing)
	writePayloads(t, path, "first", "second")
	requireContent(t, path, "second", Original)
	if entries, _ := os.ReadDir(filepath.Dir(path)); len(entries) != 1 {
		t.Fatalf("the directory has %v, expected one file", entries)
	}
}

// The file system may give a later write the inode number of the backup's source.
func TestRestoredContentIsCopied(t *testing.T) {
	for writeCount := 1; writeCount <= 4; writeCount++ {
		path := newPath(t)
		writePayloads(t, path, "first")
		backup, err := os.ReadFile(path)
		requireNoError(t, err)
		writePayloads(t, path, make([]string, writeCount)...)
		requireNoError(t, os.WriteFile(path, backup, 0o600))
		requireContent(t, path, "first", Copied)
		requireNoError(t, errors.Join(os.Remove(path), os.WriteFile(path, backup, 0o400)))
		requireContent(t, path, "first", Copied)
	}
}

func TestWriteInvalidatesHardLink(t *testing.T) {
	path, backup := newPath(t), newPath(t)
	writePayloads(t, path, "first")
	requireNoError(t, os.Link(path, backup))
	writePayloads(t, path, "second")
	requireContent(t, backup, "", Damaged)
}

func TestOpenInvalidatesHardLinkAfterCrash(t *testing.T) {
	path, backup := newPath(t), newPath(t)
	writePayloads(t, path, "first")
	requireNoError(t, errors.Join(os.Link(path, backup), os.Link(path, path+previousSuffix)))
	requireContent(t, path, "first", Original) // The crash has preceded the rename.
	next, err := (&File{path: path}).replace([]byte("second"))
	requireNoError(t, errors.Join(err, next.Close()))
	requireContent(t, path, "second", Original)
	requireContent(t, backup, "", Damaged)
}

func TestWriteInvalidatesFileThatWasMovedWhileOpen(t *testing.T) {
	path, moved := newPath(t), newPath(t)
	file, _, _, err := Open(path)
	requireNoError(t, err)
	requireNoError(t, errors.Join(file.Write([]byte("first")), os.Rename(path, moved), file.Write([]byte("second")), file.Close()))
	requireContent(t, moved, "", Damaged)
	requireContent(t, path, "second", Original)
}

func TestEveryChangedOrMissingByteIsDamage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	writePayloads(t, path, "payload")
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	for index := range data {
		requireNoError(t, os.WriteFile(path, data[:index], 0o600))
		requireContent(t, path, "", Damaged)
		data[index] ^= 1
		requireNoError(t, os.WriteFile(path, data, 0o600))
		requireContent(t, path, "", Damaged)
		data[index] ^= 1
	}
}

func TestReadErrorIsNoOrigin(t *testing.T) {
	if _, _, origin, err := Open(t.TempDir()); err == nil {
		t.Fatalf("Open of a directory returned %q without an error", origin)
	}
}

func TestFileSystemWithoutIdentityIsEphemeral(t *testing.T) {
	if err := CheckDurable("/proc"); !errors.Is(err, ErrEphemeral) {
		t.Fatalf("CheckDurable returned %v, expected ErrEphemeral", err)
	}
}
