package architecture

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

var (
	markPattern       = regexp.MustCompile(`testenv\.Expect(?:Intermittent)?Failure\([\w.]+, (\d+),`)
	knownIssuePattern = regexp.MustCompile(`\]\(\.\./journal/bugs/open/bug-(\d+)-[\w-]+\.md\)`)
)

// findRows returns the sorted, distinct matches of the only group of pattern.
func findRows(pattern *regexp.Regexp, text string) []string {
	var rows []string
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		rows = append(rows, match[1])
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestKnownIssuesAreTheMarkedBugs(t *testing.T) {
	root := testenv.FindModuleRoot(t)
	var testSource strings.Builder
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			testSource.WriteString(readFile(t, path))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	knownIssues := readFile(t, filepath.Join(root, "docs", "known-issues.md"))
	if difference := cmp.Diff(findRows(knownIssuePattern, knownIssues), findRows(markPattern, testSource.String())); difference != "" {
		t.Errorf("the rows of docs/known-issues.md (-) differ from the bugs that tests mark (+):\n%s", difference)
	}
}
