package atomicfile_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

func TestWriteReplacesTheTargetOfALinkAndKeepsItsMode(t *testing.T) {
	directory := t.TempDir()
	path, link := filepath.Join(directory, "file"), filepath.Join(directory, "link")
	if err := errors.Join(atomicfile.Write(path, []byte("old"), 0o640), os.Symlink(path, link)); err != nil {
		t.Fatal(err)
	}
	earlierReader, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer earlierReader.Close()
	if err := atomicfile.Write(link, []byte("new"), 0o600); err != nil {
		t.Fatal(err)
	}
	if data, err := io.ReadAll(earlierReader); err != nil || string(data) != "old" {
		t.Errorf("an earlier reader read %q, %v; expected the old content", data, err)
	}
	if data, err := os.ReadFile(path); err != nil || string(data) != "new" {
		t.Errorf("the file contains %q, %v; expected the new content", data, err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o640 {
		t.Errorf("Stat = %v, %v; expected mode 0640", info, err)
	}
}

func TestFailedWriteLeavesNoTemporaryFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "subdirectory")
	if err := os.Mkdir(path, 0o700); err != nil {
		t.Fatal(err)
	}
	if atomicfile.Write(path, []byte("data"), 0o600) == nil {
		t.Error("Write replaced a directory")
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 {
		t.Errorf("the directory contains %v, %v; expected only the subdirectory", entries, err)
	}
}
