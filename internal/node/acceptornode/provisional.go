package acceptornode

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// provisionalFileName is an empty file that records reconfig.CatchUp.IsProvisional.
const provisionalFileName = "provisional"

func (d stateDirectory) getProvisionalPath() string {
	return filepath.Join(d.file.Name(), provisionalFileName)
}

// isProvisional is also true after an I/O error, because that is the safe answer.
func (d stateDirectory) isProvisional() bool {
	_, err := os.Lstat(d.getProvisionalPath())
	return !errors.Is(err, fs.ErrNotExist)
}

func (d stateDirectory) markProvisional() error {
	return d.writeFile(d.getProvisionalPath(), nil, 0o644)
}

// clearProvisional needs no fsync: a mark that returns after a crash only makes C4 stricter.
func (d stateDirectory) clearProvisional() error {
	if !d.isProvisional() {
		return nil
	}
	return os.Remove(d.getProvisionalPath())
}
