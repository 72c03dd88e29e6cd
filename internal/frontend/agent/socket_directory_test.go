package agent

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// createSocketDirectories creates directories and links in a new working directory.
func createSocketDirectories(t *testing.T) {
	t.Helper()
	t.Chdir(testenv.CreateShortDirectory(t))
	err := errors.Join(
		os.MkdirAll("open/inner", 0o755), os.MkdirAll("sticky/inner", 0o755), os.Mkdir("private", 0o755),
		os.Chmod("open", 0o777), os.Chmod("sticky", 0o777|fs.ModeSticky),
		os.Symlink("open/inner", "link-to-open"), os.Symlink("../private", "open/link"),
		os.Symlink("open/link", "link-through-open"), os.Symlink("private", "link-to-private"),
	)
	if err != nil {
		t.Fatal(err)
	}
}

func expectSocketRefusal(t *testing.T, directory string, isRefused bool) {
	t.Helper()
	listener, err := ListenUnix(directory+"/agent.sock", -1)
	if err == nil {
		err = listener.Close()
	}
	if isRefused != (err != nil) || isRefused && !strings.Contains(err.Error(), "any user could replace") {
		t.Errorf("ListenUnix in %s returned %v, expected a refusal: %t", directory, err, isRefused)
	}
}

func TestSocketPathThatAnyUserCanChangeIsRefused(t *testing.T) {
	createSocketDirectories(t)
	for _, directory := range []string{"open", "open/inner", "open/new/new", "link-to-open", "open/link", "link-through-open", "link-to-open/.."} {
		expectSocketRefusal(t, directory, true)
	}
	for _, directory := range []string{".", "private/new", "sticky", "sticky/inner", "link-to-private"} {
		expectSocketRefusal(t, directory, false)
	}
	t.Chdir("open/inner")
	expectSocketRefusal(t, ".", true)
}

func TestSocketDirectoryThatAnotherUserCreatedInSharedDirectoryIsRefused(t *testing.T) {
	const nobodyID = 65534
	createSocketDirectories(t)
	if err := errors.Join(os.Chown("sticky/inner", nobodyID, -1), os.Chown("private", nobodyID, -1)); err != nil || os.Geteuid() == nobodyID {
		testenv.SkipUnlessCI(t, "the test needs root: %v", err)
	}
	expectSocketRefusal(t, "sticky/inner", true)
	expectSocketRefusal(t, "private", false)
}
