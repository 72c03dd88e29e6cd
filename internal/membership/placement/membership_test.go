package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestMembershipSurvivesEncoding(t *testing.T) {
	topology := newEvenTopology(2, 3)
	topology.CellSize, topology.CellsPerPod, topology.CellsPerPodPair = 3, 2, 1
	topology.ServedBy = map[string]string{"a/p7": "a/p0", "a/p8": "a/p1"}
	first, _, err := BuildFirstMap(topology, testClusterID, DeriveSigner(testSigningKey))
	if err != nil {
		t.Fatal(err)
	}
	second, err := first.DeriveNext(func(next *Map) {
		for index, state := range []AcceptorState{{DirectoryID: DirectoryID{1}, IsRetiring: true}, {IsExcluded: true}, {LostVersion: 2}} {
			next.Membership.States[next.Acceptors[index].ID] = state
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range []*Map{first, second} {
		decoded, err := VerifyMap(SignMap(m, testSigningKey), testPublicKey)
		if diff := cmp.Diff(m, decoded, compareOptions); err != nil || diff != "" {
			t.Errorf("version %d: error %v, difference:\n%s", m.Version, err, diff)
		}
	}
}

// Bug 449.
func TestPlanRefusesRenamingMajorityAtItsAddresses(t *testing.T) {
	var topology Topology
	addAcceptors(&topology, "r0", 5)
	current := mustBuildMap(t, topology)
	for index := range 2 {
		topology.Acceptors[index].Name += "-renamed"
		if displaced := ListDisplacedAcceptors(current, mustPlanMap(t, current, topology)); !slices.Equal(displaced, current.Acceptors[:index+1]) {
			t.Errorf("the displaced acceptors are %v, expected the first %d", displaced, index+1)
		}
	}
	topology.Acceptors[2].Name += "-renamed"
	if _, _, err := PlanMap(current, topology); err == nil || !strings.Contains(err.Error(), "one acceptor per change") {
		t.Errorf("the error is %v, expected a refusal", err)
	}
}
