package acceptornode

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func requireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// requireFailure runs command until it returns or reports expected, on which it would wait.
func (c *testCluster) requireFailure(expected error, command func(operator.Operator, context.Context) (operator.Result, error)) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	observed := c.operator
	observed.OnPass = func(pass operator.Pass) {
		if errors.Is(pass.Err, expected) {
			cancel()
		}
	}
	_, err := command(observed, ctx)
	requireErrorIs(c.t, err, expected)
}

func denyServer(o operator.Operator, ctx context.Context) (operator.Result, error) { //nolint:revive // It has the signature of a method expression.
	return o.SetServersDenied(ctx, []string{"denied"}, true)
}

func (c *testCluster) startController() {
	var running sync.WaitGroup
	running.Go(func() { c.operator.Run(c.t.Context()) })
	c.t.Cleanup(running.Wait)
}

func (c *testCluster) wipeAllNodes() {
	c.stopNodes(0, 1, 2, 3, 4)
	for index := range c.nodes {
		c.configs[index].StateDirectory = c.t.TempDir()
		c.restartNode(index)
	}
}

func (c *testCluster) writeMapFile(m *placement.Map) {
	requireNoError(c.t, os.WriteFile(c.operator.MapFile, placement.SignMap(m, c.operator.SigningKey), 0o600))
}

func TestRecoveryIsRefusedWhileLostAcceptorRuns(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	recoverLast := func(o operator.Operator, ctx context.Context) (operator.Result, error) {
		return o.Recover(ctx, []placement.MemberID{c.first.Acceptors[4].ID})
	}
	c.operator.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == c.configs[4].Address.String() {
			return nil, errors.New("only the operator is cut off")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	c.requireFailure(controller.ErrNotLost, recoverLast)
	c.operator.DialContext, c.configs[4].Keyring = nil, keyring.Generate(c.first.ClusterID)
	c.restartNode(4)
	c.requireFailure(controller.ErrNotLost, recoverLast)
	c.stopNodes(4)
	_, err := recoverLast(c.operator, t.Context())
	requireNoError(t, err)
}

func TestCommandReloadsKeyring(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.operator.KeyringFile = filepath.Join(t.TempDir(), "keyring.yaml")
	c.operator.Keyring = &keyring.Keyring{ClusterID: c.first.ClusterID, Keys: []keyring.Key{{ID: 7}}, PrimaryID: 7}
	c.operator.OnPass = func(operator.Pass) { requireNoError(t, c.configs[0].Keyring.Save(c.operator.KeyringFile)) }
	c.commitNextVersion()
}

func TestCommandWorksWithOutdatedMissingOrDamagedMapFile(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.operator.Seeds = c.configs[0].Seeds
	c.writeMapFile(c.first)
	c.commitNextVersion()
	requireNoError(t, os.Truncate(c.operator.MapFile, 100))
	c.commitNextVersion()
	requireNoError(t, os.Remove(c.operator.MapFile))
	c.commitNextVersion()
	if m, err := placement.LoadMap(c.operator.MapFile, c.configs[0].PublicKey); err != nil || m.Version != startedVersion+3 {
		t.Fatalf("map_file has %+v (error %v), expected version %d", m, err, startedVersion+3)
	}
	requireNoError(t, os.WriteFile(c.operator.MapFile, []byte("another file"), 0o600))
	c.requireFailure(control.ErrNotMapFile, denyServer)
}

// The key commands lock the directory of map_file, and may pause.
func TestCommitNeedsNoLockOnMapFile(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	lock, err := atomicfile.LockDirectory(t.Context(), c.operator.MapFile)
	requireNoError(t, err)
	defer lock.Close()
	c.commitNextVersion()
}

// Bug 388.
func TestMinorityWithOtherKeyringDoesNotStopCommit(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.stopNodes(1)
	c.configs[0].Keyring = keyring.Generate(c.first.ClusterID)
	c.restartNode(0)
	if lagging := c.commitNextVersion().Lagging; len(lagging) != 2 {
		t.Fatalf("%v lag, expected two acceptors", lagging)
	}
}

// Bug 65: the admin host goes back, and every node that knew a later version is wiped.
func TestFirstStartIsNotRepeatedWithWipedNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	markerBackup, err := os.ReadFile(c.operator.MarkerFile)
	requireNoError(t, err)
	c.enrolNodes()
	c.wipeAllNodes()
	c.writeMapFile(c.first)
	c.requireFailure(consensus.ErrNoQuorum, operator.Operator.Start)
	requireNoError(t, os.WriteFile(c.operator.MarkerFile, markerBackup, 0o600))
	c.requireFailure(operator.ErrNoMarker, operator.Operator.Start)
	c.requireFailure(controller.ErrNotStarted, denyServer)
	for _, node := range c.nodes {
		requireState(t, node, control.StateNotEnrolled)
	}
	_, err = c.operator.Recover(t.Context(), nil)
	requireNoError(t, err)
	waitForEnrolment(t, c.nodes[0], startedVersion)
}

