package wire

import (
	"cmp"
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// maxIdleBatches bounds the buffers that a Workspace keeps for reuse.
const maxIdleBatches = 64

// Counters counts an Endpoint's traffic.
type Counters struct {
	DatagramsReceived      uint64
	DatagramsSent          uint64
	DroppedMalformed       uint64
	DroppedUnauthenticated uint64 // an unknown key or a wrong tag
	DroppedMisaddressed    uint64 // for another node, an earlier incarnation or another class
	DroppedForbidden       uint64 // an operation that the sender's role does not permit, or a denied server
	DroppedStale           uint64 // a lookup request that has waited in the socket for too long
}

// OldKeyUse describes the accepted datagrams that had another key than the primary key.
type OldKeyUse struct {
	Count      uint64         `json:"count"`
	LastSender netip.AddrPort `json:"last_sender"`
}

// Workspace holds an Endpoint's keyed hash states and idle buffers. Endpoints that never run
// concurrently may share one, which keeps it in the CPU cache. The zero value is ready for use.
type Workspace struct {
	authenticator authenticator
	idleBatches   []*Batch
	// content and entryData are buffers for the input and the result of a ticket or a release proof.
	content   [64]byte
	entryData [ticketSize]byte
}

// Endpoint opens received datagrams and builds outgoing ones for one node.
type Endpoint struct {
	Counters  Counters
	OldKeyUse OldKeyUse
	// OnSizeLimit, if set, is called once a path is known to drop large datagrams (N8). It must not block.
	OnSizeLimit func(peer netip.AddrPort)

	identity  Identity
	keys      *keyring.Keyring
	sender    transport.Sender
	workspace *Workspace
	tickets   map[keyName]pairSecret
	denied    denyList
}

// WorkspaceProvider is a transport.Sender that supplies the Workspace of its Endpoints.
type WorkspaceProvider interface {
	GetWorkspace() *Workspace
}

// NewEndpoint returns an Endpoint that sends through sender. It has a Workspace of its own, unless
// sender is a WorkspaceProvider.
func NewEndpoint(identity Identity, keys *keyring.Keyring, sender transport.Sender) *Endpoint {
	endpoint := &Endpoint{identity: identity, keys: keys, sender: sender}
	if provider, isProvider := sender.(WorkspaceProvider); isProvider {
		endpoint.workspace = provider.GetWorkspace()
	} else {
		endpoint.workspace = &Workspace{}
	}
	return endpoint
}

// SetKeyring replaces the keys.
func (e *Endpoint) SetKeyring(keys *keyring.Keyring) {
	e.keys = keys
	e.workspace.authenticator = authenticator{}
	e.dropTicketsOfRemovedKeys()
}

// IsReadOnly reports whether this node has a read-only credential.
func (e *Endpoint) IsReadOnly() bool { return e.keys.ReaderID != 0 }

// IsFromReader reports whether the sender of an opened datagram has used a read-only credential or a ticket.
func (e *Endpoint) IsFromReader(header *Header) bool {
	return header.ReaderID != 0 && header.ReaderID != e.keys.GetCredentialID()
}

// Open authenticates datagram and decodes its header into message. It counts the datagram as
// dropped if it returns false.
func (e *Endpoint) Open(datagram transport.Datagram, message *Message) bool {
	e.Counters.DatagramsReceived++
	payload := datagram.Payload
	if len(payload) > transport.MaxDatagramSize || !message.Parse(payload) {
		e.Counters.DroppedMalformed++
		return false
	}
	if message.Receiver != GetNodeID(e.identity.Sender) || message.Class != datagram.Class {
		e.Counters.DroppedMisaddressed++
		return false
	}
	content, tag := payload[:len(payload)-tagSize], payload[len(payload)-tagSize:]
	if !e.verifyTag(message.getKeyName(), content, tag) {
		e.Counters.DroppedUnauthenticated++
		return false
	}
	if message.ServerID == e.keys.ServerID {
		message.ServerID = 0
	}
	if !e.isPermitted(&message.Header) || e.isDenied(&message.Header) {
		e.Counters.DroppedForbidden++
		return false
	}
	if message.KeyID != e.keys.PrimaryID {
		e.OldKeyUse = OldKeyUse{Count: e.OldKeyUse.Count + 1, LastSender: datagram.From}
	}
	return true
}

// BeginRequest returns an empty batch for the node at address, signed with the primary key.
// The sender's fields of header are ignored.
func (e *Endpoint) BeginRequest(address netip.AddrPort, header Header) *Batch {
	keys := e.keys
	header.KeyID = keys.PrimaryID
	if keys.ReaderID != 0 {
		header.ReaderID = keys.ReaderID
	}
	if header.ServerID != 0 && !keys.IsMember() {
		header.ReaderID = keys.GetCredentialID()
		header.KeyID = e.selectTicketKey(header.getKeyName())
	}
	return e.beginBatch(address, &header)
}

// BeginReply returns an empty batch for the answers to request, which arrived in datagram.
func (e *Endpoint) BeginReply(datagram transport.Datagram, request *Header) *Batch {
	header := Header{
		Class: request.Class, Layer: request.Layer, IsReply: true, KeyID: request.KeyID, ReaderID: request.ReaderID,
		ServerID: request.ServerID, Receiver: GetNodeID(request.Sender), SentAt: request.SentAt, Packet: request.Packet,
		Coverage: request.Coverage,
		// The sender of a probe may have missed the earlier replies because of their size.
		IsSizeLimited: request.IsSizeLimited || request.IsProbe,
		IsPadded:      request.IsPadded && len(datagram.Payload) == transport.MaxDatagramSize,
	}
	return e.beginBatch(datagram.From, &header)
}

func (e *Endpoint) beginBatch(address netip.AddrPort, header *Header) *Batch {
	var batch *Batch
	if last := len(e.workspace.idleBatches) - 1; last >= 0 {
		batch, e.workspace.idleBatches = e.workspace.idleBatches[last], e.workspace.idleBatches[:last]
	} else {
		batch = &Batch{buffer: make([]byte, 0, headerRoom+2*transport.MaxDatagramSize)}
	}
	batch.Header = *header
	batch.Header.ServerID = cmp.Or(header.ServerID, e.keys.ServerID)
	batch.endpoint = e
	batch.address = address
	batch.isBounded = false
	batch.reset()
	return batch
}
