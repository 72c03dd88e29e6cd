package scenario

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

const minimalFile = `schema: 1
duration_s: 20
topology:
  zones: [{name: a, pods: [{count: 2, racks: [3, 3, 3]}]}]
volumes: {count: 100}
`

func parseScenario(t *testing.T, content string, options Options) *Scenario {
	t.Helper()
	parsed, err := Parse([]byte(content), options)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestShippedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../scenarios/*.yaml")
	if err != nil || len(paths) < 4 {
		t.Fatalf("found the scenarios %v, error %v; expected at least 4", paths, err)
	}
	nestedPaths, err := filepath.Glob("../../scenarios/*/*.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range append(paths, nestedPaths...) {
		if _, err := Load(path, Options{}); err != nil {
			t.Error(err)
		}
	}
}

func TestFullScaleMergesMapsAndReplacesLists(t *testing.T) {
	content := minimalFile + `host_sets: {few: {in: a/p0, count: 1}}
lookups: {timeout_ms: 70, retry: {after_ms: 5, limit: 2}}
full_scale:
  topology: {zones: [{name: a, pods: [{count: 1, racks: [9, 9]}]}]}
  host_sets: {few: {count: 4}}
  lookups: {retry: {limit: 7}}
  churn: {create_per_s: 3}
`
	merged := parseScenario(t, content, Options{FullScale: true, Seed: new(uint64(9))})
	expected := parseScenario(t, `schema: 1
seed: 9
duration_s: 20
topology: {zones: [{name: a, pods: [{count: 1, racks: [9, 9]}]}]}
volumes: {count: 100}
host_sets: {few: {in: a/p0, count: 4}}
lookups: {timeout_ms: 70, retry: {after_ms: 5, limit: 7}}
churn: {create_per_s: 3}
`, Options{})
	if difference := cmp.Diff(expected, merged); difference != "" {
		t.Error(difference)
	}
	if count := parseScenario(t, content, Options{}).HostSets["few"].Count; count != 1 {
		t.Errorf("without full scale, count is %d, expected 1", count)
	}
	if _, err := Parse([]byte(minimalFile), Options{FullScale: true}); err == nil {
		t.Error("full scale without a full_scale section was accepted")
	}
}

func TestByteOrderMarkAndCRLFChangeNothing(t *testing.T) {
	saved := "\ufeff# comment\r\n\r\n" + strings.ReplaceAll(minimalFile, "\n", "  \r\n")
	if difference := cmp.Diff(parseScenario(t, minimalFile, Options{}), parseScenario(t, saved, Options{})); difference != "" {
		t.Error(difference)
	}
}

func TestInvalidInputNamesLineAndCause(t *testing.T) {
	// Each addition is line 6.
	for addition, expected := range map[string]string{
		`sed: 1`:                               `unknown key "sed"`,
		`full_scale: {volumes: {cuont: 1}}`:    `unknown key "cuont"`,
		`start: hot`:                           `start: is "hot"`,
		`timing: {lease_s: 10, renew_s: 9}`:    `timing: is refused`,
		`clocks: {ppm: .nan}`:                  `clocks.ppm: is NaN`,
		`lookups: {vm_per_s: 5}`:               `topology.vms is 0`,
		`expect: {always: [no_overlaps]}`:      `is "no_overlaps"`,
		`host_sets: {x: {in: a/p2}}`:           `neither a host set nor a location`,
		`host_sets: {x: {count: 0}}`:           `count: must be positive`,
		`host_sets: {x: {count: 1, share: 1}}`: `more than one of`,
		`host_sets: {x: {except: x}}`:          `depends on itself`,
		`host_sets: {all: {count: 1}}`:         `built-in`,

		`events: [{at: 1, do: explode}]`:                              `is "explode"`,
		`events: [{do: kill, hosts: all}]`:                            `needs the key at`,
		`events: [{at: 1, do: kill}]`:                                 `needs the key hosts`,
		`events: [{at: 1, do: kill, hosts: all, loss: 0.5}]`:          `loss: does not apply to kill`,
		`events: [{at: 21, do: kill, hosts: all}]`:                    `at: is 21`,
		`events: [{at: 1, do: kill, hosts: all, for: 0}]`:             `for: must be positive`,
		`events: [{at: 1, do: kill, hosts: all, for: [3, 2]}]`:        `a <= b`,
		`events: [{at: 1, do: kill, hosts: rest}]`:                    `names "rest"`,
		`events: [{at: 1, do: kill, hosts: all, repeat: {times: 2}}]`: `every: must be positive`,
		`events: [{at: 1, do: partition, sides: [a/p0]}]`:             `at least two sides`,
		`events: [{at: 1, do: partition, sides: each_pod}]`:           `each_rack or each_zone`,
		`events: [{at: 1, do: link, from: all, to: all, loss: 2}]`:    `loss: is 2`,
		`events: [{at: 1, do: handover, volumes: some}]`:              `not a volume set`,
		`events: [{at: 1, do: add_rack, pod: a/p0/r0, servers: 2}]`:   `location of a pod`,
	} {
		_, err := Parse([]byte(minimalFile+addition+"\n"), Options{})
		if err == nil || !strings.Contains(err.Error(), expected) || !strings.HasPrefix(err.Error(), "scenario:6: ") {
			t.Errorf("%s: error is %v, expected line 6 and %q", addition, err, expected)
		}
	}
}

func TestBottleneckNeedsEveryKey(t *testing.T) {
	for keys, expected := range map[string]string{
		`per: pod, packets_per_s: 1, queue_ms: 1`: `bottleneck.per: is "pod"`,
		`per: rack, queue_ms: 1`:                  `bottleneck.packets_per_s: is 0`,
		`per: host, packets_per_s: 1`:             `bottleneck.queue_ms: is 0`,
		`per: host, kbit_s: 1`:                    `unknown key "kbit_s"`,
	} {
		content := "schema: 1\nduration_s: 1\nvolumes: {count: 1}\n" +
			"topology: {zones: [{name: a, pods: [{count: 1, racks: [2, 2]}]}], bottleneck: {" + keys + "}}\n"
		_, err := Parse([]byte(content), Options{})
		if err == nil || !strings.Contains(err.Error(), expected) || !strings.HasPrefix(err.Error(), "scenario:4: ") {
			t.Errorf("%s: error is %v, expected line 4 and %q", keys, err, expected)
		}
	}
}

func TestLocationStandsForHostSet(t *testing.T) {
	parsed := parseScenario(t, minimalFile+`events:
  - {at: 2, do: kill, hosts: a/p1/r3}
  - {at: 1, do: add_rack, pod: a/p1, servers: 2}
`, Options{})
	if difference := cmp.Diff(HostSet{In: Names{"a/p1/r3"}}, parsed.HostSets["a/p1/r3"]); difference != "" {
		t.Error(difference)
	}
}

func TestRetryDelayGrowsUntilLimit(t *testing.T) {
	retry := Retry{After: 250, Backoff: 2, Limit: 3}
	if delay, isAllowed := retry.GetDelay(2); delay != time.Second || !isAllowed {
		t.Errorf("GetDelay(2) = %v, %v; expected 1s, true", delay, isAllowed)
	}
	if _, isAllowed := retry.GetDelay(3); isAllowed {
		t.Error("GetDelay(3) allows a retry beyond the limit of 3")
	}
}
