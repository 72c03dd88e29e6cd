package operations

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/internal/observability/webstyle"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestReportOfRackFailureInBrowser(t *testing.T) {
	testenv.RequireProgram(t, "chromium")
	if testing.Short() {
		t.Skip("the simulation is CPU-bound")
	}
	// Not parallel: the simulator's CPU load must not delay the clusters of the other tests.
	directory := t.TempDir()
	scenario := filepath.Join(testenv.FindModuleRoot(t), "scenarios/demo.yaml")
	testenv.RunCommand(t, 5*testTimeout, exec.Command(testenv.BuildBinary(t, "cmd/volease-bench"), "run", scenario, "--mode", "sim", "--out", directory))
	var report checker.Report
	encoded, err := os.ReadFile(filepath.Join(directory, "report.json"))
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(encoded, &report); err != nil {
		t.Fatal(err)
	}

	page := testenv.RenderPage(t, "file://"+filepath.Join(directory, "report.html"))
	for selector, expected := range map[string]string{
		".verdict.ok":  "Every exercised promise held",
		".fault-label": "Power loss: rack-0",
		".figure":      webstyle.FormatCount(int(slices.Max(report.VolumesWithoutPrimary.Counts))) + " most volumes without a primary",
		".result":      "Held (grants: " + webstyle.FormatCount(int(report.TakeoverLagMs.Count)) + ")",
	} {
		if texts := page.FindTexts(selector); !slices.Contains(texts, expected) {
			t.Errorf("%s = %q, expected to contain %q", selector, texts, expected)
		}
	}
	// The rack's volumes have no primary for about half of the run.
	if count := page.CountPixels(0x2563c9); count < 50_000 || count > 150_000 {
		t.Errorf("%d pixels have the series color, expected 50,000 to 150,000", count)
	}
}
