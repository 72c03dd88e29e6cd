package wire

import (
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// SmallDatagramSize is the UDP payload of an IPv4 packet of 576 bytes, which every path carries.
const SmallDatagramSize = 548

const (
	// maxHeaderSize is the encoded size of a header whose every field is at its limit, apart from the name,
	// the acknowledgement, the two addresses and the server ID. The flags of N8 add one byte to a request.
	// A server's MapHash and its further flags use the bytes of HighestCounter, which only an acceptor sets.
	// An acceptor's MapHash uses those of ReaderID, which is 0 in LayerLease.
	maxHeaderSize  = 1 + 2 + 5 + 10 + 16 + 8 + 1 + 9 + 10 + 10 + 10 + 10 + 9 + 9 + 1
	maxAckSize     = 10 + 10 + 9
	maxAddressSize = 1 + 16 + 2
	serverIDSize   = 8
	// livenessFlagsSize is what the flags of fast failover add to an acceptor's header.
	livenessFlagsSize = 2
	// headerRoom is reserved in front of a batch's entries, so that the header can be written last.
	headerRoom = maxHeaderSize + maxAckSize + maxAddressSize + serverIDSize + MaxNameLength + 1 + MaxServiceAddressLength
)

// Batch collects entries for one receiver and class, and sends a datagram whenever one is full.
type Batch struct {
	// Header may be changed until Finish, apart from Ack. Each datagram carries its value at that time.
	Header   Header
	endpoint *Endpoint
	address  netip.AddrPort
	buffer   []byte
	// overhead bounds the size of the header and the tag.
	overhead int
	// previous holds the values against which the next entry is encoded.
	previous Entry
	// isBounded is set if the batch is a single datagram.
	isBounded bool
}

func (b *Batch) reset() {
	identity := &b.endpoint.identity
	b.buffer = b.buffer[:headerRoom]
	b.previous = Entry{}
	b.overhead = maxHeaderSize + len(identity.Name) + tagSize
	if b.Header.Ack.Packet != 0 {
		b.overhead += maxAckSize
	}
	if b.Header.IsSizeLimited && !b.Header.IsReply {
		b.overhead++
	}
	if b.Header.Coverage != CoveragePlain || b.Header.Layer == LayerLiveness {
		b.overhead += livenessFlagsSize
	}
	if b.Header.ServerID != 0 {
		b.overhead += serverIDSize
	}
	if identity.AdvertisedAddress.IsValid() {
		b.overhead += maxAddressSize
	}
	if b.Header.carriesServiceAddress(identity) {
		b.overhead += 1 + len(identity.ServiceAddress)
	}
}

// getCapacity returns the room for entries in one datagram.
func (b *Batch) getCapacity() int {
	if b.Header.IsSizeLimited {
		return SmallDatagramSize - b.overhead
	}
	return transport.MaxDatagramSize - b.overhead
}

// IsLarge reports whether the datagram in progress may exceed SmallDatagramSize.
func (b *Batch) IsLarge() bool { return b.overhead+b.Len() > SmallDatagramSize }

// Append adds entry to the batch. An entry that exceeds a limited datagram gets a larger one of its own.
func (b *Batch) Append(entry *Entry) {
	size := b.Len()
	b.buffer = entry.appendTo(b.buffer, &b.previous)
	if b.Len() <= b.getCapacity() || b.isBounded || (size == 0 && b.overhead+b.Len() <= transport.MaxDatagramSize) {
		return
	}
	if size == 0 {
		panic("wire: one entry exceeds MaxDatagramSize")
	}
	b.Truncate(size)
	b.Header.IsPartial = true
	b.sendDatagram()
	b.Header.IsPartial = false
	b.Header.Part++
	b.reset()
	b.Append(entry)
}

// LimitToOneDatagram keeps Append from sending, and returns the room for entries in bytes. The caller
// must Truncate the batch to at most that.
func (b *Batch) LimitToOneDatagram() int {
	b.isBounded = true
	return b.getCapacity()
}

// Len returns the size of the entries of the datagram in progress, in bytes.
func (b *Batch) Len() int { return len(b.buffer) - headerRoom }

// Truncate removes the entries that were appended since Len returned size. No Append may follow.
func (b *Batch) Truncate(size int) { b.buffer = b.buffer[:headerRoom+size] }

// Finish sends the remaining entries. Without any it sends a datagram only if the header has a packet
// number or an Ack. The batch must not be used afterwards.
func (b *Batch) Finish() {
	if b.Len() > 0 || b.Header.Packet != 0 || b.Header.Ack.Packet != 0 {
		b.sendDatagram()
	}
	b.Discard()
}

// Discard ends the batch without sending the datagram in progress.
func (b *Batch) Discard() {
	if workspace := b.endpoint.workspace; len(workspace.idleBatches) < maxIdleBatches {
		workspace.idleBatches = append(workspace.idleBatches, b)
	}
}

func (b *Batch) sendDatagram() {
	endpoint := b.endpoint
	header := b.Header.appendTo(b.buffer[:0], &endpoint.identity)
	start := headerRoom - len(header)
	copy(b.buffer[start:], header)
	if b.Header.IsPadded {
		b.buffer = append(b.buffer[:headerRoom], make([]byte, transport.MaxDatagramSize-len(header)-tagSize)...)
	}
	// The tag is nil only if the key was removed while the batch was open, or a ticket is missing.
	if tag := endpoint.computeTag(b.Header.getKeyName(), b.buffer[start:]); tag != nil {
		b.buffer = append(b.buffer, tag...)
		endpoint.sender.Send(b.Header.Class, b.address, b.buffer[start:])
		endpoint.Counters.DatagramsSent++
	}
}
