package runbooks

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Until the export, the admin directory has the map_file of a host that has missed the change.
func TestOutdatedTopologyRevertsNoCompletedChange(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3}, "VOLEASE_ETCD_ENDPOINTS="+testenv.StartEtcd(t).Endpoint)
	f.writeFile(f.readFile("topology.yaml"), "outdated.yaml")
	f.prepareChange("p0r3", "p0r0")
	f.commitJointVersion()
	f.runVolease(0, "The change is aborted", "map", "abort")
	f.runVolease(0, "safe to stop: p0r0\n", "map", "apply")

	f.runVolease(2, "the topology may be outdated: it lists p0r0,", "map", "apply", "outdated.yaml")
	f.runVolease(0, "Nothing to change. Version 6", "map", "apply")

	f.runBlock(changeSection, 3)
	f.runVolease(0, "safe to stop: p0r3\n", "map", "apply", "outdated.yaml")
}

func TestChangeIsResumedWithTopologyThatLeavesAcceptorsInNoCell(t *testing.T) {
	t.Parallel()
	f := newFleet(t, testenv.BuildBinary(t, "cmd/volease"), []int{5})
	original := f.readFile("topology.yaml") + "cells_per_pod: 1\n"
	f.writeFile(original, "topology.yaml")
	f.runBlock("First deployment", 0)
	f.writeFile(original+"cell_size: 3\n", "smaller.yaml")
	f.topology.CellsPerPod, f.topology.CellSize = 1, 3
	f.commitJointVersion()

	f.runVolease(2, "would revert the unfinished change", "map", "apply")
	f.runVolease(0, "stored on 5 of 5", "map", "apply", "smaller.yaml")
	f.runVolease(0, "Nothing to change", "map", "apply", "smaller.yaml")
}
