package sim

import (
	"fmt"
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// tracer writes one line for each entry of each datagram that is sent, whether or not it arrives.
type tracer struct {
	sim     *simulation
	volumes map[placement.VolumeKey]int
	// requests holds the volume of each operation, because a reply does not repeat the key.
	requests map[tracedRequest]int
}

type tracedRequest struct {
	requester netip.AddrPort
	isLookup  bool
	handle    uint32
	counter   uint64
}

func newTracer(s *simulation) *tracer {
	return &tracer{sim: s, volumes: map[placement.VolumeKey]int{}, requests: map[tracedRequest]int{}}
}

func (t *tracer) traceMessage(message kernel.Message) bool {
	s := t.sim
	for index := len(t.volumes); index < len(s.volumes); index++ {
		t.volumes[s.volumes[index].Key] = index
		id, _ := s.tracedIDs.Load(index)
		fmt.Fprintf(s.options.Trace, "# %v is volume=%d\n", id, index)
	}
	sentAt := s.findHost(message.From).machine.GetTime() - s.origin
	prefix := fmt.Sprintf("%.6f %s > %s", sentAt.Seconds(), t.nameNode(message.From), t.nameNode(message.To))
	var decoded wire.Message
	decoded.Parse(message.Payload)
	for decoded.Entry = (wire.Entry{}); decoded.Next(); decoded.Entry = (wire.Entry{}) {
		suffix := ""
		if volume, isKnown := t.findVolume(message, &decoded); isKnown {
			suffix = fmt.Sprintf(" volume=%d", volume)
		}
		fmt.Fprintf(s.options.Trace, "%s %v%s\n", prefix, &decoded.Entry, suffix)
	}
	return true
}

func (t *tracer) findVolume(message kernel.Message, decoded *wire.Message) (int, bool) {
	entry := &decoded.Entry
	request := tracedRequest{message.From, message.Class == transport.ClassLookup, entry.Handle, entry.Counter}
	volume, isKnown := t.volumes[entry.Key]
	switch {
	case isKnown && entry.Counter != 0:
		t.requests[request] = volume
	case decoded.IsReply && entry.Kind != wire.KindGroupAccept && entry.Kind != wire.KindGroupRefuse:
		request.requester = message.To
		volume, isKnown = t.requests[request]
	}
	return volume, isKnown
}

func (t *tracer) nameNode(address netip.AddrPort) string {
	h := t.sim.findHost(address)
	if address.Port() == acceptorPort {
		return t.sim.cluster.GetAcceptor(h.index).Name
	}
	return h.layout.Name
}
