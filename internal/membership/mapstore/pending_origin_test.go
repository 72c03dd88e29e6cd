package mapstore

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// getOriginReadOnly calls GetOrigin without write permission for directory, on a thread without capabilities.
func getOriginReadOnly(t *testing.T, directory string) (origin Origin) {
	t.Helper()
	requireNoErrors(t, os.Chmod(directory, 0o500))
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread exits with the goroutine.
		var capabilities [2]unix.CapUserData
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])
		if err == nil {
			origin, err = NewFile(filepath.Join(directory, "map.store")).GetOrigin(t.Context())
		}
		result <- err
	}()
	requireNoErrors(t, <-result, os.Chmod(directory, 0o700))
	return origin
}

func TestInterruptedSwapKeepsReadOnlyStoreOriginal(t *testing.T) {
	directory, copied, linked := t.TempDir(), t.TempDir(), t.TempDir()
	store := NewFile(filepath.Join(directory, "map.store"))
	// This is the state after the rename in Swap: only the write-ahead record matches the store.
	requireNoErrors(t, store.Swap(t.Context(), nil, []byte("2")), store.MarkOriginal(t.Context(), []byte("1")),
		writeIdentity(store.getPendingOriginPath(), store.path, []byte("2")), os.CopyFS(copied, os.DirFS(directory)))
	if origin := getOriginReadOnly(t, directory); origin != OriginOriginal {
		t.Fatalf("GetOrigin returned %d, expected OriginOriginal", origin)
	}
	for _, path := range []string{store.path, store.getOriginPath(), store.getPendingOriginPath()} {
		requireNoErrors(t, os.Link(path, filepath.Join(linked, filepath.Base(path))))
	}
	requireNoErrors(t, store.Swap(t.Context(), []byte("2"), []byte("3")))
	for _, backup := range []string{copied, linked} {
		if origin := getOriginReadOnly(t, backup); origin != OriginCopy {
			t.Errorf("GetOrigin of backup %s returned %d, expected OriginCopy", backup, origin)
		}
	}
}
