package wire

import (
	"encoding/binary"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	// MaxRelaySlots bounds the holders of one relay.
	MaxRelaySlots = 4096
	// MaxDataSize bounds Entry.Data.
	MaxDataSize = 800
	// MaxInvalidations is the number of invalidations that fit Entry.Data.
	MaxInvalidations = MaxDataSize / invalidationSize

	invalidationSize = 2 + 4 + audienceSize
)

// RelayRef names a holder's slot at one incarnation of a relay, in one round (R11).
type RelayRef struct {
	Acceptor    NodeID
	Incarnation uint64
	Slot        uint32
	Round       uint64
}

// IsSameRelay reports whether r and other name the same incarnation of the same relay.
func (r RelayRef) IsSameRelay(other RelayRef) bool {
	return r.Acceptor == other.Acceptor && r.Incarnation == other.Incarnation
}

// KeyHash stands for a volume in an invalidation. A collision costs one query.
type KeyHash uint32

// AllKeys stands for every term of a holder.
const AllKeys KeyHash = 0

// HashKey returns the KeyHash of key, which is not AllKeys.
func HashKey(key *placement.VolumeKey) KeyHash {
	return max(1, KeyHash(binary.LittleEndian.Uint32(key[:])^binary.LittleEndian.Uint32(key[8:])))
}

// Invalidation tells that a holder's heartbeats no longer confirm a term.
type Invalidation struct {
	Slot     uint32
	Hash     KeyHash
	Audience Audience
}

// StartSlot is no holder's slot. Its invalidations tell of acceptors that have started.
const StartSlot = MaxRelaySlots

// NewStartInvalidation returns the entry of a relay's log which tells that acceptor has lost its standing waits.
func NewStartInvalidation(acceptor NodeID) Invalidation {
	return Invalidation{Slot: StartSlot, Hash: KeyHash(acceptor ^ acceptor>>32), Audience: Everyone}
}

// AppendTo appends i to the Data of an entry.
func (i Invalidation) AppendTo(data []byte) []byte {
	data = binary.LittleEndian.AppendUint16(data, uint16(i.Slot))
	data = binary.LittleEndian.AppendUint32(data, uint32(i.Hash))
	return i.Audience.appendTo(data)
}

// Invalidations iterates over the Data of a KindRelayHeartbeat or a KindInvalidations.
func (e *Entry) Invalidations(yield func(Invalidation) bool) {
	for data := e.Data; len(data) >= invalidationSize; data = data[invalidationSize:] {
		slot := uint32(binary.LittleEndian.Uint16(data))
		if !yield(Invalidation{slot, KeyHash(binary.LittleEndian.Uint32(data[2:])), readAudience(data[6:])}) {
			return
		}
	}
}

// SlotSet is a bitmap of a relay's slots, without trailing zero bytes.
type SlotSet []byte

// Add inserts slot.
func (s *SlotSet) Add(slot uint32) {
	for int(slot/8) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[slot/8] |= 1 << (slot % 8)
}

// Has reports whether slot is in the set.
func (s SlotSet) Has(slot uint32) bool { return int(slot/8) < len(s) && s[slot/8]&(1<<(slot%8)) != 0 }
