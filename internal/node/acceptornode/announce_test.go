package acceptornode

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// announcementTimeout covers a whole turn of the peers.
const announcementTimeout = 3 * waitTimeout

// restartWithMap restarts a node with m in a state directory of a release with a map store.
func (c *testCluster) restartWithMap(index int, m *placement.Map) {
	c.stopNodes(index)
	c.configs[index].StateDirectory = c.t.TempDir()
	path := filepath.Join(c.configs[index].StateDirectory, MapFileName)
	requireNoError(c.t, os.WriteFile(path, placement.SignMap(m, c.operator.SigningKey), 0o600))
	c.restartNode(index)
}

func TestRestartedNodeVotesWithoutTCP(t *testing.T) {
	c := startActiveCluster(t)
	c.stopNodes(1, 2, 3, 4)
	c.configs[0].Platform.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("TCP is blocked") }
	requireState(t, c.restartNode(0), control.StateRestartWait)
}

// The last node stands for one that was off, restored or excluded. It knows none of the other running nodes.
func TestNodeWithoutKnownPeersIsToldOfNewerMap(t *testing.T) {
	for name, isRetired := range map[string]bool{"member": false, "retired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			stale := c.first.Acceptors[4]
			topology := placement.Topology{Timing: testTiming, CellsPerPod: 1, Acceptors: []placement.Acceptor{stale}}
			for _, name := range []string{"b0", "b1"} {
				topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: name, Address: testenv.FindFreeAddress(t), Location: "p0/" + name})
			}
			old, _, err := placement.BuildMap(topology, c.first.ClusterID)
			requireNoError(t, err)
			topology.Acceptors = c.first.Acceptors[2:]
			if isRetired {
				topology.Acceptors = c.first.Acceptors[1:4]
			}
			current, _, err := placement.PlanMap(old, topology)
			requireNoError(t, err)
			c.configs[4].Seeds = nil
			c.restartWithMap(4, old)
			for _, index := range []int{3, 2} {
				c.configs[index].Seeds = nil
				c.restartWithMap(index, current)
			}
			testenv.WaitUntil(t, announcementTimeout, "the stale node has stored version 2", func() bool { return getStatus(t, c.nodes[4]).StoredVersion == 2 })
		})
	}
}

func TestForkedPeerIsReportedAndNotFollowed(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	fork, err := c.first.DeriveNext(func(next *placement.Map) { next.DeniedServers = []string{"s1"} })
	requireNoError(t, err)
	for range 2 {
		fork, err = fork.DeriveNext(func(*placement.Map) {})
		requireNoError(t, err)
	}
	c.restartWithMap(4, fork)
	for index, peer := range map[int]placement.Acceptor{0: c.first.Acceptors[4], 4: c.first.Acceptors[0]} {
		testenv.WaitUntil(t, waitTimeout, "a comparison has shown the fork of "+peer.Name, func() bool {
			_, _ = c.nodes[index].compareVersions(peer)
			return slices.Contains(getStatus(t, c.nodes[index]).ForkedPeers, peer.Name)
		})
	}
	if err := c.nodes[0].fetchMap([]string{c.configs[4].Address.String()}); !errors.Is(err, placement.ErrForkedChain) {
		t.Errorf("the fetch of the fork returned %v, expected ErrForkedChain", err)
	}
}
