package runbooks

import (
	"os"
	"strings"
	"testing"
)

// The admin host is rebuilt from a backup that precedes a rotation. A backup has no map_file.
func TestKeyEditWithoutMapRefusesRejectedKeyring(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	backup := f.readFile("cluster", "keyring.yaml")
	for _, step := range []string{"key add", "key use 2", "key remove 1"} {
		f.runVolease(0, "", strings.Fields(step)...)
	}
	for _, acceptor := range f.topology.Acceptors {
		f.writeFile(f.readFile("cluster", "keyring.yaml"), "hosts", acceptor.Name, "keyring.yaml")
		f.controlService("restart", acceptor.Name)
	}
	f.runVolease(0, ": ok", "status", "--wait", "1m")
	f.writeFile(backup, "cluster", "keyring.yaml")
	f.runVolease(1, "reject all of its keys", "key", "add")

	requireNoError(t, os.Remove(f.getPath("cluster", "cluster.map")))
	f.runVolease(1, "reject all of its keys", "key", "add")
}
