package testenv

import (
	"os"
	"testing"
)

// CreateMemoryDirectory returns a temporary directory on a tmpfs, or t.TempDir if the host has none. A write to a
// mapped file or a sync there never waits for the disk writes of other tests.
func CreateMemoryDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("/dev/shm", "volease") //nolint:usetesting // t.TempDir is usually on a disk.
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}
