package lookup

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// fetchDuration is the time from a client's request for a map to its adoption.
const fetchDuration = 400 * time.Millisecond

// addOutdatedClient starts a client with outdatedMap. The returned function runs its fetch of currentMap.
func (c *cell) addOutdatedClient(outdatedMap, currentMap *placement.Map) (client *testbed.Server, runFetch func()) {
	isRequested := false
	client = c.AddServer("client", func(config *clientengine.Config) {
		config.Map = outdatedMap
		config.OnNewerMap = func(netip.AddrPort) { isRequested = true }
		config.OnSilentCell = func(bool) { isRequested = true }
	})
	return client, func() {
		c.RunUntilTrue("the client requests a map", time.Second, func() bool { return isRequested })
		c.RunFor(fetchDuration)
		client.Submit(func(now clock.Instant) { client.Engine.SetMap(now, currentMap) })
	}
}

func (c *cell) deriveNextMap() *placement.Map {
	c.t.Helper()
	next, err := c.Map.DeriveNext(func(*placement.Map) {})
	if err != nil {
		c.t.Fatal(err)
	}
	return next
}

func (c *cell) requireOnlyAnswer(answers *testbed.Answers, holder string) {
	c.t.Helper()
	c.RunFor(time.Second)
	if len(answers.All) != 1 || answers.GetLastHolder() != holder {
		c.t.Errorf("the answers are %+v, expected one that names %q", answers.All, holder)
	}
}

func TestFirstLookupFindsHolderAfterAllKnownAcceptorsWereRetired(t *testing.T) {
	c := newCell(t)
	c.holdSteadily()
	topology := placement.Topology{CellSize: 3, CellsPerPod: 1}
	for index := range 3 {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, 0, byte(index)}), 7000)
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: fmt.Sprint("retired-", index), Address: address, Location: fmt.Sprint("rack-", index)})
	}
	outdatedMap, _, err := placement.BuildMap(topology, c.Map.ClusterID)
	if err != nil {
		t.Fatal(err)
	}
	c.Block(func(packet testbed.Packet) bool { return packet.To.Addr().As4()[1] == 9 })
	client, runFetch := c.addOutdatedClient(outdatedMap, c.deriveNextMap())
	answers := client.StartLookup(volume, 0)
	runFetch()
	c.requireOnlyAnswer(answers, "a")
}

func TestAcceptorsWithNewerMapDoNotProveVacancy(t *testing.T) {
	c := newCell(t)
	next := c.deriveNextMap()
	for _, acceptor := range c.Acceptors {
		acceptor.Engine.Configure(next, func(placement.CellID) bool { return true })
	}
	client, runFetch := c.addOutdatedClient(c.Map, next)
	// Like former members of the cell, the acceptors have no record when they are first asked.
	replies := c.Capture(to(client), withKind(wire.KindNoRecord))
	answers := client.StartLookup(volume, 0)
	c.RunUntilTrue("all acceptors have replied", time.Second, func() bool { return len(replies.Packets) == len(c.Acceptors) })
	c.a.Hold(volume)
	runFetch()
	c.requireOnlyAnswer(answers, "a")
}
