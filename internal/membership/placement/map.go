package placement

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"
	"sync/atomic"
)

// Size limits of a map.
const (
	MaxAcceptorCount = 16384
	MaxPodCount      = 256 // retired pods included
	MaxCellCount     = 1 << 17
	// MaxCellSize is the largest size of one member set. The other valid size is 3.
	MaxCellSize = 5
)

// ClusterID identifies a cluster. It is drawn at random when the cluster is created.
type ClusterID [16]byte

// String returns the ID in hexadecimal.
func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ClusterID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ClusterID) UnmarshalText(text []byte) error { return decodeHexID("cluster ID", text, id[:]) }

func decodeHexID(kind string, text, id []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("%s %.80q is not %d hexadecimal digits", kind, text, 2*len(id))
	}
	copy(id, decoded)
	return nil
}

// CellID is a cell's index in Map.Cells. It is the same in every map version.
type CellID uint32

// MemberID identifies an acceptor by its name and address (C5). It is never 0.
type MemberID uint64

// ComputeMemberID returns the ID of the acceptor with the given name and base address.
func ComputeMemberID(name string, address netip.AddrPort) MemberID {
	var buffer [128]byte
	digest := sha256.Sum256(address.AppendTo(append(append(buffer[:0], name...), 0)))
	return MemberID(max(1, binary.BigEndian.Uint64(digest[:])))
}

// Acceptor describes one acceptor.
type Acceptor struct {
	// ID is ComputeMemberID(Name, Address). It is ignored in a Topology.
	ID   MemberID `yaml:"-"`
	Name string   `yaml:"name"`
	// Address is the base address. The acceptor also uses the next two UDP ports.
	Address netip.AddrPort `yaml:"address"`
	// Location is [zone/][pod/]rack.
	Location string `yaml:"location"`
	// Host names the machine. In a Topology it defaults to the IP address.
	Host string `yaml:"host,omitempty"`
}

func (a Acceptor) listPorts() []netip.AddrPort {
	ports := make([]netip.AddrPort, portsPerAcceptor)
	for offset := range ports {
		ports[offset] = netip.AddrPortFrom(a.Address.Addr(), a.Address.Port()+uint16(offset))
	}
	return ports
}

// ListNames returns the names of acceptors. The result is not nil.
func ListNames(acceptors []Acceptor) []string {
	names := make([]string, len(acceptors))
	for index, acceptor := range acceptors {
		names[index] = acceptor.Name
	}
	return names
}

// SubtractMembers returns those of members that are not in removed.
func SubtractMembers(members, removed []MemberID) []MemberID {
	return slices.DeleteFunc(slices.Clone(members), func(member MemberID) bool { return slices.Contains(removed, member) })
}

// Cell is a set of acceptors that vote on the same volumes.
type Cell struct {
	// Epoch is the map version of the last change of the cell's members or volumes.
	Epoch uint64
	// PreviousEpoch is the Epoch before that change. It is 0 for a new cell, and for a change in a map of formats 1 to 3.
	PreviousEpoch uint64
	Members       []MemberID
	// NextMembers is the second member set while the cell is joint (M5), and otherwise empty.
	NextMembers []MemberID
	// PlannedMembers is a future NextMembers, which only map format 3 has. It is part of no quorum.
	PlannedMembers []MemberID
}

// IsJoint reports whether a quorum needs a majority of both member sets.
func (c *Cell) IsJoint() bool { return len(c.NextMembers) > 0 }

// HasMember reports whether id is in either member set.
func (c *Cell) HasMember(id MemberID) bool {
	return slices.Contains(c.Members, id) || slices.Contains(c.NextMembers, id)
}

// IsJoining reports whether id is in NextMembers and not in Members.
func (c *Cell) IsJoining(id MemberID) bool {
	return slices.Contains(c.NextMembers, id) && !slices.Contains(c.Members, id)
}

// ComputeMemberHash tells apart the configurations that have one Epoch in two chains (C1). It is 0
// for epoch 1, because version 1 has no alternative.
func (c *Cell) ComputeMemberHash() uint32 {
	if c.Epoch <= 1 {
		return 0
	}
	data := make([]byte, 0, 8*(2*MaxCellSize+1))
	// No member has the ID 0, so it separates the sets.
	for _, member := range slices.Concat(c.Members, []MemberID{0}, c.NextMembers) {
		data = binary.BigEndian.AppendUint64(data, uint64(member))
	}
	return crc32.Checksum(data, checksumTable)
}

// Pod is a pod in which volumes can be created.
type Pod struct {
	// Name includes the zone, as returned by GetPod.
	Name string
	// ServedBy is the pod whose acceptors serve this pod's homes. It differs from Name if
	// the pod has no acceptors of its own.
	ServedBy string
}

// Home is a pod or a pair of pods with a fixed range of cells. Its index in Map.Homes is
// the label that volume IDs carry. A home never changes and is never removed.
type Home struct {
	// Pods has one or two pod names, in ascending order.
	Pods      []string
	FirstCell CellID
	CellCount int
}

// Map is one version of a cluster's configuration. Maps come from BuildMap, VerifyMap and
// DeriveNext, are immutable, and are safe for concurrent use.
type Map struct {
	ClusterID ClusterID
	// Version starts at 1.
	Version uint64
	// PreviousHash is the hash of the preceding version (C1), and zero in version 1.
	PreviousHash [sha256.Size]byte
	Timing       Timing
	// Acceptors may include acceptors that are in no cell. During a change, two of them may
	// share a name or an address, but not both.
	Acceptors []Acceptor
	Pods      []Pod
	Homes     []Home
	Cells     []Cell
	// DeniedServers has the names of the excluded servers, in ascending order.
	DeniedServers []string
	History       History
	Membership    Membership
	Forwarding    Forwarding

	index mapIndex
}

