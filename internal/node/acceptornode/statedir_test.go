package acceptornode

import (
	"errors"
	"log/slog"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// The duplicate descriptor is like that of a child process between fork and exec.
func TestStateDirectoryIsUnlockedDespiteDuplicateDescriptor(t *testing.T) {
	settings := Config{IsEphemeral: true}
	settings.StateDirectory = t.TempDir()
	for range 2 {
		directory, err := lockStateDirectory(settings)
		if err != nil {
			t.Fatal(err)
		}
		descriptor, err := unix.FcntlInt(directory.lock.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err := errors.Join(err, directory.unlock()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(descriptor) })
	}
}

func TestCopiedStateFileGetsNewDirectoryID(t *testing.T) {
	loadDirectoryID := func(path string) placement.DirectoryID {
		directory, err := lockStateDirectory(Config{IsEphemeral: true, StateDirectory: path})
		requireNoError(t, err)
		state, err := directory.loadState(control.Client{}, slog.New(slog.DiscardHandler))
		requireNoError(t, errors.Join(err, directory.unlock()))
		return state.DirectoryID
	}
	original, copied := t.TempDir(), t.TempDir()
	id := loadDirectoryID(original)
	requireNoError(t, os.CopyFS(copied, os.DirFS(original)))
	if reopenedID, copiedID := loadDirectoryID(original), loadDirectoryID(copied); reopenedID != id || copiedID == id {
		t.Fatalf("the directory ID %v is %v after a restart and %v in a copy", id, reopenedID, copiedID)
	}
}
