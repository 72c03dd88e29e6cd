package wire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/transport"
)

// FormatVersion is the first byte of every datagram.
const FormatVersion = 1

// MaxNameLength bounds a server name, in bytes.
const MaxNameLength = 63

const (
	headerClassMask    = 0b0011
	headerReplyFlag    = 0b0100
	headerAcceptorFlag = 0b1000
	headerStandbysFlag = 0b1_0000
	maxInstant         = 1 << 62
)

// NodeID names a datagram's receiver: an acceptor's member ID, or the first half of a
// proposer's incarnation.
type NodeID uint64

// GetNodeID returns the NodeID of the node that sends as owner.
func GetNodeID(owner paxoslease.Owner) NodeID { return NodeID(binary.LittleEndian.Uint64(owner[:])) }

// Header is the part of a datagram that all its entries share.
type Header struct {
	Class        transport.Class
	IsReply      bool
	FromAcceptor bool
	// AcceptsStandbys tells that the sender decodes KindStandbys.
	AcceptsStandbys bool
	KeyID           uint32
	// ReaderID is non-zero if one end has a read-only credential, whose key then signs the datagram.
	ReaderID uint64
	Sender   paxoslease.Owner
	Receiver NodeID
	// SentAt identifies a transmission by its send time on the requester's clock. A reply
	// echoes it, so that each answer counts from the transmission that caused it (R2).
	SentAt     clock.Instant
	MapVersion uint64
	// Stamp is the replier's clock: a reading in a reply, and a lower bound in a request. That is a bound for
	// the send time (R8), or in a report for the start of its rounds (R11).
	Stamp paxoslease.Stamp
	// HighestCounter is the highest counter that the replying acceptor has seen.
	HighestCounter uint64
	// RetryAfter asks the requester to pause this class of traffic to the replier.
	RetryAfter time.Duration
	// Name is the sending server's name. In a decoded header it aliases the payload.
	Name []byte
}

// Identity is the part of a Header that describes its sender.
type Identity struct {
	Sender     paxoslease.Owner
	IsAcceptor bool
	Name       string
}

// NewAcceptorIdentity returns the identity of the acceptor with the given member ID.
func NewAcceptorIdentity(id placement.MemberID) Identity {
	identity := Identity{IsAcceptor: true}
	binary.LittleEndian.PutUint64(identity.Sender[:], uint64(id))
	return identity
}

func (h *Header) appendTo(buffer []byte, identity *Identity) []byte {
	flags := byte(h.Class)
	if h.IsReply {
		flags |= headerReplyFlag
	}
	if identity.IsAcceptor {
		flags |= headerAcceptorFlag
	}
	if h.AcceptsStandbys {
		flags |= headerStandbysFlag
	}
	buffer = append(buffer, FormatVersion, flags)
	buffer = binary.AppendUvarint(buffer, uint64(h.KeyID))
	buffer = binary.AppendUvarint(buffer, h.ReaderID)
	buffer = append(buffer, identity.Sender[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.Receiver))
	buffer = binary.AppendUvarint(buffer, uint64(h.SentAt))
	buffer = binary.AppendUvarint(buffer, h.MapVersion)
	buffer = binary.AppendUvarint(buffer, h.Stamp.Incarnation)
	buffer = binary.AppendUvarint(buffer, uint64(h.Stamp.Clock))
	buffer = binary.AppendUvarint(buffer, h.HighestCounter)
	buffer = appendDuration(buffer, h.RetryAfter)
	return append(append(buffer, byte(len(identity.Name))), identity.Name...)
}

func (h *Header) decode(d *decoder) {
	version, flags := d.readByte(), d.readByte()
	h.Class = transport.Class(flags & headerClassMask)
	h.IsReply = flags&headerReplyFlag != 0
	h.FromAcceptor = flags&headerAcceptorFlag != 0
	h.AcceptsStandbys = flags&headerStandbysFlag != 0
	h.KeyID = uint32(d.readVarint(math.MaxUint32))
	h.ReaderID = d.readVarint(math.MaxUint64)
	h.Sender = paxoslease.Owner(d.readBytes(16))
	h.Receiver = NodeID(d.readFixed64())
	h.SentAt = clock.Instant(d.readVarint(maxInstant))
	h.MapVersion = d.readVarint(math.MaxUint64)
	h.Stamp.Incarnation = d.readVarint(math.MaxUint64)
	h.Stamp.Clock = clock.Instant(d.readVarint(maxInstant))
	h.HighestCounter = d.readVarint(paxoslease.MaxCounter)
	h.RetryAfter = d.readDuration()
	h.Name = d.readBytes(int(d.readByte()))
	if version != FormatVersion || len(h.Name) > MaxNameLength {
		d.fail()
	}
}
