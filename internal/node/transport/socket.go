package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketBufferSize is the requested size of each kernel buffer, in bytes. The kernel uses
// memory only for queued datagrams. Without CAP_NET_ADMIN it caps the size at
// net.core.rmem_max and net.core.wmem_max.
const socketBufferSize = 4 << 20

// The limits of RetryBind.
const (
	maxBindAttempts   = 200
	bindRetryInterval = 5 * time.Millisecond
)

// maxBasePort is the highest port that leaves room for the ports of all classes.
const maxBasePort = math.MaxUint16 - (ClassCount - 1)

// socket is the file descriptor of a non-blocking UDP socket.
type socket int

// bindSockets binds one socket per class and returns them with their base address.
func bindSockets(address netip.AddrPort) (sockets []socket, base netip.AddrPort, err error) {
	if !address.IsValid() || address.Addr().Zone() != "" || address.Port() > maxBasePort {
		return nil, address, fmt.Errorf("expected an IP address without a zone and a port of at most %d", maxBasePort)
	}
	address = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
	err = RetryBind(address, func() (err error) {
		sockets, base, err = bindConsecutivePorts(address)
		return err
	})
	return sockets, base, err
}

// RetryBind repeats bind while it fails with EADDRINUSE. With port 0, each attempt gets other ports from the kernel.
// A fixed port can outlive the close of its socket: a child process has a copy of every descriptor from its fork to its exec.
func RetryBind(address netip.AddrPort, bind func() error) error {
	for attempt := 1; ; attempt++ {
		if err := bind(); !errors.Is(err, unix.EADDRINUSE) || attempt == maxBindAttempts {
			return err
		}
		if address.Port() != 0 {
			time.Sleep(bindRetryInterval)
		}
	}
}

func bindConsecutivePorts(address netip.AddrPort) ([]socket, netip.AddrPort, error) {
	first, basePort, err := bindSocket(address.Addr(), address.Port())
	if err != nil {
		return nil, address, err
	}
	sockets := []socket{first}
	if basePort > maxBasePort {
		return nil, address, errors.Join(unix.EADDRINUSE, closeSockets(sockets))
	}
	for offset := uint16(1); offset < ClassCount; offset++ {
		next, _, err := bindSocket(address.Addr(), basePort+offset)
		if err != nil {
			return nil, address, errors.Join(err, closeSockets(sockets))
		}
		sockets = append(sockets, next)
	}
	return sockets, netip.AddrPortFrom(address.Addr(), basePort), nil
}

// bindSocket binds without SO_REUSEADDR or SO_REUSEPORT, so no other socket can share the
// address (C5). It returns the bound port.
func bindSocket(host netip.Addr, port uint16) (socket, uint16, error) {
	family := unix.AF_INET6
	if host.Is4() {
		family = unix.AF_INET
	}
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, 0, os.NewSyscallError("socket", err)
	}
	boundPort, err := socket(descriptor).configureAndBind(host, port)
	if err != nil {
		return 0, 0, errors.Join(fmt.Errorf("UDP port %d: %w", port, err), unix.Close(descriptor))
	}
	return socket(descriptor), boundPort, nil
}

func (s socket) configureAndBind(host netip.Addr, port uint16) (uint16, error) {
	err := errors.Join(s.setBufferSize(unix.SO_RCVBUFFORCE, unix.SO_RCVBUF), s.setBufferSize(unix.SO_SNDBUFFORCE, unix.SO_SNDBUF))
	if host.IsUnspecified() {
		err = errors.Join(err, s.enablePacketInfo(host))
	}
	var address unix.Sockaddr
	if host.Is4() {
		address = &unix.SockaddrInet4{Addr: host.As4(), Port: int(port)}
	} else {
		address = &unix.SockaddrInet6{Addr: host.As16(), Port: int(port)}
		// The address "::" also serves IPv4, whatever net.ipv6.bindv6only says.
		err = errors.Join(err, unix.SetsockoptInt(int(s), unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0))
	}
	if err != nil {
		return 0, os.NewSyscallError("setsockopt", err)
	}
	if err := unix.Bind(int(s), address); err != nil {
		return 0, os.NewSyscallError("bind", err)
	}
	bound, err := unix.Getsockname(int(s))
	switch bound := bound.(type) {
	case *unix.SockaddrInet4:
		port = uint16(bound.Port)
	case *unix.SockaddrInet6:
		port = uint16(bound.Port)
	}
	return port, os.NewSyscallError("getsockname", err)
}

// enablePacketInfo makes the kernel report the local address of each received datagram.
func (s socket) enablePacketInfo(host netip.Addr) error {
	if host.Is4() {
		return unix.SetsockoptInt(int(s), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(int(s), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

func (s socket) setBufferSize(privilegedOption, cappedOption int) error {
	if unix.SetsockoptInt(int(s), unix.SOL_SOCKET, privilegedOption, socketBufferSize) == nil {
		return nil
	}
	return unix.SetsockoptInt(int(s), unix.SOL_SOCKET, cappedOption, socketBufferSize)
}

// supportsSegmentation reports whether the kernel knows UDP_SEGMENT. One that does not ignores the
// control message, and would send a single large datagram.
func (s socket) supportsSegmentation() bool {
	_, err := unix.GetsockoptInt(int(s), unix.SOL_UDP, unix.UDP_SEGMENT)
	return err == nil
}

// getKernelDropCount returns the number of datagrams that the kernel dropped on receipt,
// or 0 if the kernel does not report it.
func (s socket) getKernelDropCount() uint64 {
	var values [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(values))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0
	}
	return uint64(values[unix.SK_MEMINFO_DROPS])
}

func closeSockets(sockets []socket) error {
	var err error
	for _, descriptor := range sockets {
		err = errors.Join(err, unix.Close(int(descriptor)))
	}
	return err
}

// socketAddress is a struct sockaddr_in or a struct sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

// encode stores host and port for a socket of the given family, and returns their size. An
// IPv6 host for an IPv4 socket is stored as it is, and the kernel refuses it.
func (a *socketAddress) encode(host netip.Addr, port uint16, isIPv6Socket bool) uint32 {
	*a = socketAddress{}
	binary.BigEndian.PutUint16(a[2:], port)
	if host = host.Unmap(); host.Is4() && !isIPv6Socket {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = host.As4()
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
	*(*[16]byte)(a[8:]) = host.As16()
	return unix.SizeofSockaddrInet6
}

func (a *socketAddress) decode() (netip.Addr, uint16) {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrFrom4([4]byte(a[4:])), port
	}
	return netip.AddrFrom16([16]byte(a[8:])).Unmap(), port
}
