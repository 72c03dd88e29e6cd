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
	session, err := fence.OpenSession(7)
	requireError(t, err, nil)
	_, err = fence.OpenSession(6)
	requireError(t, err, ErrFenced)
	requireError(t, fence.Admit(session, doNothing), nil)

	restarted, err := OpenFence(path)
	requireError(t, err, nil)
	requireError(t, restarted.Admit(session, doNothing), ErrFenced)
	requireError(t, restarted.Admit(Session{Token: 7}, doNothing), ErrFenced)
	_, err = restarted.OpenSession(6)
	requireError(t, err, ErrFenced)
	_, err = restarted.OpenSession(7)
	requireError(t, err, nil)
}

func TestFenceAdmitsNoTokenThatItCannotStore(t *testing.T) {
	directory := t.TempDir()
	fence, err := OpenFence(filepath.Join(directory, "fence"))
	requireError(t, errors.Join(err, os.Remove(directory)), nil)
	for range 2 {
		session, err := fence.OpenSession(1)
		requireError(t, err, os.ErrNotExist)
		requireError(t, fence.Admit(session, doNothing), ErrFenced)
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

// Another directory has the path of the fence's directory while OpenSession stores token 7.
func TestFenceKeepsTokenAfterTemporaryDirectoryReplacement(t *testing.T) {
	directory, movedDirectory := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	path := filepath.Join(directory, "fence")
	fence, err := OpenFence(path)
	requireError(t, err, nil)
	_, err = fence.OpenSession(6)
	requireError(t, err, nil)
	requireError(t, errors.Join(os.Rename(directory, movedDirectory), os.Mkdir(directory, 0o700)), nil)
	_, err = fence.OpenSession(7)
	requireError(t, err, errDirectoryReplaced)
	requireError(t, errors.Join(os.RemoveAll(directory), os.Rename(movedDirectory, directory)), nil)
	_, err = fence.OpenSession(7)
	requireError(t, err, nil)

	restarted, err := OpenFence(path)
	requireError(t, err, nil)
	_, err = restarted.OpenSession(6)
	requireError(t, err, ErrFenced)
}

// The first two paths can be those of a fence on an unmounted file system.
func TestOpenFenceRefusesMissingDirectoryLinkAndDirectory(t *testing.T) {
	directory := t.TempDir()
	requireError(t, os.Symlink("missing/fence", filepath.Join(directory, "link")), nil)
	for _, name := range []string{"missing/fence", "link", ""} {
		if _, err := OpenFence(directory + "/" + name); err == nil {
			t.Errorf("OpenFence of %q succeeded, expected an error", name)
		}
	}
}
