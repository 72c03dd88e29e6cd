package runbooks

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestKeyEditReadsStoreAndRefusesAfterOneRejection(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	backup := f.readFile("cluster", "keyring.yaml")
	process := f.startVolease("key", "add")
	if code := process.WaitForExit(commandTimeout); code != 0 || strings.Contains(process.GetOutput(), "map store not read") {
		t.Errorf("key add exited with code %d, expected 0 and a readable store:\n%s", code, process.GetOutput())
	}
	f.runVolease(0, "", "key", "use", "2")
	f.runVolease(0, "", "key", "remove", "1")
	f.writeFile(f.readFile("cluster", "keyring.yaml"), "hosts", "p0r1", "keyring.yaml")
	f.controlService("restart", "p0r1")
	f.writeFile(backup, "cluster", "keyring.yaml")
	// The loop ends when p0r1 listens again.
	f.writeFile(backup, "backup.yaml")
	testenv.RunCommand(t, commandTimeout, f.newCommand("bash", "-ec", "while volease key add; do cp backup.yaml cluster/keyring.yaml; sleep 0.1; done"))
	f.runVolease(1, "p0r1 reject all of its keys", "key", "add")
}
