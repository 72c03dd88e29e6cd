package wire

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// changesFlag in an entry's first byte tells that a fieldSet follows, with the sticky fields that change.
const changesFlag = 0x80

// Contact is what is needed to send to a server.
type Contact struct {
	Node    NodeID
	Address netip.AddrPort
	// ServerID is as in Header.
	ServerID uint64
}

// Entry is one operation or answer. Only Flags and the fields that its Kind uses are encoded, and the
// others are unspecified after decoding.
type Entry struct {
	Kind     Kind
	Flags    Flags
	Position uint8
	Key      placement.VolumeKey
	// Handle is the requester's index for the operation. Replies carry it in place of Key.
	Handle uint32
	Cell   placement.CellID
	// Group is the owner's ID for a group (R10).
	Group paxoslease.GroupID
	// Counter is the sender's ballot counter, or a nonce. It tells a reused Handle apart.
	Counter uint64
	Epoch   uint64
	// MemberHash is placement.Cell.ComputeMemberHash of the configuration that Epoch names (C1).
	MemberHash uint32
	// Duration is rounded down to a microsecond.
	Duration time.Duration
	Value    uint64
	Ballot   paxoslease.Ballot
	Address  netip.AddrPort
	Relay    RelayRef
	// Generation is the sender's, or none (G2, G3).
	Generation paxoslease.Generation
	// Data aliases the payload after decoding.
	Data []byte
}

// fieldSet is a set of Entry fields.
type fieldSet uint32

// A sticky field is encoded only if it differs from its last value in the datagram, or at first from zero.
// The set of changes is a varint, so further sticky fields cost nothing in the entries that lack them.
const (
	fieldFlags fieldSet = 1 << iota
	fieldCell           // Cell and Epoch
	fieldGroup
	fieldDuration
	fieldValue
	fieldPosition
	fieldOwner // Ballot.Owner
	fieldAddress
	fieldRelay
	fieldGeneration
	fieldMemberHash

	stickyFields = 1<<iota - 1
)

// These fields are encoded in every entry whose kind has them.
const (
	fieldKey fieldSet = 1 << (24 + iota)
	fieldHandle
	fieldCounter
	fieldBallotCounter
	fieldData

	fieldRequest = fieldHandle | fieldCounter
	fieldBallot  = fieldOwner | fieldBallotCounter
)

// update copies value to previous if fields has field, and returns field if that changed it.
func update[T comparable](fields, field fieldSet, previous *T, value T) fieldSet {
	if fields&field == 0 || *previous == value {
		return 0
	}
	*previous = value
	return field
}

func (e *Entry) appendTo(buffer []byte, previous *Entry) []byte {
	fields := layouts[e.Kind].fields | fieldFlags
	changes := update(fields, fieldFlags, &previous.Flags, e.Flags) |
		update(fields, fieldCell, &previous.Cell, e.Cell) |
		update(fields, fieldCell, &previous.Epoch, e.Epoch) |
		update(fields, fieldMemberHash, &previous.MemberHash, e.MemberHash) |
		update(fields, fieldGroup, &previous.Group, e.Group) |
		update(fields, fieldDuration, &previous.Duration, e.Duration) |
		update(fields, fieldValue, &previous.Value, e.Value) |
		update(fields, fieldPosition, &previous.Position, e.Position) |
		update(fields, fieldOwner, &previous.Ballot.Owner, e.Ballot.Owner) |
		update(fields, fieldAddress, &previous.Address, e.Address) |
		update(fields, fieldRelay, &previous.Relay, e.Relay) |
		update(fields, fieldGeneration, &previous.Generation, e.Generation)
	if changes == 0 {
		buffer = append(buffer, byte(e.Kind))
	} else {
		buffer = append(buffer, byte(e.Kind)|changesFlag)
		buffer = e.appendChanges(buffer, changes)
	}
	if fields&fieldKey != 0 {
		buffer = append(buffer, e.Key[:]...)
	}
	if fields&fieldHandle != 0 {
		buffer = binary.AppendVarint(buffer, int64(e.Handle)-int64(previous.Handle))
		previous.Handle = e.Handle
	}
	if fields&fieldCounter != 0 {
		buffer = binary.AppendVarint(buffer, int64(e.Counter-previous.Counter))
		previous.Counter = e.Counter
	}
	if fields&fieldBallotCounter != 0 {
		buffer = binary.AppendVarint(buffer, int64(e.Ballot.Counter-previous.Ballot.Counter))
		previous.Ballot.Counter = e.Ballot.Counter
	}
	if fields&fieldData != 0 {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(e.Data))), e.Data...)
	}
	return buffer
}

