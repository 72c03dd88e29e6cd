//go:build long

package runbooks

import (
	"os/exec"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// The target build-long-tests runs this first, so that no release is compiled beside a test with real deadlines.
func TestEarlierReleasesBuild(t *testing.T) {
	for _, commit := range []string{testenv.WireFormat1Commit, testenv.MapStoreCommit} {
		testenv.RunCommand(t, commandTimeout, exec.Command(testenv.BuildCommit(t, commit), "version"))
	}
	testenv.BuildPackageOfCommit(t, testenv.MapStoreCommit, "examples/replicated-volume")
}
