package sim

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Each file is a reduced random schedule that breaks P4, P5 or P7. Its summary names the cause.
func TestOpenSchedulesBreakOnlyProgress(t *testing.T) {
	t.Parallel()
	testenv.ExpectFailure(t, 61, judgeOpenSchedules(t, "open"))
}

func TestOpenFailoverSchedulesBreakOnlyProgress(t *testing.T) {
	t.Parallel()
	testenv.ExpectFailure(t, 518, judgeOpenSchedules(t, "open-failover"))
}

func judgeOpenSchedules(t *testing.T, directory string) error {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join("testdata", directory, "*.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	var failures []error
	for _, path := range paths {
		parsed, err := scenario.Load(path, scenario.Options{})
		for _, violation := range judgeLayout(t, generateLayout(t, parsed, err)).Violations {
			switch violation.Check {
			case checker.GrantIn5s, checker.ReleaseAtOnce, checker.HealthyLeasesLost:
				failures = append(failures, fmt.Errorf("%s: %s", path, violation.Check))
			default:
				t.Error(violation)
			}
		}
	}
	return errors.Join(failures...)
}
