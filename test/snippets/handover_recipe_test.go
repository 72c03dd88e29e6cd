package snippets

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// delayedRunPrelude starts each "volease run" 1.5 s late, as a busy host can.
const delayedRunPrelude = `volease() {
	if [ "$1" = run ]; then sleep 1.5; exec "$BINARY" "$@" >/dev/null 2>&1; fi
	"$BINARY" "$@"
}
`

func TestHandoverRecipeShowsBothHoldersDespiteSlowStarts(t *testing.T) {
	binary := testenv.BuildBinary(t, "cmd/volease")
	for _, path := range []string{"README.md"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			document, err := os.ReadFile(filepath.Join(testenv.FindModuleRoot(t), path))
			requireError(t, err, nil)
			recipe := regexp.MustCompile(`(?s)export VOLEASE_CONFIG=.*?kill %2\n`).FindString(string(document))
			directory := testenv.CreateShortDirectory(t)
			cluster := testenv.StartProcess(t, exec.Command(binary, "dev", "--dir", directory, "--lease-duration", "4s"))
			cluster.WaitForOutput("ready", testTimeout)

			shell := exec.Command(testenv.RequireProgram(t, "bash"), "-c", delayedRunPrelude+strings.ReplaceAll(recipe, "/tmp/volease", directory)+"wait")
			shell.Env = append(os.Environ(), "BINARY="+binary)
			holders := regexp.MustCompile(`server-[12]`).FindAllString(testenv.RunCommand(t, testTimeout, shell), -1)
			if expected := []string{"server-1", "server-2"}; !slices.Equal(holders, expected) {
				t.Errorf("the holders are %q, expected %q", holders, expected)
			}
		})
	}
}
