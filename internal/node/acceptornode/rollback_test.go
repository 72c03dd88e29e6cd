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

func TestNodeThatCannotVerifyLaterMapDoesNotVote(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.stopNodes(0)
	c.operator.SigningKey = ed25519.NewKeyFromSeed([]byte("a seed of the second signing key"))
	c.operator.TrustedKeys = slices.Concat(c.configs[0].PublicKey, placement.DerivePublicKey(c.operator.SigningKey))
	for index := 1; index < len(c.nodes); index++ {
		c.configs[index].PublicKey = c.operator.TrustedKeys
		c.restartNode(index)
	}
	result, err := c.operator.ReplaceSigningKey(t.Context())
	requireNoError(t, err)
	waitForState(t, c.restartNode(0), control.StateNotEnrolled, startedVersion)
	if mayVote(t, c.nodes[0]) {
		t.Fatal("the node with the outdated map votes")
	}
	c.configs[0].PublicKey = c.operator.TrustedKeys
	waitForEnrolment(t, c.restartNode(0), result.Map.Version)
	if !mayVote(t, c.nodes[0]) {
		t.Fatal("the node with the newest map does not vote")
	}
}

func TestLaterVersionEndsNoVoteAfterRestartWait(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.clock.advance(2 * restartWait)
	node := c.nodes[0]
	requireNoError(t, node.runOnLoop(t.Context(), func(now clock.Instant) { node.voter.requireVersion(now, startedVersion+1) }))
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
	node.compareAfterStart()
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
