package sim

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Each file is a reduced random schedule that breaks P4, P5 or P7. Its summary names the cause. Those in this test do so with
// fewer than one seed in ten, so any change of the datagrams can hide them. That is the only reason for the intermittent marks:
// with its own seed, each has the same result in every run of one commit.
func TestRareOpenSchedulesBreakOnlyProgress(t *testing.T) {
	runOpenSchedules(t, "open", func(t *testing.T, path string) {
		t.Helper()
		testenv.ExpectIntermittentFailure(t, 61, judgeOpenSchedule(t, path, scenario.Options{}))
	})
	runOpenSchedules(t, "open-failover/rare", func(t *testing.T, path string) {
		t.Helper()
		testenv.ExpectIntermittentFailure(t, 518, judgeOpenSchedule(t, path, scenario.Options{}))
	})
}

// These schedules fail with most seeds. Further ones run until one has failed.
func TestOpenFailoverSchedulesBreakOnlyProgress(t *testing.T) {
	const maxSeedCount = 30
	runOpenSchedules(t, "open-failover", func(t *testing.T, path string) {
		t.Helper()
		var failure error
		for seed := uint64(0); failure == nil && seed < maxSeedCount; seed++ {
			failure = judgeOpenSchedule(t, path, scenario.Options{Seed: &seed})
		}
		testenv.ExpectFailure(t, 518, failure)
	})
}

func runOpenSchedules(t *testing.T, directory string, run func(t *testing.T, path string)) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join("testdata", directory, "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d schedules: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			run(t, path)
		})
	}
}

// judgeOpenSchedule returns a violation of P4, P5 or P7. Even then, every volume must have a primary again at the end.
func judgeOpenSchedule(t *testing.T, path string, options scenario.Options) (failure error) {
	t.Helper()
	parsed, err := scenario.Load(path, options)
	result := judgeLayout(t, generateLayout(t, parsed, err))
	for _, violation := range result.Violations {
		switch violation.Check {
		case checker.GrantIn5s, checker.ReleaseAtOnce, checker.HealthyLeasesLost:
			failure = fmt.Errorf("seed %d: %s", parsed.Seed, violation.Check)
		default:
			t.Error(violation)
		}
	}
	if count := result.Report.VolumesNeverRecovered; failure != nil && count > 0 {
		t.Errorf("seed %d: %d volumes have no primary at the end, expected 0", parsed.Seed, count)
	}
	return failure
}
