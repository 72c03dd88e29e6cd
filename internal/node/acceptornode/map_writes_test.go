package acceptornode

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestMapIsEnforcedBeforeItsWriteAndDrainedOnlyAfterIt(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	diskRecovered := make(chan struct{})
	recoverDisk := sync.OnceFunc(func() { close(diskRecovered) })
	defer recoverDisk()
	c.configs[0].Platform.RunWrite = func(write func() error) error {
		<-diskRecovered
		return write()
	}
	node := c.restartNode(0)
	result := c.commitNextVersion()
	testenv.WaitUntil(t, waitTimeout, "the status reports the stalled write", func() bool {
		return strings.Contains(getStatus(t, node).Describe(), errStalledWrite.Error())
	})
	waitForEnrolment(t, node, result.Map.Version)
	result = c.commitNextVersion() // The stalled write must not delay this version.
	waitForEnrolment(t, node, result.Map.Version)
	c.clock.advance(2 * restartWait)
	if status := getStatus(t, node); status.StoredVersion != startedVersion || status.DrainedVersion != startedVersion || len(result.Lagging) != 1 {
		t.Fatalf("version %d is stored, %d is drained and %v lag, expected version %d and one acceptor", status.StoredVersion, status.DrainedVersion, result.Lagging, startedVersion)
	}
	recoverDisk()
	waitUntilStored(t, node, result.Map.Version)
	if actual := getStatus(t, node).DrainedVersion; actual != result.Map.Version {
		t.Fatalf("version %d is drained after the write, expected %d", actual, result.Map.Version)
	}
}

func waitUntilStored(t *testing.T, node *Node, version uint64) {
	t.Helper()
	testenv.WaitUntil(t, waitTimeout, fmt.Sprintf("version %d is stored", version), func() bool {
		status := getStatus(t, node)
		return status.StoredVersion == version && status.StoreError == ""
	})
}

// The state in memory has the promise after the first request, so only the missing write can refuse the second.
func TestVoteIsNotRevealedBeforeItsWrite(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	requireNoError(t, os.MkdirAll(filepath.Join(c.getFirstStatePath()+".next", "entry"), 0o700))
	for attempt := range 2 {
		err := c.nodes[0].updateState(t.Context(), func(state consensus.State) (consensus.State, bool, error) {
			state.Promised.Nonce = 7
			return state, attempt == 0, nil
		})
		if err == nil {
			t.Fatalf("attempt %d succeeded without a write", attempt)
		}
	}
}

func TestFailedWriteIsReportedAndRetried(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	obstacle := c.getFirstStatePath() + ".next"
	requireNoError(t, os.MkdirAll(filepath.Join(obstacle, "entry"), 0o700))
	result := c.commitNextVersion()
	if status := getStatus(t, c.nodes[0]); len(result.Lagging) != 1 || status.StoredVersion != startedVersion || status.StoreError == "" {
		t.Fatalf("%v lag, and the status is %+v", result.Lagging, status.Status)
	}
	requireNoError(t, os.Rename(obstacle, obstacle+".removed")) // The node reuses the name as soon as the directory is empty.
	waitUntilStored(t, c.nodes[0], result.Map.Version)
}

func TestDirectoryThatMayLackWritesVotesOnlyAfterEnrolment(t *testing.T) {
	for name, alter := range map[string]func(path string, backup []byte) error{
		"wiped":             func(path string, _ []byte) error { return os.Remove(path) },
		"damaged":           func(path string, _ []byte) error { return os.Truncate(path, 100) },
		"restored in place": func(path string, backup []byte) error { return os.WriteFile(path, backup, 0o600) },
		"restored link":     func(path string, _ []byte) error { return os.Rename(path+".link", path) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startActiveCluster(t)
			path := c.getFirstStatePath()
			backup, err := os.ReadFile(path)
			requireNoError(t, errors.Join(err, os.Link(path, path+".link")))
			version := c.commitNextVersion().Map.Version
			c.stopNodes(0)
			requireNoError(t, alter(path, backup))
			node := c.restartNode(0)
			waitForState(t, node, control.StateNotEnrolled, version)
			if count := getStatus(t, node).VotingCellCount; count != 0 {
				t.Fatalf("the node votes in %d cells, expected none", count)
			}
			c.startController()
			waitForEnrolment(t, node, version+1)
		})
	}
}

func TestEphemeralNodesKeepTheirVotesOverRestart(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.stopNodes(0, 1, 2, 3, 4)
	for index := range c.nodes {
		c.configs[index].IsEphemeral = true
		requireState(t, c.restartNode(index), control.StateRestartWait)
	}
	c.operator.IsEphemeral = true
	c.commitNextVersion()
	for _, node := range c.nodes {
		waitForEnrolment(t, node, startedVersion+1)
	}
}

