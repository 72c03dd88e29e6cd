package placement

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// Limits of a History. Beyond them, the oldest entries are dropped.
const (
	MaxEarlierHashCount = 1024
	MaxRetiredCount     = 1024
)

// ErrForkedChain means that two signed maps cannot both belong to one chain (C1).
var ErrForkedChain = errors.New("map versions are not from one chain")

// History is what a map records about its predecessors. It is zero in a map of format 1.
type History struct {
	// EarlierHashes are the hashes of the versions before the preceding one, newest first.
	EarlierHashes [][sha256.Size]byte
	// Retired lists the acceptors that have left the map, oldest first.
	Retired []RetiredAcceptor
	// ChangeVersion and IsChangeAborted are set only in stored maps of formats 2 and 3, whose hashes cover them.
	ChangeVersion   uint64
	IsChangeAborted bool
}

// RetiredAcceptor is an acceptor that Version removed from the map.
type RetiredAcceptor struct {
	Acceptor
	Version uint64
}

func (h History) isZero() bool {
	return len(h.EarlierHashes) == 0 && len(h.Retired) == 0 && h.ChangeVersion == 0
}

// ListRetiredSince returns the acceptors that version, or a later one, removed.
func (m *Map) ListRetiredSince(version uint64) []Acceptor {
	var acceptors []Acceptor
	for _, retired := range m.History.Retired {
		if retired.Version >= version {
			acceptors = append(acceptors, retired.Acceptor)
		}
	}
	return acceptors
}

// Contradicts reports whether m records another hash than hash for version. It records none for
// version 0, for later versions, and for those before its History.
func (m *Map) Contradicts(version uint64, hash [sha256.Size]byte) bool {
	if version == 0 || version > m.Version {
		return false
	}
	switch distance := m.Version - version; {
	case distance == 0:
		return hash != m.ComputeHash()
	case distance == 1:
		return hash != m.PreviousHash
	case distance-2 < uint64(len(m.History.EarlierHashes)):
		return hash != m.History.EarlierHashes[distance-2]
	}
	return false
}

// ShortHash is the first 4 bytes of a map's hash. It is 0 for version 1, which all chains of a cluster share.
type ShortHash uint32

func truncateHash(version uint64, hash [sha256.Size]byte) ShortHash {
	if version <= 1 {
		return 0
	}
	return ShortHash(binary.LittleEndian.Uint32(hash[:]))
}

// ComputeShortHash returns the ShortHash of m.
func (m *Map) ComputeShortHash() ShortHash { return truncateHash(m.Version, m.ComputeHash()) }

// Chain compares the map that a datagram names with one map and its ancestors (C1). The zero value contradicts nothing.
type Chain struct {
	head     *Map
	headHash ShortHash
}

// NewChain returns the chain that ends with head.
func NewChain(head *Map) Chain { return Chain{head, head.ComputeShortHash()} }

// GetHeadHash returns the ShortHash of the chain's last map.
func (c Chain) GetHeadHash() ShortHash { return c.headHash }

// Contradicts is Map.Contradicts for a ShortHash. It is false for the hash 0, which a datagram without a hash has.
func (c Chain) Contradicts(version uint64, hash ShortHash) bool {
	m := c.head
	if hash == 0 || m == nil || version > m.Version {
		return false
	}
	switch distance := m.Version - version; {
	case distance == 0:
		return hash != c.headHash
	case distance == 1:
		return hash != truncateHash(version, m.PreviousHash)
	case distance-2 < uint64(len(m.History.EarlierHashes)):
		return hash != truncateHash(version, m.History.EarlierHashes[distance-2])
	}
	return false
}

// CheckSameChain returns ErrForkedChain if the newer of a and b does not descend from the other (C1).
func CheckSameChain(a, b *Map) error {
	if a.Version > b.Version {
		a, b = b, a
	}
	if a.ClusterID != b.ClusterID {
		return fmt.Errorf("%w: they belong to different clusters", ErrForkedChain)
	}
	if b.Contradicts(a.Version, a.ComputeHash()) {
		return fmt.Errorf("%w: version %d has another version %d in its chain", ErrForkedChain, b.Version, a.Version)
	}
	return nil
}

// extendHistory adds previous, and the acceptors that only previous has, to the History of its unsealed successor m.
func (m *Map) extendHistory(previous *Map) {
	if previous.Version > 1 {
		hashes := slices.Concat([][sha256.Size]byte{previous.PreviousHash}, previous.History.EarlierHashes)
		m.History.EarlierHashes = hashes[:min(len(hashes), MaxEarlierHashCount)]
	}
	isListed := make(map[MemberID]bool, len(m.Acceptors))
	for _, acceptor := range m.Acceptors {
		isListed[acceptor.ID] = true
	}
	candidates := slices.Clone(previous.History.Retired)
	for _, acceptor := range previous.Acceptors {
		candidates = append(candidates, RetiredAcceptor{acceptor, m.Version})
	}
	m.History.Retired = nil
	for _, candidate := range candidates {
		if !isListed[candidate.ID] {
			m.History.Retired = append(m.History.Retired, candidate)
		}
	}
	m.History.Retired = m.History.Retired[max(0, len(m.History.Retired)-MaxRetiredCount):]
}

func (e *encoder) writeHistory(history History) {
	e.writeInt(len(history.EarlierHashes))
	for _, hash := range history.EarlierHashes {
		e.data = append(e.data, hash[:]...)
	}
	e.writeInt(len(history.Retired))
	for _, retired := range history.Retired {
		e.writeAcceptor(retired.Acceptor)
		e.writeUint(retired.Version)
	}
	e.writeUint(history.ChangeVersion)
	e.writeInt(countIf(history.IsChangeAborted))
}

func (d *decoder) readHistory() History {
	readHash := func() (hash [sha256.Size]byte) {
		copy(hash[:], d.readBytes(len(hash)))
		return hash
	}
	return History{
		EarlierHashes:   readList(d, MaxEarlierHashCount, readHash),
		Retired:         readList(d, MaxRetiredCount, func() RetiredAcceptor { return RetiredAcceptor{d.readAcceptor(), d.readUint()} }),
		ChangeVersion:   d.readUint(),
		IsChangeAborted: d.readInt(1) == 1,
	}
}
