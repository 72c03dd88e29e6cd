package acceptornode

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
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
