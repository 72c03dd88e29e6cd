package runbooks

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/keyring"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/testenv"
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

	functions, _, _ := strings.Cut(loadBlock(t, "Key rotation", 0), "\nfor host")
	checkSelection := func(description string) error {
		testenv.RunCommand(t, commandTimeout, f.newCommand("bash", "-ec", shellPrelude+functions+"\ncopy_newest_keyring"))
		if f.readFile("cluster", "keyring.yaml") != expected {
			return fmt.Errorf("copy_newest_keyring copied %s, expected the keyring of p0r1", description)
		}
		return nil
	}
	testenv.ExpectFailure(t, 423, checkSelection("a keyring with the withdrawn key 2"))

	foreign := keyring.Generate(placement.ClusterID{1})
	foreign.PrimaryID, foreign.Keys[0].ID = 4, 4
	requireNoError(t, foreign.Save(f.getPath("hosts", "p0r0", "keyring.yaml")))
	f.writeFile(expected, "cluster", "keyring.yaml")
	testenv.ExpectFailure(t, 423, checkSelection("another cluster's keyring"))
}
