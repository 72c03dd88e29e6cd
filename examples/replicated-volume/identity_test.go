package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// openCopy loads the copy in directory as the command serve does, and calls run.
func (v *testVolume) openCopy(directory string, run func(*server) error) error {
	s := &server{name: "copy-0", peer: peerClient{address: v.addresses[1]}}
	shared := &options{configFile: v.cluster.ConfigFile(), volume: v.volume}
	return s.openAndRun(v.t.Context(), shared, directory, func(ctx context.Context) error {
		// The lock on the owner file lasts until this process exits, and would refuse the next call.
		requireNoError(v.t, os.Remove(filepath.Join(directory, "volease.owner")))
		if err := s.loadSize(ctx); err != nil {
			return err
		}
		return run(s)
	})
}

func writeValue(s *server) error { return s.writeData([]byte("one"), 0) }

func runScript(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = directory
	testenv.RunCommand(t, testTimeout, command)
}

func requireReplacedError(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, errReplaced) {
		t.Fatalf("the error is %v, expected errReplaced", err)
	}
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
			v := createTestVolume(t)
			for _, exitsBeforeCheck := range []bool{false, true} {
				parent := t.TempDir()
				directory := filepath.Join(parent, "a")
				testenv.RunCommand(t, testTimeout, v.buildCommand("create", directory, "--size-mib", "1"))
				runScript(t, parent, fault.setup+"\ncp -rL a new")
				requireNoError(t, v.openCopy(directory, func(s *server) error {
					requireNoError(t, writeValue(s))
					runScript(t, parent, fault.replace)
					if !exitsBeforeCheck {
						requireReplacedError(t, writeValue(s))
					}
					return nil
				}))
				requireReplacedError(t, v.openCopy(directory, writeValue))
				runScript(t, parent, fault.restore)
				requireNoError(t, v.openCopy(directory, writeValue))
			}
		})
	}
}

// A path through a descriptor behaves like one that is relative to the working directory.
func TestCopyWithRelativePathSurvivesRenamedAncestor(t *testing.T) {
	v := createTestVolume(t)
	parent, err := os.Open(t.TempDir())
	requireNoError(t, err)
	defer parent.Close()
	directory := fmt.Sprintf("/proc/self/fd/%d/a", parent.Fd())
	requireNoError(t, os.Rename(v.directories[0], directory))
	requireNoError(t, v.openCopy(directory, func(s *server) error {
		return errors.Join(os.Rename(parent.Name(), parent.Name()+".renamed"), s.checkIntegrity(), writeValue(s))
	}))
}
