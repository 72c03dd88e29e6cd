package transport

import "net/netip"

// Send implements Sender. The datagram leaves at the end of the iteration at the latest.
func (l *Loop) Send(class Class, to netip.AddrPort, payload []byte) {
	if l.filter != nil {
		l.filter.FilterOutgoing(class, to, payload)
		return
	}
	l.transmit(class, to, payload)
}

func (l *Loop) transmit(class Class, to netip.AddrPort, payload []byte) {
	if len(payload) > MaxDatagramSize || !to.IsValid() || to.Port() > maxBasePort {
		l.stats.Classes[class].SendDrops++
		return
	}
	batch := l.outgoing[class]
	batch.add(to.Addr(), to.Port()+uint16(class), l.address.Addr().Is6(), payload)
	if batch.count == messageBatchSize {
		l.flushUpTo(class)
	}
}

// flushUpTo writes the output of lastClass and of all classes of higher priority, so that
// an acquisition never overtakes an earlier release.
func (l *Loop) flushUpTo(lastClass Class) {
	for class := ClassRenewal; class <= lastClass; class++ {
		l.outgoing[class].send(l.sockets[class], &l.stats.Classes[class])
	}
}
