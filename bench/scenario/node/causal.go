package node

import (
	"encoding/binary"
	"hash/crc32"
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// markerWindow is how long a node keeps a marker.
	markerWindow   = 20 * time.Millisecond
	maxMarkerCount = 4
	markerSize     = 12
	// A trailer has the markers, their count, and a checksum of both.
	maxTrailerSize = maxMarkerCount*markerSize + 1 + crc32.Size
)

// marker states that the clock of host had reached sentAfter, counted from its time 0.
type marker struct {
	host                  int32
	sentAfter, receivedAt history.Time
}

// causalFilter gives evidence of the order of a release and the next grant that does not depend on clocks, and
// adds no datagram. After a release, a server appends a marker to its datagrams. Acceptors append their recent
// markers in turn, and a server records those that it has when it is granted a lease. All methods run on the event loop.
type causalFilter struct {
	*faultFilter
	lastRelease history.Time
	// recent is in the order of arrival.
	recent []marker
	buffer []byte
}

func (f *causalFilter) noteRelease() { f.lastRelease = sharedstate.ReadReferenceClock() }

func (f *causalFilter) noteGrant() {
	f.dropOldMarkers(sharedstate.ReadReferenceClock())
	for _, m := range f.recent {
		f.process.recorder.RecordCausalEdge(history.CausalEdge{
			From: history.HostID(m.host), To: history.HostID(f.process.spec.Host), SentAfter: m.sentAfter, ReceivedAt: m.receivedAt,
		})
	}
	f.recent = f.recent[:0]
}

func (f *causalFilter) dropOldMarkers(now history.Time) {
	f.recent = slices.DeleteFunc(f.recent, func(m marker) bool { return now.Sub(m.receivedAt) >= markerWindow })
}

// listMarkers returns the markers for a datagram to the given address.
func (f *causalFilter) listMarkers(to netip.AddrPort) []marker {
	p := f.process
	now := sharedstate.ReadReferenceClock()
	f.dropOldMarkers(now)
	hasRole := func(role history.Role) bool {
		peer, isKnown := p.state.FindSocket(to)
		return isKnown && peer.Role == role
	}
	switch {
	case p.spec.Role == history.RoleAcceptor && len(f.recent) > 0 && hasRole(history.RoleServer):
		return f.recent
	case now.Sub(f.lastRelease) < markerWindow && hasRole(history.RoleAcceptor):
		return []marker{{host: p.spec.Host, sentAfter: now - p.state.GetTimeZero()}}
	default:
		return nil
	}
}

func (f *causalFilter) FilterOutgoing(class transport.Class, to netip.AddrPort, payload []byte) {
	// Until the first vote, faultFilter parses the payload.
	hasRoom := len(payload)+maxTrailerSize <= transport.MaxDatagramSize && !f.isAwaitingVote
	if markers := f.listMarkers(to); hasRoom && len(markers) > 0 {
		f.buffer = appendMarkers(append(f.buffer[:0], payload...), markers)
		payload = f.buffer
	}
	f.faultFilter.FilterOutgoing(class, to, payload)
}

func (f *causalFilter) FilterIncoming(class transport.Class, from netip.AddrPort, payload []byte) {
	payload, markers := cutMarkers(payload)
	for _, m := range markers {
		m.receivedAt = sharedstate.ReadReferenceClock()
		f.recent = append(slices.DeleteFunc(f.recent, func(old marker) bool { return old.host == m.host }), m)
	}
	f.recent = slices.Delete(f.recent, 0, max(0, len(f.recent)-maxMarkerCount))
	f.faultFilter.FilterIncoming(class, from, payload)
}

func appendMarkers(payload []byte, markers []marker) []byte {
	start := len(payload)
	for _, m := range markers {
		payload = binary.LittleEndian.AppendUint32(payload, uint32(m.host))
		payload = binary.LittleEndian.AppendUint64(payload, uint64(m.sentAfter))
	}
	payload = append(payload, byte(len(markers)))
	return binary.LittleEndian.AppendUint32(payload, crc32.ChecksumIEEE(payload[start:]))
}

// cutMarkers reverses appendMarkers. It returns a datagram without a valid trailer unchanged.
func cutMarkers(datagram []byte) (payload []byte, markers []marker) {
	end := len(datagram) - crc32.Size
	if end < 1 || datagram[end-1] > maxMarkerCount {
		return datagram, nil
	}
	start := end - 1 - int(datagram[end-1])*markerSize
	if start < 0 || crc32.ChecksumIEEE(datagram[start:end]) != binary.LittleEndian.Uint32(datagram[end:]) {
		return datagram, nil
	}
	for encoded := range slices.Chunk(datagram[start:end-1], markerSize) {
		markers = append(markers, marker{
			host: int32(binary.LittleEndian.Uint32(encoded)), sentAfter: history.Time(binary.LittleEndian.Uint64(encoded[4:])),
		})
	}
	return datagram[:start], markers
}
