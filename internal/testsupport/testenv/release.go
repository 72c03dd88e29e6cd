package testenv

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// The last releases with wire format 1 and with a map store, from which the upgrade is tested.
const (
	WireFormat1Commit = "27295ca1db3a4383ebc7edc6a5bcd49a64c4a8b0"
	MapStoreCommit    = "4ef5e91d62320319806c1d53ba3e1ad90ecbe197"
)

// BuildCommit builds cmd/volease from commit, and returns its path. Test processes share the result in bin/test, so only the
// first call needs CPU time. The test is skipped if the Git history lacks commit.
func BuildCommit(t testing.TB, commit string) string {
	t.Helper()
	return BuildPackageOfCommit(t, commit, "cmd/volease")
}

// BuildPackageOfCommit is BuildCommit for the main package at packagePath, which is relative to the module root.
func BuildPackageOfCommit(t testing.TB, commit, packagePath string) string {
	t.Helper()
	root := FindModuleRoot(t)
	hash, err := exec.Command("git", "-C", root, "rev-parse", "--verify", commit+"^{commit}").Output()
	if err != nil {
		SkipUnlessCI(t, "the mixed-version run needs commit %s of the Git history: %v", commit, err)
	}
	binary := filepath.Join(root, "bin", "test", strings.TrimSpace(string(hash)), filepath.Base(packagePath))
	lock, err := lockBinary(binary)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if _, err := os.Stat(binary); err == nil {
		return binary
	}
	directory := t.TempDir()
	archive := filepath.Join(directory, "source.tar")
	RunCommand(t, time.Minute, exec.Command("git", "-C", root, "archive", "-o", archive, commit))
	RunCommand(t, time.Minute, exec.Command(RequireProgram(t, "tar"), "-xf", archive, "-C", directory))
	RunCommand(t, 10*time.Minute, exec.Command("go", "-C", directory, "build", "-buildvcs=false", "-o", binary, "./"+packagePath))
	return binary
}
