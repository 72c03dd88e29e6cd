package main

import (
	"os"
	"strings"
	"testing"
)

// The copies in r0 miss writes, and return while the primaries in r1 are down.
func TestStaleCopiesWaitForTheirPrimaries(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, `duration_s: 20
events:
  - {at: 0.5, do: partition, sides: [a/p0/r0, rest], for: 7}
  - {at: 7, do: partition, sides: [a/p0/r1, rest], for: 7}
`)
	scenario := strings.Replace(readFile(t, run.scenarioPath), "{count: 300}", "{count: 300, generations: true}", 1)
	if err := os.WriteFile(run.scenarioPath, []byte(scenario), 0o600); err != nil {
		t.Fatal(err)
	}
	vacancies := run.finish(run.start(), exitPromisesHeld).VolumesWithoutPrimary
	if frozenCount, finalCount := vacancies.Counts[int(13500/vacancies.StepMs)], vacancies.Counts[int(19500/vacancies.StepMs)]; frozenCount == 0 || finalCount != 0 {
		t.Errorf("%d volumes had no primary while only stale copies competed and %d at the end, expected some and none", frozenCount, finalCount)
	}
}