// mapIndex holds the lookup tables that Map.seal derives from the exported fields.
type mapIndex struct {
	acceptors           map[MemberID]int
	servingPods         map[string]string
	getPreferredMembers func() [][]MemberID
	homes               map[[2]string]int
	// rackPairTables is parallel to Map.Homes. An element is nil until its first use.
	rackPairTables []atomic.Pointer[rackPairTable]
	// isCellMember is parallel to Map.Acceptors.
	isCellMember []bool
	// decodedHash is the hash of the encoding from which the map was decoded, or nil.
	decodedHash *[sha256.Size]byte
}

// FindAcceptor returns the acceptor with the given ID.
func (m *Map) FindAcceptor(id MemberID) (*Acceptor, bool) {
	index, found := m.index.acceptors[id]
	if !found {
		return nil, false
	}
	return &m.Acceptors[index], true
}

// IsCellMember reports whether the acceptor id is in a member set of any cell.
func (m *Map) IsCellMember(id MemberID) bool {
	index, found := m.index.acceptors[id]
	return found && m.index.isCellMember[index]
}

// HasPlannedMembers reports whether any cell has PlannedMembers.
func (m *Map) HasPlannedMembers() bool {
	return slices.ContainsFunc(m.Cells, func(cell Cell) bool { return len(cell.PlannedMembers) > 0 })
}

// CountJointCells returns the number of cells that are changing.
func (m *Map) CountJointCells() (count int) {
	for _, cell := range m.Cells {
		count += countIf(cell.IsJoint())
	}
	return count
}

// ListNearbyAcceptors returns the cell members in the pod that serves location, or all cell
// members if there is no such pod. location may also be the name of a pod. The order is
// ascending by ID, and so the same for the whole pod.
func (m *Map) ListNearbyAcceptors(location string) []MemberID {
	pod, isKnown := m.findServingPod(location)
	var nearby, others []MemberID
	for i := range m.Acceptors {
		switch acceptor := &m.Acceptors[i]; {
		case !m.index.isCellMember[i]:
		case isKnown && GetPod(acceptor.Location) == pod:
			nearby = append(nearby, acceptor.ID)
		case len(nearby) == 0:
			others = append(others, acceptor.ID)
		}
	}
	if len(nearby) == 0 {
		nearby = others
	}
	slices.Sort(nearby)
	return nearby
}

// findServingPod returns the pod whose acceptors serve location, which is a rack or a pod.
func (m *Map) findServingPod(location string) (string, bool) {
	if pod, found := m.index.servingPods[location]; found {
		return pod, true
	}
	pod, found := m.index.servingPods[GetPod(location)]
	return pod, found
}

// GetHome returns the home that cell, or the target of a transit cell, belongs to. cell must be an index in m.Cells.
func (m *Map) GetHome(cell CellID) *Home {
	if m.IsTransit(cell) {
		cell = m.Forwarding.TransitTargets[cell]
	}
	index, found := slices.BinarySearchFunc(m.Homes, cell, func(home Home, cell CellID) int {
		return int(home.FirstCell) - int(cell)
	})
	if !found {
		index--
	}
	return &m.Homes[index]
}

// DeriveNext returns the next version of m. edit receives a deep copy that already has the
// new Version and PreviousHash. DeriveNext then sets the Epoch of every new or changed cell,
// extends the History, and checks the result with ValidateSuccessor.
func (m *Map) DeriveNext(edit func(next *Map)) (*Map, error) {
	next := &Map{
		ClusterID:     m.ClusterID,
		Version:       m.Version + 1,
		PreviousHash:  m.ComputeHash(),
		Timing:        m.Timing,
		Acceptors:     slices.Clone(m.Acceptors),
		Pods:          slices.Clone(m.Pods),
		Homes:         slices.Clone(m.Homes),
		Cells:         slices.Clone(m.Cells),
		DeniedServers: slices.Clone(m.DeniedServers),
		Membership:    m.Membership.clone(),
		Forwarding:    m.Forwarding.clone(),
	}
	for i := range next.Homes {
		next.Homes[i].Pods = slices.Clone(next.Homes[i].Pods)
	}
	for i := range next.Cells {
		cell := &next.Cells[i]
		cell.Members, cell.NextMembers = slices.Clone(cell.Members), slices.Clone(cell.NextMembers)
		cell.PlannedMembers = slices.Clone(cell.PlannedMembers)
	}
	edit(next)
	next.extendHistory(m)
	isRebound := FindReboundCells(m, next)
	for i := range next.Cells {
		if i >= len(m.Cells) || !haveEqualMembers(&m.Cells[i], &next.Cells[i]) || isRebound[CellID(i)] {
			next.Cells[i].Epoch = next.Version
		}
		next.Cells[i].PreviousEpoch = computePreviousEpoch(m, next, i)
	}
	if err := next.seal(); err != nil {
		return nil, err
	}
	if err := ValidateSuccessor(m, next); err != nil {
		return nil, err
	}
	return next, nil
}

// computePreviousEpoch returns the PreviousEpoch of the cell id in next, the successor of previous.
func computePreviousEpoch(previous, next *Map, id int) uint64 {
	switch {
	case id >= len(previous.Cells) || next.IsLegacy():
		return 0
	case next.Cells[id].Epoch == previous.Cells[id].Epoch:
		return previous.Cells[id].PreviousEpoch
	}
	return previous.Cells[id].Epoch
}

func haveEqualMembers(a, b *Cell) bool {
	return slices.Equal(a.Members, b.Members) && slices.Equal(a.NextMembers, b.NextMembers)
}