func TestSigningKeyIsReplacedOnceAllNodesTrustIt(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	newOperator := c.operator
	newOperator.SigningKey = ed25519.NewKeyFromSeed([]byte("a seed of the second signing key"))
	newOperator.TrustedKeys = slices.Concat(c.configs[0].PublicKey, placement.DerivePublicKey(newOperator.SigningKey))
	for index := range c.nodes {
		if _, err := newOperator.ReplaceSigningKey(t.Context()); err == nil || !strings.Contains(err.Error(), "did not accept the signing key") {
			t.Fatalf("ReplaceSigningKey returned %v, expected a refusal of the signing key", err)
		}
		c.configs[index].PublicKey = newOperator.TrustedKeys
		c.restartNode(index)
	}
	_, err := newOperator.ReplaceSigningKey(t.Context())
	requireNoError(t, err)
	c.operator.TrustedKeys = newOperator.TrustedKeys
	c.requireFailure(consensus.ErrOtherSigner, denyServer)
	_, err = denyServer(newOperator, t.Context())
	requireNoError(t, err)
}

// startUpgradedCluster starts the nodes on the state directories of a release with a map store.
func startUpgradedCluster(t *testing.T) (c *testCluster, legacy *placement.Map) {
	t.Helper()
	c = startCluster(t)
	legacy, _, err := placement.BuildMap(c.first.GetTopology(), c.first.ClusterID)
	requireNoError(t, err)
	c.writeMapFile(legacy)
	for index := range c.nodes {
		c.restartWithMap(index, legacy)
	}
	for _, node := range c.nodes {
		waitForEnrolment(t, node, legacy.Version)
	}
	return c, legacy
}

func TestUpgradedNodeRestartsWithoutPeersAndAfterRollback(t *testing.T) {
	t.Parallel()
	c, legacy := startUpgradedCluster(t)
	c.stopNodes(0, 1, 2, 3, 4)
	later, err := legacy.DeriveNext(func(*placement.Map) {})
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(c.configs[0].StateDirectory, MapFileName), placement.SignMap(later, c.operator.SigningKey), 0o600))
	for index, version := range []uint64{later.Version, legacy.Version} {
		waitForEnrolment(t, c.restartNode(index), version)
		c.stopNodes(index)
	}
}

// The third node has kept its directory, but has only promised. No node with a later map is reachable.
func TestBackupFromBeforeMigrationDoesNotVote(t *testing.T) {
	t.Parallel()
	c, legacy := startUpgradedCluster(t)
	requireNoError(t, c.nodes[2].updateState(t.Context(), func(state consensus.State) (consensus.State, bool, error) {
		state.Promised.Counter = 1
		return state, true, nil
	}))
	c.stopNodes(3, 4)
	var dialCount atomic.Int32
	c.configs[0].Platform.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	c.restartWithMap(1, legacy)
	c.restartWithMap(0, legacy)
	testenv.WaitUntil(t, waitTimeout, "the node has asked its peers twice", func() bool {
		requireState(t, c.nodes[0], control.StateNotEnrolled)
		return int(dialCount.Load()) > maxFetchAddresses+2*len(c.nodes)
	})
}

func TestUpgradedNodesVoteBeforeAndAfterMigration(t *testing.T) {
	t.Parallel()
	c, legacy := startUpgradedCluster(t)
	c.stopNodes(4)
	requireNoError(t, os.RemoveAll(filepath.Join(c.configs[4].StateDirectory, StateFileName)))
	requireNoError(t, os.WriteFile(filepath.Join(c.configs[4].StateDirectory, provisionalFileName), nil, 0o600))
	requireState(t, c.restartNode(4), control.StateNotEnrolled)
	c.requireFailure(controller.ErrNotMigrated, denyServer)
	c.stopNodes(3)
	c.requireFailure(consensus.ErrNoQuorum, operator.Operator.Start)
	c.requireFiles(StateFileName, MapFileName)

	c.restartNode(3)
	c.enrolNodes()
	c.requireFiles(StateFileName)
	for index := range c.nodes {
		waitForEnrolment(t, c.restartNode(index), startedVersion)
	}
	if m := c.nodes[0].GetMap(); m.IsLegacy() || m.Cells[0].Epoch != legacy.Cells[0].Epoch {
		t.Fatalf("the migrated map is %+v, expected format 4 with unchanged cells", m)
	}
}

// BenchmarkCommit measures a command that commits one version and waits until all acceptors have synced it. They share this
// process and one disk.
func BenchmarkCommit(b *testing.B) {
	for _, acceptorCount := range []int{100, 1000} {
		b.Run(fmt.Sprint("acceptors=", acceptorCount), func(b *testing.B) {
			c := startClusterOfSize(b, acceptorCount, placement.Topology{Timing: testTiming})
			c.enrolNodes()
			for b.Loop() {
				if lagging := c.commitNextVersion().Lagging; len(lagging) > 0 {
					b.Fatalf("%d acceptors lack the version", len(lagging))
				}
			}
		})
	}
}
