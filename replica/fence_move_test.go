package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A complete copy of the fence's directory permanently takes its path between tokens 6 and 7.
func TestFenceKeepsTokenAfterPermanentDirectoryReplacement(t *testing.T) {
	directory, movedDirectory := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	path := filepath.Join(directory, "fence")
	fence, err := OpenFence(path)
	requireError(t, err, nil)
	_, err = fence.OpenSession(6)
	requireError(t, err, nil)
	requireError(t, errors.Join(os.Rename(directory, movedDirectory), os.CopyFS(directory, os.DirFS(movedDirectory))), nil)
	for range 2 { // The next process would load token 6.
		session, err := fence.OpenSession(7)
		requireError(t, err, errDirectoryReplaced)
		requireError(t, fence.Admit(session, doNothing), ErrFenced)
	}
}

// Bug 436. The fence's directory keeps both its absolute and its relative path.
func TestRelativeFenceAcceptsTokenAfterWorkingDirectoryRename(t *testing.T) {
	parent := t.TempDir()
	workingDirectory := filepath.Join(parent, "work")
	requireError(t, errors.Join(os.Mkdir(workingDirectory, 0o700), os.Mkdir(filepath.Join(parent, "state"), 0o700)), nil)
	t.Chdir(workingDirectory)
	fence, err := OpenFence("../state/fence")
	requireError(t, err, nil)
	_, err = fence.OpenSession(6)
	requireError(t, err, nil)
	requireError(t, os.Rename(workingDirectory, filepath.Join(parent, "renamed")), nil)
	_, err = fence.OpenSession(7)
	requireError(t, err, nil)
}

func TestFenceStoresNothingInReplacingDirectory(t *testing.T) {
	directory := t.TempDir()
	fence, err := OpenFence(filepath.Join(directory, "fence"))
	requireError(t, err, nil)
	requireError(t, errors.Join(os.Rename(directory, filepath.Join(t.TempDir(), "moved")), os.Mkdir(directory, 0o700)), nil)
	_, err = fence.OpenSession(7)
	requireError(t, err, errDirectoryReplaced)
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 0 {
		t.Errorf("the replacing directory has the entries %v (error %v), expected none", entries, err)
	}
}
