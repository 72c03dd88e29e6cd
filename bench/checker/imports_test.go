package checker_test

import (
	"os/exec"
	"strings"
	"testing"
)

func TestCheckerImportsNoProtocolCode(t *testing.T) {
	const module = "github.com/jinhae-cloud/volease"
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	var projectPackages []string
	for _, path := range strings.Fields(string(output)) {
		if name, isOwn := strings.CutPrefix(path, module); isOwn {
			projectPackages = append(projectPackages, name)
		}
	}
	expectEqual(t, "dependencies", []string{"/bench/history", "/bench/checker"}, projectPackages)
}
