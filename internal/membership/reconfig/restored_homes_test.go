package reconfig_test

import (
	"crypto/rand"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// loseVersionWithNewHome applies topology until only members have the version that adds a home. It then partitions
// members, and restores the store from the first acceptor of topology.
func (c *cluster) loseVersionWithNewHome(topology placement.Topology, members []placement.Acceptor) {
	var addresses []netip.AddrPort
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	c.startAcceptors(topology)
	change := c.startCommand(applyTopology(topology, reconfig.Request{}))
	change.beforeQuery = func() {
		if len(c.getHead().Homes) > 1 {
			c.isolateAddresses(slices.Concat(addresses, []netip.AddrPort{operatorAddress})...)
		}
	}
	c.runUntil("a member has stored the new home", func() bool {
		stored := c.findAcceptor(members[0].ID).disk
		return stored != nil && len(stored.Homes) > 1
	})
	change.isKilled = true
	requireError(c.t, change.waitForExit(), errKilled)
	c.isolateAddresses(addresses...)
	c.chain, c.retiredSets = c.chain[:c.findAcceptor(topology.Acceptors[0].ID).disk.Version], nil
}

// requireSecondMemberSetBlocked applies a topology with earlier and with new acceptors in p1, and expects the command to wait.
func (c *cluster) requireSecondMemberSetBlocked(earlier []placement.Acceptor) {
	c.t.Helper()
	second := makePods(placement.Timing{}, 0, 10)
	second.Acceptors = slices.Concat(earlier, second.Acceptors[5:])
	c.startAcceptors(second)
	change := c.startCommand(applyTopology(second, reconfig.Request{}))
	c.world.RunFor(maxProcedureTime)
	if len(c.getHead().Homes) > 1 {
		c.t.Fatalf("version %d gives p1 a second member set", c.getHead().Version)
	}
	if blockers := change.progress.Blockers; len(blockers) == 0 || blockers[0].Reason != reconfig.ReasonMayHaveNewHome {
		c.t.Fatalf("blockers are %v, expected the first acceptors of p1", blockers)
	}
	change.isKilled = true
	requireError(c.t, change.waitForExit(), errKilled)
}

func TestRelabelledAcceptorsBlockSecondMemberSet(t *testing.T) {
	c := newCluster(t, 1, makePods(placement.Timing{}, 10))
	first := makePods(placement.Timing{}, 10)
	for rack := range 3 {
		first.Acceptors[7+rack].Location = fmt.Sprint("p1/r", rack)
	}
	// The restored version is joint, and the command finishes it first.
	c.loseVersionWithNewHome(first, first.Acceptors[8:])
	c.requireSecondMemberSetBlocked(first.Acceptors[:7])

	// With one cell, the relabelled acceptors are spares, and the lost version moves no cell.
	initial, withSpares := makePods(placement.Timing{}, 5), makePods(placement.Timing{}, 10)
	initial.CellsPerPod, withSpares.CellsPerPod, first.CellsPerPod = 1, 1, 1
	c = newCluster(t, 1, initial)
	c.startAcceptors(withSpares)
	c.runToSuccess(applyTopology(withSpares, reconfig.Request{}))
	c.loseVersionWithNewHome(first, first.Acceptors[7:])
	c.requireSecondMemberSetBlocked(initial.Acceptors)
}

// The version that announces p1 leaves the active pod p0 without an acceptor.
func TestEveryAcceptorOfPodIsRelabelled(t *testing.T) {
	c := newCluster(t, 1, makePods(placement.Timing{}, 5))
	target := makePods(placement.Timing{}, 5)
	for rack := range target.Acceptors {
		target.Acceptors[rack].Location = fmt.Sprint("p1/r", rack)
	}
	c.runToSuccess(applyTopology(target, reconfig.Request{}))
	for _, m := range c.chain {
		_, err := m.GenerateVolumeID("volume", []string{"p0/r0", "p0/r1"}, rand.Reader)
		requireNoError(t, err)
		if nearbyCount := len(m.ListNearbyAcceptors("p0/r0")); nearbyCount != 5 {
			t.Errorf("version %d has %d acceptors near p0/r0, expected 5", m.Version, nearbyCount)
		}
	}
}

// p0 has two racks, so its cells take witnesses from p1, and the restored version is joint.
func TestAbortKeepsSilentAnnouncedAcceptors(t *testing.T) {
	first := makePods(placement.Timing{}, 5, 3)
	for index := range 5 {
		first.Acceptors[index].Location = fmt.Sprint("p0/r", index%2)
	}
	initial := first
	initial.Acceptors = first.Acceptors[:5]
	c := newCluster(t, 1, initial)
	c.loseVersionWithNewHome(first, first.Acceptors[5:])
	if result := c.runToSuccess(reconfig.Abort); !result.IsChanged || len(result.Retired) > 0 {
		t.Fatalf("Abort has IsChanged %t and removes %v, expected true and no acceptor", result.IsChanged, result.Retired)
	}
	c.requireSecondMemberSetBlocked(initial.Acceptors)
}
