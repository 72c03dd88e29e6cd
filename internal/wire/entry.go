package wire

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
)

// MaxContacts bounds Entry.Contacts.
const MaxContacts = 16

const (
	kindBits = 6
	kindMask = 1<<kindBits - 1
	// repeatTag starts an entry that differs from the previous one only in Key, in Handle, and by a Counter
	// that is 1 higher.
	repeatTag = kindMask
	// paddingTag ends the entries of a datagram.
	paddingTag = kindMask - 1
)

// Contact is what is needed to send to a proposer.
type Contact struct {
	Node    NodeID
	Address netip.AddrPort
}

// Entry is one operation or answer. Only the fields that its Kind uses are encoded, and the
// others are unspecified after decoding.
type Entry struct {
	Kind     Kind
	Flags    Flags
	Position uint8
	// AllowsRepeat tells that the other node knows repeatTag. Decoding sets it for an entry with that tag,
	// and a KindAccept is encoded with the tag only if it is set.
	AllowsRepeat bool
	Key          placement.VolumeKey
	// Handle is the requester's index for the operation. Replies carry it in place of Key.
	Handle uint32
	Cell   placement.CellID
	// Counter is the sender's ballot counter, or a lookup's nonce. It tells a reused Handle apart.
	Counter uint64
	Epoch   uint64
	// Duration is rounded down to a microsecond.
	Duration time.Duration
	Value    uint64
	Ballot   paxoslease.Ballot
	Address  netip.AddrPort
	Contacts []Contact
	Digest   paxoslease.Digest
	Relay    RelayRef
	// Data aliases the payload after decoding.
	Data []byte
}

// deltaState holds the previous entry's values, against which the next one's are encoded.
type deltaState struct {
	handle  uint64
	counter uint64
	repeatedFields
}

// repeatedFields are those that an entry with repeatTag takes from the previous entry.
type repeatedFields struct {
	kind     Kind
	flags    Flags
	cell     placement.CellID
	epoch    uint64
	duration time.Duration
	value    uint64
}

func (e *Entry) getRepeatedFields() repeatedFields {
	return repeatedFields{e.Kind, e.Flags, e.Cell, e.Epoch, e.Duration, e.Value}
}

func (e *Entry) canRepeat(previous *deltaState) bool {
	return (e.Kind == KindProposeInGroup || (e.Kind == KindAccept && e.AllowsRepeat)) &&
		e.Counter == previous.counter+1 && e.getRepeatedFields() == previous.repeatedFields
}

func (e *Entry) appendRepeat(buffer []byte, previous *deltaState) []byte {
	buffer = append(buffer, repeatTag)
	if e.Kind == KindProposeInGroup {
		buffer = append(buffer, e.Key[:]...)
	}
	buffer = binary.AppendVarint(buffer, int64(uint64(e.Handle)-previous.handle))
	previous.handle, previous.counter = uint64(e.Handle), e.Counter
	return buffer
}

func (e *Entry) decodeRepeat(d *decoder, previous *deltaState) {
	if (previous.kind != KindProposeInGroup && previous.kind != KindAccept) || previous.counter == paxoslease.MaxCounter {
		d.fail()
		return
	}
	if previous.kind == KindProposeInGroup {
		e.Key = placement.VolumeKey(d.readBytes(len(e.Key)))
	}
	previous.handle = d.readDelta(previous.handle, math.MaxUint32)
	previous.counter++
	e.Kind, e.Flags, e.Handle, e.Counter = previous.kind, previous.flags, uint32(previous.handle), previous.counter
	e.Cell, e.Epoch, e.Duration, e.Value = previous.cell, previous.epoch, previous.duration, previous.value
}

func (e *Entry) appendTo(buffer []byte, previous *deltaState) []byte {
	if e.canRepeat(previous) {
		return e.appendRepeat(buffer, previous)
	}
	previous.repeatedFields = e.getRepeatedFields()
	fields := fieldsByKind[e.Kind]
	buffer = append(buffer, byte(e.Kind)|byte(e.Flags)<<kindBits)
	if fields&fieldKey != 0 {
		buffer = append(buffer, e.Key[:]...)
	}
	if fields&fieldHandle != 0 {
		buffer = binary.AppendVarint(buffer, int64(uint64(e.Handle)-previous.handle))
		buffer = binary.AppendVarint(buffer, int64(e.Counter-previous.counter))
		previous.handle, previous.counter = uint64(e.Handle), e.Counter
	}
	if fields&fieldCell != 0 {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(e.Cell)), e.Epoch)
	}
	if fields&fieldDuration != 0 {
		buffer = appendDuration(buffer, e.Duration)
	}
	if fields&fieldValue != 0 {
		buffer = binary.AppendUvarint(buffer, e.Value)
	}
	if fields&fieldPosition != 0 {
		buffer = append(buffer, e.Position)
	}
	if fields >= fieldBallot {
		buffer = e.appendRareFields(buffer, fields)
	}
	return buffer
}

