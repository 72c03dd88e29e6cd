package sim

import (
	"fmt"
	"testing"
)

const tokenScenario = `schema: 1
name: tokens
seed: %d
duration_s: 70
topology:
  zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]
  acceptors_per_rack: 1
volumes: {count: 20, candidates: 2}
clocks: {drift: extremes, ppm: 10000, wall_offset_s: 5}
events:
  - {at: 1, do: handover, volumes: all, repeat: {times: 3, every: 1.5}}
  - {at: 7, do: release, volumes: all}
  - {at: 60, do: acquire, volumes: all}
%s`

func TestTokensRiseAfterEveryVoterHasForgottenThem(t *testing.T) {
	for name, events := range map[string]string{
		"restart of everything":    "  - {at: 8, do: power_off, hosts: all, for: 0.1}\n",
		"restart with wiped disks": "  - {at: 8, do: power_off, hosts: all, for: 0.1, wipe_disk: true}\n",
		"rolling restart with clocks set back": "  - {at: 1, do: wall_step, hosts: all, by_s: -86400}\n" +
			"  - {at: 8, do: rolling_restart, hosts: all, batch: rack, every: 11, down: 0.1}\n",
		"repeated restarts": "  - {at: 8, do: kill, hosts: all, for: 0.1, spread: 3, repeat: {times: 3, every: 15}}\n",
	} {
		for seed := range 10 {
			result := judgeLayout(t, parseLayout(t, fmt.Sprintf(tokenScenario, seed, events)))
			report := &result.Report
			if result.HasViolation() || report.OutOfModel["token_order"] != 0 || report.Checked.Terms["running"] != 20 {
				t.Errorf("%s, seed %d: terms %v, out of the model %v, violations %v", name, seed, report.Checked.Terms, report.OutOfModel, result.Violations)
			}
		}
	}
}
