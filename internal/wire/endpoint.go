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
	// maxIdleBatches bounds the buffers that an Endpoint keeps for reuse.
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

// Endpoint opens received datagrams and builds outgoing ones for one node.
type Endpoint struct {
	Counters      Counters
	identity      Identity
	sender        transport.Sender
	authenticator *authenticator
	idleBatches   []*Batch
}

// NewEndpoint returns an Endpoint that sends through sender.
func NewEndpoint(identity Identity, keys *keyring.Keyring, sender transport.Sender) *Endpoint {
	return &Endpoint{identity: identity, sender: sender, authenticator: newAuthenticator(keys)}
}

// SetKeyring replaces the keys.
func (e *Endpoint) SetKeyring(keys *keyring.Keyring) { e.authenticator = newAuthenticator(keys) }

// IsReadOnly reports whether this node has a read-only credential.
func (e *Endpoint) IsReadOnly() bool { return e.authenticator.keys.ReaderID != 0 }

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
	if !hmac.Equal(tag, e.authenticator.computeTag(keyName{message.KeyID, message.ReaderID}, content)) {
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
	keys := e.authenticator.keys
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
	if last := len(e.idleBatches) - 1; last >= 0 {
		batch, e.idleBatches = e.idleBatches[last], e.idleBatches[:last]
	} else {
		batch = &Batch{endpoint: e}
	}
	batch.Header, batch.address, batch.DatagramCount = *header, address, 0
	return batch
}
