package runbooks

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// storedClusterLock is bound while a test uses the fixed addresses of the stored, signed maps.
const storedClusterLock = "127.203.77.1:17399"

func lockStoredAddresses(t *testing.T) {
	t.Helper()
	testenv.WaitUntil(t, commandTimeout, "no other test has bound "+storedClusterLock, func() bool {
		listener, err := net.Listen("tcp", storedClusterLock)
		if err == nil {
			t.Cleanup(func() { requireNoError(t, listener.Close()) })
		}
		return err == nil
	})
}

func (f *fleet) readFile(elements ...string) string {
	data, err := os.ReadFile(f.getPath(elements...))
	requireNoError(f.t, err)
	return string(data)
}

func TestStoredFilesOfRelease(t *testing.T) {
	t.Parallel()
	lockStoredAddresses(t)
	for _, commit := range []string{"4b947d8", "27295ca"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			checkStoredFiles(t, commit)
		})
	}
}

func checkStoredFiles(t *testing.T, commit string) {
	t.Helper()
	f := &fleet{t: t, directory: t.TempDir(), binary: testenv.BuildBinary(t, "cmd/volease")}
	requireNoError(t, os.CopyFS(f.directory, os.DirFS(filepath.Join("testdata", commit))))
	for _, secret := range []string{"keyring.yaml", "reader.yaml", "signing.key"} {
		requireNoError(t, os.Chmod(f.getPath("cluster", secret), 0o600))
	}

	// No controller runs, so the acceptors vote only if they have read their state directories.
	for number := 1; number <= 6; number++ {
		testenv.StartProcess(t, exec.Command(f.binary, "acceptor", "--config", f.getPath("cluster", fmt.Sprintf("a%d.acceptor.yaml", number))))
	}
	f.runVolease(0, "map version 2: ok", "status", "--wait", "1m")
	volumes := slices.Collect(strings.Lines(f.readFile("volumes.jsonl")))
	f.checkStoredVolume(volumes[0])
	f.runVolease(0, "Version 3 is stored on 6 of 6", "cluster", "start")
	f.runVolease(0, "needs no further change", "map", "plan")
	for _, line := range volumes {
		f.checkStoredVolume(line)
	}

	f.runVolease(0, "", "key", "reader", "lookup", "--out", "reader.yaml")
	if actual, expected := f.readFile("reader.yaml"), f.readFile("cluster", "reader.yaml"); actual != expected {
		t.Errorf("the derived credential is\n%s\nexpected\n%s", actual, expected)
	}
	topology := strings.Replace(f.readFile("topology.yaml"), "{lease_duration: 2s", "{lease_duration: 1500ms", 1)
	requireNoError(t, os.WriteFile(f.getPath("topology.yaml"), []byte(topology), 0o600))
	f.runVolease(0, "Version 4 is stored on 6 of 6", "map", "apply")
}

// checkStoredVolume requires that an ID keeps its name and cell, and can be held and looked up.
func (f *fleet) checkStoredVolume(line string) {
	f.t.Helper()
	type volume struct {
		ID, Name, Home string
		Cell           int
	}
	var expected volume
	requireNoError(f.t, json.Unmarshal([]byte(line), &expected))
	holder := f.startVolease("run", expected.ID, "--config", "cluster/server.yaml", "--name", "s1", "--", "sleep", "60")
	holder.WaitForOutput("starting the command", commandTimeout)
	f.runVolease(0, `"holder": "s1"`, "lookup", expected.ID, "--config", "cluster/lookup.yaml", "--json")
	actual := volume{ID: expected.ID}
	output := testenv.RunCommand(f.t, commandTimeout, f.newCommand(f.binary, "explain", "--json", expected.ID))
	if requireNoError(f.t, json.Unmarshal([]byte(output), &actual)); actual != expected {
		f.t.Errorf("explain returned %+v, expected %+v", actual, expected)
	}
	holder.Signal(os.Interrupt)
	holder.WaitForExit(commandTimeout)
}
