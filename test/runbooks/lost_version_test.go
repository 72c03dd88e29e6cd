//go:build long

package runbooks

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// The servers start with a version 2 that neither the store nor an acceptor has.
func TestChangeIsAbortedUntilServersWithLostVersionRestart(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	key, err := keyring.LoadSigningKey(f.getPath("cluster", "signing.key"))
	requireNoError(t, err)
	firstMap, err := placement.LoadMap(f.getPath("cluster", "cluster.map"), placement.DerivePublicKey(key))
	requireNoError(t, err)
	lostMap, err := firstMap.DeriveNext(func(*placement.Map) {})
	requireNoError(t, err)
	servers := []string{"s1", "s2"}
	for _, host := range servers {
		f.writeFile(string(placement.SignMap(lostMap, key)), "hosts", host, "cluster.map")
	}
	l := f.startAgentLoad(servers, "v1", "p0/r0")
	l.waitUntilAllHeld(commandTimeout)

	f.prepareChange("p0r3", "p0r2")
	f.runVolease(1, "s1, s2; keep the old members running", "map", "apply")
	f.runBlock(changeSection, 3)
	f.runBlock(restoreSection, 5)
	f.finishChange("p0r2")
	l.waitUntilAllHeld(commandTimeout)
}
