package acceptornode

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// MapFileName is the name of the stored map in the state directory.
const MapFileName = "cluster.map"

// stateDirectory is an acceptor's locked state directory.
type stateDirectory struct {
	file      *os.File
	writeFile func(path string, data []byte, mode fs.FileMode) error
}

// lockStateDirectory locks the directory itself, so that starting writes no file (C5, P8).
func lockStateDirectory(settings Config) (stateDirectory, error) {
	path := filepath.Clean(settings.StateDirectory) // The lock must be on the directory that filepath.Join names.
	if err := os.MkdirAll(path, 0o750); err != nil {
		return stateDirectory{}, fmt.Errorf("create state directory: %w", err)
	}
	file, err := os.Open(path)
	if err != nil {
		return stateDirectory{}, fmt.Errorf("open state directory: %w", err)
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = errors.New("another acceptor process is using it")
		}
		return stateDirectory{}, errors.Join(fmt.Errorf("lock state directory %s: %w", path, err), file.Close())
	}
	return stateDirectory{file, settings.Platform.WriteFile}, nil
}

// loadMap returns the stored map, or the zero value if there is none.
func (d stateDirectory) loadMap(settings Config) (control.SignedMap, error) {
	stored, err := loadSignedMap(d.getMapPath(), settings)
	if errors.Is(err, fs.ErrNotExist) {
		return control.SignedMap{}, nil
	}
	if err != nil {
		return control.SignedMap{}, fmt.Errorf("load the stored map (if it is damaged, remove it; the acceptor then catches up from its peers): %w", err)
	}
	// An earlier process may have been killed between its rename and the directory's fsync.
	return stored, d.file.Sync()
}

func (d stateDirectory) storeMap(document []byte, isProvisional bool) error {
	if isProvisional {
		if err := d.markProvisional(); err != nil {
			return err
		}
	}
	return d.writeFile(d.getMapPath(), document, 0o644)
}

func (d stateDirectory) getMapPath() string { return filepath.Join(d.file.Name(), MapFileName) }

func (d stateDirectory) unlock() error { return atomicfile.UnlockAndClose(d.file) }
