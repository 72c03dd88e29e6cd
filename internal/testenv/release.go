package testenv

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// ReleaseCommit is the latest release, from which the upgrade is tested.
const ReleaseCommit = "27295ca1db3a4383ebc7edc6a5bcd49a64c4a8b0"

// BuildCommit builds cmd/volease from commit, and returns its path. It skips the test if the Git history lacks commit.
func BuildCommit(t testing.TB, commit string) string {
	t.Helper()
	directory := t.TempDir()
	archive, binary := filepath.Join(directory, "source.tar"), filepath.Join(directory, "volease")
	if output, err := exec.Command("git", "-C", FindModuleRoot(t), "archive", "-o", archive, commit).CombinedOutput(); err != nil {
		SkipUnlessCI(t, "the mixed-version run needs commit %s of the Git history: %v: %s", commit, err, output)
	}
	RunCommand(t, time.Minute, exec.Command(RequireProgram(t, "tar"), "-xf", archive, "-C", directory))
	RunCommand(t, 10*time.Minute, exec.Command("go", "-C", directory, "build", "-buildvcs=false", "-o", binary, "./cmd/volease"))
	return binary
}
