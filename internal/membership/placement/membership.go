package placement

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// DirectoryID is the random identity of an acceptor's state directory (M1). The zero value means none.
type DirectoryID [16]byte

// String returns the ID in hexadecimal.
func (id DirectoryID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id DirectoryID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *DirectoryID) UnmarshalText(text []byte) error {
	return decodeHexID("directory ID", text, id[:])
}

// Signer is the public key under which acceptors take requests for the next version (M3).
type Signer [ed25519.PublicKeySize]byte

// DeriveSigner returns the public key of signingKey.
func DeriveSigner(signingKey ed25519.PrivateKey) Signer {
	return Signer(signingKey.Public().(ed25519.PublicKey))
}

// String returns the key as it appears in cluster_public_key.
func (s Signer) String() string { return ClusterPublicKey{s[:]}.String() }

// AcceptorState is what a map records about one of its acceptors.
type AcceptorState struct {
	// DirectoryID is the only directory with which the acceptor votes (M2).
	DirectoryID DirectoryID
	// IsRetiring means that the declared topology lacks the acceptor. It stays listed until it is in no cell.
	IsRetiring bool
	// IsExcluded means that a controller found the acceptor unresponsive, and plans the cells without it.
	IsExcluded bool
	// LostVersion is the version that declared the acceptor's directory lost (M7), or 0. Enrolment resets it.
	LostVersion uint64
}

// IsEnrolled reports whether the acceptor has a DirectoryID.
func (s AcceptorState) IsEnrolled() bool { return s.DirectoryID != DirectoryID{} }

// IsLost reports whether the acceptor has a LostVersion.
func (s AcceptorState) IsLost() bool { return s.LostVersion != 0 }

// IsEligible reports whether the acceptor may join cells.
func (s AcceptorState) IsEligible() bool { return !s.IsRetiring && !s.IsExcluded && !s.IsLost() }

// Membership records the signer, the states of the acceptors and the declared topology. It is zero in a legacy map.
type Membership struct {
	Signer Signer
	// States has no entry, or a zero one, for an acceptor that is declared and has never been enrolled.
	States map[MemberID]AcceptorState
	// CellSize, CellsPerPod, CellsPerPodPair and ServedBy are those of the declared Topology.
	CellSize, CellsPerPod, CellsPerPodPair int
	ServedBy                               map[string]string
}

// IsLegacy reports whether m has one of the formats 1 to 3, which have no Membership.
func (m *Map) IsLegacy() bool { return m.Membership.Signer == Signer{} }

// GetState returns the state of the acceptor id, which is zero if m does not list it.
func (m *Map) GetState(id MemberID) AcceptorState { return m.Membership.States[id] }

// EditState changes the state of the acceptor id. It may only be called on the argument of DeriveNext's edit.
func (m *Map) EditState(id MemberID, edit func(*AcceptorState)) {
	state := m.GetState(id)
	edit(&state)
	m.Membership.States[id] = state
}

// GetTopology returns the declared topology.
func (m *Map) GetTopology() Topology {
	declared := &m.Membership
	return Topology{
		Timing: m.Timing, CellSize: declared.CellSize, CellsPerPod: declared.CellsPerPod, CellsPerPodPair: declared.CellsPerPodPair,
		ServedBy:  maps.Clone(declared.ServedBy),
		Acceptors: slices.DeleteFunc(slices.Clone(m.Acceptors), func(acceptor Acceptor) bool { return m.GetState(acceptor.ID).IsRetiring }),
	}
}

func (s *Membership) copySettings(topology Topology) {
	s.CellSize, s.CellsPerPod, s.CellsPerPodPair = topology.CellSize, topology.CellsPerPod, topology.CellsPerPodPair
	s.ServedBy = maps.Clone(topology.ServedBy)
}

func (s *Membership) clone() Membership {
	clone := *s
	clone.States, clone.ServedBy = make(map[MemberID]AcceptorState, len(s.States)), maps.Clone(s.ServedBy)
	maps.Copy(clone.States, s.States)
	return clone
}

// sealMembership drops the states that are not encoded, and validates the others.
func (m *Map) sealMembership() error {
	for id, state := range m.Membership.States {
		acceptor, isListed := m.FindAcceptor(id)
		switch {
		case !isListed || state == AcceptorState{}:
			delete(m.Membership.States, id)
		case m.IsLegacy():
			return errors.New("acceptors have states, but the map names no signer")
		case state.LostVersion > m.Version, state.IsLost() && state.IsEnrolled():
			return fmt.Errorf("acceptor %q cannot be lost since version %d", acceptor.Name, state.LostVersion)
		}
	}
	if len(m.Membership.States) == 0 {
		m.Membership.States = nil
	}
	if !m.IsLegacy() && m.HasPlannedMembers() {
		return fmt.Errorf("map format %d has no planned members", m.selectFormatVersion())
	}
	return nil
}

func (e *encoder) writeMembership(m *Map) {
	membership := &m.Membership
	e.data = append(e.data, membership.Signer[:]...)
	for _, acceptor := range m.Acceptors {
		state := m.GetState(acceptor.ID)
		e.data = append(e.data, state.DirectoryID[:]...)
		e.writeInt(countIf(state.IsRetiring))
		e.writeInt(countIf(state.IsExcluded))
		e.writeUint(state.LostVersion)
	}
	for _, value := range []int{membership.CellSize, membership.CellsPerPod, membership.CellsPerPodPair, len(membership.ServedBy)} {
		e.writeInt(value)
	}
	for _, pod := range slices.Sorted(maps.Keys(membership.ServedBy)) {
		e.writeString(pod)
		e.writeString(membership.ServedBy[pod])
	}
}

func (d *decoder) readMembership(acceptors []Acceptor) Membership {
	membership := Membership{States: make(map[MemberID]AcceptorState, len(acceptors))}
	copy(membership.Signer[:], d.readBytes(len(membership.Signer)))
	for _, acceptor := range acceptors {
		var state AcceptorState
		copy(state.DirectoryID[:], d.readBytes(len(state.DirectoryID)))
		state.IsRetiring, state.IsExcluded, state.LostVersion = d.readInt(1) == 1, d.readInt(1) == 1, d.readUint()
		membership.States[acceptor.ID] = state
	}
	membership.CellSize = d.readInt(MaxCellSize)
	membership.CellsPerPod, membership.CellsPerPodPair = d.readInt(MaxCellsPerHome), d.readInt(MaxCellsPerHome)
	pods := readList(d, MaxPodCount, d.readPod)
	for index, pod := range pods {
		if index == 0 {
			membership.ServedBy = map[string]string{}
		} else if pod.Name <= pods[index-1].Name {
			d.setFailed() // Another order would give one map two encodings.
		}
		membership.ServedBy[pod.Name] = pod.ServedBy
	}
	return membership
}
