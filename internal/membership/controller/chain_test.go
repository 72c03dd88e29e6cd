package controller_test

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// The server's History no longer has the acceptors' version, so only the member hash tells the configurations apart.
func TestVersionThatOnlyServerHasGetsNoVoteBeyondHistory(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	deriveJoint := func(names string) *placement.Map {
		next, err := c.getHead().DeriveNext(func(next *placement.Map) {
			next.Cells[0].NextMembers = slices.Sorted(slices.Values(listMembers(names)))
		})
		requireNoError(t, err)
		return next
	}
	lost := deriveJoint("ABC")
	for range placement.MaxEarlierHashCount + 2 {
		var err error
		lost, err = lost.DeriveNext(func(*placement.Map) {})
		requireNoError(t, err)
	}
	stale := c.startStaleServer(lost)
	for _, a := range c.acceptors {
		next, _, err := a.state.AdoptMap(signMap(deriveJoint("CDE")))
		requireNoError(t, err)
		a.storeState(next)
	}
	if c.world.RunFor(settleTime); stale.deadlines[0] != 0 {
		t.Fatalf("the server with the lost version had a lease until %v with isNumberReused = true", stale.deadlines[0])
	}
}
