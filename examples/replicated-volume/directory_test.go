package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestCopyWithLinkedStateFileDoesNotStart(t *testing.T) {
	v := createTestVolume(t)
	for _, name := range []string{"generation.json", "data.identity", "data.size", "data.failed", "data.checksums", "write-count"} {
		v.directories[0] = t.TempDir()
		requireNoError(t, os.Symlink(filepath.Join(v.directories[1], name), filepath.Join(v.directories[0], name)))
		requireFailure(t, v.startCopy(0), name+" is a symbolic link; move its target")
	}
}

func TestCreateMakesOnlyTheDirectoryThatItLocks(t *testing.T) {
	v := createTestVolume(t)
	parent := t.TempDir()
	runScript(t, parent, "mkdir -p releases/1; ln -s releases/1 current")
	testenv.RunCommand(t, testTimeout, v.buildCommand("create", parent+"/current/../a", "--size-mib", "1"))
	runScript(t, parent, "test -s a/generation.json; test -s a/data; test ! -e releases/a")
}

func TestRefusedCommandDoesNotValidateLostDataFile(t *testing.T) {
	for name, script := range map[string]string{"deleted": "rm data", "truncated": ": >data", "dangling link": "rm data; ln -s missing data"} {
		t.Run(name, func(t *testing.T) {
			v := createTestVolume(t)
			directory := v.directories[0]
			runScript(t, directory, script)
			for _, arguments := range [][]string{{"create", directory, "--size-mib", "1"}, {"promote", directory, "--other-copy-is-lost"}} {
				runScript(t, directory, "cat data.size data.identity generation.json >expected")
				requireFailure(t, testenv.StartProcess(t, v.buildCommand(arguments...)), "generation")
				runScript(t, directory, "test ! -s data; cat data.size data.identity generation.json | cmp - expected")
				requireFailure(t, v.startCopy(0), "is empty, but the copy has a generation")
			}
		})
	}
}

// moveSoleCopy makes copy 0 the sole copy, moves it to the directory a in a new parent, and runs script there.
func (v *testVolume) moveSoleCopy(script string) (parent string) {
	testenv.RunCommand(v.t, testTimeout, v.buildCommand("promote", v.directories[0], "--other-copy-is-lost"))
	parent = v.t.TempDir()
	requireNoError(v.t, os.Rename(v.directories[0], filepath.Join(parent, "a")))
	v.directories[0] = filepath.Join(parent, "a")
	runScript(v.t, parent, script)
	return parent
}

// The cell refuses the restarted copy unless it has the generation of the write.
func TestGenerationSurvivesRestartWithSymbolicLinks(t *testing.T) {
	t.Parallel()
	for _, layout := range []struct{ name, setup, beforeStart, directory string }{
		{"parent of link", "mkdir -p releases/1; ln -s releases/1 current", "true", "current/../a"},
		{"linked directory", "mv a disk", "ln -sfn disk a", "a"},
		{"linked data file", "mv a/data image", "ln -sf ../image a/data", "a"},
	} {
		t.Run(layout.name, func(t *testing.T) {
			v := createTestVolume(t)
			parent := v.moveSoleCopy(layout.setup + "\n" + layout.beforeStart)
			v.directories[0] = parent + "/" + layout.directory // filepath.Join would remove "..".
			process, c := v.startCopy(0), v.startConnector()
			c.writeValue("one", 0)
			process.Kill()
			runScript(t, parent, layout.beforeStart)
			v.startCopy(0)
			c.requireValue("one", 0)
		})
	}
}

func TestCopyRefusesDirectorySwappedDuringStart(t *testing.T) {
	v := createTestVolume(t)
	parent := t.TempDir()
	requireNoError(t, os.Rename(v.directories[0], filepath.Join(parent, "locked")))
	requireNoError(t, os.Rename(v.directories[1], filepath.Join(parent, "other")))
	// The FIFO orders the swap between the open of generation.json and that of data.
	runScript(t, parent, "ln -s locked a; mv locked/generation.json .; mkfifo locked/generation.json; cp -a other expected")
	swap := exec.Command("sh", "-ec", "exec >locked/generation.json; ln -sfn other a; cat generation.json")
	swap.Dir = parent
	testenv.StartProcess(t, swap)
	v.directories[0] = filepath.Join(parent, "a")
	requireFailure(t, v.startCopy(0), "is no longer the directory that was opened")
	runScript(t, parent, "diff -r other expected")
}

func TestGenerationSurvivesDirectoryReplacementWithLinkedData(t *testing.T) {
	v := createTestVolume(t)
	parent := v.moveSoleCopy("mv a/data image; ln -s ../image a/data")
	process, c := v.startCopy(0), v.startConnector()
	sendWrite := c.openSession()
	requireNoError(t, sendWrite("old", 0))
	runScript(t, parent, "cp -a a duplicate; mv a locked; mv duplicate a")
	if sendWrite("new", 512) == nil {
		t.Error("a write was acknowledged, although the next process will not find its checksum")
	}
	requireFailure(t, process, "replaced or unlinked")
	v.startCopy(0)
	c.requireValue("old", 0)
}

func TestCopyWithRelativePathSurvivesRenamedAncestor(t *testing.T) {
	v := createTestVolume(t)
	parent, err := os.Open(v.moveSoleCopy("true"))
	requireNoError(t, err)
	defer parent.Close()
	v.directories[0] = fmt.Sprintf("/proc/%d/fd/%d/a", os.Getpid(), parent.Fd()) // It behaves like a relative path.
	v.startCopy(0)
	c := v.startConnector()
	requireNoError(t, os.Rename(parent.Name(), parent.Name()+".renamed"))
	c.writeValue("one", 0)
}

func TestCopyWithoutDataFileDoesNotCompete(t *testing.T) {
	v := createTestVolume(t)
	runScript(t, v.directories[0], "rm data")
	requireFailure(t, v.startCopy(0), "is empty, but the copy has a generation")
}

func TestPromotedImageGetsTrailer(t *testing.T) {
	v := createTestVolume(t)
	v.directories[0] = t.TempDir()
	runScript(t, v.directories[0], "printf one >data; truncate -s 1M data")
	testenv.RunCommand(t, testTimeout, v.buildCommand("promote", v.directories[0], "--other-copy-is-lost"))
	c, _, _, _ := v.startCopies()
	c.requireValue("one", 0)
	size, err := c.Attach(newContext(t))
	if fileSize := len(v.readDataFile(0)); err != nil || size != volumeSize || fileSize != volumeSize+1 {
		t.Errorf("Attach returned %d bytes and %v, and the file has %d bytes; expected %d and one more", size, err, fileSize, volumeSize)
	}
}
