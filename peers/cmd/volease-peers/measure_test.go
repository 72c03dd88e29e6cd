package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestSmallVoleaseCaseRunsToTheEnd(t *testing.T) {
	binaryDirectory := t.TempDir()
	if output, err := exec.Command("go", "build", "-C", "../../..", "-o", binaryDirectory, "./cmd/volease").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	t.Setenv("PATH", binaryDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	selected, err := findCase("volease-1s")
	if err != nil {
		t.Fatal(err)
	}
	selected.parameters = makeShortLeaseFleet(3 * time.Second)
	selected.parameters.VolumesPerServer = 10
	options := measureOptions{
		dataDirectory: t.TempDir(), phases: "acquire,hold,handover,standby,freeze",
		duration: 200 * time.Millisecond, divisor: 80, maxServerCount: 4000, acceptorCount: 5,
	}
	var output strings.Builder
	if err := measureCase(t.Context(), selected, options, &output); err != nil {
		t.Fatalf("%v after:\n%s", err, &output)
	}
	for _, expected := range []string{"\nhold_cores ", "\ndrain_max_ms ", "\nfreeze_p99_ms ", "\nhealthy_leases_lost 0\n", "\noverlaps 0\n"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, &output)
		}
	}
}