// appendRareFields encodes the fields that bulk acquisitions and renewals do not use.
func (e *Entry) appendRareFields(buffer []byte, fields fieldSet) []byte {
	if fields&fieldBallot != 0 {
		buffer = append(binary.AppendUvarint(buffer, e.Ballot.Counter), e.Ballot.Owner[:]...)
	}
	if fields&fieldAddress != 0 {
		buffer = appendAddress(buffer, e.Address)
	}
	if fields&fieldContacts != 0 {
		buffer = append(buffer, byte(len(e.Contacts)))
		for _, contact := range e.Contacts {
			buffer = appendAddress(binary.LittleEndian.AppendUint64(buffer, uint64(contact.Node)), contact.Address)
		}
	}
	if fields&fieldDigest != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(e.Digest))
	}
	if fields&fieldRelay != 0 {
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(e.Relay.Acceptor)), e.Relay.Incarnation)
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(e.Relay.Slot)), e.Relay.Round)
	}
	if fields&fieldRound != 0 {
		buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, e.Relay.Incarnation), e.Relay.Round)
	}
	if fields&fieldData != 0 {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(e.Data))), e.Data...)
	}
	return buffer
}

func (e *Entry) decode(d *decoder, previous *deltaState) {
	tag := d.readByte()
	if e.AllowsRepeat = tag == repeatTag; e.AllowsRepeat {
		e.decodeRepeat(d, previous)
		return
	}
	e.Kind, e.Flags = Kind(tag&kindMask), Flags(tag>>kindBits)
	if e.Kind == 0 || e.Kind >= kindCount {
		d.fail()
		return
	}
	fields := fieldsByKind[e.Kind]
	if fields&fieldKey != 0 {
		e.Key = placement.VolumeKey(d.readBytes(len(e.Key)))
	}
	if fields&fieldHandle != 0 {
		previous.handle = d.readDelta(previous.handle, math.MaxUint32)
		previous.counter = d.readDelta(previous.counter, paxoslease.MaxCounter)
		e.Handle, e.Counter = uint32(previous.handle), previous.counter
	}
	if fields&fieldCell != 0 {
		e.Cell = placement.CellID(d.readVarint(math.MaxUint32))
		e.Epoch = d.readVarint(math.MaxUint64)
	}
	if fields&fieldDuration != 0 {
		e.Duration = d.readDuration()
	}
	if fields&fieldValue != 0 {
		e.Value = d.readVarint(math.MaxUint64)
	}
	if fields&fieldPosition != 0 {
		e.Position = d.readByte()
	}
	if fields >= fieldBallot {
		e.decodeRareFields(d, fields)
	}
	previous.repeatedFields = e.getRepeatedFields()
}

func (e *Entry) decodeRareFields(d *decoder, fields fieldSet) {
	if fields&fieldBallot != 0 {
		e.Ballot.Counter = d.readVarint(paxoslease.MaxCounter)
		e.Ballot.Owner = paxoslease.Owner(d.readBytes(16))
	}
	if fields&fieldAddress != 0 {
		e.Address = d.readAddress()
	}
	if fields&fieldContacts != 0 {
		e.Contacts = e.Contacts[:0]
		for range d.readVarint(MaxContacts) {
			e.Contacts = append(e.Contacts, Contact{NodeID(d.readFixed64()), d.readAddress()})
		}
	}
	if fields&fieldDigest != 0 {
		e.Digest = paxoslease.Digest(d.readFixed64())
	}
	if fields&fieldRelay != 0 {
		e.Relay = RelayRef{NodeID(d.readFixed64()), d.readFixed64(), uint32(d.readVarint(MaxRelaySlots - 1)), d.readVarint(maxInstant)}
	}
	if fields&fieldRound != 0 {
		e.Relay = RelayRef{Incarnation: d.readFixed64(), Round: d.readVarint(maxInstant)}
	}
	if fields&fieldData != 0 {
		e.Data = d.readBytes(int(d.readVarint(MaxDataSize)))
	}
}
