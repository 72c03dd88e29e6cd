package replica

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one that contains %q", err, expected)
	}
}

func TestLockedDirectoryAndDirectoryOfAnotherVolumeAreRefused(t *testing.T) {
	a, _ := createPair(t, modePair)
	requireError(t, a.tryOpenCopy(), syscall.EWOULDBLOCK)
	a.stopProcess()
	original := a.id
	a.id = a.cluster.GenerateVolumeID("other")
	requireErrorText(t, a.tryOpenCopy(), original.String())
}

func TestDirectoryNeedsItsStateFile(t *testing.T) {
	a, _ := createPair(t, modeLog)
	token := a.waitForTerm().Lease().Token()
	a.stopProcess()
	requireEqual(t, "the token after a restart", a.openCopy().fence.Token(), token)
	a.stopProcess()
	a.hostConfig.StateFile += ".other"
	requireErrorText(t, a.tryOpenCopy(), a.hostConfig.StateFile+" does not have the state")
	a.mode = modeFiles
	requireErrorText(t, a.tryOpenCopy(), "HostConfig.StateFile")
}

// The duplicate descriptor is like that of a child process between fork and exec.
func TestCloseUnlocksDirectoryWithDuplicateDescriptor(t *testing.T) {
	a, _ := createPair(t, modePair)
	descriptor, err := syscall.Dup(int(a.getCopy().directory.Fd()))
	requireError(t, errors.Join(err, a.getCopy().Close()), nil)
	requireError(t, errors.Join(a.tryOpenCopy(), syscall.Close(descriptor)), nil)
}

// Each child process shares the descriptor of the lock between fork and exec.
func TestFailedOpenUnlocksDirectoryDespiteChildProcesses(t *testing.T) {
	a, _ := createPair(t, modePair)
	a.stopProcess()
	requireError(t, os.WriteFile(filepath.Join(a.directory, volumeFileName), []byte("invalid"), 0o600), nil)
	result := make(chan error, 1)
	go func() {
		var err error
		for range 200 {
			err = errors.Join(err, exec.Command("true").Run())
		}
		result <- err
	}()
	for len(result) == 0 {
		requireErrorText(t, a.tryOpenCopy(), volumeFileName)
	}
	requireError(t, <-result, nil)
}

func TestStateIsStoredInLockedDirectoryAfterItsReplacement(t *testing.T) {
	a, _ := createPair(t, modePair)
	originalPath := filepath.Join(t.TempDir(), "original")
	requireError(t, errors.Join(os.Rename(a.directory, originalPath), os.Mkdir(a.directory, 0o700)), nil)
	_, err := a.getCopy().fence.OpenSession(7)
	requireError(t, err, errDirectoryReplaced)
	requireError(t, a.getCopy().state.change(func(s *state) { s.Generation.Sequence = 9 }), errDirectoryReplaced)
	if entries, err := os.ReadDir(a.directory); err != nil || len(entries) != 0 {
		t.Errorf("the replacing directory has the entries %v (error %v), expected none", entries, err)
	}
	a.stopProcess()
	a.directory = originalPath
	requireEqual(t, "the sequence number in the locked directory", a.openCopy().GetStatus().Generation.Sequence, 9)
}

func TestLinkedStateFileIsRefused(t *testing.T) {
	a, b := createPair(t, modePair)
	for _, name := range []string{volumeFileName, stateFileName, counterFileName, fenceFileName} { // The last target does not exist.
		a.wipeDisk()
		path := filepath.Join(a.directory, name)
		requireError(t, os.Symlink(filepath.Join(b.directory, name), path), nil)
		requireErrorText(t, a.tryOpenCopy(), path+" is a symbolic link")
	}
}

// Bug 443. The child process loads files that exist, and so stores none.
func TestLoadSyncsDirectory(t *testing.T) {
	const variable = "REPLICA_TEST_DIRECTORY"
	loadFiles := func(parent string) {
		_, err := OpenFence(filepath.Join(parent, "fence", fenceFileName))
		requireError(t, err, nil)
		c, err := Open(Config{Client: &volease.Client{}, Directory: filepath.Join(parent, "copy"), Peer: slowPeer{}, Resynchronize: (&testTerm{}).buildPeerWrite(0, 0)})
		requireError(t, err, nil)
		requireError(t, c.Close(), nil)
	}
	if parent := os.Getenv(variable); parent != "" {
		loadFiles(parent)
		return
	}
	t.Parallel()
	parent, err := filepath.EvalSymlinks(t.TempDir())
	requireError(t, errors.Join(err, os.Mkdir(parent+"/fence", 0o700), os.Mkdir(parent+"/copy", 0o700)), nil)
	loadFiles(parent)
	command := exec.Command(testenv.RequireProgram(t, "strace"), "-f", "-y", "-e", "trace=fsync", "-o", parent+"/trace", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"="+parent)
	testenv.RunCommand(t, testTimeout, command)
	trace, err := os.ReadFile(parent + "/trace")
	requireError(t, err, nil)
	for _, path := range []string{parent + "/fence", parent + "/copy"} {
		requireEqual(t, "the number of fsync calls for "+path, strings.Count(string(trace), "<"+path+">"), 1)
	}
}
