package acceptornode

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/platform"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	waitTimeout = 20 * time.Second
	restartWait = 101 * time.Second
)

// testTiming has so long a restart wait that only testClock.advance ends it.
var testTiming = placement.Timing{MaxLeaseDuration: 100 * time.Second}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testClock is the system's clock plus an offset.
type testClock struct{ offset atomic.Int64 }

func (c *testClock) Now() clock.Instant {
	return clock.NewAcceptorClock().Now().Add(time.Duration(c.offset.Load()))
}

func (c *testClock) advance(duration time.Duration) { c.offset.Add(int64(duration)) }

// testCluster is one cell of five nodes.
type testCluster struct {
	t        *testing.T
	clock    testClock
	first    *placement.Map
	operator operator.Operator
	configs  []Config
	nodes    []*Node
}

// startCluster starts the nodes without pushing a map.
func startCluster(t *testing.T) *testCluster {
	t.Helper()
	_, signingKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	keys := keyring.Generate(placement.ClusterID{1})
	c := &testCluster{t: t, operator: operator.Operator{
		Store: mapstore.NewFile(filepath.Join(t.TempDir(), "map.store")), SigningKey: signingKey, Keyring: keys,
	}}
	topology := placement.Topology{Timing: testTiming, CellsPerPod: 1}
	var seeds []string
	for index := range 5 {
		address := testenv.FindFreeAddress(t)
		seeds = append(seeds, address.String())
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: fmt.Sprint("a", index), Address: address, Location: fmt.Sprint("r", index)})
	}
	c.first, _, err = placement.BuildMap(topology, keys.ClusterID)
	requireNoError(t, err)
	for _, entry := range topology.Acceptors {
		config := Config{
			Name: entry.Name, Address: entry.Address, StateDirectory: t.TempDir(), PublicKey: placement.DerivePublicKey(signingKey), Keyring: keys,
			Seeds: seeds, Platform: platform.Platform{Clock: &c.clock},
		}
		c.configs, c.nodes = append(c.configs, config), append(c.nodes, startNode(t, config))
	}
	return c
}

func startActiveCluster(t *testing.T) *testCluster {
	t.Helper()
	c := startCluster(t)
	requireNoError(t, c.operator.CreateCluster(t.Context(), c.first))
	return c
}

func startNode(t *testing.T, config Config) *Node {
	t.Helper()
	node, err := Start(config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, node.Close()) })
	return node
}

func (c *testCluster) stopNodes(indexes ...int) {
	for _, index := range indexes {
		requireNoError(c.t, c.nodes[index].Close())
	}
}

func (c *testCluster) restartNode(index int) *Node {
	c.stopNodes(index)
	c.nodes[index] = startNode(c.t, c.configs[index])
	return c.nodes[index]
}

func (c *testCluster) getFirstMapPath() string {
	return filepath.Join(c.configs[0].StateDirectory, MapFileName)
}

// commitNextVersion commits an unchanged map as version 2, without pushing it.
func (c *testCluster) commitNextVersion() {
	next, err := c.first.DeriveNext(func(*placement.Map) {})
	requireNoError(c.t, err)
	key := c.operator.SigningKey
	requireNoError(c.t, c.operator.Store.Swap(c.t.Context(), placement.SignMap(c.first, key), placement.SignMap(next, key)))
}

func getStatus(t *testing.T, node *Node) Status {
	t.Helper()
	status, err := node.GetStatus(t.Context())
	requireNoError(t, err)
	return status
}

func requireState(t *testing.T, node *Node, expected control.State) {
	t.Helper()
	if status := getStatus(t, node); status.State != expected {
		t.Fatalf("state of %s is %s, expected %s", status.Name, status.Describe(), expected)
	}
}

func waitForCatchUp(t *testing.T, node *Node, storedVersion uint64) {
	t.Helper()
	testenv.WaitUntil(t, waitTimeout, fmt.Sprintf("the node has caught up and stored version %d", storedVersion), func() bool {
		status := getStatus(t, node)
		return status.State == control.StateRestartWait && status.StoredVersion == storedVersion
	})
}

