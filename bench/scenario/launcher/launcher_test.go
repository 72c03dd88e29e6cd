package launcher

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

func TestRunRefusesBottleneck(t *testing.T) {
	topology := scenario.Topology{Bottleneck: &scenario.Bottleneck{Per: scenario.PerRack, PacketsPerSecond: 1000, Queue: 100}}
	layout := &scenario.Fleet{Scenario: &scenario.Scenario{Topology: topology}}
	err := Run(t.Context(), Config{Layout: layout, OutputDirectory: t.TempDir()})
	if err == nil || !strings.Contains(err.Error(), "topology.bottleneck") {
		t.Errorf("Run returned %v, expected an error that names topology.bottleneck", err)
	}
}