func (e *Entry) appendChanges(buffer []byte, changes fieldSet) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(changes))
	if changes&fieldFlags != 0 {
		buffer = append(buffer, byte(e.Flags))
	}
	if changes&fieldCell != 0 {
		buffer = appendVarints(buffer, uint64(e.Cell), e.Epoch)
	}
	if changes&fieldGroup != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(e.Group))
	}
	if changes&fieldDuration != 0 {
		buffer = appendDuration(buffer, e.Duration)
	}
	if changes&fieldValue != 0 {
		buffer = binary.AppendUvarint(buffer, e.Value)
	}
	if changes&fieldPosition != 0 {
		buffer = append(buffer, e.Position)
	}
	if changes&fieldOwner != 0 {
		buffer = append(buffer, e.Ballot.Owner[:]...)
	}
	if changes&fieldAddress != 0 {
		buffer = appendAddress(buffer, e.Address)
	}
	if changes&fieldRelay != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(e.Relay.Acceptor))
		buffer = binary.LittleEndian.AppendUint64(buffer, e.Relay.Incarnation)
		buffer = appendVarints(buffer, uint64(e.Relay.Slot), e.Relay.Round)
	}
	if changes&fieldGeneration != 0 {
		buffer = appendGeneration(buffer, e.Generation)
	}
	if changes&fieldMemberHash != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(e.MemberHash))
	}
	return buffer
}

// decode replaces e, which is the previous entry of the datagram, by the next.
func (e *Entry) decode(d *decoder) {
	tag := d.readByte()
	e.Kind = Kind(tag &^ changesFlag)
	if layouts[e.Kind].name == "" {
		d.fail()
		return
	}
	if tag&changesFlag != 0 {
		e.decodeChanges(d)
	}
	fields := layouts[e.Kind].fields
	if fields&fieldKey != 0 {
		e.Key = placement.VolumeKey(d.readBytes(len(e.Key)))
	}
	if fields&fieldHandle != 0 {
		e.Handle = uint32(d.readDelta(uint64(e.Handle), math.MaxUint32))
	}
	if fields&fieldCounter != 0 {
		e.Counter = d.readDelta(e.Counter, paxoslease.MaxCounter)
	}
	if fields&fieldBallotCounter != 0 {
		e.Ballot.Counter = d.readDelta(e.Ballot.Counter, paxoslease.MaxCounter)
	}
	if fields&fieldData != 0 {
		e.Data = d.readBytes(int(d.readVarint(MaxDataSize)))
	}
}

func (e *Entry) decodeChanges(d *decoder) {
	changes := fieldSet(d.readVarint(stickyFields))
	if changes&fieldFlags != 0 {
		e.Flags = Flags(d.readByte())
	}
	if changes&fieldCell != 0 {
		e.Cell = placement.CellID(d.readVarint(math.MaxUint32))
		e.Epoch = d.readVarint(math.MaxUint64)
	}
	if changes&fieldGroup != 0 {
		e.Group = paxoslease.GroupID(d.readVarint(math.MaxUint64))
	}
	if changes&fieldDuration != 0 {
		e.Duration = d.readDuration()
	}
	if changes&fieldValue != 0 {
		e.Value = d.readVarint(math.MaxUint64)
	}
	if changes&fieldPosition != 0 {
		e.Position = d.readByte()
	}
	if changes&fieldOwner != 0 {
		e.Ballot.Owner = paxoslease.Owner(d.readBytes(len(e.Ballot.Owner)))
	}
	if changes&fieldAddress != 0 {
		e.Address = d.readAddress()
	}
	if changes&fieldRelay != 0 {
		e.Relay = RelayRef{NodeID(d.readFixed64()), d.readFixed64(), uint32(d.readVarint(MaxRelaySlots - 1)), d.readVarint(maxInstant)}
	}
	if changes&fieldGeneration != 0 {
		e.Generation = d.readGeneration()
	}
	if changes&fieldMemberHash != 0 {
		e.MemberHash = uint32(d.readVarint(math.MaxUint32))
	}
}
