package sim

import (
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/internal/scenario"
)

// Each file is a reduced random schedule that once broke a promise. Its summary names the cause.
func TestRegressionSchedules(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join("testdata", "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d schedules: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			parsed, err := scenario.Load(path, scenario.Options{})
			for _, violation := range judgeLayout(t, generateLayout(t, parsed, err)).Violations {
				t.Errorf("%s\n%v", parsed.Summary, violation)
			}
		})
	}
}

// Each seed fails without the rule that it names.
func TestRulesForContentionUnderJitter(t *testing.T) {
	for seed, rule := range map[uint64]string{
		7:   "jitter starts no pacing",
		16:  "a win after an unannounced release is renewed before its grant",
		21:  "an attempt without a notice asks the slower members too",
		137: "a short queue gives no long first grant",
	} {
		parsed, err := scenario.Load(filepath.Join("testdata", "crash-in-contended-acquisition.yaml"), scenario.Options{Seed: &seed})
		for _, violation := range judgeLayout(t, generateLayout(t, parsed, err)).Violations {
			t.Errorf("%s (seed %d):\n%v", rule, seed, violation)
		}
	}
}
