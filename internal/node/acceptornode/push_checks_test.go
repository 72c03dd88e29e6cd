package acceptornode

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// dropFilter drops every datagram.
type dropFilter struct{}

func (*dropFilter) Attach(transport.Link)                                  {}
func (*dropFilter) FilterOutgoing(transport.Class, netip.AddrPort, []byte) {}
func (*dropFilter) ReleaseDue() (time.Duration, bool)                      { return 0, false }
func (*dropFilter) FilterIncoming(transport.Class, netip.AddrPort, []byte) {}

// commitUnstartedChange commits a joint version whose new members are the first three nodes.
func (c *testCluster) commitUnstartedChange() {
	c.stopNodes(3, 4)
	requireErrorIs(c.t, c.retireLastTwo(c.operator), context.Canceled)
}

func (c *testCluster) restartWithoutUDP(indexes ...int) {
	for _, index := range indexes {
		c.configs[index].Platform.Filter = &dropFilter{}
		c.restartNode(index)
	}
	c.clock.advance(2 * restartWait)
}

func TestPushWithholdsJointVersionFromMembersWithoutUDP(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.commitUnstartedChange()
	c.restartWithoutUDP(0, 1)
	c.operator.ChecksLeasePaths = true
	result, err := c.operator.Push(t.Context())
	if version := c.nodes[2].GetMap().Version; err != nil || version != 2 {
		t.Fatalf("Push returned %+v, %v, and version %d is in force; expected the probe version 2", result.Lagging, err, version)
	}
}

func TestSigningKeyIsReplacedDuringStartedChange(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.commitUnstartedChange()
	_, err := c.operator.Push(t.Context())
	requireNoError(t, err)
	_, err = c.operator.ReplaceSigningKey(t.Context(), c.configs[0].PublicKey)
	requireNoError(t, err)
}

// trustNewSigningKey restarts the first nodeCount nodes with a second trusted key, and returns an operator with that key.
func (c *testCluster) trustNewSigningKey(nodeCount int) (operator.Operator, placement.ClusterPublicKey) {
	_, newKey, err := ed25519.GenerateKey(nil)
	requireNoError(c.t, err)
	trusted, err := placement.ParsePublicKey(c.configs[0].PublicKey.String() + "," + placement.DerivePublicKey(newKey).String())
	requireNoError(c.t, err)
	for index := range nodeCount {
		c.configs[index].PublicKey = trusted
		c.restartNode(index)
	}
	c.clock.advance(2 * restartWait)
	newOperator := c.operator
	newOperator.SigningKey = newKey
	return newOperator, trusted
}

func TestNewSigningKeyIsRefusedUntilChangeEnds(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.commitUnstartedChange()
	joint, err := c.operator.Push(t.Context())
	requireNoError(t, err)
	newOperator, trusted := c.trustNewSigningKey(3)
	_, err = newOperator.ReplaceSigningKey(t.Context(), trusted)
	requireErrorIs(t, err, operator.ErrChangeInProgress)
	aborted, err := c.operator.Abort(t.Context())
	requireNoError(t, err)
	if expected := joint.Map.Version + 1; aborted.Map.Version != expected {
		t.Fatalf("the abort has version %d, expected %d", aborted.Map.Version, expected)
	}
	_, err = newOperator.ReplaceSigningKey(t.Context(), trusted)
	requireNoError(t, err)
}

func TestChangeWithLostSigningKeyIsAborted(t *testing.T) {
	t.Parallel()
	for _, isPushed := range []bool{false, true} {
		c := startActiveCluster(t)
		c.commitUnstartedChange()
		if isPushed {
			_, err := c.operator.Push(t.Context())
			requireNoError(t, err)
		}
		newOperator, trusted := c.trustNewSigningKey(3)
		joint, err := c.operator.LoadMap(t.Context())
		requireNoError(t, err)
		newOperator.IsPreviousKeyLost = true
		for range 2 {
			signed, err := newOperator.ReplaceSigningKey(t.Context(), trusted)
			requireNoError(t, err)
			if signed.Map.Version != joint.Version+1 || !reflect.DeepEqual(signed.Map.Cells, joint.Cells) {
				t.Fatalf("version %d has the cells %v, expected version %d with %v", signed.Map.Version, signed.Map.Cells, joint.Version+1, joint.Cells)
			}
			if version := c.nodes[0].GetMap().Version; (version >= joint.Version) != isPushed {
				t.Fatalf("version %d is in force with isPushed=%v and joint version %d", version, isPushed, joint.Version)
			}
		}
		_, err = c.operator.Abort(t.Context())
		requireErrorIs(t, err, placement.ErrBadSignature)
		result, err := newOperator.Abort(t.Context())
		requireNoError(t, err)
		if cells := reconfig.ListChangingCells(result.Map); len(cells) > 0 || !result.Map.History.IsChangeAborted {
			t.Fatalf("version %d has the changing cells %v, expected an aborted change", result.Map.Version, cells)
		}
		_, err = newOperator.ReplaceSigningKey(t.Context(), trusted)
		requireNoError(t, err)
	}
}

