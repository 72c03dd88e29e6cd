package volease_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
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

func TestReleaseExitedRefusesCredentialOfAnotherServer(t *testing.T) {
	f := newParallelFixture(t)
	directory := t.TempDir()
	store := testenv.BuildBinary(t, "examples/replicated-volume")
	testenv.RunCommand(t, time.Minute, exec.Command(store, "create", directory, "--config", f.ConfigFile(), "--volume", f.GenerateVolumeID("exited").String()))
	config := f.NewConfig("other")
	config.SoleWriterFile = filepath.Join(directory, "volease.owner")
	members, err := keyring.Load(config.KeyringFile)
	f.requireError("Load", err, nil)
	credential, err := members.DeriveServer("other")
	f.requireError("DeriveServer", err, nil)
	config.KeyringFile = filepath.Join(directory, "credential.yaml")
	f.requireError("Save", credential.Save(config.KeyringFile), nil)
	if err := volease.ReleaseExited(f.ctx, config); err == nil || !strings.Contains(err.Error(), "did not use the credential") {
		t.Errorf("ReleaseExited returned %v, expected an error about the credential", err)
	}
}