func waitForPendingPeers(t *testing.T, node *Node, count int) {
	t.Helper()
	testenv.WaitUntil(t, waitTimeout, "the running peers have answered", func() bool {
		return node.GetMap() != nil && len(node.maps.getView().pendingPeers) <= count
	})
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestReadinessCoversPushRestartWaitAndRefill(t *testing.T) {
	c := startCluster(t)
	node := c.nodes[0]
	requireState(t, node, control.StateNoMap)
	requireNoError(t, c.operator.CreateCluster(t.Context(), c.first))
	requireState(t, node, control.StateRestartWait)
	c.clock.advance(getStatus(t, node).RestartWaitLeft)
	requireState(t, node, control.StateRefilling)
	if err := node.CheckReady(t.Context()); err == nil || !strings.Contains(err.Error(), "refilling") {
		t.Fatalf("CheckReady returned %v while refilling", err)
	}
	c.clock.advance(placement.DefaultRenewInterval + refillSlack)
	testenv.WaitUntil(t, time.Second, "a majority has answered the recovery pass", func() bool { return node.CheckReady(t.Context()) == nil })
}

func TestRestartWaitsAgainAndWritesNothing(t *testing.T) {
	c := startActiveCluster(t)
	c.clock.advance(2 * restartWait)
	before, err := os.Stat(c.getFirstMapPath())
	requireNoError(t, err)
	node := c.restartNode(0)
	waitForCatchUp(t, node, 1)
	if left := getStatus(t, node).RestartWaitLeft; left < restartWait-waitTimeout {
		t.Fatalf("restart wait has %v left, expected about %v", left, restartWait)
	}
	_, err = c.operator.PushToAll(t.Context())
	requireNoError(t, err)
	after, err := os.Stat(c.getFirstMapPath())
	requireNoError(t, err)
	if entries, _ := os.ReadDir(c.configs[0].StateDirectory); len(entries) != 1 || !os.SameFile(before, after) {
		t.Fatalf("the state directory has %v; the map was rewritten: %t", entries, !os.SameFile(before, after))
	}
}

func TestProvisionalMapNeedsMajorityIncludingItself(t *testing.T) {
	c := startActiveCluster(t)
	c.stopNodes(2, 3, 4)
	requireNoError(t, c.nodes[0].directory.markProvisional())
	node := c.restartNode(0)
	waitForPendingPeers(t, node, 3)
	requireState(t, node, control.StateCatchingUp)
	c.restartNode(2)
	waitForCatchUp(t, node, 1)
}

func TestWipedNodeNeedsMajorityOfOthers(t *testing.T) {
	c := startActiveCluster(t)
	c.stopNodes(0, 3, 4)
	requireNoError(t, os.Remove(c.getFirstMapPath()))
	node := c.restartNode(0)
	waitForPendingPeers(t, node, 2)
	requireState(t, node, control.StateCatchingUp)
	if _, err := os.Stat(c.getFirstMapPath()); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the node stored a map before it caught up (Stat returned %v)", err)
	}
	c.restartNode(3)
	waitForCatchUp(t, node, 1)
	node = c.restartNode(0)
	if !node.directory.isProvisional() {
		t.Fatal("a map from peers is not marked as provisional")
	}
	_, err := c.operator.Push(t.Context())
	if err != nil || node.directory.isProvisional() {
		t.Fatalf("the directory is provisional after Push returned %v", err)
	}
}

func TestNodeWithOldMapFetchesNewerOne(t *testing.T) {
	c := startActiveCluster(t)
	c.stopNodes(0)
	c.commitNextVersion()
	result, err := c.operator.Push(t.Context())
	if err != nil || len(result.Lagging) != 1 {
		t.Fatalf("Push returned %+v, %v, expected one lagging acceptor", result, err)
	}
	waitForCatchUp(t, c.restartNode(0), 2)
}

func TestFailedWriteIsNotReportedAsStored(t *testing.T) {
	c := startActiveCluster(t)
	c.commitNextVersion()
	// A directory at the map's path makes the rename fail.
	requireNoError(t, errors.Join(os.Remove(c.getFirstMapPath()), os.Mkdir(c.getFirstMapPath(), 0o700)))
	result, err := c.operator.Push(t.Context())
	if status := getStatus(t, c.nodes[0]); err != nil || len(result.Lagging) != 1 || status.StoredVersion != 1 || status.MapVersion != 2 {
		t.Fatalf("Push returned %+v, %v; status is %+v", result, err, status.Status)
	}
	requireNoError(t, os.Remove(c.getFirstMapPath()))
	_, err = c.operator.PushToAll(t.Context())
	requireNoError(t, err)
}

func TestDamagedStoredMapIsRefused(t *testing.T) {
	c := startActiveCluster(t)
	c.stopNodes(0)
	requireNoError(t, os.Truncate(c.getFirstMapPath(), 100))
	if _, err := Start(c.configs[0]); !errors.Is(err, placement.ErrBadSignature) {
		t.Fatalf("Start returned %v, expected ErrBadSignature", err)
	}
}

func TestSecondProcessWithSameNameNeverVotes(t *testing.T) {
	c := startActiveCluster(t)
	requireRefused := func(config Config, expected string) {
		t.Helper()
		node, err := Start(config)
		if err == nil {
			requireNoError(t, node.Close())
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("a second process started with the error %v, expected %q", err, expected)
		}
	}
	second := c.configs[0]
	second.Address = testenv.FindFreeAddress(t)
	requireRefused(second, "another acceptor process")
	second.Address, second.StateDirectory = c.configs[0].Address, t.TempDir()
	requireRefused(second, "address already in use")
	second.Address = netip.AddrPortFrom(netip.IPv4Unspecified(), second.Address.Port())
	requireRefused(second, "own IP address")

	// At another address, even with a copy of the state directory and the operator's push.
	second.Address = testenv.FindFreeAddress(t)
	requireNoError(t, os.Link(c.getFirstMapPath(), filepath.Join(second.StateDirectory, MapFileName)))
	node := startNode(t, second)
	requireNoError(t, backend{node}.AcceptPush(c.nodes[0].maps.getView().current))
	c.clock.advance(2 * restartWait)
	if status := getStatus(t, node); status.State != control.StateNotMember || status.VotingCellCount != 0 {
		t.Fatalf("a second process at another address votes: %+v", status.Status)
	}
}

func TestHintFromPeerFetchesNewerMap(t *testing.T) {
	c := startCluster(t)
	// This hint stays pending while the node waits for its first map. It must not displace the next.
	c.nodes[0].requestMap(mapHint{version: 1})
	requireNoError(t, c.operator.CreateCluster(t.Context(), c.first))
	c.commitNextVersion()
	c.operator.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != c.configs[4].Address.String() {
			return nil, errors.New("the operator reaches only one acceptor")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	_, err := c.operator.Push(t.Context())
	requireNoError(t, err)
	c.nodes[0].requestMap(mapHint{version: 2}) // as the engine does for a datagram that names version 2
	waitForCatchUp(t, c.nodes[0], 2)
}
