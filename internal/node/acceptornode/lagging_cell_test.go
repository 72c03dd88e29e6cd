package acceptornode

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// startTwoPodCluster starts one cell on the nodes 0 to 2, one on the nodes 3 to 5, and a third across both pods. Restarted nodes have no seeds.
func startTwoPodCluster(t *testing.T) *testCluster {
	t.Helper()
	c := startCluster(t)
	c.addNode()
	topology := placement.Topology{Timing: testTiming, CellsPerPod: 1, CellSize: 3}
	for index, config := range c.configs {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: config.Name, Address: config.Address, Location: fmt.Sprintf("p%d/r%d", index/3, index)})
		c.configs[index].Seeds = nil
	}
	var err error
	c.first, _, err = placement.BuildMap(topology, c.first.ClusterID)
	requireNoError(t, err)
	requireNoError(t, c.operator.CreateCluster(t.Context(), c.first))
	return c
}

func (c *testCluster) addNode() {
	config := c.configs[0]
	config.Name, config.Address, config.StateDirectory = fmt.Sprint("a", len(c.nodes)), testenv.FindFreeAddress(c.t), c.t.TempDir()
	c.configs, c.nodes = append(c.configs, config), append(c.nodes, startNode(c.t, config))
}

func (c *testCluster) wipeNodes(indexes ...int) {
	c.stopNodes(indexes...)
	for _, index := range indexes {
		c.configs[index].StateDirectory = c.t.TempDir()
		c.restartNode(index)
	}
}

func TestOneCellDoesNotVerifyStoreForAnother(t *testing.T) {
	t.Parallel()
	c := startTwoPodCluster(t)
	copied, former := c.copyStore(), c.operator
	later, err := c.first.DeriveNext(func(*placement.Map) {})
	requireNoError(t, err)
	former.MapFile = filepath.Join(t.TempDir(), "cluster.map")
	requireNoError(t, os.WriteFile(former.MapFile, placement.SignMap(later, former.SigningKey), 0o600))
	c.wipeNodes(0, 1, 2)
	for expected, procedures := range map[error]operator.Operator{operator.ErrUnverifiedStore: copied, placement.ErrForkedChain: former} {
		_, err = procedures.Push(t.Context())
		requireErrorIs(t, err, expected)
		_, err = procedures.SetServersDenied(t.Context(), []string{"s1"}, true)
		requireErrorIs(t, err, expected)
		if version := getStatus(t, c.nodes[0]).StoredVersion; version != 0 {
			t.Fatalf("a wiped member has stored version %d after refused commands, expected none", version)
		}
	}
}

func TestStoreIsUsableWhileOnePodIsDown(t *testing.T) {
	t.Parallel()
	c := startTwoPodCluster(t)
	c.stopNodes(0, 1, 2)
	_, err := c.operator.SetServersDenied(t.Context(), []string{"s1"}, true)
	requireNoError(t, err)
	copied := c.copyStore()
	// The third cell has one member in the running pod, and cannot confirm a push to it.
	wipedIndex := 3
	if c.first.Cells[2].HasMember(placement.ComputeMemberID(c.configs[3].Name, c.configs[3].Address)) {
		wipedIndex = 4
	}
	c.wipeNodes(wipedIndex)
	_, err = copied.Push(t.Context())
	requireNoError(t, err)
	_, err = copied.SetServersDenied(t.Context(), []string{"s2"}, true)
	requireErrorIs(t, err, operator.ErrUnverifiedStore)
	copied.IsStoreCurrent = true
	_, err = copied.SetServersDenied(t.Context(), []string{"s2"}, true)
	requireNoError(t, err)
	copied.IsStoreCurrent = false
	_, err = copied.SetServersDenied(t.Context(), []string{"s3"}, true)
	requireNoError(t, err)
}

func TestConfirmedStoreIsComparedWithSeeds(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.addNode()
	// The seed's map lists no other running node, so only the operator can notice it.
	topology := placement.Topology{Timing: testTiming, CellsPerPod: 1, CellSize: 3, Acceptors: []placement.Acceptor{
		{Name: "a5", Address: c.configs[5].Address, Location: "r5"},
		{Name: "a6", Address: testenv.FindFreeAddress(t), Location: "r6"},
		{Name: "a7", Address: testenv.FindFreeAddress(t), Location: "r7"},
	}}
	conflicting, _, err := placement.BuildMap(topology, c.first.ClusterID)
	requireNoError(t, err)
	c.configs[5].Seeds, c.configs[5].StateDirectory = nil, t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(c.configs[5].StateDirectory, MapFileName), placement.SignMap(conflicting, c.operator.SigningKey), 0o600))
	c.restartNode(5)
	c.operator.Seeds = []string{c.configs[5].Address.String()}
	_, err = c.operator.SetServersDenied(t.Context(), []string{"s1"}, true)
	requireErrorIs(t, err, placement.ErrForkedChain)
}

func TestOldMembersDoNotVerifyJointVersion(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	joint, err := c.first.DeriveNext(func(next *placement.Map) {
		next.Cells[0].NextMembers, next.Cells[0].Epoch = next.Cells[0].Members[:3], next.Version
	})
	requireNoError(t, err)
	requireNoError(t, c.operator.Store.Swap(t.Context(), placement.SignMap(c.first, c.operator.SigningKey), placement.SignMap(joint, c.operator.SigningKey)))
	c.clock.advance(2 * restartWait)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err = c.operator.PushToAll(ctx)
	requireNoError(t, err)
	for index, config := range c.configs {
		if id := placement.ComputeMemberID(config.Name, config.Address); id == joint.Cells[0].NextMembers[0] || id == joint.Cells[0].NextMembers[1] {
			c.stopNodes(index)
		}
	}
	unmarked := c.operator
	unmarked.Store = mapstore.NewFile(filepath.Join(t.TempDir(), "map.store"))
	requireNoError(t, unmarked.Store.Swap(ctx, nil, placement.SignMap(joint, unmarked.SigningKey)))
	for _, procedures := range []operator.Operator{c.copyStore(), unmarked} {
		_, err = procedures.Abort(ctx)
		requireErrorIs(t, err, operator.ErrUnverifiedStore)
	}
}

func TestOtherKeyringInFailedPodDoesNotStopCommit(t *testing.T) {
	t.Parallel()
	c := startTwoPodCluster(t)
	c.stopNodes(0, 1, 2)
	c.configs[0].Keyring = &keyring.Keyring{ClusterID: c.first.ClusterID, Keys: []keyring.Key{{ID: 2}}, PrimaryID: 2}
	c.restartNode(0)
	_, err := c.operator.SetServersDenied(t.Context(), []string{"s1"}, true)
	testenv.ExpectFailure(t, 388, err)
	c.operator.IsStoreCurrent = true
	_, err = c.operator.SetServersDenied(t.Context(), []string{"s1"}, true)
	requireNoError(t, err)
}
