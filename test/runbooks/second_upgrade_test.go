package runbooks

import (
	"os"
	"strings"
	"testing"
)

// After a rollback the link to cluster/ exists, and a commit by the old build has outdated map.store.origin.
func TestSecondUpgradeMarksStoreAsOriginal(t *testing.T) {
	t.Parallel()
	const outdatedOrigin = "identity of another file"
	f := deployFleet(t, []int{3})
	f.processes[adminHost].Kill()
	f.writeFile(outdatedOrigin, "cluster", "map.store.origin")
	output := f.runBlock("Upgrade from wire format 1", 1, "servers=", "vm_hosts=")
	// The packaged volease-map-push has a read-only file system, so the block itself must push.
	if origin := f.readFile("cluster", "map.store.origin"); origin == outdatedOrigin || !strings.Contains(output, "stored on 3 of 3") {
		t.Errorf("map.store.origin is %q, expected a new value from a push in the block:\n%s", origin, output)
	}
	if _, err := os.Lstat(f.getPath("cluster", "cluster")); err == nil {
		t.Error("ln followed the existing link and created cluster/cluster")
	}
}
