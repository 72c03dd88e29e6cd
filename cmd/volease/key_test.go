package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const keyCommandTimeout = time.Minute

// runKeyCommands starts count equal commands at once, and returns the outputs of those that succeed.
func runKeyCommands(t *testing.T, count int, arguments ...string) (outputs []string) {
	t.Helper()
	var processes []*testenv.Process
	for range count {
		processes = append(processes, testenv.StartProcess(t, exec.Command(testenv.BuildBinary(t, "cmd/volease"), arguments...)))
	}
	for _, process := range processes {
		if process.WaitForExit(keyCommandTimeout) == 0 {
			outputs = append(outputs, process.GetOutput())
		}
	}
	return outputs
}

func createKeyringFile(t *testing.T, cluster placement.ClusterID) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "keyring.yaml")
	if err := keyring.Generate(cluster).Save(path); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestConcurrentKeyAddLosesNoKey(t *testing.T) {
	t.Parallel()
	for range 5 {
		path := createKeyringFile(t, placement.ClusterID{1})
		successCount := len(runKeyCommands(t, keyring.MaxKeyCount-1, "key", "add", "--keyring-file", path))
		keys, err := keyring.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if len(keys.Keys) != keyring.MaxKeyCount {
			t.Fatalf("%d commands succeeded and left %d keys, expected %d keys", successCount, len(keys.Keys), keyring.MaxKeyCount)
		}
	}
}

func TestOneOfConcurrentSigningKeyCreationsSucceeds(t *testing.T) {
	t.Parallel()
	for range 5 {
		path := filepath.Join(t.TempDir(), "new.key")
		outputs := runKeyCommands(t, 6, "signing-key", "create", path)
		key, err := keyring.LoadSigningKey(path)
		if err != nil {
			t.Fatal(err)
		}
		if expected := placement.DerivePublicKey(key).String(); len(outputs) != 1 || !strings.Contains(outputs[0], expected) {
			t.Fatalf("the commands printed %q, expected only %s", outputs, expected)
		}
	}
}

func TestCredentialOfAnotherClusterIsKept(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "credential.yaml")
	for index, cluster := range []placement.ClusterID{{1}, {2}} {
		outputs := runKeyCommands(t, 1, "key", "server", "s1", "--out", path, "--keyring-file", createKeyringFile(t, cluster))
		if len(outputs) != 1-index {
			content, _ := os.ReadFile(path) // It is only for the message.
			t.Fatalf("command %d printed %q and left %s", index, outputs, content)
		}
	}
}
