package acceptornode

import (
	"crypto/ed25519"
	"net/netip"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// The store's host has missed the replacement of a key, so it cannot read the seed's later map.
func TestSeedWithOtherKeysStopsUnconfirmedStore(t *testing.T) {
	t.Parallel()
	for name, replaceKey := range map[string]func(*Config, *placement.Map){
		"keyring": func(seed *Config, m *placement.Map) {
			seed.Keyring = &keyring.Keyring{ClusterID: m.ClusterID, Keys: []keyring.Key{{ID: 2}}, PrimaryID: 2}
		},
		"signing key": func(seed *Config, m *placement.Map) {
			key := ed25519.NewKeyFromSeed([]byte("a seed of the second signing key"))
			seed.PublicKey, seed.SeedMap = placement.DerivePublicKey(key), control.SignedMap{Map: m, Document: placement.SignMap(m, key)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startActiveCluster(t)
			c.wipeAllNodes()
			// The seed's map lists no running acceptor, which it could inform.
			topology := placement.Topology{Timing: c.first.Timing}
			for _, acceptor := range c.first.Acceptors {
				acceptor.Address = testenv.FindFreeAddress(t)
				topology.Acceptors = append(topology.Acceptors, acceptor)
			}
			other, _, err := placement.BuildMap(topology, c.first.ClusterID)
			requireNoError(t, err)
			seed := c.configs[0]
			seed.Address, seed.StateDirectory, seed.Seeds = netip.AddrPortFrom(seed.Address.Addr(), 0), t.TempDir(), nil
			replaceKey(&seed, other)
			c.operator.Seeds = []string{startNode(t, seed).Address().String()}
			_, err = c.operator.Push(t.Context())
			requireErrorIs(t, err, operator.ErrUnverifiedStore)
			c.operator.IsStoreCurrent = true
			_, err = c.operator.PushToAll(t.Context())
			requireNoError(t, err)
		})
	}
}

func TestListedAcceptorWithOtherKeysStopsUnconfirmedStore(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.configs[4].Keyring = &keyring.Keyring{ClusterID: c.first.ClusterID, Keys: []keyring.Key{{ID: 2}}, PrimaryID: 2}
	c.wipeAllNodes()
	for _, c.operator.Seeds = range [][]string{nil, {c.nodes[4].Address().String()}} {
		_, err := c.operator.Push(t.Context())
		requireErrorIs(t, err, operator.ErrUnverifiedStore)
	}
	c.operator.IsStoreCurrent = true
	_, err := c.operator.Push(t.Context())
	requireNoError(t, err)
}
