package acceptornode

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// A node that was stopped before a commit has the same files as one that was rolled back after it.

// mayVote reports whether the engine of node may vote once its restart wait is over.
func mayVote(t *testing.T, node *Node) (isVoting bool) {
	t.Helper()
	requireNoError(t, node.runOnLoop(t.Context(), func(clock.Instant) { isVoting = node.voter.isVotingCell(0) }))
	return isVoting
}

// Bug 703.
func TestNodeWithRemovedKeyLearnsLaterMap(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.stopNodes(0)
	version := c.commitNextVersion().Map.Version
	rotated := keyring.Generate(c.first.ClusterID)
	for index := 1; index < len(c.nodes); index++ {
		c.configs[index].Keyring = rotated
		c.restartNode(index)
	}
	waitForEnrolment(t, c.restartNode(0), version)
}

// Bug 972. The first node is wiped, and has the keyring of a backup.
func TestPeerThatRejectsKeyLearnsVersion(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.stopNodes(0)
	c.configs[0].StateDirectory, c.configs[0].Keyring = t.TempDir(), keyring.Generate(c.first.ClusterID)
	node := c.restartNode(0)
	c.restartNode(1) // It calls all its peers at once.
	testenv.WaitUntil(t, waitTimeout, "the wiped node has its peer's version", func() bool {
		status, _ := node.newClient().GetStatus(t.Context(), placement.Acceptor{ID: node.id, Address: node.Address()})
		return status.RequesterMap.Version == startedVersion
	})
}

// restartBehindUnverifiableMap restarts the first node of a cluster with two cells, after versions that it cannot verify. They change cell 0.
func restartBehindUnverifiableMap(t *testing.T) (c *testCluster, version uint64) {
	t.Helper()
	c = startClusterOfSize(t, 5, placement.Topology{Timing: testTiming, CellsPerPod: 2})
	c.enrolNodes()
	c.stopNodes(0)
	c.operator.SigningKey = ed25519.NewKeyFromSeed([]byte("a seed of the second signing key"))
	c.operator.TrustedKeys = slices.Concat(c.configs[0].PublicKey, placement.DerivePublicKey(c.operator.SigningKey))
	for index := 1; index < len(c.nodes); index++ {
		c.configs[index].PublicKey = c.operator.TrustedKeys
		c.restartNode(index)
	}
	result, err := c.operator.ReplaceSigningKey(t.Context())
	requireNoError(t, err)
	changed, err := result.Map.DeriveNext(func(next *placement.Map) { slices.Reverse(next.Cells[0].Members) })
	requireNoError(t, err)
	for _, node := range c.nodes[1:] {
		requireNoError(t, node.adoptMap(control.SignedMap{Map: changed, Document: placement.SignMap(changed, c.operator.SigningKey)}))
	}
	waitForState(t, c.restartNode(0), control.StateNotEnrolled, startedVersion)
	return c, changed.Version
}

func listVotingCells(t *testing.T, node *Node) (cells []placement.CellID) {
	t.Helper()
	requireNoError(t, node.runOnLoop(t.Context(), func(clock.Instant) { cells = node.voter.votingCells }))
	return cells
}

func requireVotingCells(t *testing.T, node *Node, expected ...placement.CellID) {
	t.Helper()
	if cells := listVotingCells(t, node); !slices.Equal(cells, expected) {
		t.Fatalf("the node votes in the cells %v, expected %v", cells, expected)
	}
}

// Bugs 703 and 910.
func TestNodeThatCannotVerifyLaterMapVotesOnlyInUnchangedCells(t *testing.T) {
	t.Parallel()
	c, version := restartBehindUnverifiableMap(t)
	requireVotingCells(t, c.nodes[0], 1)
	c.configs[0].PublicKey = c.operator.TrustedKeys
	waitForEnrolment(t, c.restartNode(0), version)
	requireVotingCells(t, c.nodes[0], 0, 1)
}

// No member has drained the change, so a vote would be safe.
func TestNodeWithoutLaterMapVotesInChangedCell(t *testing.T) {
	t.Parallel()
	c, _ := restartBehindUnverifiableMap(t)
	c.stopNodes(1, 2, 3, 4)
	c.clock.advance(2 * restartWait)
	var err error
	if !mayVote(t, c.nodes[0]) {
		err = errors.New("the isolated node casts no vote in the changed cell")
	}
	testenv.ExpectFailure(t, 912, err)
}

// A peer of an earlier release sends no UnchangedCells.
func TestLaterAnswerAllowsUnchangedCells(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	node := c.nodes[0]
	announceVersion := func(version uint64, unchanged control.CellRanges) {
		requireNoError(t, node.runOnLoop(t.Context(), func(now clock.Instant) { node.voter.requireVersion(now, version, unchanged) }))
	}
	announceVersion(startedVersion+1, control.CellRanges{{0, 0}})
	waitForEnrolment(t, node, startedVersion)
	announceVersion(startedVersion+2, nil)
	announceVersion(startedVersion+1, control.CellRanges{{0, 0}})
	requireVotingCells(t, node)
	c.clock.advance(2 * restartWait)
	announceVersion(startedVersion+3, control.CellRanges{{0, 0}})
	announceVersion(startedVersion+4, nil)
	requireVotingCells(t, node, 0)
}

// stoppedClock never ends a restart wait.
type stoppedClock struct{ now clock.Instant }

func (c stoppedClock) Now() clock.Instant { return c.now }

// Bug 911. The periodic comparison makes at most one call per second, and so cannot reach expectedCallCount within waitTimeout.
func TestUnansweredComparisonsAreRepeatedDuringRestartWait(t *testing.T) {
	t.Parallel()
	requireRepeatedCalls(t, "/v1/compare")
}

