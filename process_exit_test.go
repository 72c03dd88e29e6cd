package volease_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease"
)

func TestCloseProvesNoExit(t *testing.T) {
	f := newParallelFixture(t)
	config := f.NewConfig("c")
	config.SoleWriterFile = filepath.Join(t.TempDir(), "owner")
	client, err := volease.Open(config)
	f.requireError("Open", err, nil)
	f.requireError("Close", client.Close(), nil)
	f.requireError("ReleaseExited", volease.ReleaseExited(f.ctx, config), volease.ErrOwnerRunning)
	_, err = volease.Open(config)
	f.requireError("the second Open", err, volease.ErrOwnerRunning)
}

func TestOpenDoesNotOverwriteUnrelatedSoleWriterFile(t *testing.T) {
	f := newParallelFixture(t)
	config := f.NewConfig("c")
	config.SoleWriterFile = filepath.Join(t.TempDir(), "owner")
	for _, content := range []string{"data", `{"schema": 1}`} {
		f.requireError("WriteFile", os.WriteFile(config.SoleWriterFile, []byte(content), 0o600), nil)
		_, openError := volease.Open(config)
		stored, err := os.ReadFile(config.SoleWriterFile)
		if openError == nil || string(stored) != content {
			t.Errorf("Open returned error %v and left %q, %v; expected an error and %q", openError, stored, err, content)
		}
	}
}
