package testenv

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// CheckGeneratedFile compares the file at path, relative to the module's root, with expected.
// If UPDATE_GENERATED_FILES is set, it writes the file instead.
func CheckGeneratedFile(t *testing.T, path, expected string) {
	t.Helper()
	absolutePath := filepath.Join(FindModuleRoot(t), path)
	if os.Getenv("UPDATE_GENERATED_FILES") != "" {
		if err := os.WriteFile(absolutePath, []byte(expected), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	actual, err := os.ReadFile(absolutePath)
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(string(actual), expected); difference != "" {
		t.Errorf(`%s is out of date; run "go generate ./internal/..." (-file +generated):`+"\n%s", path, difference)
	}
}
