package node

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/history"
	"github.com/jinhae-cloud/volease/internal/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/transport"
)

const (
	// markerMagic starts a marker, and ends with the format version. The sender's time from
	// its time 0 follows.
	markerMagic = "volease-bench marker 1"
	// markerWindow is how long after a release markers are sent.
	markerWindow = 20 * time.Millisecond
)

// causalFilter gives evidence of the order of a release and the next grant that does not
// depend on clocks. After a release, the server's next datagram to each other server is
// preceded, on the same flow, by a marker with the sender's time, which the receiver records.
// All methods run on the event loop.
type causalFilter struct {
	*faultFilter
	lastRelease history.Time
	// markedPeers holds the peers that have been sent a marker since lastRelease.
	markedPeers map[netip.AddrPort]bool
}

func newCausalFilter(next *faultFilter) *causalFilter {
	return &causalFilter{faultFilter: next, markedPeers: map[netip.AddrPort]bool{}}
}

func (f *causalFilter) noteRelease() {
	f.lastRelease = sharedstate.ReadReferenceClock()
	clear(f.markedPeers)
}

func (f *causalFilter) FilterOutgoing(class transport.Class, to netip.AddrPort, payload []byte) {
	state := f.process.state
	if now := sharedstate.ReadReferenceClock(); now.Sub(f.lastRelease) < markerWindow && !f.markedPeers[to] {
		f.markedPeers[to] = true
		if peer, isKnown := state.FindSocket(to); isKnown && peer.Role == history.RoleServer {
			f.faultFilter.FilterOutgoing(class, to, binary.LittleEndian.AppendUint64([]byte(markerMagic), uint64(now-state.GetTimeZero())))
		}
	}
	f.faultFilter.FilterOutgoing(class, to, payload)
}

func (f *causalFilter) FilterIncoming(class transport.Class, from netip.AddrPort, payload []byte) {
	stamp, isMarker := bytes.CutPrefix(payload, []byte(markerMagic))
	if !isMarker || len(stamp) != 8 {
		f.faultFilter.FilterIncoming(class, from, payload)
		return
	}
	if peer, isKnown := f.process.state.FindSocket(from); isKnown {
		f.process.recorder.RecordCausalEdge(history.CausalEdge{
			From: history.HostID(peer.Host), To: history.HostID(f.process.spec.Host),
			SentAfter: history.Time(binary.LittleEndian.Uint64(stamp)), ReceivedAt: sharedstate.ReadReferenceClock(),
		})
	}
}
