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
