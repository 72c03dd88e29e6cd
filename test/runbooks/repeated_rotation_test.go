package runbooks

import (
	"maps"
	"testing"
)

// The admin host is restored from a backup that lacks the completed steps of a rotation.
func TestOutdatedKeyringReusesNoKeyID(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	distributeKeyring := func() {
		for _, acceptor := range f.topology.Acceptors {
			f.writeFile(f.readFile("cluster", "keyring.yaml"), "hosts", acceptor.Name, "keyring.yaml")
			f.controlService("restart", acceptor.Name)
		}
		f.runVolease(0, ": ok", "status", "--wait", "1m")
	}
	backup := f.readFile("cluster", "keyring.yaml")
	f.runVolease(0, "", "key", "add")
	conflicting := f.readFile("cluster", "keyring.yaml")
	f.writeFile(backup, "cluster", "keyring.yaml")
	f.runVolease(0, "", "key", "add")
	current := f.readFile("cluster", "keyring.yaml")
	distributeKeyring()

	f.writeFile(backup, "cluster", "keyring.yaml")
	f.runVolease(1, "key ID 2 is in use with another secret", "key", "add")
	f.runVolease(2, "the keyring has no key 2", "key", "use", "2")
	f.writeFile(conflicting, "cluster", "keyring.yaml")
	f.runVolease(1, "key ID 2 is in use with another secret", "key", "use", "2")
	f.runVolease(0, "", "key", "add")
	f.runVolease(0, "", "key", "remove", "2")

	f.writeFile(current, "cluster", "keyring.yaml")
	f.runVolease(0, "", "key", "use", "2")
	f.runVolease(0, "", "key", "remove", "1")
	distributeKeyring()
	f.writeFile(backup, "cluster", "keyring.yaml")
	f.runVolease(1, "reject all of its keys", "key", "add")
	expected := f.readYAMLFiles()
	if code, output := f.tryBlock(rotationSection, 0); code == 0 || !maps.Equal(f.readYAMLFiles(), expected) {
		t.Fatalf("the runbook accepted an outdated keyring:\n%s", output)
	}
}
