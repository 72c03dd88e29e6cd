package testenv

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// RequireProgram returns the path of an external program. If the program is not on PATH, the
// test is skipped, or fails when CI=true, because CI must run every test.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		SkipUnlessCI(t, "program %q is missing; .ci/install must install it: %v", name, err)
	}
	return path
}

// SkipUnlessCI skips a test that the host cannot run. With CI=true it fails the test, because CI must run every test.
func SkipUnlessCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI=true forbids a skip: "+format, arguments...)
	}
	t.Skipf(format, arguments...)
}

// FindModuleRoot returns the absolute path of the directory that contains go.mod.
func FindModuleRoot(t testing.TB) string {
	t.Helper()
	if moduleRootError != nil {
		t.Fatal(moduleRootError)
	}
	return moduleRoot
}

// The root is resolved at initialization, before a test can change the working directory.
var moduleRoot, moduleRootError = searchModuleRoot()

func searchModuleRoot() (string, error) {
	start, err := os.Getwd()
	if err != nil {
		return "", err
	}
	for directory := start; directory != "/"; directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory, nil
		}
	}
	return "", fmt.Errorf("no go.mod in %s or its parent directories", start)
}

// builds maps a package path to the func() (string, error) that builds it once.
var builds sync.Map

// BuildBinary builds the main package at packagePath, which is relative to the module root
// (for example "cmd/volease"), and returns the absolute path of the binary. All test packages
// share the directory bin/test, so each binary is linked once per change of its source. Under
// `go test -race` the binary has the race detector too, and a report fails the test.
func BuildBinary(t testing.TB, packagePath string) string {
	t.Helper()
	root := FindModuleRoot(t)
	build, _ := builds.LoadOrStore(packagePath, sync.OnceValues(func() (string, error) {
		return buildPackage(root, packagePath)
	}))
	path, err := build.(func() (string, error))()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func buildPackage(root, packagePath string) (string, error) {
	if err := trackSourceFiles(root); err != nil {
		return "", err
	}
	directory, raceFlag := "test", "-race=false"
	if isRaceEnabled {
		directory, raceFlag = "test-race", "-race"
	}
	path := filepath.Join(root, "bin", directory, filepath.Base(packagePath))
	lock, err := lockBinary(path)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	command := exec.Command("go", "build", "-buildvcs=false", raceFlag, "-o", path, "./"+packagePath)
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build ./%s: %w\n%s", packagePath, err, output)
	}
	return path, nil
}

// lockBinary creates the directory of path, and keeps other processes from building path until the result is closed.
func lockBinary(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", lock.Name(), err), lock.Close())
	}
	return lock, nil
}

// trackSourceFiles lists every source directory. The go command records the directories that
// a test lists, so a cached test result is discarded when the source of a binary changes.
func trackSourceFiles(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || path == root {
			return err
		}
		if name := entry.Name(); strings.HasPrefix(name, ".") || name == "bin" || name == "dist" || name == "out" {
			return filepath.SkipDir
		}
		return nil
	})
}
