package protocol

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func useServerCredential(config *clientengine.Config) {
	config.Keyring, _ = config.Keyring.DeriveServer(config.Name)
}

func (c *cell) useServerCredentials() {
	c.a = c.AddServer("a", useServerCredential)
	c.b = c.AddServer("b", useServerCredential)
}

func (c *cell) requireOnlyHolder(watch *testbed.Answers, holder string) {
	c.t.Helper()
	if len(watch.All) < 2 || slices.ContainsFunc(watch.All, func(answer lookup.Answer) bool { return answer.Holder != holder }) {
		c.t.Fatalf("answers = %+v, expected several that all name %q", watch.All, holder)
	}
}

func (c *cell) requireRelayedConfirmation(holder *testbed.Server) {
	c.t.Helper()
	confirmations := c.Capture(to(holder), withKind(wire.KindConfirm))
	c.RunFor(leaseDuration)
	if len(confirmations.Packets) > 0 {
		c.t.Errorf("%d direct confirmations, expected the relay to replace them", len(confirmations.Packets))
	}
}

func TestEveryPairOfCredentialKindsInteroperates(t *testing.T) {
	kinds := []func(*clientengine.Config){func(*clientengine.Config) {}, useServerCredential}
	for pair := range 4 {
		t.Run(fmt.Sprintf("holder=%d,standby=%d", pair/2, pair%2), func(t *testing.T) {
			runOnCells(t, func(c *cell) {
				c.a = c.AddServer("a", kinds[pair/2])
				c.b = c.AddServer("b", kinds[pair%2])
				c.checkLookupsAndTransfer()
			})
		})
	}
}

func (c *cell) checkLookupsAndTransfer() {
	holder := c.holdSteadily()
	standby := c.b.Acquire(volume)
	clients := []*testbed.Server{c.b, c.AddReader("r"), c.AddServer("a", useServerCredential)}
	var watches []*testbed.Answers
	for _, client := range clients {
		watches = append(watches, client.Watch(volume))
	}
	c.RunFor(leaseDuration)
	c.requireRelayedConfirmation(c.a)
	for _, watch := range watches {
		c.requireOnlyHolder(watch, "a")
	}
	c.a.Submit(func(now clock.Instant) { c.a.Engine.Transfer(now, &holder.Claim, "b", func(clock.Instant, error) {}) })
	c.RunUntilTrue("b holds", 100*time.Millisecond, standby.IsHeld)
	for _, watch := range watches {
		c.RunUntilTrue("the watch names b", 500*time.Millisecond, func() bool { return watch.GetLastHolder() == "b" })
	}
}

func TestDeniedServerLosesItsLeaseAtTheDeadline(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.useServerCredentials()
		holder := c.holdSteadily()
		standby := c.b.Acquire(volume)
		c.waitForRenewal(holder)
		denying, _ := c.Map.DeriveNext(func(next *placement.Map) { next.DeniedServers = []string{"a"} })
		for _, member := range c.Acceptors[:2] {
			member.Engine.Configure(denying, func(placement.CellID) bool { return true })
		}
		deniedAt := c.Now()
		other := c.a.Acquire(testbed.MakeVolume(1))
		c.requireTakeover(holder, standby)
		c.RunFor(leaseDuration)
		if holder.EndReason != proposer.EndExpired || holder.EndedAt > deniedAt+leaseDuration || other.Token() != 0 {
			c.t.Fatalf("the term ended after %s with reason %d, and the new claim has token %d", holder.EndedAt-deniedAt, holder.EndReason, other.Token())
		}
		c.requireHeld(standby)
	})
}

func TestClientThatAsksOnlyTheHolderLearnsOfANewerMap(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.useServerCredentials()
		c.holdSteadily()
		isAnnounced := false
		client := c.AddServer("r", func(config *clientengine.Config) { config.OnNewerMap = func(netip.AddrPort) { isAnnounced = true } })
		client.Lookup(volume)
		next, _ := c.Map.DeriveNext(func(*placement.Map) {})
		for _, member := range c.Acceptors {
			member.Engine.Configure(next, func(placement.CellID) bool { return true })
		}
		c.RunFor(leaseDuration)
		client.Lookup(volume)
		c.RunUntilTrue("the map is announced", time.Second, func() bool { return isAnnounced })
	})
}

