package runbooks

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// p0r0 has missed the withdrawal of primary key 2. It then has another cluster's keyring with a higher key ID.
func TestContinuedRotationOmitsWithdrawnAndForeignKeys(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.killAcceptors("p0r0", "p0r1", "p0r2")
	for _, step := range []string{"key add", "key use 2", "key add"} {
		f.runVolease(0, "", strings.Fields(step)...)
	}
	f.writeFile(f.readFile("cluster", "keyring.yaml"), "hosts", "p0r0", "keyring.yaml")
	f.runVolease(0, "", "key", "use", "1")
	f.runVolease(0, "", "key", "remove", "2")
	expected := f.readFile("cluster", "keyring.yaml")
	f.writeFile(expected, "hosts", "p0r1", "keyring.yaml")
	f.writeFile(expected, "hosts", "p0r2", "keyring.yaml")

	f.requireKeyringCopyError("", "the keyrings differ")

	foreign := keyring.Generate(placement.ClusterID{1})
	foreign.PrimaryID, foreign.Keys[0].ID = 4, 4
	requireNoError(t, foreign.Save(f.getPath("hosts", "p0r0", "keyring.yaml")))
	f.requireKeyringCopyError("", "the keyrings differ")
	f.requireKeyringCopyError("p0r0", "cluster_id differs")

	f.writeFile("", "hosts", "p0r0", "keyring.yaml")
	f.requireKeyringCopyError("", "cannot read the keyring of p0r0")

	f.writeFile(expected, "hosts", "p0r0", "keyring.yaml")
	f.runVolease(0, "", "key", "add")
	replaced := f.readFile("cluster", "keyring.yaml")
	f.runWithRotationFunctions("copy_newest_keyring; copy_newest_keyring")
	if f.readFile("cluster", "keyring.yaml") != expected {
		t.Error("copy_newest_keyring did not copy the keyring that all acceptors have")
	}
	if f.readFile("cluster", "keyring.previous.~1~") != replaced {
		t.Error("keyring.previous.~1~ differs from the replaced keyring")
	}
}

// runWithRotationFunctions runs script with the shell functions of the section "Key rotation".
func (f *fleet) runWithRotationFunctions(script string) {
	f.t.Helper()
	functions, _, _ := strings.Cut(loadBlock(f.t, "Key rotation", 0), "\nfor host")
	testenv.RunCommand(f.t, commandTimeout, f.newCommand("bash", "-ec", shellPrelude+functions+"\n"+script))
}

// requireKeyringCopyError requires that copy_newest_keyring fails with expectedMessage and leaves the keyring unchanged. host may be empty.
func (f *fleet) requireKeyringCopyError(host, expectedMessage string) {
	f.t.Helper()
	expected := f.readFile("cluster", "keyring.yaml")
	f.runWithRotationFunctions("copy_newest_keyring " + host + " 2>copy.log || echo exit_code=$? >>copy.log")
	if output := f.readFile("copy.log"); !strings.Contains(output, expectedMessage) || !strings.Contains(output, "exit_code=1") {
		f.t.Fatalf("copy_newest_keyring %s printed %q, expected %q and exit_code=1", host, output, expectedMessage)
	}
	if f.readFile("cluster", "keyring.yaml") != expected {
		f.t.Fatalf("copy_newest_keyring %s failed, but changed cluster/keyring.yaml", host)
	}
}