func TestFailedKeylessDownloadsAreRepeatedDuringRestartWait(t *testing.T) {
	t.Parallel()
	requireRepeatedCalls(t, "/v1/keyless-map")
}

// requireRepeatedCalls starts a node whose peers abort each request for failingPath, and reject the key of any other.
func requireRepeatedCalls(t *testing.T, failingPath string) {
	t.Helper()
	const expectedCallCount = int64(2 * waitTimeout / time.Second)
	c := startClusterOfSize(t, 5, placement.Topology{Timing: placement.Timing{LeaseDuration: 2 * time.Second, MaxLeaseDuration: 2 * time.Second}, CellsPerPod: 1})
	c.enrolNodes()
	c.stopNodes(0, 1, 2, 3, 4)
	var callCount atomic.Int64
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == failingPath {
			callCount.Add(1)
			panic(http.ErrAbortHandler)
		}
		http.Error(writer, control.ErrUnauthenticated.Error(), http.StatusUnauthorized)
	})}
	defer server.Close()
	for _, config := range c.configs[1:] {
		listener, err := net.Listen("tcp", config.Address.String())
		requireNoError(t, err)
		go func() { _ = server.Serve(listener) }()
	}
	c.configs[0].Platform.Clock = stoppedClock{c.clock.Now()}
	c.restartNode(0)
	testenv.WaitUntil(t, waitTimeout, "the node has repeated its calls", func() bool { return callCount.Load() >= expectedCallCount })
}

func TestLaterVersionEndsNoVoteAfterRestartWait(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.clock.advance(2 * restartWait)
	node := c.nodes[0]
	requireNoError(t, node.runOnLoop(t.Context(), func(now clock.Instant) { node.voter.requireVersion(now, startedVersion+1, nil) }))
	if !mayVote(t, node) {
		t.Fatal("the node has stopped voting")
	}
}

// The peers are an acceptor with a wrong keyring, one with a later version of another chain, and a server that sends a forged map.
func TestMisconfiguredPeersStopNoVote(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.configs[1].Keyring = keyring.Generate(c.first.ClusterID)
	c.restartNode(1)
	fork, forged := c.first, c.nodes[0].GetMap()
	for range 3 {
		var forkErr, forgedErr error
		fork, forkErr = fork.DeriveNext(func(*placement.Map) {})
		forged, forgedErr = forged.DeriveNext(func(*placement.Map) {})
		requireNoError(t, errors.Join(forkErr, forgedErr))
	}
	c.restartWithMap(2, fork)
	c.stopNodes(3)
	listener, err := net.Listen("tcp", c.configs[3].Address.String())
	requireNoError(t, err)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(placement.SignMap(forged, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	})}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	node := c.restartNode(0)
	control.CallEach(c.first.Acceptors, node.compareVersions)
	waitForEnrolment(t, node, startedVersion)
	if !mayVote(t, node) {
		t.Fatal("the node does not vote")
	}
}

func TestKeylessMapIsOnlyForAcceptorsWithAncestor(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	own := c.nodes[0].getVersions()
	c.commitNextVersion()
	client := control.Client{Keyring: keyring.Generate(c.first.ClusterID), PublicKey: c.configs[0].PublicKey}
	_, err := client.GetMapWithoutKey(t.Context(), c.first.Acceptors[1], own)
	requireNoError(t, err)
	for _, edit := range []func(*control.Versions){
		func(versions *control.Versions) { versions.MapHash = fmt.Sprintf("%064d", 0) },
		func(versions *control.Versions) { versions.MapHash = "" },
		func(versions *control.Versions) { versions.MapVersion = 0 },
		func(versions *control.Versions) { versions.Address = netip.MustParseAddrPort("127.255.255.254:7400") },
	} {
		edited := own
		edit(&edited)
		_, err := client.GetMapWithoutKey(t.Context(), c.first.Acceptors[1], edited)
		requireErrorIs(t, err, control.ErrNoNewerMap)
	}
}

// restoreMajorityFromBeforeMigration migrates a cluster, stops three nodes, calls prepare, and restores them from earlier backups.
func restoreMajorityFromBeforeMigration(t *testing.T, prepare func(*testCluster)) *testCluster {
	t.Helper()
	c, legacy := startUpgradedCluster(t)
	c.enrolNodes()
	c.stopNodes(0, 1, 2)
	prepare(c)
	for index := range 3 {
		c.restartWithMap(index, legacy)
	}
	return c
}

// Bug 501, with a key rotation since the backups.
func TestMajorityFromBeforeMigrationLearnsLaterMap(t *testing.T) {
	t.Parallel()
	c := restoreMajorityFromBeforeMigration(t, func(c *testCluster) {
		rotated := keyring.Generate(c.first.ClusterID)
		for _, index := range []int{3, 4} {
			c.configs[index].Keyring = rotated
			c.restartNode(index)
		}
	})
	for _, node := range c.nodes[:3] {
		waitForState(t, node, control.StateNotEnrolled, startedVersion)
	}
}

func TestIsolatedMajorityFromBeforeMigrationDoesNotVote(t *testing.T) {
	t.Parallel()
	c := restoreMajorityFromBeforeMigration(t, func(c *testCluster) { c.stopNodes(3, 4) })
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var err error
	for err == nil && ctx.Err() == nil && c.nodes[0].sleep(10*time.Millisecond) {
		if mayVote(t, c.nodes[0]) {
			err = errors.New("a directory from before the migration votes")
		}
	}
	testenv.ExpectFailure(t, 821, err)
}