// A controller with an outdated map would otherwise start a second chain.
func TestEphemeralControllerDoesNotEnrolWipedMajority(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.operator.IsEphemeral = true
	c.wipeAllNodes()
	c.requireFailure(consensus.ErrNoQuorum, func(o operator.Operator, ctx context.Context) (operator.Result, error) {
		return o.Apply(ctx, c.first.GetTopology())
	})
	c.requireFailure(consensus.ErrNoQuorum, operator.Operator.Start)
}

func TestNodeWithFailedDiskIsExcludedUntilApplyFindsItRepaired(t *testing.T) {
	t.Parallel()
	c := startClusterOfSize(t, 6, placement.Topology{Timing: testTiming, CellsPerPod: 1})
	c.enrolNodes()
	obstacle := c.getFirstStatePath() + ".next"
	requireNoError(t, os.MkdirAll(filepath.Join(obstacle, "entry"), 0o700))
	c.commitNextVersion()
	var last controller.Status
	runUntilRepaired := func(run func(context.Context)) {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		c.operator.OnPass = func(pass operator.Pass) {
			c.clock.advance(restartWait)
			if last = pass.Step; last.IsConverged && len(last.Excluded) == 1 {
				cancel()
			}
		}
		run(ctx)
	}
	c.operator.ReplaceAfter = time.Millisecond
	runUntilRepaired(func(ctx context.Context) { c.operator.Run(ctx) })
	if !last.IsConverged || last.Map.IsCellMember(c.first.Acceptors[0].ID) || len(last.Excluded) != 1 {
		t.Fatalf("the last status is %+v, expected the exclusion of a0", last)
	}

	var err error
	c.operator.ReplaceAfter = time.Hour
	applyTopology := func(ctx context.Context) { _, err = c.operator.Apply(ctx, c.first.GetTopology()) }
	if runUntilRepaired(applyTopology); err == nil || !strings.Contains(last.String(), "a0 is excluded") {
		t.Fatalf("Apply returned %v after %q, expected it to wait for the excluded acceptor", err, last)
	}
	requireNoError(t, os.Rename(obstacle, obstacle+".removed"))
	c.nodes[0].requestMap(mapHint{version: last.Map.Version}) // No controller runs, and the periodic refresh takes up to 45 s.
	waitUntilStored(t, c.nodes[0], last.Map.Version)
	waitForState(t, c.nodes[0], control.StateReady, last.Map.Version)
	runUntilRepaired(applyTopology)
	requireNoError(t, err)
}

func TestVersionIsDrainedOneRestartWaitAfterItsWrite(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.clock.advance(restartWait)
	c.commitNextVersion()
	for _, expected := range []uint64{startedVersion, startedVersion + 1} {
		c.clock.advance(restartWait / 2)
		if actual := getStatus(t, c.nodes[0]).DrainedVersion; actual != expected {
			t.Fatalf("version %d is drained, expected %d", actual, expected)
		}
	}
	if actual := getStatus(t, c.restartNode(0)).DrainedVersion; actual != 0 {
		t.Fatalf("version %d is drained after a restart, expected none", actual)
	}
}

func TestNodeStartsWithTruncatedMapFile(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.stopNodes(0)
	first, directory := c.configs[0], t.TempDir()
	settings := config.Node{
		Name: first.Name, Listen: first.Address.String(), ClusterPublicKey: first.PublicKey.String(),
		KeyringFile: filepath.Join(directory, "keyring.yaml"), MapFile: filepath.Join(directory, "cluster.map"),
	}
	requireNoError(t, first.Keyring.Save(settings.KeyringFile))
	requireNoError(t, os.WriteFile(settings.MapFile, placement.SignMap(c.first, c.operator.SigningKey)[:100], 0o600))
	loadConfig := func(stateDirectory string, seeds []string) Config {
		settings.StateDirectory, settings.Acceptors = stateDirectory, seeds
		loaded, err := LoadConfig(settings)
		requireNoError(t, err)
		return loaded
	}
	_, err := Start(loadConfig(t.TempDir(), nil))
	requireErrorIs(t, err, placement.ErrBadSignature)
	c.configs[0] = loadConfig(first.StateDirectory, nil)
	waitForEnrolment(t, c.restartNode(0), startedVersion)
	c.configs[0] = loadConfig(t.TempDir(), first.Seeds)
	waitForState(t, c.restartNode(0), control.StateNotEnrolled, startedVersion)
}
