package runbooks

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// The acceptors of p0 fail between the commit and the push of the version that adds p1. Those of p1 are down during the restore.
// The test writes that version in one step, as builds without the step "announce" do.
func TestHomeOfLostVersionGetsNoSecondMemberSet(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	firstMembers := []string{"p1r0", "p1r1", "p1r2", "p1r3", "p1r4"}
	f.prepareChange("p1r0 p1r1 p1r2 p1r3 p1r4", "")
	key, err := keyring.LoadSigningKey(f.getPath("cluster", "signing.key"))
	requireNoError(t, err)
	first, err := placement.LoadUnverifiedMap(f.getStoredMapPath("p0r0"))
	requireNoError(t, err)
	lost, _, err := placement.PlanMap(first, f.topology)
	requireNoError(t, err)
	f.killAcceptors("p0r0", "p0r1", "p0r2", "p0r3", "p0r4")
	store := mapstore.NewFile(f.getPath("cluster", "map.store"))
	requireNoError(t, store.Swap(t.Context(), placement.SignMap(first, key), placement.SignMap(lost, key)))
	f.runVolease(1, "", "map", "push")
	stored, err := placement.LoadUnverifiedMap(f.getStoredMapPath("p1r0"))
	requireNoError(t, err)

	f.killAcceptors(firstMembers...)
	f.writeFile(string(placement.SignMap(first, key)), "cluster", "map.store")
	for _, acceptor := range first.Acceptors {
		f.startService(acceptor.Name)
	}
	f.runVolease(0, "map version 1: ok", "status", "--wait", "1m")
	f.removeAcceptors(firstMembers...)
	f.prepareChange("p1r0.new p1r1.new p1r2.new p1r3.new p1r4.new", "")
	f.runVolease(0, "", "map", "apply")
	second, err := placement.LoadUnverifiedMap(f.getPath("cluster", "map.store"))
	requireNoError(t, err)
	testenv.ExpectFailure(t, 368, placement.CheckSameChain(stored, second))
}
