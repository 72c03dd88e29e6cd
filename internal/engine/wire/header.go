package wire

import (
	"encoding/binary"
	"math"
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// FormatVersion is the first byte of every datagram.
const FormatVersion = 2

// MaxNameLength bounds a server name, in bytes.
const MaxNameLength = 63

// MaxServiceAddressLength bounds a service address, in bytes. The agent's largest Lookup response then fits in gRPC's default 4 MiB.
const MaxServiceAddressLength = 128

const maxInstant = 1 << 62

// ConvertToInstant returns the clock reading in an entry's value, limited like those of a header.
func ConvertToInstant(value uint64) clock.Instant { return clock.Instant(min(value, maxInstant)) }

// The header's flags are a varint, so that further ones fit. Unknown flags are ignored.
const (
	headerClassMask = 0b11

	headerReplyFlag = 1 << (iota + 1)
	headerAcceptorFlag
	headerLookupLayerFlag
	headerAckFlag
	headerBacklogFlag
	headerPartialFlag
	headerEndsSessionFlag
	headerAddressFlag
	headerRecoveringFlag
	headerServerFlag
	headerProbeFlag
	headerServiceAddressFlag
	headerSizeLimitedFlag
	headerPaddedFlag
	headerAbstainingFlag
	headerLacksTargetMajorityFlag
	headerLacksRenewalReplyFlag
	headerAwaitsFirstRenewalReplyFlag
	headerMapHashFlag
	headerLivenessLayerFlag

	// The three bits after the last of those flags hold the Coverage.
	headerCoverageUnit = headerLivenessLayerFlag << 1
	headerCoverageMask = 0b111 * headerCoverageUnit

	// headerMapFormatFlag shares its bit with a flag that only acceptors set.
	headerMapFormatFlag = headerRecoveringFlag
)

// NodeID names a datagram's receiver: an acceptor's member ID, or the first half of a
// proposer's incarnation.
type NodeID uint64

// GetNodeID returns the NodeID of the node that sends as owner.
func GetNodeID(owner paxoslease.Owner) NodeID { return NodeID(binary.LittleEndian.Uint64(owner[:])) }

// Layer selects the part of a node that handles a datagram. Each has its own packet numbers.
type Layer uint8

// The layers.
const (
	LayerLease Layer = iota
	LayerLookup
	// LayerLiveness also has the flag of LayerLookup, so that a release without it opens no session for a beacon.
	LayerLiveness
)

// Ack acknowledges pushes (N2).
type Ack struct {
	// Packet is the highest packet number received, or 0 for no acknowledgement.
	Packet uint64
	// Earlier has bit i set if the packet Packet-1-i was received.
	Earlier uint64
	// SentAt echoes the send time of Packet.
	SentAt clock.Instant
}

// Covers reports whether a acknowledges packet.
func (a Ack) Covers(packet uint64) bool {
	return packet == a.Packet || (packet < a.Packet && a.Earlier>>(a.Packet-1-packet)&1 != 0)
}

// Header is the part of a datagram that all its entries share.
type Header struct {
	Class        transport.Class
	Layer        Layer
	IsReply      bool
	FromAcceptor bool
	// HasBacklog tells that the sender has more requests queued than its window admits.
	HasBacklog bool
	// IsProbe tells that the sender has not been hearing the receiver (N5).
	IsProbe bool
	// IsSizeLimited limits the datagram and those of its reply to SmallDatagramSize (N8).
	IsSizeLimited bool
	// IsPadded tells that the datagram has transport.MaxDatagramSize and no entries. So has its reply (N8).
	IsPadded bool
	// EndsSession asks the acceptor to replace Session by a new one.
	EndsSession bool
	// IsRecovering tells that the acceptor has restarted, and the holders may not have renewed their records there yet.
	IsRecovering bool
	// IsAbstaining tells that the acceptor casts no vote in at least one of its cells in MapVersion (R3, M2).
	IsAbstaining bool
	// LacksTargetMajority tells that the sending server uses a cell that is changing in MapVersion, and gets
	// no replies without IsAbstaining from a majority of its new members (C2).
	LacksTargetMajority bool
	// LacksRenewalReply tells that the receiver's renewal port has not answered the sending server's requests
	// for a renewal interval plus timing.MaxRoundTrip.
	LacksRenewalReply bool
	// AwaitsFirstRenewalReply tells that the sending server has received Session, but not from the renewal port.
	AwaitsFirstRenewalReply bool
	// ReadsMapFormat4 is Identity.ReadsMapFormat4.
	ReadsMapFormat4 bool
	// Coverage tells which lapses of the sender the request covers (F4). A reply echoes it.
	Coverage Coverage
	// IsPartial is set in all datagrams of a batch but the last. Part is the index among them.
	IsPartial bool
	Part      uint8
	KeyID     uint32
	// ReaderID is non-zero if one end has a read-only credential, whose key then signs the datagram.
	// With a ticket it is the reader ID or server ID of the ticket's user.
	ReaderID uint64
	// ServerID names the server credential from which the key derives. In a header that is passed to or opened
	// by an Endpoint, 0 stands for that Endpoint's own, so any other value is the peer's.
	ServerID uint64
	Sender   paxoslease.Owner
	Receiver NodeID
	// SentAt identifies a transmission by its send time on the requester's clock. A reply
	// echoes it, so that each answer counts from the transmission that caused it (R2).
	SentAt clock.Instant
	// Packet numbers the requests of a channel to one peer, from 1. A reply echoes it.
	Packet     uint64
	Ack        Ack
	MapVersion uint64
	// MapHash identifies the sender's map, because a recovery can reuse MapVersion (C1). An acceptor sets it only in a
	// reply to a server whose map it does not find in its own chain.
	MapHash placement.ShortHash
	// Session is the acceptor's ID for its session with the server, or 0.
	Session uint64
	// Stamp is the acceptor's clock: a reading in its datagrams, and in a request a lower bound for the send
	// time (R8). In a report it is a bound on the follower's clock for the start of the rounds (R11).
	Stamp paxoslease.Stamp
	// HighestCounter is the highest counter that the sending acceptor has seen.
	HighestCounter uint64
	// Name is the sending server's name. In a decoded header it aliases the payload.
	Name []byte
	// AdvertisedAddress is Identity.AdvertisedAddress.
	AdvertisedAddress netip.AddrPort
	// ServiceAddress is Identity.ServiceAddress. In a decoded header it aliases the payload.
	ServiceAddress []byte
}

// Identity is the part of a Header that describes its sender.
type Identity struct {
	Sender     paxoslease.Owner
	IsAcceptor bool
	Name       string
	// AdvertisedAddress, if valid, is where others reach the sender. An unspecified IP address stands for
	// that of the datagram's source.
	AdvertisedAddress netip.AddrPort
	// ServiceAddress is where the application serves its own clients. Only replies to lookups carry it.
	ServiceAddress string
	// ReadsMapFormat4 tells that the sending server does not delay the migration from a map store.
	ReadsMapFormat4 bool
}

// NewAcceptorIdentity returns the identity of the acceptor with the given member ID.
func NewAcceptorIdentity(id placement.MemberID) Identity {
	identity := Identity{IsAcceptor: true}
	binary.LittleEndian.PutUint64(identity.Sender[:], uint64(id))
	return identity
}

func encodeFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

func (h *Header) carriesServiceAddress(identity *Identity) bool {
	return identity.ServiceAddress != "" && h.IsReply && h.Class == transport.ClassLookup
}

func (h *Header) appendTo(buffer []byte, identity *Identity) []byte {
	flags := uint64(h.Class) |
		encodeFlag(h.IsReply, headerReplyFlag) |
		encodeFlag(identity.IsAcceptor, headerAcceptorFlag) |
		uint64(h.Coverage)*headerCoverageUnit |
		encodeFlag(h.Layer != LayerLease, headerLookupLayerFlag) |
		encodeFlag(h.Layer == LayerLiveness, headerLivenessLayerFlag) |
		encodeFlag(h.Ack.Packet != 0, headerAckFlag) |
		encodeFlag(h.HasBacklog, headerBacklogFlag) |
		encodeFlag(h.IsPartial, headerPartialFlag) |
		encodeFlag(h.IsRecovering, headerRecoveringFlag) |
		encodeFlag(identity.ReadsMapFormat4 && h.Layer == LayerLease && !h.IsReply, headerMapFormatFlag) |
		encodeFlag(h.IsAbstaining, headerAbstainingFlag) |
		encodeFlag(h.LacksTargetMajority, headerLacksTargetMajorityFlag) |
		encodeFlag(h.LacksRenewalReply, headerLacksRenewalReplyFlag) |
		encodeFlag(h.AwaitsFirstRenewalReply, headerAwaitsFirstRenewalReplyFlag) |
		encodeFlag(h.carriesServiceAddress(identity), headerServiceAddressFlag) |
		encodeFlag(h.IsProbe, headerProbeFlag) |
		encodeFlag(h.IsSizeLimited && !h.IsReply, headerSizeLimitedFlag) |
		encodeFlag(h.IsPadded, headerPaddedFlag) |
		encodeFlag(h.MapHash != 0, headerMapHashFlag) |
		encodeFlag(h.ServerID != 0, headerServerFlag) |
		encodeFlag(h.EndsSession, headerEndsSessionFlag) |
		encodeFlag(identity.AdvertisedAddress.IsValid(), headerAddressFlag)
	buffer = append(buffer, FormatVersion)
	buffer = appendVarints(buffer, flags, uint64(h.KeyID), h.ReaderID)
	buffer = append(buffer, identity.Sender[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.Receiver))
	buffer = append(buffer, h.Part)
	buffer = appendVarints(buffer, uint64(h.SentAt), h.Packet, h.MapVersion, h.Session)
	buffer = appendVarints(buffer, h.Stamp.Incarnation, uint64(h.Stamp.Clock), h.HighestCounter)
	if flags&headerAckFlag != 0 {
		// The complement is small, because most packets arrive.
		buffer = appendVarints(buffer, h.Ack.Packet, ^h.Ack.Earlier, uint64(h.Ack.SentAt))
	}
	if flags&headerAddressFlag != 0 {
		buffer = appendAddress(buffer, identity.AdvertisedAddress)
	}
	if flags&headerServerFlag != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, h.ServerID)
	}
	if flags&headerMapHashFlag != 0 {
		buffer = appendVarints(buffer, uint64(h.MapHash))
	}
	if flags&headerServiceAddressFlag != 0 {
		buffer = append(append(buffer, byte(len(identity.ServiceAddress))), identity.ServiceAddress...)
	}
	return append(append(buffer, byte(len(identity.Name))), identity.Name...)
}

