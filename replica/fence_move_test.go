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
