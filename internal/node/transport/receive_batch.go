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

// receiveBatch holds the arguments of recvmmsg.
type receiveBatch struct {
	headers   [messageBatchSize]messageHeader
	vectors   [messageBatchSize]unix.Iovec
	addresses [messageBatchSize]socketAddress
	controls  [messageBatchSize]packetInfoControl
	payloads  [][MaxDatagramSize]byte
}

func newReceiveBatch() *receiveBatch {
	batch := &receiveBatch{payloads: make([][MaxDatagramSize]byte, messageBatchSize)}
	for index := range batch.headers {
		batch.vectors[index].Base = &batch.payloads[index][0]
		batch.vectors[index].SetLen(MaxDatagramSize)
		header := &batch.headers[index]
		header.Name = &batch.addresses[index][0]
		header.Namelen = unix.SizeofSockaddrInet6
		header.Iov = &batch.vectors[index]
		header.SetIovlen(1)
		// The kernel overwrites the length, but with the same value for every datagram of a Loop.
		header.Control = (*byte)(unsafe.Pointer(&batch.controls[index]))
		header.SetControllen(int(unsafe.Sizeof(batch.controls[index])))
	}
	return batch
}

// receive reads queued datagrams from source without blocking, and returns their number.
// Errors of an unconnected UDP socket are transient, and equivalent to an empty buffer.
func (b *receiveBatch) receive(source socket) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(source),
		uintptr(unsafe.Pointer(&b.headers[0])), messageBatchSize, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// getDatagram returns the received datagram at index. It returns false if the datagram
// exceeded MaxDatagramSize, or if its source port is not that of a node's socket of class.
func (b *receiveBatch) getDatagram(index int, class Class) (Datagram, bool) {
	header := &b.headers[index]
	host, port := b.addresses[index].decode()
	if header.Flags&unix.MSG_TRUNC != 0 || port <= uint16(class) {
		return Datagram{}, false
	}
	from := netip.AddrPortFrom(host, port-uint16(class))
	return Datagram{Class: class, From: from, Payload: b.payloads[index][:header.length]}, true
}
