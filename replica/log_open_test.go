package replica

import (
	"os"
	"path/filepath"
	"testing"
)

func TestMigrationKeepsSymbolicLinkToStateFile(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "state")
	requireError(t, os.WriteFile(target, readTestFile(t, filepath.Join("testdata", "d0ca6e42", "state.db")), 0o600), nil)
	requireError(t, os.Symlink(target, link), nil)
	log, err := openStateLog(link)
	requireError(t, err, nil)
	requireError(t, log.close(), nil)
	_, err = os.Readlink(link)
	requireError(t, err, nil)
	requireEqual(t, "the size of the target", len(readTestFile(t, target)), initialLogSize)
}
