package acceptornode

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// retireLastTwo applies a topology without the last two nodes, which it declares off. It stops after it has committed the joint version.
func (c *testCluster) retireLastTwo(procedures operator.Operator) error {
	c.clock.advance(2 * restartWait)
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	procedures.ChecksLeasePaths = true
	procedures.OnProgress = func(progress reconfig.Progress) {
		if progress.Step == reconfig.StepJoint {
			cancel()
		}
	}
	_, err := procedures.Apply(ctx, reconfig.Request{
		Off: []placement.MemberID{c.first.Acceptors[3].ID, c.first.Acceptors[4].ID},
		Plan: func(current *placement.Map) (*placement.Map, error) {
			target, _, err := placement.PlanMap(current, placement.Topology{Acceptors: c.first.Acceptors[:3]})
			return target, err
		},
	})
	return err
}

func TestOffStatementIsRefusedIfPeersReachTheAcceptor(t *testing.T) {
	c := startActiveCluster(t)
	c.stopNodes(3)
	c.operator.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == c.configs[4].Address.String() {
			return nil, errors.New("only the operator is cut off")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	requireErrorIs(t, c.retireLastTwo(c.operator), reconfig.ErrNotOff)
	c.stopNodes(4)
	requireErrorIs(t, c.retireLastTwo(c.operator), context.Canceled)
}

func TestApplyDoesNotWaitAgainForSilentOffAcceptors(t *testing.T) {
	c := startActiveCluster(t)
	c.stopNodes(3, 4)
	silentAddresses := []string{c.configs[3].Address.String(), c.configs[4].Address.String()}
	// The other acceptors connect to this listener, and get no response.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", silentAddresses[0])
	requireNoError(t, err)
	defer listener.Close()
	c.operator.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if slices.Contains(silentAddresses, address) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	var firstSkipTime time.Time
	c.operator.OnAcceptorError = func(_ placement.Acceptor, err error) {
		if firstSkipTime.IsZero() && errors.Is(err, operator.ErrSilentAddress) {
			firstSkipTime = time.Now()
		}
	}
	requireErrorIs(t, c.retireLastTwo(c.operator), context.Canceled)
	if firstSkipTime.IsZero() {
		t.Fatal("every pass has waited for the timeout of the acceptors that are declared off")
	}
	var lateness error
	if elapsed := time.Since(firstSkipTime); elapsed > time.Second {
		lateness = fmt.Errorf("the joint version was committed %v after the acceptors were known to be silent, expected at most 1s", elapsed)
	}
	testenv.ExpectFailure(t, 251, lateness)
}

func TestOffStatementIsRefusedIfTheAcceptorHasAnotherKey(t *testing.T) {
	c := startActiveCluster(t)
	c.stopNodes(3)
	c.configs[4].Keyring = keyring.Generate(c.first.ClusterID)
	c.restartNode(4)
	requireErrorIs(t, c.retireLastTwo(c.operator), reconfig.ErrNotOff)
}

func TestProcedureReloadsKeyring(t *testing.T) {
	c := startActiveCluster(t)
	c.operator.KeyringFile = filepath.Join(t.TempDir(), "keyring.yaml")
	current := c.operator.Keyring
	c.operator.Keyring = &keyring.Keyring{ClusterID: c.first.ClusterID, Keys: []keyring.Key{{ID: 7}}, PrimaryID: 7}
	c.operator.OnProgress = func(progress reconfig.Progress) {
		if progress.Step == reconfig.StepVerify {
			requireNoError(t, current.Save(c.operator.KeyringFile))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err := c.operator.SetServersDenied(ctx, []string{"s1"}, true)
	requireNoError(t, err)
}

// copyStore returns an operator whose store has the present content of the cluster's, and its origin file.
func (c *testCluster) copyStore() operator.Operator {
	document, err := c.operator.Store.Load(c.t.Context())
	requireNoError(c.t, err)
	directory, copyDirectory := c.t.TempDir(), filepath.Join(c.t.TempDir(), "copy")
	original := mapstore.NewFile(filepath.Join(directory, "map.store"))
	requireNoError(c.t, errors.Join(original.Swap(c.t.Context(), nil, document), original.MarkOriginal(c.t.Context(), document)))
	requireNoError(c.t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	copied := c.operator
	copied.Store = mapstore.NewFile(filepath.Join(copyDirectory, "map.store"))
	return copied
}

func (c *testCluster) wipeAllNodes() {
	c.stopNodes(0, 1, 2, 3, 4)
	for index := range c.nodes {
		c.configs[index].StateDirectory = c.t.TempDir()
		c.restartNode(index)
	}
}

func TestCopiedStoreNeedsMembersOrStatement(t *testing.T) {
	c := startActiveCluster(t)
	stale, confirmed := c.copyStore(), c.copyStore()
	_, err := confirmed.PushToAll(t.Context())
	requireNoError(t, err)
	c.wipeAllNodes()
	_, err = stale.Push(t.Context())
	requireErrorIs(t, err, operator.ErrUnverifiedStore)
	stale.IsStoreCurrent = true
	for _, procedures := range []operator.Operator{stale, confirmed, c.operator} {
		c.wipeAllNodes()
		_, err = procedures.PushToAll(t.Context())
		requireNoError(t, err)
	}
}

func TestContinuousPushRefusesRestoredStore(t *testing.T) {
	c := startActiveCluster(t)
	unmarked := c.operator
	unmarked.Store = mapstore.NewFile(filepath.Join(t.TempDir(), "map.store"))
	requireNoError(t, unmarked.Store.Swap(t.Context(), nil, placement.SignMap(c.first, c.operator.SigningKey)))
	c.wipeAllNodes()
	for _, procedures := range []operator.Operator{c.copyStore(), unmarked, c.operator} {
		ctx, cancel := context.WithCancel(t.Context())
		procedures.PushContinuously(ctx, func(result reconfig.Result, err error) {
			if err != nil || len(result.Lagging) != len(c.nodes) || result.Lagging[0].Reason != reconfig.ReasonUnconfirmed {
				t.Errorf("the pass returned %v and the lagging acceptors %v, expected all with ReasonUnconfirmed", err, result.Lagging)
			}
			cancel()
		})
		cancel()
		requireState(t, c.nodes[0], control.StateNoMap)
	}
}

func TestSigningKeyIsNotReplacedDuringChange(t *testing.T) {
	c := startActiveCluster(t)
	c.commitUnstartedChange()
	_, err := c.operator.ReplaceSigningKey(t.Context(), c.configs[0].PublicKey)
	if version := c.nodes[0].GetMap().Version; err == nil || version != 2 {
		t.Fatalf("ReplaceSigningKey returned %v, and version %d is in force; expected an error and the probe version 2", err, version)
	}
}

func TestNodeWithoutMapOrSeedsFollowsAnnouncement(t *testing.T) {
	c := startActiveCluster(t)
	c.configs[0].Seeds, c.configs[0].StateDirectory = nil, t.TempDir()
	node := c.restartNode(0)
	c.nodes[1].compareVersions(c.first.Acceptors[0])
	waitForCatchUp(t, node, 1)
}

// The store goes back without a trace, as with a disk image, and every node that knew version 2 is wiped.
func TestStoreThatWentBackWithoutEvidenceIsRefused(t *testing.T) {
	c := startActiveCluster(t)
	image := c.copyStore()
	requireNoError(t, image.Store.MarkOriginal(t.Context(), placement.SignMap(c.first, c.operator.SigningKey)))
	_, err := c.operator.SetServersDenied(t.Context(), []string{"s1"}, true)
	requireNoError(t, err)
	c.wipeAllNodes()
	_, err = image.PushToAll(t.Context())
	var failure error
	if err == nil && slices.ContainsFunc(c.nodes, func(node *Node) bool { return getStatus(t, node).VotingCellCount > 0 }) {
		failure = fmt.Errorf("acceptors vote with version %d after version 2 was in force", c.nodes[0].GetMap().Version)
	}
	testenv.ExpectFailure(t, 65, failure)
}
