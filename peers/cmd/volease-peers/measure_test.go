package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/peers/internal/fleet"
)

// TestMain lets the test executable act as a server process.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == fleet.ServeCommand {
		main()
		return
	}
	m.Run()
}

func installVolease(t *testing.T) {
	t.Helper()
	binaryDirectory := t.TempDir()
	if output, err := exec.Command("go", "build", "-C", "../../..", "-o", binaryDirectory, "./cmd/volease").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	t.Setenv("PATH", binaryDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
}

func TestSmallVoleaseCaseRunsToTheEnd(t *testing.T) {
	checkSmallCase(t, "volease-1s", "acquire,hold,handover,standby,freeze", "\nhold_cores ", "\ndrain_max_ms ", "\nfreeze_p99_ms ")
}

func TestSmallFastCaseRunsToTheEnd(t *testing.T) {
	checkSmallCase(t, "volease-fast", "", "\nhold_cores ", "\nfreeze_p99_ms ")
}

func TestSmallProcessPerServerCaseRunsToTheEnd(t *testing.T) {
	checkSmallCase(t, "volease-process-per-server", "", "\nhold_cores ", "\nhold_with_standbys_cores ", "\ntotal_with_standby_bytes_per_lease ")
}

func checkSmallCase(t *testing.T, caseName, phases string, expectedTexts ...string) {
	t.Helper()
	installVolease(t)
	selected, err := findCase(caseName)
	if err != nil {
		t.Fatal(err)
	}
	selected.parameters = makeShortLeaseFleet(3 * time.Second)
	selected.parameters.VolumesPerServer = 10
	options := measureOptions{
		dataDirectory: t.TempDir(), phases: phases,
		duration: 200 * time.Millisecond, divisor: 80, maxServerCount: 4000, acceptorCount: 5,
	}
	var output strings.Builder
	if err := measureCase(t.Context(), selected, options, &output); err != nil {
		t.Fatalf("%v after:\n%s", err, &output)
	}
	for _, expected := range append(expectedTexts, "\nhealthy_leases_lost 0\n", "\noverlaps 0\n") {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, &output)
		}
	}
}
