package transport

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxSegmentCount bounds the datagrams of one message. The kernel's limit is at least 64.
	maxSegmentCount = 16
	// minSegmentSize is the size of the smallest datagram that is likely to be followed by more for its peer.
	minSegmentSize = MaxDatagramSize * 3 / 4
)

// sendBatch holds the arguments of sendmmsg.
type sendBatch struct {
	// count is the number of messages that wait for send.
	count int
	// usesSegmentation lets consecutive datagrams of one size for one peer pass through the kernel as one
	// message (UDP_SEGMENT). Only the last may be shorter.
	usesSegmentation bool
	headers          [messageBatchSize]messageHeader
	messages         [messageBatchSize]outgoingMessage
}

type outgoingMessage struct {
	address      socketAddress
	source       netip.Addr
	segmentCount int32
	segments     [maxSegmentCount]unix.Iovec
	// controls is aligned memory for a source address and the smaller control message of UDP_SEGMENT.
	controls [2]packetInfoControl
}

// appendControl adds a control message to header, whose buffer must have room for it.
func appendControl[Data any](header *messageHeader, level, kind int32, data Data) {
	size := int(unsafe.Sizeof(data))
	control := (*unix.Cmsghdr)(unsafe.Add(unsafe.Pointer(header.Control), header.Controllen))
	*control = unix.Cmsghdr{Level: level, Type: kind}
	control.SetLen(unix.CmsgLen(size))
	*(*Data)(unsafe.Add(unsafe.Pointer(control), unix.CmsgLen(0))) = data
	header.SetControllen(int(header.Controllen) + unix.CmsgSpace(size))
}

func (m *outgoingMessage) canAppend(segment unix.Iovec) bool {
	size := m.segments[0].Len
	return size >= minSegmentSize && m.segmentCount < maxSegmentCount && m.segments[m.segmentCount-1].Len == size &&
		segment.Len > 0 && segment.Len <= size
}

// add appends payload, which must stay unchanged until send, to a batch that is not full. If source is
// the zero Addr, the kernel selects the source address.
func (b *sendBatch) add(source, host netip.Addr, port uint16, isIPv6Socket bool, payload []byte) {
	message, header := &b.messages[b.count], &b.headers[b.count]
	addressSize := message.address.encode(host, port, isIPv6Socket)
	segment := unix.Iovec{Base: unsafe.SliceData(payload)}
	segment.SetLen(len(payload))
	if b.usesSegmentation && b.appendSegment(&message.address, segment) {
		return
	}
	message.segments[0], message.segmentCount = segment, 1
	header.Msghdr = unix.Msghdr{Name: &message.address[0], Namelen: addressSize, Iov: &message.segments[0], Iovlen: 1}
	header.Control = (*byte)(unsafe.Pointer(&message.controls))
	message.source = source
	if source.IsValid() {
		header.appendSourceControl(source)
	}
	b.count++
}

// appendSegment adds segment to the last message for address, and reports whether that was possible.
func (b *sendBatch) appendSegment(address *socketAddress, segment unix.Iovec) bool {
	index := b.count - 1
	for index >= 0 && b.messages[index].address != *address {
		index--
	}
	if index < 0 || !b.messages[index].canAppend(segment) {
		return false
	}
	message, header := &b.messages[index], &b.headers[index]
	message.segments[message.segmentCount] = segment
	message.segmentCount++
	header.Iovlen++
	if message.segmentCount == 2 {
		appendControl(header, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(message.segments[0].Len))
	}
	return true
}

// send writes the batch to destination and empties it. A message that the kernel refuses
// (no route, full buffer) is counted and skipped, so it cannot delay those to other peers.
func (b *sendBatch) send(destination socket, stats *ClassStats) {
	for rest := b.headers[:b.count]; len(rest) > 0; {
		count := sendMessages(destination, rest, stats)
		switch {
		case count > 0:
		case rest[0].Controllen > 0:
			sendSegmentsSeparately(destination, &rest[0], b.messages[b.count-len(rest)].source, stats)
		default:
			stats.SendDrops++
		}
		rest = rest[max(count, 1):]
	}
	b.count = 0
}

// sendMessages returns the number of leading messages that the kernel took.
func sendMessages(destination socket, headers []messageHeader, stats *ClassStats) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(destination),
		uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	for index := range count {
		stats.SentDatagrams += uint64(len(headers[index].getSegments()))
		stats.SentBytes += uint64(headers[index].length)
	}
	return int(count)
}

func (h *messageHeader) getSegments() []unix.Iovec { return unsafe.Slice(h.Iov, h.Iovlen) }

// sendSegmentsSeparately serves the routes on which the kernel refuses UDP_SEGMENT, such as those with
// IPsec or with an MTU below the segment size. If it refuses source too, the host has lost that address, and
// the datagram leaves from another.
func sendSegmentsSeparately(destination socket, header *messageHeader, source netip.Addr, stats *ClassStats) {
	segments := header.getSegments()
	for index := range segments {
		single := []messageHeader{{Msghdr: unix.Msghdr{
			Name: header.Name, Namelen: header.Namelen, Iov: &segments[index], Iovlen: 1, Control: header.Control,
		}}}
		if source.IsValid() {
			single[0].appendSourceControl(source)
			if sendMessages(destination, single, stats) > 0 {
				continue
			}
			single[0].SetControllen(0)
		}
		if sendMessages(destination, single, stats) == 0 {
			stats.SendDrops++
		}
	}
}
