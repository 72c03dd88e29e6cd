// Package cluster derives the keys, the cluster map and the volume IDs of a generated fleet.
//
// Everything depends only on the scenario, its seed and the acceptor addresses, so each mode
// and each machine of a run gets the same cluster. The keys are therefore not secret, and
// must not be used outside a scenario.
package cluster

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// Cluster is the configuration of a fleet. It is immutable and safe for concurrent use.
type Cluster struct {
	SigningKey ed25519.PrivateKey
	PublicKey  placement.ClusterPublicKey
	// Keyring is the members' keyring.
	Keyring *keyring.Keyring
	// InitialMap is version 1, with the acceptors of the initial servers.
	InitialMap *placement.Map

	fleet *scenario.Fleet
	// acceptors includes those of added servers.
	acceptors   map[scenario.HostIndex]placement.Acceptor
	memberHosts map[placement.MemberID]scenario.HostIndex
}

// New returns the cluster of fleet. getAcceptorAddress is called for each host with an acceptor.
func New(fleet *scenario.Fleet, getAcceptorAddress func(scenario.HostIndex) netip.AddrPort) (*Cluster, error) {
	random := randomReader{scenario.NewRandom(fleet.Scenario.Seed, "keys", 0)}
	var clusterID placement.ClusterID
	var secret, signingSeed [32]byte
	random.fillBytes(clusterID[:])
	random.fillBytes(secret[:])
	random.fillBytes(signingSeed[:])
	c := &Cluster{
		SigningKey:  ed25519.NewKeyFromSeed(signingSeed[:]),
		Keyring:     &keyring.Keyring{ClusterID: clusterID, Keys: []keyring.Key{{ID: 1, Secret: secret}}, PrimaryID: 1},
		fleet:       fleet,
		acceptors:   map[scenario.HostIndex]placement.Acceptor{},
		memberHosts: map[placement.MemberID]scenario.HostIndex{},
	}
	c.PublicKey = placement.DerivePublicKey(c.SigningKey)
	for index, host := range fleet.Hosts {
		if host.HasAcceptor {
			hostIndex := scenario.HostIndex(index)
			name, address := fmt.Sprintf("acceptor-%d", index), getAcceptorAddress(hostIndex)
			id := placement.ComputeMemberID(name, address)
			c.acceptors[hostIndex] = placement.Acceptor{ID: id, Name: name, Address: address, Location: host.Location, Host: host.Name}
			c.memberHosts[id] = hostIndex
		}
	}
	topology := c.BuildTopology(func(host scenario.HostIndex) bool { return !fleet.Hosts[host].IsAdded })
	var err error
	c.InitialMap, _, err = placement.BuildFirstMap(topology, clusterID, placement.DeriveSigner(c.SigningKey))
	if err != nil {
		return nil, fmt.Errorf("build the cluster map: %w", err)
	}
	return c, nil
}

// BuildTopology returns the topology with the acceptors of the hosts for which isMember holds.
func (c *Cluster) BuildTopology(isMember func(scenario.HostIndex) bool) placement.Topology {
	topology := placement.Topology{Timing: c.fleet.Scenario.Timing.ConvertToPlacement()}
	for host := range scenario.HostIndex(c.fleet.ServerCount) {
		if acceptor, exists := c.acceptors[host]; exists && isMember(host) {
			topology.Acceptors = append(topology.Acceptors, acceptor)
		}
	}
	return topology
}

// GetAcceptor returns the acceptor of a host that has one.
func (c *Cluster) GetAcceptor(host scenario.HostIndex) placement.Acceptor { return c.acceptors[host] }

// ListMemberHosts returns the hosts of the members of a cell.
func (c *Cluster) ListMemberHosts(members []placement.MemberID) []scenario.HostIndex {
	hosts := make([]scenario.HostIndex, len(members))
	for index, id := range members {
		hosts[index] = c.memberHosts[id]
	}
	return hosts
}

// GenerateVolumeID returns the ID and the cell of a volume, from the locations of its first two
// candidates. A negative index gives an ID for lookups of a volume that does not exist.
func (c *Cluster) GenerateVolumeID(index scenario.VolumeIndex, volume scenario.Volume) (placement.VolumeID, placement.VolumeRef, error) {
	locations := make([]string, 0, 2)
	for _, host := range volume.Candidates[:min(2, len(volume.Candidates))] {
		location := c.fleet.Hosts[host].Location
		if c.hasRandomCell(index) {
			location = placement.GetPod(location)
		}
		locations = append(locations, location)
	}
	random := randomReader{scenario.NewRandom(c.fleet.Scenario.Seed, "volume ID", uint64(index))}
	id, err := c.InitialMap.GenerateVolumeID(volume.Name, locations, random)
	if err != nil {
		return placement.VolumeID{}, placement.VolumeRef{}, fmt.Errorf("volume %q: %w", volume.Name, err)
	}
	reference, err := c.InitialMap.Resolve(id)
	return id, reference, err
}

// hasRandomCell selects volumes.random_cell_share of the indexes, evenly spaced from 0.
func (c *Cluster) hasRandomCell(index scenario.VolumeIndex) bool {
	share := c.fleet.Scenario.Volumes.RandomCellShare
	return math.Ceil(share*float64(index+1)) > math.Ceil(share*float64(index))
}

// GenerateMissingID returns the ID for a negative volume index. No server asks for it. The
// homes of such IDs follow those of the initial volumes.
func (c *Cluster) GenerateMissingID(index scenario.VolumeIndex) (placement.VolumeID, placement.VolumeRef, error) {
	candidates := c.fleet.Volumes[int(-index)%len(c.fleet.Volumes)].Candidates
	return c.GenerateVolumeID(index, scenario.Volume{Name: fmt.Sprintf("missing%d", index), Candidates: candidates})
}

// BuildManifest returns the description of a run in the given mode.
func (c *Cluster) BuildManifest(mode string) history.Manifest {
	s := c.fleet.Scenario
	roundTrips := s.Topology.RoundTrips
	manifest := history.Manifest{
		Scenario: s.Name, Mode: mode, Seed: s.Seed, Always: s.Expect.Always,
		ProcessCount: len(c.fleet.Hosts) + len(c.acceptors), VolumeCount: len(c.fleet.Volumes),
		LeaseDuration: c.InitialMap.Timing.LeaseDuration, MaxLeaseDuration: c.InitialMap.Timing.MaxLeaseDuration,
		FailoverTimeout: s.Timing.FailoverTimeout.Duration(),
		RoundTrips: history.RoundTrips{
			Rack: roundTrips.Rack.Duration(), Pod: roundTrips.Pod.Duration(),
			Zone: roundTrips.Zone.Duration(), Region: roundTrips.Region.Duration(),
		},
	}
	for _, host := range c.fleet.Hosts {
		described := history.Host{
			Name: host.Name, Zone: int32(host.Zone), Pod: int32(host.Pod), Rack: int32(host.Rack), IsVM: host.Role == scenario.RoleVM,
		}
		if host.HasAcceptor {
			described.WallOffset = host.WallOffset
		}
		manifest.Hosts = append(manifest.Hosts, described)
	}
	return manifest
}

// randomReader is an io.Reader of seeded random bytes.
type randomReader struct{ random *rand.Rand }

func (r randomReader) fillBytes(buffer []byte) {
	var word [8]byte
	for len(buffer) > 0 {
		binary.LittleEndian.PutUint64(word[:], r.random.Uint64())
		buffer = buffer[copy(buffer, word[:]):]
	}
}

func (r randomReader) Read(buffer []byte) (int, error) {
	r.fillBytes(buffer)
	return len(buffer), nil
}
