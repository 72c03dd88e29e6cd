package controller_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const (
	// maxDelay bounds the one-way delay of datagrams and of control messages.
	maxDelay = 10 * time.Millisecond
	// callTimeout is how long a control call to an unreachable acceptor takes.
	callTimeout = time.Second
	// settleTime covers a restart wait, an enrolment and an acquisition with default timing.
	settleTime = 20 * time.Second
)

var (
	// adminAddress and backupAddress are two hosts of controllers.
	adminAddress  = netip.MustParseAddrPort("10.2.0.1:7400")
	backupAddress = netip.MustParseAddrPort("10.2.0.2:7400")

	signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	secondKey  = ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	bothKeys   = slices.Concat(placement.DerivePublicKey(signingKey), placement.DerivePublicKey(secondKey))

	shortTiming = placement.Timing{LeaseDuration: 2 * time.Second}
)

// cluster runs the production engines, consensus and controllers on a simulated network, with simulated disks and clocks at
// +1% and -1%. It fails the test as soon as two maps of one version are signed, a superseded member set regains a voting
// majority, or a volume has two holders.
type cluster struct {
	t       *testing.T
	random  *rand.Rand
	world   *kernel.World
	keys    *keyring.Keyring
	servers []*server
	// acceptors is in the order of creation, which keeps runs deterministic.
	acceptors []*simAcceptor
	// chain has every signed version, in order.
	chain []placement.SignedMap
	// isBlocked, if set, drops all traffic from one address to another.
	isBlocked   func(from, to netip.AddrPort) bool
	lossRate    float64
	retiredSets []retiredSet
	// checksServers gives the controllers the acceptors' censuses. No safety rule needs them.
	checksServers bool
	// firstDirectories is the marker of M9.
	firstDirectories consensus.Directories
}

// retiredSet is the old member set of a cell whose change has finished.
type retiredSet struct {
	cell         placement.CellID
	members      []placement.MemberID
	jointVersion uint64
}

// newCluster creates and starts a cluster, and lets the restart wait pass. No controller runs.
func newCluster(t *testing.T, seed uint64, topology placement.Topology) *cluster {
	t.Helper()
	c := newUnstartedCluster(t, seed, topology)
	c.runToSuccess(c.startCluster)
	c.world.RunFor(2 * c.getHead().Timing.MaxLeaseDuration)
	return c
}

func newUnstartedCluster(t *testing.T, seed uint64, topology placement.Topology) *cluster {
	t.Helper()
	first, _, err := placement.BuildFirstMap(topology, placement.ClusterID{1}, placement.DeriveSigner(signingKey))
	requireNoError(t, err)
	return newClusterWithMap(t, seed, first)
}

func newClusterWithMap(t *testing.T, seed uint64, first *placement.Map) *cluster {
	t.Helper()
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), world: kernel.NewWorld(kernel.Config{}), chain: []placement.SignedMap{signMap(first)},
		keys: &keyring.Keyring{ClusterID: first.ClusterID, Keys: []keyring.Key{{ID: 1}}, PrimaryID: 1},
	}
	c.world.Intercept = func(message kernel.Message) bool {
		if c.canSend(message.From, message.To) && c.random.Float64() >= c.lossRate {
			c.world.Deliver(message, c.drawDelay())
		}
		return false
	}
	c.startAcceptors(first.Acceptors)
	return c
}

func signMap(m *placement.Map) placement.SignedMap {
	return placement.SignedMap{Map: m, Document: placement.SignMap(m, signingKey)}
}

func (c *cluster) startCluster(p *process) error {
	return p.Start(func(directories consensus.Directories) (consensus.Directories, error) {
		if c.firstDirectories == nil {
			c.firstDirectories = directories
		}
		return c.firstDirectories, p.Sleep(maxDiskDelay)
	})
}

func (c *cluster) getSignedHead() placement.SignedMap { return c.chain[len(c.chain)-1] }

func (c *cluster) getHead() *placement.Map { return c.getSignedHead().Map }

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

