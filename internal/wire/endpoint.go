package wire

import (
	"crypto/hmac"
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/keyring"
	"github.com/jinhae-cloud/volease/internal/transport"
)

const (
	// overloadQueueDelay is the admission queue delay above which replies carry RetryAfter.
	overloadQueueDelay = 50 * time.Millisecond
	// MaxRetryAfter bounds the pause that a reply can ask for.
	MaxRetryAfter = 100 * time.Millisecond
	// maxIdleBatches bounds the buffers that a Workspace keeps for reuse.
	maxIdleBatches = 64
)

// Counters counts an Endpoint's traffic.
type Counters struct {
	DatagramsReceived      uint64
	DatagramsSent          uint64
	DroppedMalformed       uint64
	DroppedUnauthenticated uint64 // an unknown key or a wrong tag
	DroppedMisaddressed    uint64 // for another node, an earlier incarnation or another class
	DroppedForbidden       uint64 // an operation that the sender's role does not permit
}

// Workspace holds an Endpoint's keyed hash states and idle buffers. Endpoints that never run
// concurrently may share one, which keeps it in the CPU cache. The zero value is ready for use.
type Workspace struct {
	authenticator authenticator
	idleBatches   []*Batch
}

// Endpoint opens received datagrams and builds outgoing ones for one node.
type Endpoint struct {
	Counters  Counters
	identity  Identity
	keys      *keyring.Keyring
	sender    transport.Sender
	workspace *Workspace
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
	e.keys, e.workspace.authenticator = keys, authenticator{}
}

func (e *Endpoint) computeTag(header *Header, content []byte) []byte {
	return e.workspace.authenticator.computeTag(keyName{e.keys, header.KeyID, header.ReaderID}, content)
}

// IsReadOnly reports whether this node has a read-only credential.
func (e *Endpoint) IsReadOnly() bool { return e.keys.ReaderID != 0 }

// IsFromReader reports whether the sender of an opened datagram has a read-only credential.
func (e *Endpoint) IsFromReader(header *Header) bool { return header.ReaderID != 0 && !e.IsReadOnly() }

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
	if !hmac.Equal(tag, e.computeTag(&message.Header, content)) {
		e.Counters.DroppedUnauthenticated++
		return false
	}
	if e.IsFromReader(&message.Header) && (message.Class != transport.ClassLookup || message.IsReply || message.FromAcceptor) {
		e.Counters.DroppedForbidden++
		return false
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
	return e.beginBatch(address, &header)
}

// BeginReply returns an empty batch for the answers to request, which arrived in datagram.
func (e *Endpoint) BeginReply(datagram transport.Datagram, request *Header) *Batch {
	header := Header{
		Class: request.Class, IsReply: true, KeyID: request.KeyID, ReaderID: request.ReaderID,
		Receiver: GetNodeID(request.Sender), SentAt: request.SentAt,
	}
	if request.Class != transport.ClassRenewal && datagram.QueueDelay > overloadQueueDelay {
		header.RetryAfter = min(datagram.QueueDelay, MaxRetryAfter)
	}
	return e.beginBatch(datagram.From, &header)
}

func (e *Endpoint) beginBatch(address netip.AddrPort, header *Header) *Batch {
	var batch *Batch
	if last := len(e.workspace.idleBatches) - 1; last >= 0 {
		batch, e.workspace.idleBatches = e.workspace.idleBatches[last], e.workspace.idleBatches[:last]
	} else {
		batch = &Batch{buffer: make([]byte, 0, headerRoom+transport.MaxDatagramSize)}
	}
	batch.Header, batch.endpoint, batch.address, batch.DatagramCount = *header, e, address, 0
	return batch
}
