package transport

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// sourceGenerationDuration exceeds the time between a request and its reply. Afterwards the routing
	// table selects the source address again.
	sourceGenerationDuration = time.Second
	// maxSourceGenerationSize is the capacity of all admission queues.
	maxSourceGenerationSize = 16384
)

// sourceTable maps each recent sender to the local address that it used. A socket with a wildcard address
// would otherwise reply from the address of its route, and a stateful firewall or NAT drops such a reply.
// An entry lasts one to two generations. The zero value is ready for use.
type sourceTable struct {
	current, previous map[sourceKey]netip.Addr
	rotatedAt         clock.Instant
}

type sourceKey struct {
	host     [16]byte
	basePort uint16
	class    Class
}

func newSourceKey(class Class, peer netip.AddrPort) sourceKey {
	return sourceKey{peer.Addr().As16(), peer.Port(), class}
}

func (t *sourceTable) storeSource(class Class, peer netip.AddrPort, local netip.Addr) {
	if t.current == nil {
		t.current = map[sourceKey]netip.Addr{}
	}
	t.current[newSourceKey(class, peer)] = local
}

// findSource returns the zero Addr if peer has sent no datagram of class recently.
func (t *sourceTable) findSource(class Class, peer netip.AddrPort) netip.Addr {
	key := newSourceKey(class, peer)
	if local, isFound := t.current[key]; isFound {
		return local
	}
	return t.previous[key]
}

// evictEntries is called before each iteration.
func (t *sourceTable) evictEntries(now clock.Instant) {
	age := now.Sub(t.rotatedAt)
	if age < sourceGenerationDuration && len(t.current) < maxSourceGenerationSize {
		return
	}
	if age >= 2*sourceGenerationDuration {
		clear(t.current)
	}
	clear(t.previous)
	*t = sourceTable{current: t.previous, previous: t.current, rotatedAt: now}
}

// packetInfoControl is the control message of IP_PKTINFO or IPV6_PKTINFO.
type packetInfoControl struct {
	unix.Cmsghdr
	data [unix.SizeofInet6Pktinfo]byte
}

// localAddressOffset is the offset of ipi_spec_dst in a struct in_pktinfo.
const localAddressOffset = unsafe.Offsetof(unix.Inet4Pktinfo{}.Spec_dst)

func (c *packetInfoControl) decodeLocalAddress() netip.Addr {
	if c.Level == unix.IPPROTO_IP {
		return netip.AddrFrom4([4]byte(c.data[localAddressOffset:]))
	}
	// An IPv4 address stays mapped, because it is for an IPv6 socket.
	return netip.AddrFrom16([16]byte(c.data[:]))
}

// appendSourceControl makes the message leave from source, a result of decodeLocalAddress.
func (h *messageHeader) appendSourceControl(source netip.Addr) {
	if source.Is4() {
		appendControl(h, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: source.As4()})
	} else {
		appendControl(h, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: source.As16()})
	}
}