func TestServerCredentialForwardsAMissedRelease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.useServerCredentials()
		holder := c.holdSteadily()
		standby := c.b.Acquire(volume)
		c.waitForRenewal(holder)
		c.Block(from(c.a), to(c.Acceptors[1]))
		c.Block(from(c.a), to(c.Acceptors[2]))
		holder.Release()
		c.RunUntilTrue("b holds", grantTimeout, standby.IsHeld)
	})
}

func TestServerCredentialCannotForwardAReleaseWithoutProof(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		keys, _ := c.Keyring.DeriveServer("c")
		c.Keyring = keys
		peer := c.AddPeerAs(wire.Identity{Sender: wire.BindOwner(c.a.Owner, keys), Name: "c"})
		for index, member := range c.Acceptors {
			peer.Ask(member, wire.Entry{Kind: wire.KindForwardRelease, Key: volume.Key, Ballot: holder.GetBallot()})
			if peer.LastReply.Sender != member.GetIdentity().Sender {
				c.t.Fatalf("acceptor %d did not answer the peer", index)
			}
		}
		c.requireProtected(holder)
	})
}

func TestServersWithEqualNodeIDsStayDistinct(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.useServerCredentials()
		c.holdSteadily()
		reader := c.AddReader("r")
		watch := reader.Watch(volume)
		other := c.AddServer("c", useServerCredential, func(config *clientengine.Config) { config.Incarnation = c.a.Owner })
		otherWatch := reader.Watch(other.Hold(testbed.MakeVolume(1)).Volume)
		c.RunFor(leaseDuration)
		c.requireRelayedConfirmation(c.a)
		c.requireOnlyHolder(watch, "a")
		c.requireOnlyHolder(otherWatch, "c")
	})
}

func TestTicketsFollowAKeyRotation(t *testing.T) {
	for firstIndex := range 3 {
		runOnCells(t, func(c *cell) {
			c.useServerCredentials()
			holder := c.holdSteadily()
			reader := c.AddReader("r")
			added, id, _ := c.Keyring.AddKey()
			used, _ := added.UseKey(id)
			removed, _ := used.RemoveKey(1)
			for _, keys := range []*keyring.Keyring{added, used, removed} {
				for offset := range 3 {
					c.distributeKeys(keys, reader, (firstIndex+offset)%3)
					c.RunFor(renewInterval)
					if name := reader.Lookup(volume); name != "a" {
						c.t.Fatalf("lookup = %q with %d keys and primary key %d, expected a", name, len(keys.Keys), keys.PrimaryID)
					}
				}
			}
			c.requireHeld(holder)
		})
	}
}

func TestWatchIsNotifiedAfterAKeyRotation(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.useServerCredentials()
		holder := c.holdSteadily()
		standby := c.AddServer("standby")
		standby.Acquire(volume)
		reader := c.AddReader("r")
		watch := reader.Watch(volume)
		c.RunFor(leaseDuration)
		added, id, _ := c.Keyring.AddKey()
		used, _ := added.UseKey(id)
		removed, _ := used.RemoveKey(1)
		for _, keys := range []*keyring.Keyring{added, used, removed} {
			for roleIndex := range 3 {
				c.distributeKeys(keys, reader, roleIndex)
			}
			standby.Engine.SetKeyring(keys)
			c.RunFor(leaseDuration)
		}
		holder.Release()
		c.RunUntilTrue("the watch names the standby", 100*time.Millisecond, func() bool { return watch.GetLastHolder() == "standby" })
	})
}

// distributeKeys updates the acceptors, a or reader, for roleIndex 0, 1 or 2.
func (c *cell) distributeKeys(keys *keyring.Keyring, reader *testbed.Server, roleIndex int) {
	switch roleIndex {
	case 0:
		for _, member := range c.Acceptors {
			member.Engine.SetKeyring(keys)
		}
	case 1:
		keys, _ = keys.DeriveServer("a")
		c.a.Engine.SetKeyring(keys)
	default:
		keys, _ = keys.DeriveReader(keyring.ComputeReaderID("r"))
		reader.Engine.SetKeyring(keys)
	}
}
