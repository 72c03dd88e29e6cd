// Package mutation checks that tests notice the removal of a safety rule. It patches a copy of
// the source, passes it to the compiler with -overlay and expects the named tests to fail, so
// production code needs no switches and the working tree is never modified.
//
// A mutant counts as detected only if it compiles, the tests pass without it, and a test
// reports a failure with it. The overlay reaches only code that is linked into the test
// binary, not programs that the tests build.
//
// Without the build tag "long", [Run] only checks that every edit still matches the source.
package mutation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	testTimeout = "5m"
	testPrefix  = "TestRemoving"
	// buildOnlyVariable makes Run only fill the build cache, so that no compiler runs beside tests with real deadlines.
	buildOnlyVariable = "VOLEASE_TEST_BUILD_ONLY"
	// maxOutputSize limits the test output that an error quotes.
	maxOutputSize = 2000
)

var errSurvived = errors.New("the tests pass with the mutant")

// Edit replaces the only occurrence of Old in File, a path relative to the module root.
type Edit struct {
	File, Old, New string
}

// Mutant is the removal of one rule, and the tests that must detect it.
type Mutant struct {
	Name  string
	Edits []Edit
	// Package is the directory of the tests, relative to the module root.
	Package string
	// Tests is a pattern for go test -run.
	Tests string
	// ExpectedOutput, if set, must occur in the output, so that an unrelated failure does not count.
	ExpectedOutput string
}

// Run checks each mutant in a parallel subtest. Mutant.Tests must not match the calling test.
func Run(t *testing.T, mutants []Mutant) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), testPrefix) {
		t.Fatalf("the test's name must start with %s, or make test-long does not run its mutants", testPrefix)
	}
	runner := &runner{root: testenv.FindModuleRoot(t)}
	for _, mutant := range mutants {
		t.Run(mutant.Name, func(t *testing.T) {
			t.Parallel()
			overlay, err := runner.writeOverlay(mutant.Edits, t.TempDir())
			switch {
			case err != nil || !isLongBuild:
			case os.Getenv(buildOnlyVariable) != "":
				mutant.Tests = "^$"
				_, _ = runner.runTests(t.Context(), mutant, "-overlay", overlay) // checkDetected reports a failure later.
			default:
				err = runner.checkDetected(t.Context(), mutant, overlay)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

// BuildBinary builds the main package at packagePath with edits applied, and returns the binary's path.
func BuildBinary(t *testing.T, packagePath string, edits []Edit) string {
	t.Helper()
	if len(edits) == 0 {
		return testenv.BuildBinary(t, packagePath)
	}
	runner := &runner{root: testenv.FindModuleRoot(t)}
	directory := t.TempDir()
	overlay, err := runner.writeOverlay(edits, directory)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, filepath.Base(packagePath))
	command := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", path, "./"+packagePath)
	command.Dir = runner.root
	testenv.RunCommand(t, 10*time.Minute, command)
	return path
}

type runner struct {
	root string
	// baselines maps a package and a pattern to the func() error that runs them unmodified, once.
	baselines sync.Map
}

// writeOverlay writes the patched files to directory, and returns the path of the overlay file.
func (r *runner) writeOverlay(edits []Edit, directory string) (string, error) {
	if len(edits) == 0 {
		return "", errors.New("the mutant has no edit")
	}
	replacements := map[string]string{}
	for index, edit := range edits {
		original := filepath.Join(r.root, edit.File)
		sourcePath, isPatched := replacements[original]
		if !isPatched {
			sourcePath = original
		}
		source, err := os.ReadFile(sourcePath)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), edit.Old); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once; update the mutant", edit.File, edit.Old, count)
		}
		replacements[original] = filepath.Join(directory, fmt.Sprintf("edit%d.go", index))
		if err := os.WriteFile(replacements[original], []byte(strings.Replace(string(source), edit.Old, edit.New, 1)), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}

func (r *runner) checkDetected(ctx context.Context, mutant Mutant, overlay string) error {
	baseline, _ := r.baselines.LoadOrStore([2]string{mutant.Package, mutant.Tests}, sync.OnceValue(func() error {
		if output, err := r.runTests(ctx, mutant); err != nil {
			return fmt.Errorf("the tests fail without the mutant: %w\n%s", err, truncateOutput(output))
		}
		return nil
	}))
	if err := baseline.(func() error)(); err != nil {
		return err
	}
	switch output, err := r.runTests(ctx, mutant, "-overlay", overlay); {
	case err == nil:
		return fmt.Errorf("%w: go test -run %q ./%s\n%s", errSurvived, mutant.Tests, mutant.Package, truncateOutput(output))
	case !strings.Contains(output, "--- FAIL"):
		return fmt.Errorf("no test reported a failure; the mutant may not compile: %w\n%s", err, truncateOutput(output))
	case !strings.Contains(output, mutant.ExpectedOutput):
		return fmt.Errorf("the tests fail, but without printing %q:\n%s", mutant.ExpectedOutput, truncateOutput(output))
	}
	return nil
}

func (r *runner) runTests(ctx context.Context, mutant Mutant, flags ...string) (string, error) {
	arguments := append([]string{"test", "-vet=off", "-failfast", "-timeout", testTimeout, "-run", mutant.Tests}, flags...)
	command := exec.CommandContext(ctx, "go", append(arguments, "./"+mutant.Package)...)
	command.Dir = r.root
	output, err := command.CombinedOutput()
	return string(output), err
}

func truncateOutput(output string) string { return output[:min(len(output), maxOutputSize)] }
