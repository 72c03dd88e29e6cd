package sim

import (
	"fmt"
	"net/netip"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// tracer writes one line for each entry of each datagram that is sent, whether or not it arrives.
type tracer struct {
	sim     *simulation
	volumes map[placement.VolumeKey]int
	// requests holds the volume of each operation, because replies and pushes name it by their receiver's handle.
	requests map[tracedRequest]placement.VolumeKey
}

type tracedRequest struct {
	requester netip.AddrPort
	layer     wire.Layer
	handle    uint32
	// nonce is 0 for the handle of a claimed volume.
	nonce uint64
}

func newTracer(s *simulation) *tracer {
	return &tracer{sim: s, volumes: map[placement.VolumeKey]int{}, requests: map[tracedRequest]placement.VolumeKey{}}
}

func (t *tracer) traceMessage(message kernel.Message) bool {
	s := t.sim
	var decoded wire.Message
	decoded.Parse(message.Payload)
	if !s.isStarted {
		// Later pushes use the handles of these prepares.
		for decoded.Next() {
			t.resolveKey(message, &decoded)
		}
		return true
	}
	for index := len(t.volumes); index < len(s.volumes); index++ {
		t.volumes[s.volumes[index].Key] = index
		id, _ := s.tracedIDs.Load(index)
		fmt.Fprintf(s.options.Trace, "# %v is volume=%d\n", id, index)
	}
	sentAt := s.findHost(message.From).machine.GetTime() - s.origin
	prefix := fmt.Sprintf("%.6f %s > %s", sentAt.Seconds(), t.nameNode(message.From), t.nameNode(message.To))
	for decoded.Next() {
		suffix := ""
		if decoded.Coverage != wire.CoveragePlain && !decoded.IsReply {
			suffix = fmt.Sprintf(" coverage=%d", decoded.Coverage)
		}
		if volume, isKnown := t.volumes[t.resolveKey(message, &decoded)]; isKnown {
			suffix += fmt.Sprintf(" volume=%d", volume)
		}
		fmt.Fprintf(s.options.Trace, "%s %v%s\n", prefix, &decoded.Entry, suffix)
	}
	return true
}

// resolveKey returns the key of the current entry's volume, or the zero key. It records the handle of a request.
func (t *tracer) resolveKey(message kernel.Message, decoded *wire.Message) placement.VolumeKey {
	entry := &decoded.Entry
	request := tracedRequest{requester: message.To, layer: decoded.Layer, handle: entry.Handle}
	switch entry.Kind {
	case wire.KindPrepare, wire.KindPropose, wire.KindRenew, wire.KindRelease, wire.KindPromise, wire.KindRevoke,
		wire.KindPrepared, wire.KindAccept, wire.KindBusy, wire.KindReject, wire.KindRefuse, wire.KindReleased:
	case wire.KindCheckStandby, wire.KindStandby, wire.KindNoStandby,
		wire.KindLocate, wire.KindLocated, wire.KindNoRecord, wire.KindConfirm, wire.KindHeld, wire.KindNotHeld:
		request.nonce = entry.Counter
	default:
		if entry.Kind.HasKey() {
			return entry.Key
		}
		return placement.VolumeKey{}
	}
	if entry.Kind.HasKey() {
		request.requester = message.From
		t.requests[request] = entry.Key
	}
	return t.requests[request]
}

func (t *tracer) nameNode(address netip.AddrPort) string {
	h := t.sim.findHost(address)
	if address.Port() == acceptorPort {
		return t.sim.cluster.GetAcceptor(h.index).Name
	}
	return h.layout.Name
}
