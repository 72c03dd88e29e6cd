package sim

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// traceMessage writes one line for each entry of a datagram that is being sent.
func (s *simulation) traceMessage(message kernel.Message) bool {
	from := s.findHost(message.From)
	prefix := fmt.Sprintf("%.6f %s > %s", (from.machine.GetTime() - s.origin).Seconds(), s.nameNode(message.From), s.nameNode(message.To))
	var decoded wire.Message
	decoded.Parse(message.Payload)
	for decoded.Entry = (wire.Entry{}); decoded.Next(); decoded.Entry = (wire.Entry{}) {
		line := fmt.Sprintf("%s %v", prefix, &decoded.Entry)
		if volume := slices.IndexFunc(s.volumes, func(volume placement.VolumeRef) bool { return volume.Key == decoded.Entry.Key }); volume >= 0 {
			line += fmt.Sprintf(" volume=%d", volume)
		}
		fmt.Fprintln(s.options.Trace, line)
	}
	return true
}

func (s *simulation) findHost(address netip.AddrPort) *host {
	octets := address.Addr().As4()
	return s.hosts[int(octets[1])<<16|int(octets[2])<<8|int(octets[3])]
}

func (s *simulation) nameNode(address netip.AddrPort) string {
	h := s.findHost(address)
	if address.Port() == acceptorPort {
		return s.cluster.GetAcceptor(h.index).Name
	}
	return h.layout.Name
}
