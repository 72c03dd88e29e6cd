package reconfig_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const (
	// maxDelay bounds the one-way delay of datagrams and of control messages.
	maxDelay = 10 * time.Millisecond
	// callTimeout is how long a control call to an unreachable acceptor takes.
	callTimeout = 2500 * time.Millisecond
	// settleTime covers a restart wait, the catch-up and an acquisition with default timing.
	settleTime = 20 * time.Second
)

// operatorAddress stands for the operators in cluster.isBlocked.
var operatorAddress = netip.MustParseAddrPort("10.2.0.1:7400")

// cluster runs the real acceptor and proposer engines, CatchUp and the operator's procedures on
// a simulated network with simulated disks and clocks at +1% and -1%. It fails the test as soon
// as a volume has two holders or a superseded member set regains a voting majority.
type cluster struct {
	t       *testing.T
	random  *rand.Rand
	world   *kernel.World
	keys    *keyring.Keyring
	servers []*server
	// acceptors is in the order of creation, which keeps runs deterministic.
	acceptors []*simAcceptor
	// chain is the map store: every committed version, in order.
	chain []*placement.Map
	// isBlocked, if set, drops all traffic from one address to another.
	isBlocked   func(from, to netip.AddrPort) bool
	lossRate    float64
	retiredSets []retiredSet
	// isCensusFailing makes every census call fail.
	isCensusFailing bool
	// checksServers gives the commands a reconfig.HolderMonitor, whose calls take censusDelay longer.
	checksServers bool
	censusDelay   time.Duration
}

// retiredSet is the old member set of a cell whose change has finished.
type retiredSet struct {
	cell         placement.CellID
	members      []placement.MemberID
	jointVersion uint64
}

// newCluster creates a cluster, pushes its first map and lets the restart wait pass.
func newCluster(t *testing.T, seed uint64, topology placement.Topology) *cluster {
	t.Helper()
	first, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	requireNoError(t, err)
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), world: kernel.NewWorld(kernel.Config{}), chain: []*placement.Map{first},
		keys: &keyring.Keyring{ClusterID: first.ClusterID, Keys: []keyring.Key{{ID: 1}}, PrimaryID: 1},
	}
	c.world.Intercept = func(message kernel.Message) bool {
		if c.canSend(message.From, message.To) && c.random.Float64() >= c.lossRate {
			c.world.Deliver(message, c.drawDelay())
		}
		return false
	}
	c.startAcceptors(topology)
	c.runToSuccess(reconfig.Push)
	c.world.RunFor(settleTime)
	return c
}

func (c *cluster) getHead() *placement.Map { return c.chain[len(c.chain)-1] }

func (c *cluster) addNode(address netip.AddrPort) *kernel.Node {
	host := c.world.AddHost(0)
	host.SetClockRate(float64(c.random.IntN(2)*20000 - 10000))
	return host.AddNode(address)
}

func (c *cluster) canSend(from, to netip.AddrPort) bool {
	return c.isBlocked == nil || !c.isBlocked(from, to)
}

func (c *cluster) drawDelay() time.Duration { return c.drawDuration(maxDelay) }

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(c.random.Int64N(int64(limit)))
}

func (c *cluster) runAfter(delay time.Duration, action func()) {
	c.world.Schedule(c.world.Now()+delay, action)
}

// callAcceptor models one control request. serve runs at the acceptor, and returns what the
// caller does when the response arrives.
func (c *cluster) callAcceptor(from netip.AddrPort, member placement.MemberID, serve func(*simAcceptor) (receive func())) {
	c.runAfter(c.drawDelay(), func() {
		target := c.findAcceptor(member)
		if target == nil || !target.node.IsRunning() || !c.canSend(from, target.Address) || !c.canSend(target.Address, from) {
			return
		}
		if receive := serve(target); receive != nil {
			c.runAfter(c.drawDelay(), receive)
		}
	})
}

// fetchMap asks some acceptors of known, and passes their maps to receive.
func (c *cluster) fetchMap(from netip.AddrPort, known *placement.Map, receive func(*placement.Map)) {
	for _, index := range c.random.Perm(len(known.Acceptors))[:min(len(known.Acceptors), 8)] {
		c.callAcceptor(from, known.Acceptors[index].ID, func(peer *simAcceptor) func() {
			if m := peer.catchUp.GetMap(); m != nil {
				return func() { receive(m) }
			}
			return nil
		})
	}
}

