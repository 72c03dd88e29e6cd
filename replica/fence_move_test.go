package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testenv"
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
	// Refusing token 7 would also be safe.
	_, laterErr := fence.OpenSession(7)

	restarted, err := OpenFence(path)
	requireError(t, err, nil)
	var failure error
	if _, err := restarted.OpenSession(6); err == nil && laterErr == nil {
		failure = errors.New("OpenSession accepted token 6 after token 7, expected ErrFenced")
	}
	testenv.ExpectFailure(t, 421, failure)
}
