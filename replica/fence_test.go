package replica

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func doNothing() error { return nil }

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func TestFenceRefusesLowerTokenAfterRestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fence")
	fence, err := OpenFence(path)
	requireError(t, err, nil)
	requireError(t, fence.Admit(7, func() error {
		restarted, err := OpenFence(path)
		requireError(t, err, nil)
		requireError(t, restarted.Admit(6, doNothing), ErrFenced)
		return restarted.Admit(7, doNothing)
	}), nil)
	requireError(t, fence.Admit(6, doNothing), ErrFenced)
}

func TestFenceAdmitsNoTokenThatItCannotStore(t *testing.T) {
	fence, err := OpenFence(filepath.Join(t.TempDir(), "missing", "fence"))
	requireError(t, err, nil)
	for range 2 {
		requireError(t, fence.Admit(1, doNothing), os.ErrNotExist)
	}
}

func TestDamagedFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fence")
	for _, content := range []string{"", "{}", `{"format":2,"value":1}`, `{"format":1,"value":-1}`} {
		requireError(t, os.WriteFile(path, []byte(content), 0o600), nil)
		_, err := OpenFence(path)
		if err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("the error for %q is %v, expected one that names the file", content, err)
		}
	}
}
