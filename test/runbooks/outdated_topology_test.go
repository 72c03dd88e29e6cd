//go:build long

package runbooks

import "testing"

// Bug 500. The controller of admin2 keeps its map_file current, but nobody updates its topology file.
func TestOutdatedTopologyRevertsNoChangeOfAnotherHost(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.copyAdminHost("admin2")
	f.startService("admin2")
	applyOnSecondHost := func(expectedCode int, expectedOutput string, arguments ...string) {
		t.Helper()
		f.runVolease(expectedCode, expectedOutput, append([]string{"map", "apply", "--config", "hosts/admin2/admin.yaml"}, arguments...)...)
	}
	f.prepareChange("p0r3", "p0r0")
	change := f.startVolease("map", "apply")
	change.WaitForOutput("waits for the leases", commandTimeout)
	applyOnSecondHost(2, "the topology may be outdated")
	if code := change.WaitForExit(commandTimeout); code != 0 {
		t.Fatalf("the change exited with code %d:\n%s", code, change.GetOutput())
	}
	applyOnSecondHost(2, "another host has changed about p0r3")
	f.runVolease(0, "Nothing to change", "map", "apply")

	applyOnSecondHost(0, "No longer in the map: p0r3", "--revert")
	f.runVolease(2, "the topology may be outdated", "map", "apply")
	f.runVolease(0, "Nothing to change", "map", "apply", "hosts/admin2/topology.yaml")
	f.runVolease(0, "No longer in the map: p0r0", "map", "apply")
}
