package transport

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// messageBatchSize is the number of datagrams per recvmmsg or sendmmsg call. Larger batches
// save no measurable time, and each one costs 1.3 KiB per datagram in every process.
const messageBatchSize = 16

// messageHeader is a struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// messageBatch holds the arguments of recvmmsg or of sendmmsg.
type messageBatch struct {
	headers   [messageBatchSize]messageHeader
	vectors   [messageBatchSize]unix.Iovec
	addresses [messageBatchSize]socketAddress
	payloads  *[messageBatchSize][MaxDatagramSize]byte
	// count is the number of datagrams that wait for send.
	count int
}

func newMessageBatch() *messageBatch {
	batch := &messageBatch{payloads: new([messageBatchSize][MaxDatagramSize]byte)}
	for index := range batch.headers {
		batch.vectors[index].Base = &batch.payloads[index][0]
		batch.vectors[index].SetLen(MaxDatagramSize)
		header := &batch.headers[index]
		header.Name = &batch.addresses[index][0]
		header.Namelen = unix.SizeofSockaddrInet6
		header.Iov = &batch.vectors[index]
		header.SetIovlen(1)
	}
	return batch
}

// receive reads queued datagrams from source without blocking, and returns their number.
// Errors of an unconnected UDP socket are transient, and equivalent to an empty buffer.
func (b *messageBatch) receive(source socket) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(source),
		uintptr(unsafe.Pointer(&b.headers[0])), messageBatchSize, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// getDatagram returns the received datagram at index. It returns false if the datagram
// exceeded MaxDatagramSize, or if its source port is not that of a node's socket of class.
func (b *messageBatch) getDatagram(index int, class Class) (Datagram, bool) {
	header := &b.headers[index]
	host, port := b.addresses[index].decode()
	if header.Flags&unix.MSG_TRUNC != 0 || port <= uint16(class) {
		return Datagram{}, false
	}
	from := netip.AddrPortFrom(host, port-uint16(class))
	return Datagram{Class: class, From: from, Payload: b.payloads[index][:header.length]}, true
}

// add appends a copy of payload to a batch that is not full.
func (b *messageBatch) add(host netip.Addr, port uint16, isIPv6Socket bool, payload []byte) {
	b.headers[b.count].Namelen = b.addresses[b.count].encode(host, port, isIPv6Socket)
	b.vectors[b.count].SetLen(copy(b.payloads[b.count][:], payload))
	b.count++
}

// send writes the batch to destination and empties it. A datagram that the kernel refuses
// (no route, full buffer) is counted and skipped, so it cannot delay those to other peers.
func (b *messageBatch) send(destination socket, stats *ClassStats) {
	for index := 0; index < b.count; {
		count, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(destination),
			uintptr(unsafe.Pointer(&b.headers[index])), uintptr(b.count-index), 0, 0, 0)
		if errno != 0 {
			stats.SendDrops++
			index++
			continue
		}
		for end := index + int(count); index < end; index++ {
			stats.SentDatagrams++
			stats.SentBytes += uint64(b.headers[index].length)
		}
	}
	b.count = 0
}
