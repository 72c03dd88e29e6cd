package runbooks

import (
	"strings"
	"testing"
)

func TestDeployAndReplaceDeadAcceptor(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	l := f.startLoad("p0/r0")
	if output := f.runBlock("Frozen volume", 0, "volume="+l.volumes[volumeCount-1].String()); !strings.Contains(output, "holds the lease") {
		t.Fatalf("explain does not name the holder:\n%s", output)
	}
	f.runVolease(0, "ok to stop p0r0, p0r1", "ok-to-stop", "p0r0", "p0/r1")
	f.runVolease(2, `"p0/r"`, "ok-to-stop", "p0/r")

	f.killAcceptors("p0r4")
	f.runVolease(0, `"health":"degraded"`, "status", "--json")
	f.runVolease(1, "unreachable", "ok-to-stop", "p0r0", "p0/r1")
	f.prepareChange("p0r5", "p0r4")
	f.runVolease(2, "--force needs --off", "map", "apply", "--force")
	f.runVolease(2, "still in the topology", "map", "apply", "--off", "p0r0")
	f.finishChange("")
	f.runVolease(0, "map version 3: ok", "status", "--wait", "1m")
	f.runVolease(2, "is the map store", "map", "export", "cluster/map.store")
	f.runVolease(2, "is not a map", "map", "export", "cluster/keyring.yaml")
	l.requireNoLeaseLost()
}
