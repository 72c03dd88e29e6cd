package wire

import (
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/transport"
)

const (
	// maxHeaderSize is the encoded size of a header whose every field is at its limit.
	maxHeaderSize = 2 + 5 + 10 + 16 + 8 + 9 + 10 + 10 + 9 + 9 + 5 + 1
	// headerRoom is reserved in front of a batch's entries, so that the header can be written last.
	headerRoom = maxHeaderSize + MaxNameLength
)

// Batch collects entries for one receiver and class, and sends a datagram whenever one is full.
type Batch struct {
	// Header may be changed until Finish; each datagram carries its value at that time.
	Header Header
	// DatagramCount is the number of datagrams that the batch has begun.
	DatagramCount int
	endpoint      *Endpoint
	address       netip.AddrPort
	buffer        []byte
	previous      deltaState
	// hasRepeat is set if the current datagram has a repeatTag, so its receiver knows paddingTag too.
	hasRepeat bool
}

// Append adds entry to the batch.
func (b *Batch) Append(entry *Entry) {
	if len(b.buffer) == 0 {
		b.buffer = append(b.buffer, zeroBytes[:headerRoom]...)
		b.previous, b.hasRepeat = deltaState{}, false
		b.DatagramCount++
	}
	size := len(b.buffer)
	b.buffer = entry.appendTo(b.buffer, &b.previous)
	fullSize := headerRoom + transport.MaxDatagramSize - maxHeaderSize - len(b.endpoint.identity.Name) - tagSize
	if len(b.buffer) <= fullSize {
		b.hasRepeat = b.hasRepeat || b.buffer[size] == repeatTag
		return
	}
	if size == headerRoom {
		panic("wire: one entry exceeds MaxDatagramSize")
	}
	if b.buffer = b.buffer[:size]; b.hasRepeat && size < fullSize {
		// Datagrams of one size can pass through the kernel together.
		b.buffer = append(append(b.buffer, paddingTag), make([]byte, fullSize-size-1)...)
	}
	b.sendDatagram()
	b.Append(entry)
}

// EstimateOpenSize returns about how many bytes the datagram in progress will take, with its IP and UDP headers.
func (b *Batch) EstimateOpenSize() int {
	const typicalOverhead = 108
	return len(b.buffer) - headerRoom + typicalOverhead
}

// EstimateSize is EstimateOpenSize for all datagrams of the batch.
func (b *Batch) EstimateSize() int {
	if b.DatagramCount == 0 {
		return 0
	}
	return (b.DatagramCount-1)*transport.MaxDatagramSize + b.EstimateOpenSize()
}

// Finish sends the remaining entries, if any. The batch must not be used afterwards.
func (b *Batch) Finish() {
	if len(b.buffer) > 0 {
		b.sendDatagram()
	}
	if workspace := b.endpoint.workspace; len(workspace.idleBatches) < maxIdleBatches {
		workspace.idleBatches = append(workspace.idleBatches, b)
	}
}

func (b *Batch) sendDatagram() {
	endpoint := b.endpoint
	header := b.Header.appendTo(b.buffer[:0], &endpoint.identity)
	start := headerRoom - len(header)
	copy(b.buffer[start:], header)
	// The tag is nil only if the key was removed while the batch was open.
	if tag := endpoint.computeTag(&b.Header, b.buffer[start:]); tag != nil {
		b.buffer = append(b.buffer, tag...)
		endpoint.sender.Send(b.Header.Class, b.address, b.buffer[start:])
		endpoint.Counters.DatagramsSent++
	}
	b.buffer = b.buffer[:0]
}
