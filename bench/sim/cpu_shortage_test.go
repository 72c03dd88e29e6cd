package sim

import (
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// smallDrainScenario is a fifth of scenarios/machines/rack-drain.yaml. It is forced, because the
// standby checks of a drain time out on saturated cores, and leases that stay are never late.
const smallDrainScenario = `schema: 1
seed: 41
duration_s: 6
topology: {zones: [{name: a, pods: [{count: 1, racks: [16, 16, 16, 16, 16, 16, 16, 16, 16, 16]}]}], vms: 2400}
volumes: {count: 80000, skew: {sigma: 0.5, max_x_mean: 4}}
lookups: {vm_per_s: 2400, retry: {after_ms: 250, backoff: 2, limit: 6}}
events: [{at: 2, do: drain, hosts: a/p0/r6, forced: true}]
`

// smallRetryStormScenario is a fiftieth of the full fleet of scenarios/machines/retry-storm.yaml.
const smallRetryStormScenario = `schema: 1
seed: 34
duration_s: 18
topology: {zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8, 8, 8, 8, 8]}]}], vms: 1200, acceptors_per_rack: 1}
volumes: {count: 40000, skew: {sigma: 0.5, max_x_mean: 4}}
lookups: {vm_per_s: 1200, retry: {after_ms: 20, backoff: 1, limit: 50}}
churn: {handover_per_s: 8}
events:
  - {at: 3, do: power_off, hosts: a/p0/r0}
  - {at: 3, do: link, from: all, to: all, loss: 0.05}
  - {at: 4, do: lookup_surge, volumes: all, x: 30, for: 14}
`

// shortSurgeScenario ends with a surge of factor 1, which excludes 2 s of recovery from UnknownShareOutsideSurges.
const shortSurgeScenario = `schema: 1
seed: 34
duration_s: 10
topology: {zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8, 8, 8, 8, 8, 8]}]}], vms: 1200, acceptors_per_rack: 1}
volumes: {count: 40000, skew: {sigma: 0.5, max_x_mean: 4}}
lookups: {vm_per_s: 1200, retry: {after_ms: 20, backoff: 1, limit: 50}}
events:
  - {at: 1, do: link, from: all, to: all, loss: 0.05, for: 4}
  - {at: 1, do: lookup_surge, volumes: all, x: 30, for: 4}
  - {at: 5, do: lookup_surge, volumes: all, x: 1, for: 2}
`

// judgeOnSharedCores runs a scenario in which all nodes share coreCount cores, and requires mutual exclusion.
func judgeOnSharedCores(t *testing.T, scenarioText string, coreCount float64) *checker.Report {
	t.Helper()
	if testing.Short() {
		t.Skip("simulates 40,000 volumes or more")
	}
	result, err := checker.Check(recordHistory(t, parseLayout(t, scenarioText), Options{SharedCores: coreCount}))
	if err != nil {
		t.Fatal(err)
	}
	if err := requireZero("overlapping terms", result.Report.Violations[checker.NoOverlap.String()]); err != nil {
		t.Error(err)
	}
	return &result.Report
}

func requireZero(description string, count int64) error {
	if count != 0 {
		return fmt.Errorf("got %d %s, expected none", count, description)
	}
	return nil
}

// checkMarkedCount is requireZero for a known bug. It fails the test above maxCount, which is above the count with the scenario's seed.
// A higher count can be a regression, as after the fix of bug 746. Seeds differ widely, so compare the means of 15 or more.
func checkMarkedCount(t *testing.T, description string, count, maxCount int64) error {
	t.Helper()
	if count > maxCount {
		t.Errorf("got %d %s, expected at most %d despite the known bug", count, description, maxCount)
	}
	return requireZero(description, count)
}

func TestDrainOnSaturatedCoresHandsOverInTime(t *testing.T) {
	t.Parallel()
	report := judgeOnSharedCores(t, smallDrainScenario, 0.45)
	if err := requireZero("lost healthy leases", report.HealthyLeasesLost); err != nil {
		t.Error(err)
	}
	testenv.ExpectFailure(t, 56, checkMarkedCount(t, "late handovers", report.Violations[checker.ReleaseAtOnce.String()], 2000))
}

func TestRetryStormOnSaturatedCoresKeepsPromises(t *testing.T) {
	t.Parallel()
	report := judgeOnSharedCores(t, smallRetryStormScenario, 0.16)
	testenv.ExpectFailure(t, 58, checkMarkedCount(t, "lost healthy leases", report.HealthyLeasesLost, 4000))
	testenv.ExpectFailure(t, 58, checkMarkedCount(t, "late grants", report.Violations[checker.GrantIn5s.String()], 12_000))
}

func TestLookupsRecoverAfterSurgeOnSaturatedCores(t *testing.T) {
	t.Parallel()
	const maxUnknownShare = 0.01 // It is 0.003 without the surge.
	const maxMarkedShare = 0.9
	var err error
	share := *judgeOnSharedCores(t, shortSurgeScenario, 0.16).UnknownShareOutsideSurges
	if share > maxMarkedShare {
		t.Errorf("the unknown share is %.3f, expected at most %g despite the known bug", share, maxMarkedShare)
	} else if share > maxUnknownShare {
		err = fmt.Errorf("the unknown share is %.3f outside the surge and the following 2 s, expected at most %g", share, maxUnknownShare)
	}
	testenv.ExpectFailure(t, 58, err)
}
