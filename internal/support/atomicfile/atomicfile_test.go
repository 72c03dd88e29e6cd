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

// The first writer pauses after each of its checks in turn, while the second stores a later version.
func TestPausedSharedWriterNeitherBlocksNorRevertsAnother(t *testing.T) {
	for pauseAtCheck := 1; pauseAtCheck <= 2; pauseAtCheck++ {
		path := filepath.Join(t.TempDir(), "shared")
		writeVersion := func(version string, afterCheck func()) {
			err := atomicfile.WriteSharedIf(path, []byte(version), 0o644, func() (bool, error) {
				stored, _ := os.ReadFile(path)
				afterCheck()
				return string(stored) < version, nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		checkCount := 0
		writeVersion("1", func() {
			if checkCount++; checkCount == pauseAtCheck {
				writeVersion("2", func() {})
			}
		})
		stored, _ := os.ReadFile(path)
		if entries, _ := os.ReadDir(filepath.Dir(path)); string(stored) != "2" || len(entries) != 1 {
			t.Errorf("pause at check %d: the file has version %q and the directory has %v, expected only version 2", pauseAtCheck, stored, entries)
		}
	}
}

// Bug 1152: the race detector reports a sync that holds no reference to the descriptor.
func TestSyncDataMayOverlapClose(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	closeErrors := make(chan error)
	go func() { closeErrors <- file.Close() }()
	_ = atomicfile.SyncData(file)
	if err := <-closeErrors; err != nil {
		t.Fatal(err)
	}
	if err := atomicfile.SyncData(file); err == nil {
		t.Error("SyncData() of a closed file = nil, expected an error")
	}
}
