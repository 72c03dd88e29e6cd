package sim

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

// Each file is a reduced random schedule that once broke a promise. Its summary names the cause.
func TestRegressionSchedules(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join("testdata", "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d schedules: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			parsed, err := scenario.Load(path, scenario.Options{})
			for _, violation := range judgeLayout(t, generateLayout(t, parsed, err)).Violations {
				t.Errorf("%s\n%v", parsed.Summary, violation)
			}
		})
	}
}

func TestContentionUnderJitter(t *testing.T) {
	t.Parallel()
	seeds := []uint64{137}
	for seed := range uint64(24) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			parsed, err := scenario.Load(filepath.Join("testdata", "crash-in-contended-acquisition.yaml"), scenario.Options{Seed: &seed})
			for _, violation := range judgeLayout(t, generateLayout(t, parsed, err)).Violations {
				t.Error(violation)
			}
		})
	}
}
