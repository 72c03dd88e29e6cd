package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestGenerationSurvivesRestartWithSymbolicLinks(t *testing.T) {
	for _, layout := range []struct {
		name, setup, beforeStart, directory string
	}{
		{"parent of link", "mkdir -p releases/1; ln -s releases/1 current", "true", "current/../a"},
		{"linked directory", "mv a disk", "ln -sfn disk a", "a"},
		{"linked data file", "mv a/data image", "ln -sf ../image a/data", "a"},
	} {
		t.Run(layout.name, func(t *testing.T) {
			v := createTestVolume(t)
			parent := t.TempDir()
			requireNoError(t, os.Rename(v.directories[0], filepath.Join(parent, "a")))
			runScript(t, parent, layout.setup+"\n"+layout.beforeStart)
			directory := parent + "/" + layout.directory // filepath.Join would remove "..".
			expected := volease.Generation{}.Next(7)
			requireNoError(t, v.openCopy(directory, func(s *server) error {
				session, err := s.local.OpenSession(t.Context(), 7)
				return errors.Join(err, s.local.AdoptGeneration(t.Context(), session, expected))
			}))
			runScript(t, parent, layout.beforeStart)
			var mismatch error
			requireNoError(t, v.openCopy(directory, func(s *server) error {
				loaded, err := s.local.GetGeneration(t.Context())
				if loaded != expected {
					mismatch = fmt.Errorf("the restarted copy has generation %s, expected %s", loaded, expected)
				}
				return err
			}))
			requireNoError(t, mismatch)
		})
	}
}

func TestCopyRefusesDirectorySwappedDuringStart(t *testing.T) {
	v := createTestVolume(t)
	parent := t.TempDir()
	requireNoError(t, os.Rename(v.directories[0], filepath.Join(parent, "locked")))
	requireNoError(t, os.Rename(v.directories[1], filepath.Join(parent, "other")))
	// The FIFO orders the swap between the open of generation.json and that of data.
	runScript(t, parent, "ln -s locked a; mv locked/generation.json .; mkfifo locked/generation.json")
	swap := exec.Command("sh", "-ec", "exec >locked/generation.json; ln -sfn other a; cat generation.json")
	swap.Dir = parent
	testenv.StartProcess(t, swap)
	expected, err := os.ReadFile(filepath.Join(parent, "locked", "data.identity"))
	requireNoError(t, err)
	var mismatch error
	err = v.openCopy(filepath.Join(parent, "a"), func(s *server) error {
		if s.statusAtOpen.identity != string(expected) {
			mismatch = fmt.Errorf("the data file has identity %s, expected %s of the locked directory", s.statusAtOpen.identity, expected)
		}
		return nil
	})
	if err != nil {
		requireReplacedError(t, err)
	}
	requireNoError(t, mismatch)
}

func TestCopyWithLinkedStateFileDoesNotStart(t *testing.T) {
	v := createTestVolume(t)
	for _, name := range []string{"generation.json", "data.identity", "data.size", "data.failed"} {
		v.directories[0] = t.TempDir()
		requireNoError(t, os.Symlink(filepath.Join(v.directories[1], name), filepath.Join(v.directories[0], name)))
		requireFailure(t, v.startCopy(0), name+" is a symbolic link; move its target")
	}
}

func TestStateFilesStayInLockedDirectoryAfterItsReplacement(t *testing.T) {
	v := createTestVolume(t)
	parent := t.TempDir()
	directory := filepath.Join(parent, "a")
	requireNoError(t, os.Rename(v.directories[0], directory))
	requireNoError(t, v.openCopy(directory, func(s *server) error {
		runScript(t, parent, "mv a locked; mkdir a; rm locked/data.identity")
		return errors.Join(s.loadSize(t.Context()), s.storeFailure(os.ErrInvalid))
	}))
	runScript(t, parent, "rmdir a; test -s locked/data.identity; test -s locked/data.failed")
}

func TestCreateMakesOnlyTheDirectoryThatItLocks(t *testing.T) {
	v := createTestVolume(t)
	parent := t.TempDir()
	runScript(t, parent, "mkdir -p releases/1; ln -s releases/1 current")
	testenv.RunCommand(t, testTimeout, v.buildCommand("create", parent+"/current/../a", "--size-mib", "1"))
	runScript(t, parent, "test -s a/generation.json; test -s a/data; test ! -e releases/a")
}

func TestGenerationSurvivesDirectoryReplacementWithLinkedData(t *testing.T) {
	v := createTestVolume(t)
	parent := t.TempDir()
	directory := filepath.Join(parent, "a")
	requireNoError(t, os.Rename(v.directories[0], directory))
	runScript(t, parent, "mv a/data image; ln -s ../image a/data")
	expected := volease.Generation{}.Next(7)
	// Refusing the generation would also be safe.
	adoptionError := v.openCopy(directory, func(s *server) error {
		runScript(t, parent, "cp -a a duplicate; mv a locked; mv duplicate a")
		session, err := s.local.OpenSession(t.Context(), 7)
		return errors.Join(err, s.local.AdoptGeneration(t.Context(), session, expected))
	})
	var mismatch error
	requireNoError(t, v.openCopy(directory, func(s *server) error {
		loaded, err := s.local.GetGeneration(t.Context())
		if adoptionError == nil && loaded != expected {
			mismatch = fmt.Errorf("the restarted copy has generation %s, expected %s", loaded, expected)
		}
		return err
	}))
	requireNoError(t, mismatch)
}