// connectToAcceptor returns member, or nil if it would not answer a call from the address from.
func (c *cluster) connectToAcceptor(from netip.AddrPort, member placement.MemberID) *simAcceptor {
	target := c.findAcceptor(member)
	if target == nil || !target.node.IsRunning() || !c.canSend(from, target.Address) || !c.canSend(target.Address, from) {
		return nil
	}
	return target
}

// fetchMap asks some acceptors of known, and passes their maps to receive.
func (c *cluster) fetchMap(from netip.AddrPort, known *placement.Map, receive func(placement.SignedMap)) {
	for _, index := range c.random.Perm(len(known.Acceptors))[:min(len(known.Acceptors), 8)] {
		c.runAfter(c.drawDelay(), func() {
			if peer := c.connectToAcceptor(from, known.Acceptors[index].ID); peer != nil && peer.state.Current.Map.Version > known.Version {
				signed := peer.state.Current
				c.runAfter(c.drawDelay(), func() { receive(signed) })
			}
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

// recordSignedMap checks that signed is in the chain or extends it, and notes the member sets that it supersedes.
func (c *cluster) recordSignedMap(signed placement.SignedMap) {
	head, next := c.getHead(), signed.Map
	if next.Version <= head.Version {
		if c.chain[next.Version-1].Map.ComputeHash() != next.ComputeHash() {
			c.t.Fatalf("at %v: two signed maps have version %d", c.world.Now(), next.Version)
		}
		return
	}
	requireNoError(c.t, placement.ValidateSuccessor(head, next))
	for index, cell := range head.Cells {
		if cell.IsJoint() && slices.Equal(next.Cells[index].Members, cell.NextMembers) {
			c.retiredSets = append(c.retiredSets, retiredSet{placement.CellID(index), cell.Members, cell.Epoch})
		}
	}
	c.chain = append(c.chain, signed)
	c.checkRetiredSets()
}

// checkRetiredSets checks the invariant that M1, M2 and M6 exist for. It finds a violation even if
// no server happens to exploit it.
func (c *cluster) checkRetiredSets() {
	for _, set := range c.retiredSets {
		votesWithOldMap := func(member placement.MemberID) bool {
			a := c.findAcceptor(member)
			return a.node.IsRunning() && a.state.IsEnrolled(member) && a.state.Current.Map.Version < set.jointVersion
		}
		if consensus.HasMajority(set.members, votesWithOldMap) {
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

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %q", err, expected)
	}
}

// runUntil fails the test unless condition holds within 15 simulated minutes.
func (c *cluster) runUntil(description string, condition func() bool) {
	c.t.Helper()
	for end := c.world.Now() + 15*time.Minute; !condition(); c.world.RunFor(maxDelay) {
		if c.world.Now() > end {
			c.t.Fatalf("at %v: timeout while waiting until %s", c.world.Now(), description)
		}
	}
}

func (c *cluster) waitUntilJoint() {
	c.t.Helper()
	c.runUntil("cell 0 is joint", func() bool { return c.getHead().Cells[0].IsJoint() })
}

// requireMembers requires that cell 0 has exactly the acceptors with the given one-letter names.
func (c *cluster) requireMembers(names string) {
	c.t.Helper()
	cell, expected := c.getHead().Cells[0], slices.Sorted(slices.Values(listMembers(names)))
	if cell.IsJoint() || !slices.Equal(cell.Members, expected) {
		c.t.Fatalf("at %v: cell 0 has the members %q and %q, expected only %q", c.world.Now(), c.formatNames(cell.Members), c.formatNames(cell.NextMembers), names)
	}
}

func (c *cluster) formatNames(members []placement.MemberID) string {
	var names []byte
	for _, member := range members {
		names = append(names, c.findAcceptor(member).Name...)
	}
	return string(names)
}

// getStride returns the increment of the loops over steps and seeds, of which -short runs a sample.
func getStride() int {
	if testing.Short() {
		return 17
	}
	return 1
}
