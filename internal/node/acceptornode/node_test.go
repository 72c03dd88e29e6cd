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
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/platform"
	"github.com/jinhae-cloud/volease/internal/support/statefile"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	waitTimeout = 20 * time.Second
	restartWait = 101 * time.Second
	// startedVersion enrols the first directories.
	startedVersion = 2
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
	t           testing.TB
	commitCount int
	clock       testClock
	first       *placement.Map
	operator    operator.Operator
	configs     []Config
	nodes       []*Node
}

// startCluster starts the nodes without a map.
func startCluster(t *testing.T) *testCluster {
	t.Helper()
	return startClusterOfSize(t, 5, placement.Topology{Timing: testTiming, CellsPerPod: 1})
}

// startClusterOfSize adds the nodes to topology, in pods of 20.
func startClusterOfSize(t testing.TB, nodeCount int, topology placement.Topology) *testCluster {
	t.Helper()
	directory := t.TempDir()
	if err := statefile.CheckDurable(directory); errors.Is(err, statefile.ErrEphemeral) {
		t.Skip(err)
	}
	_, signingKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	keys := keyring.Generate(placement.ClusterID{1})
	c := &testCluster{t: t, operator: operator.Operator{
		MapFile: filepath.Join(directory, "cluster.map"), MarkerFile: filepath.Join(directory, "marker"), SigningKey: signingKey, Keyring: keys,
	}}
	var seeds []string
	for index := range nodeCount {
		address := testenv.FindFreeAddress(t)
		seeds = append(seeds, address.String())
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: fmt.Sprint("a", index), Address: address, Location: fmt.Sprintf("p%d/r%d", index/20, index%10)})
	}
	c.first, _, err = placement.BuildFirstMap(topology, keys.ClusterID, placement.DeriveSigner(signingKey))
	requireNoError(t, err)
	requireNoError(t, c.operator.Initialize(t.Context(), c.first))
	for _, entry := range topology.Acceptors {
		config := Config{
			Name: entry.Name, Address: entry.Address, StateDirectory: t.TempDir(), PublicKey: placement.DerivePublicKey(signingKey), Keyring: keys,
			Seeds: seeds[:5], Platform: platform.Platform{Clock: &c.clock},
		}
		c.configs, c.nodes = append(c.configs, config), append(c.nodes, startNode(t, config))
	}
	return c
}

func (c *testCluster) enrolNodes() {
	_, err := c.operator.Start(c.t.Context())
	requireNoError(c.t, err)
}

func startActiveCluster(t *testing.T) *testCluster {
	t.Helper()
	c := startCluster(t)
	c.enrolNodes()
	return c
}

func startNode(t testing.TB, config Config) *Node {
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

func (c *testCluster) getFirstStatePath() string {
	return filepath.Join(c.configs[0].StateDirectory, StateFileName)
}

// requireFiles checks the state directory of the first node.
func (c *testCluster) requireFiles(names ...string) {
	c.t.Helper()
	entries, _ := os.ReadDir(c.configs[0].StateDirectory)
	if !slices.EqualFunc(entries, names, func(entry os.DirEntry, name string) bool { return entry.Name() == name }) {
		c.t.Fatalf("the state directory has %v, expected %q", entries, names)
	}
}

// commitNextVersion commits a version that changes no cell.
func (c *testCluster) commitNextVersion() operator.Result {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*waitTimeout)
	defer cancel()
	c.commitCount++
	result, err := c.operator.SetServersDenied(ctx, []string{fmt.Sprint("server-", c.commitCount)}, true)
	requireNoError(c.t, err)
	return result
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

func waitForState(t *testing.T, node *Node, state control.State, version uint64) {
	t.Helper()
	testenv.WaitUntil(t, waitTimeout, fmt.Sprintf("the node is in state %s with version %d", state, version), func() bool {
		status := getStatus(t, node)
		return status.State == state && status.MapVersion == version
	})
}

func waitForEnrolment(t *testing.T, node *Node, version uint64) {
	t.Helper()
	waitForState(t, node, control.StateRestartWait, version)
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestReadinessCoversStartRestartWaitAndRefill(t *testing.T) {
	c := startCluster(t)
	node := c.nodes[0]
	requireState(t, node, control.StateNoMap)
	c.enrolNodes()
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
	before, err := os.Stat(c.getFirstStatePath())
	requireNoError(t, err)
	node := c.restartNode(0)
	waitForEnrolment(t, node, startedVersion)
	if left := getStatus(t, node).RestartWaitLeft; left < restartWait-waitTimeout {
		t.Fatalf("restart wait has %v left, expected about %v", left, restartWait)
	}
	_, err = c.operator.Start(t.Context())
	requireNoError(t, err)
	after, err := os.Stat(c.getFirstStatePath())
	requireNoError(t, err)
	if entries, _ := os.ReadDir(c.configs[0].StateDirectory); len(entries) != 1 || !os.SameFile(before, after) {
		t.Fatalf("the state directory has %v; the map was rewritten: %t", entries, !os.SameFile(before, after))
	}
}

func TestNodeWithOldMapFetchesNewerOne(t *testing.T) {
	c := startActiveCluster(t)
	c.stopNodes(0)
	if lagging := c.commitNextVersion().Lagging; len(lagging) != 1 {
		t.Fatalf("%v lag, expected one acceptor", lagging)
	}
	waitForEnrolment(t, c.restartNode(0), startedVersion+1)
}

func TestNodeWithoutMapOrSeedsFollowsAnnouncement(t *testing.T) {
	c := startActiveCluster(t)
	c.configs[0].Seeds, c.configs[0].StateDirectory = nil, t.TempDir()
	node := c.restartNode(0)
	_, _ = c.nodes[1].compareVersions(c.first.Acceptors[0])
	waitForState(t, node, control.StateNotEnrolled, startedVersion)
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

	// At another address, even with a copy of the state directory.
	second.Address, second.StateDirectory = testenv.FindFreeAddress(t), t.TempDir()
	requireNoError(t, os.Link(c.getFirstStatePath(), filepath.Join(second.StateDirectory, StateFileName)))
	node := startNode(t, second)
	c.clock.advance(2 * restartWait)
	if status := getStatus(t, node); status.State != control.StateNotMember || status.VotingCellCount != 0 {
		t.Fatalf("a second process at another address votes: %+v", status.Status)
	}
}

func TestHintFromPeerFetchesNewerMap(t *testing.T) {
	c := startCluster(t)
	// This hint stays pending while the node waits for its first map. It must not displace the next.
	c.nodes[0].requestMap(mapHint{version: 1})
	c.enrolNodes()
	c.operator.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == c.configs[0].Address.String() {
			return nil, errors.New("the operator does not reach this acceptor")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	version := c.commitNextVersion().Map.Version
	c.nodes[0].requestMap(mapHint{version: version}) // as the engine does for a datagram that names the version
	waitForEnrolment(t, c.nodes[0], version)
}
