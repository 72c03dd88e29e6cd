package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/datafile"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Bug 999. A file system with less than 1 MiB free gets no new tags.
func TestScrubIsDueOnceFullDiskHasSpace(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		directory := t.TempDir()
		if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=512k"); err != nil {
			t.Fatal(err)
		}
		defer func() { _ = unix.Unmount(directory, unix.MNT_DETACH) }()
		data, err := datafile.Open(func(name string, flag int) (*os.File, error) {
			return os.OpenFile(filepath.Join(directory, name), flag, 0o600)
		}, func(error) {})
		if err != nil {
			t.Fatal(err)
		}
		defer data.Close()
		c := (&server{}).newCopy(t.Context(), volease.VolumeID{}, directory)
		c.data, c.isOpen, c.scrubbedAt = data, true, time.Now()
		err = errors.Join(data.Create(8*datafile.SectorSize), data.Write([]byte("a"), 0))
		wasDue := c.isScrubDue()
		if err := errors.Join(err, unix.Mount("", directory, "", unix.MS_REMOUNT, "size=4m")); err != nil {
			t.Fatal(err)
		}
		if isDue := c.isScrubDue(); wasDue || !isDue {
			t.Fatalf("isScrubDue returned %t on the full disk and %t with space, expected false and true", wasDue, isDue)
		}
	})
}