func (h *Header) decode(d *decoder) {
	version := d.readByte()
	flags := d.readVarint(math.MaxUint64)
	*h = Header{
		Class:         transport.Class(flags & headerClassMask),
		IsReply:       flags&headerReplyFlag != 0,
		FromAcceptor:  flags&headerAcceptorFlag != 0,
		HasBacklog:    flags&headerBacklogFlag != 0,
		IsPartial:     flags&headerPartialFlag != 0,
		IsRecovering:  flags&headerRecoveringFlag != 0,
		IsAbstaining:  flags&headerAbstainingFlag != 0,
		IsProbe:       flags&headerProbeFlag != 0,
		IsSizeLimited: flags&headerSizeLimitedFlag != 0,
		IsPadded:      flags&headerPaddedFlag != 0,
		EndsSession:   flags&headerEndsSessionFlag != 0,

		LacksTargetMajority: flags&headerLacksTargetMajorityFlag != 0,
		LacksRenewalReply:   flags&headerLacksRenewalReplyFlag != 0,

		AwaitsFirstRenewalReply: flags&headerAwaitsFirstRenewalReplyFlag != 0,
	}
	if !h.FromAcceptor {
		h.ReadsMapFormat4, h.IsRecovering = flags&headerMapFormatFlag != 0, false
	}
	if flags&headerLivenessLayerFlag != 0 {
		h.Layer = LayerLiveness
	} else if flags&headerLookupLayerFlag != 0 {
		h.Layer = LayerLookup
	}
	if coverage := Coverage(flags & headerCoverageMask / headerCoverageUnit); coverage < coverageCount {
		h.Coverage = coverage
	}
	h.KeyID = uint32(d.readVarint(math.MaxUint32))
	h.ReaderID = d.readVarint(math.MaxUint64)
	h.Sender = paxoslease.Owner(d.readBytes(len(h.Sender)))
	h.Receiver = NodeID(d.readFixed64())
	h.Part = d.readByte()
	h.SentAt = clock.Instant(d.readVarint(maxInstant))
	h.Packet = d.readVarint(math.MaxUint64)
	h.MapVersion = d.readVarint(math.MaxUint64)
	h.Session = d.readVarint(math.MaxUint64)
	h.Stamp.Incarnation = d.readVarint(math.MaxUint64)
	h.Stamp.Clock = clock.Instant(d.readVarint(maxInstant))
	h.HighestCounter = d.readVarint(paxoslease.MaxCounter)
	if flags&headerAckFlag != 0 {
		h.Ack.Packet = d.readVarint(math.MaxUint64)
		h.Ack.Earlier = ^d.readVarint(math.MaxUint64)
		h.Ack.SentAt = clock.Instant(d.readVarint(maxInstant))
	}
	if flags&headerAddressFlag != 0 {
		h.AdvertisedAddress = d.readAddress()
	}
	if flags&headerServerFlag != 0 {
		h.ServerID = d.readFixed64()
	}
	if flags&headerMapHashFlag != 0 {
		h.MapHash = placement.ShortHash(d.readVarint(math.MaxUint32))
	}
	if flags&headerServiceAddressFlag != 0 {
		h.ServiceAddress = d.readBytes(int(d.readByte()))
	}
	h.Name = d.readBytes(int(d.readByte()))
	if h.IsPadded {
		d.rest = nil
	}
	if version != FormatVersion || len(h.Name) > MaxNameLength {
		d.fail()
	}
}
