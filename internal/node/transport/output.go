package transport

import (
	"math"
	"net/netip"
)

// outputBufferSize has room for a window of 512 proposes to each member of a cell.
const outputBufferSize = 48 * MaxDatagramSize

// Send implements Sender. The datagram leaves at the end of the iteration at the latest.
func (l *Loop) Send(class Class, to netip.AddrPort, payload []byte) {
	if l.filter != nil {
		l.filter.FilterOutgoing(class, to, payload)
		return
	}
	l.transmit(class, to, payload)
}

func (l *Loop) transmit(class Class, to netip.AddrPort, payload []byte) {
	if len(payload) > MaxDatagramSize || !to.IsValid() || to.Port() > math.MaxUint16-uint16(class) {
		l.stats.Classes[class].SendDrops++
		return
	}
	if len(l.outgoingPayloads)+len(payload) > outputBufferSize {
		l.flushUpTo(ClassLookup)
	}
	batch, start := l.outgoing[class], len(l.outgoingPayloads)
	l.outgoingPayloads = append(l.outgoingPayloads, payload...)
	var source netip.Addr
	if l.hasWildcardAddress {
		source = l.sources.findSource(class, to)
	}
	batch.add(source, to.Addr(), to.Port()+uint16(class), l.address.Addr().Is6(), l.outgoingPayloads[start:])
	if batch.count < messageBatchSize {
		return
	}
	if class == ClassLookup {
		l.flushUpTo(ClassAcquisition)
		l.outgoing[class] = l.lookupSenders.startSending(batch, l.sockets[class])
	}
	l.flushUpTo(class)
}

// flushUpTo writes the output of lastClass and of all classes of higher priority, so that
// an acquisition never overtakes an earlier release.
func (l *Loop) flushUpTo(lastClass Class) {
	for class := ClassRenewal; class <= lastClass; class++ {
		l.outgoing[class].send(l.sockets[class], &l.stats.Classes[class])
	}
	if lastClass == ClassLookup {
		l.outgoingPayloads = l.outgoingPayloads[:0]
	}
}