func (c *cluster) findAcceptor(member placement.MemberID) *simAcceptor {
	if index := slices.IndexFunc(c.acceptors, func(a *simAcceptor) bool { return a.ID == member }); index >= 0 {
		return c.acceptors[index]
	}
	return nil
}

// selectAcceptors returns the acceptors with the given one-letter names.
func (c *cluster) selectAcceptors(names string) []*simAcceptor {
	var selected []*simAcceptor
	for _, name := range names {
		selected = append(selected, c.findAcceptor(makeAcceptor(name).ID))
	}
	return selected
}

// isolateAddresses separates addresses from everything else.
func (c *cluster) isolateAddresses(addresses ...netip.AddrPort) {
	c.isBlocked = func(from, to netip.AddrPort) bool {
		return slices.Contains(addresses, from) != slices.Contains(addresses, to)
	}
}

// commitMap appends next to the chain, and notes the member sets that it supersedes.
func (c *cluster) commitMap(next *placement.Map) {
	head := c.getHead()
	requireNoError(c.t, placement.ValidateSuccessor(head, next))
	for index, cell := range head.Cells {
		if cell.IsJoint() && slices.Equal(next.Cells[index].Members, cell.NextMembers) {
			c.retiredSets = append(c.retiredSets, retiredSet{placement.CellID(index), cell.Members, cell.Epoch})
		}
	}
	c.chain = append(c.chain, next)
	c.checkRetiredSets()
}

// checkRetiredSets checks the invariant that C3 and C4 exist for. It finds a violation even if
// no server happens to exploit it.
func (c *cluster) checkRetiredSets() {
	for _, set := range c.retiredSets {
		votesWithOldMap := func(member placement.MemberID) bool {
			a := c.findAcceptor(member)
			return a.node.IsRunning() && a.catchUp.CanVote(set.cell) && a.catchUp.GetMap().Version < set.jointVersion
		}
		if reconfig.HasQuorum(placement.Cell{Members: set.members}, votesWithOldMap) {
			c.t.Fatalf("at %v: a superseded majority of cell %d votes with a map below version %d", c.world.Now(), set.cell, set.jointVersion)
		}
	}
}

// makeAcceptor returns the acceptor with a one-letter name, in a rack of its own.
func makeAcceptor(name rune) placement.Acceptor {
	return makeAcceptorAt(string(name), "rack-"+string(name), int(name))
}

func makeAcceptorAt(name, location string, index int) placement.Acceptor {
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), 7400)
	return placement.Acceptor{ID: placement.ComputeMemberID(name, address), Name: name, Address: address, Location: location}
}

// makeCell returns a topology with one cell of the given one-letter members.
func makeCell(names string) placement.Topology {
	topology := placement.Topology{CellsPerPod: 1}
	for _, name := range names {
		topology.Acceptors = append(topology.Acceptors, makeAcceptor(name))
	}
	return topology
}

// makePods returns a topology whose pods have the given numbers of racks, with one acceptor each.
func makePods(timing placement.Timing, rackCounts ...int) placement.Topology {
	topology := placement.Topology{Timing: timing, CellsPerPod: 3, CellsPerPodPair: 1}
	for pod, rackCount := range rackCounts {
		for rack := range rackCount {
			location := fmt.Sprintf("p%d/r%d", pod, rack)
			topology.Acceptors = append(topology.Acceptors, makeAcceptorAt(fmt.Sprintf("p%d-r%d", pod, rack), location, 256*(pod+1)+rack))
		}
	}
	return topology
}

func listAddresses(names string) []netip.AddrPort {
	var addresses []netip.AddrPort
	for _, name := range names {
		addresses = append(addresses, makeAcceptor(name).Address)
	}
	return addresses
}

func listMembers(names string) []placement.MemberID {
	var members []placement.MemberID
	for _, name := range names {
		members = append(members, makeAcceptor(name).ID)
	}
	return members
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