func TestLostSigningKeyIsReplacedDuringChangeWithoutMajority(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.commitUnstartedChange()
	_, err := c.operator.Push(t.Context())
	requireNoError(t, err)
	newOperator, trusted := c.trustNewSigningKey(3)
	c.stopNodes(2)
	newOperator.IsPreviousKeyLost = true
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	off := []placement.MemberID{c.first.Acceptors[2].ID, c.first.Acceptors[3].ID, c.first.Acceptors[4].ID}
	_, err = newOperator.ReplaceSigningKey(ctx, trusted, c.first.Acceptors[0].ID)
	requireErrorIs(t, err, reconfig.ErrNotOff)
	_, err = newOperator.ReplaceSigningKey(ctx, trusted, off...)
	requireNoError(t, err)
	_, err = newOperator.Apply(ctx, reconfig.Request{Off: off})
	requireErrorIs(t, err, reconfig.ErrLostMajority)
}

func TestSurvivorWithMapOfPreviousSignerIsComparedWithChain(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.commitUnstartedChange()
	newOperator, trusted := c.trustNewSigningKey(3)
	c.stopNodes(2)
	newOperator.IsPreviousKeyLost, newOperator.Seeds = true, []string{c.first.Acceptors[0].Address.String()}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err := newOperator.ReplaceSigningKey(ctx, trusted, c.first.Acceptors[2].ID, c.first.Acceptors[3].ID, c.first.Acceptors[4].ID)
	requireNoError(t, err)
	_, err = newOperator.Push(ctx)
	requireErrorIs(t, err, operator.ErrUnverifiedStore)
	newOperator.TrustedKeys = &trusted
	_, err = newOperator.Push(ctx)
	requireNoError(t, err)
}

func TestLostSigningKeyIsNotReplacedByUntrustedKey(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.commitUnstartedChange()
	newOperator, trusted := c.trustNewSigningKey(2)
	newOperator.IsPreviousKeyLost = true
	if _, err := newOperator.ReplaceSigningKey(t.Context(), trusted); err == nil || !strings.Contains(err.Error(), "did not accept the signing key") {
		t.Fatalf("ReplaceSigningKey returned %v, expected a refusal of the signing key", err)
	}
	_, err := c.operator.LoadMap(t.Context())
	requireNoError(t, err)
}

// The first seed is a retired acceptor that has the former store's version.
func TestFormerOriginalStoreIsComparedWithEverySeed(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	former := c.copyStore()
	requireNoError(t, former.Store.MarkOriginal(t.Context(), placement.SignMap(c.first, former.SigningKey)))
	var seedMaps []control.SignedMap
	for range 2 {
		seedMaps = append(seedMaps, c.nodes[0].maps.getView().current)
		_, err := c.operator.SetServersDenied(t.Context(), []string{"s1"}, true)
		requireNoError(t, err)
	}
	for _, seedMap := range seedMaps {
		seed := c.configs[0]
		seed.Address, seed.StateDirectory, seed.Seeds, seed.SeedMap = netip.AddrPortFrom(seed.Address.Addr(), 0), t.TempDir(), nil, seedMap
		former.Seeds = append(former.Seeds, startNode(t, seed).Address().String())
	}
	c.wipeAllNodes()
	_, err := former.Push(t.Context())
	requireErrorIs(t, err, placement.ErrForkedChain)
}

// The announcer does not serve its map, so only the version is known.
func TestNodeWithoutMapRefusesPushBelowAnnouncedVersion(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	requireNoError(t, c.operator.Store.Swap(t.Context(), nil, placement.SignMap(c.first, c.operator.SigningKey)))
	backend{c.nodes[0]}.CompareVersions(control.Versions{MapVersion: 2})
	result, err := c.operator.Push(t.Context())
	if err != nil || len(result.Lagging) != 1 || result.Lagging[0].Reason != reconfig.ReasonNotStored {
		t.Fatalf("Push returned %+v, %v, expected one acceptor that refused it", result.Lagging, err)
	}
	c.commitNextVersion()
	_, err = c.operator.PushToAll(t.Context())
	requireNoError(t, err)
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
	for _, c.configs[0] = range []Config{loadConfig(first.StateDirectory, nil), loadConfig(t.TempDir(), first.Seeds)} {
		waitForCatchUp(t, c.restartNode(0), 1)
	}
}
