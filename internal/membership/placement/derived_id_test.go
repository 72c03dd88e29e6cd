package placement

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func buildPodTopology(servedBy map[string]string, pods ...string) (topology Topology) {
	for _, pod := range []string{"pa", "pb", "pc"} {
		addAcceptors(&topology, pod+"/r1", 5)
	}
	topology.Acceptors = slices.DeleteFunc(topology.Acceptors, func(acceptor Acceptor) bool { return !slices.Contains(pods, getPodOf(acceptor)) })
	topology.ServedBy = servedBy
	return topology
}

func TestIdempotencyKeyGivesOneIDInEveryMapVersion(t *testing.T) {
	m := mustBuildMap(t, buildPodTopology(map[string]string{"pb": "pa"}, "pa"))
	firstIDs := map[string]VolumeID{}
	for _, topology := range []Topology{
		buildPodTopology(map[string]string{"pb": "pa"}, "pa", "pc"),
		buildPodTopology(map[string]string{"pb": "pc"}, "pa", "pc"),
		buildPodTopology(nil, "pa", "pb", "pc"),
		buildPodTopology(nil, "pb", "pc"),
		buildPodTopology(nil, "pa", "pc"),
		buildPodTopology(nil, "pa", "pb", "pc"),
	} {
		m = mustPlanMap(t, m, topology)
		for _, list := range []string{"pa/r1", "pb", "pb/r1 pb/r2", "pa/r1 pb/r1", "pb/r1 pc/r1", "pa/r1 pb/r1 pc/r1"} {
			id, err := m.DeriveVolumeID("disk", strings.Fields(list), "key")
			if err != nil {
				if len(topology.Acceptors) == 15 || !strings.Contains(err.Error(), "has no acceptors") {
					t.Errorf("map version %d, locations %s: %v", m.Version, list, err)
				}
			} else if first, exists := firstIDs[list]; !exists {
				firstIDs[list] = id
			} else if id != first {
				t.Errorf("map version %d, locations %s: ID = %v, expected %v", m.Version, list, id, first)
			}
		}
	}
}

// Release d0ca6e42 derived these IDs. It gave the last one for the location "pb/r1" too.
func TestDerivedIDsEqualThoseOfEarlierRelease(t *testing.T) {
	m := mustBuildMap(t, buildPodTopology(map[string]string{"pb": "pa"}, "pa", "pc"))
	for list, expected := range map[string]string{
		"pc/r1":       "vl1.disk.aebagbaaaffycl3kzt22pqfqg7ciohwa",
		"pc/r1 pa/r2": "vl1.disk.aebagbaaajfycl3kzt22pqfqg54ps4ds",
		"pa":          "vl1.disk.aebagbaaabfycl3kzt22pqfqg5j7n2ib",
	} {
		if id, err := m.DeriveVolumeID("disk", strings.Fields(list), "key"); id.String() != expected {
			t.Errorf("locations %s: DeriveVolumeID = %v, %v; expected %s", list, id, err, expected)
		}
	}
}

// Release d0ca6e42 gave a key for the served pod pb the ID of the serving pod pa.
func TestKeyOfEarlierReleaseKeepsItsIDAfterPodGainsAcceptors(t *testing.T) {
	m := mustBuildMap(t, buildPodTopology(map[string]string{"pb": "pa"}, "pa", "pc"))
	first, err := m.DeriveVolumeID("disk", []string{"pa"}, "key")
	if err != nil {
		t.Fatal(err)
	}
	m = mustPlanMap(t, m, buildPodTopology(nil, "pa", "pb", "pc"))
	var secondID error
	if id, err := m.DeriveVolumeID("disk", []string{"pb/r1"}, "key"); err == nil && id != first {
		secondID = fmt.Errorf("the ID is %v, expected %v or an error", id, first)
	}
	testenv.ExpectFailure(t, 840, secondID)
}

// Bug 1220. Release d0ca6e42 took the home of the first two serving pods of the sorted locations.
func TestLocationsInErrorGiveIDOfEarlierRelease(t *testing.T) {
	m := mustBuildMap(t, buildPodTopology(map[string]string{"p0": "pc", "pd": "pa"}, "pa", "pb", "pc"))
	for list, earlierHome := range map[string]string{
		"pd/r1": "pa", "pd/r1 pb/r1": "pa pb", "pd/r1 pc/r1 pb/r1": "pb pc", "pa/r1 pb/r1 p0/r1": "pa pc", "pb/r1 pd/r1 p0/r1": "pb pc",
	} {
		_, refusal := m.DeriveVolumeID("disk", strings.Fields(list), "key")
		_, advice, _ := strings.Cut(fmt.Sprint(refusal), "replace all replica locations by")
		id, err := m.DeriveVolumeID("disk", regexp.MustCompile(`\w+`).FindAllString(advice, -1), "key")
		if expected, _ := m.DeriveVolumeID("disk", strings.Fields(earlierHome), "key"); err != nil || id != expected {
			t.Errorf("locations %s: the advice of %q gives %v and %v, expected %v", list, refusal, id, err, expected)
		}
	}
}
