// Package testbed runs one simulated cell and its servers for scripted protocol tests. It fails the
// test as soon as two servers hold one volume (P1), a term is extended after its end (R2), or a lookup
// or a watch names a server that did not hold the lease during the call (P6).
package testbed

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// Delay is the one-way delay of the network.
const Delay = 100 * time.Microsecond

// Testbed is one cell whose acceptors have finished their restart wait.
type Testbed struct {
	*kernel.World
	Map       *placement.Map
	Keyring   *keyring.Keyring
	Acceptors []*Acceptor

	t          testing.TB
	random     *rand.Rand
	rules      []*Rule
	isStripped func(Packet, wire.Entry) bool
	// terms holds each volume's granted claims, in order.
	terms       map[placement.VolumeKey][]*Claim
	serverCount int
}

// Acceptor is one member of the cell.
type Acceptor struct {
	*kernel.Node
	Engine *acceptor.Engine
	// RefusesRecoveryReads makes its peers' reads fail, and RecoveryPageDelay delays the answers to its own (G6).
	RefusesRecoveryReads bool
	RecoveryPageDelay    time.Duration

	testbed     *Testbed
	id          placement.MemberID
	incarnation uint64
}

// RunSeeds runs test as seedCount parallel subtests, whose testbeds have different seeds.
func RunSeeds(t *testing.T, seedCount int, test func(t *testing.T)) {
	t.Helper()
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

// New returns a cell of memberCount acceptors. A zero timing selects the defaults. The name of t seeds the
// incarnations, the ticks and the network.
func New(t testing.TB, memberCount int, timing placement.Timing) *Testbed {
	t.Helper()
	topology := placement.Topology{Timing: timing, CellSize: memberCount, CellsPerPod: 1}
	for index := range memberCount {
		topology.Acceptors = append(topology.Acceptors, DescribeAcceptor(index, fmt.Sprint("rack-", index)))
	}
	return NewWithTopology(t, topology)
}

// DescribeAcceptor returns the acceptor with the given index in a topology.
func DescribeAcceptor(index int, location string) placement.Acceptor {
	return placement.Acceptor{Name: fmt.Sprint("acceptor-", index), Address: makeAddress(1, index), Location: location}
}

// NewWithTopology is New for any number of cells.
func NewWithTopology(t testing.TB, topology placement.Topology) *Testbed {
	t.Helper()
	clusterMap, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	seed := uint64(crc32.ChecksumIEEE([]byte(t.Name())))
	b := &Testbed{
		World: kernel.NewWorld(kernel.Config{Seed: seed, Delay: Delay}), Map: clusterMap, Keyring: keyring.Generate(clusterMap.ClusterID),
		t: t, random: rand.New(rand.NewPCG(seed, 1)), terms: map[placement.VolumeKey][]*Claim{}, //nolint:gosec // Runs must be reproducible.
	}
	b.Intercept = b.intercept
	for _, description := range topology.Acceptors {
		a := &Acceptor{Node: b.AddHost(0).AddNode(description.Address), testbed: b, id: placement.ComputeMemberID(description.Name, description.Address)}
		a.Restart()
		b.Acceptors = append(b.Acceptors, a)
	}
	b.RunFor(b.GetRestartWait())
	return b
}

func makeAddress(block byte, index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, block, byte(index >> 8), byte(index)}), 7000)
}

// GetRestartWait returns the acceptors' restart wait.
func (b *Testbed) GetRestartWait() time.Duration {
	return paxoslease.ComputeRestartWait(b.Map.Timing.MaxLeaseDuration)
}

// Restart replaces the acceptor by a new incarnation without records.
func (a *Acceptor) Restart() {
	b := a.testbed
	a.incarnation = b.random.Uint64()
	a.Engine = acceptor.New(acceptor.Config{
		ID: a.id, Incarnation: a.incarnation, MaxLeaseDuration: b.Map.Timing.MaxLeaseDuration, Keyring: b.Keyring, Sender: a.Node,
		ReadPeer: a.readPeer,
	}, a.Host().Now())
	a.Engine.Configure(b.Map, func(placement.CellID) bool { return true })
	a.Start(a.Engine)
}

// GetID returns the acceptor's ID in the map.
func (a *Acceptor) GetID() placement.MemberID { return a.id }

// Inspect returns the acceptor's record of volume.
func (a *Acceptor) Inspect(volume placement.VolumeRef) acceptor.RecordView {
	return a.Engine.Inspect(a.Host().Now(), volume.Key)
}

// GetStatus returns the engine's status.
func (a *Acceptor) GetStatus() acceptor.Status { return a.Engine.GetStatus(a.Host().Now()) }

// RestartCell restarts all acceptors at once, and runs until their restart wait has ended.
func (b *Testbed) RestartCell() {
	for _, a := range b.Acceptors {
		a.Restart()
	}
	b.RunFor(b.GetRestartWait())
}

// MakeVolume returns the volume with the given index.
func MakeVolume(index int) placement.VolumeRef {
	var volume placement.VolumeRef
	binary.LittleEndian.PutUint64(volume.Key[:], uint64(index))
	return volume
}

// RunUntilTrue advances time in steps of 1 ms until condition holds, and returns the time that took.
// It fails the test after timeout.
func (b *Testbed) RunUntilTrue(description string, timeout time.Duration, condition func() bool) time.Duration {
	b.t.Helper()
	start := b.Now()
	for !condition() {
		if b.Now()-start >= timeout {
			b.t.Fatalf("condition %q is false after %s", description, timeout)
		}
		b.RunFor(time.Millisecond)
	}
	return b.Now() - start
}
