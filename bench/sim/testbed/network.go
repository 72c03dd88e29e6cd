package testbed

import (
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// Packet is a datagram in the network.
type Packet struct{ kernel.Message }

// Decode returns the datagram's header and entries.
func (p Packet) Decode() (wire.Header, []wire.Entry) {
	var message wire.Message
	var entries []wire.Entry
	for ok := message.Parse(p.Payload); ok && message.Next(); {
		entries = append(entries, message.Entry)
	}
	return message.Header, entries
}

// Filter selects datagrams.
type Filter func(Packet) bool

// Addressable is a Server, an Acceptor or a Peer.
type Addressable interface{ Address() netip.AddrPort }

// MatchFrom selects the datagrams that node sends.
func MatchFrom(node Addressable) Filter {
	return func(p Packet) bool { return p.From == node.Address() }
}

// MatchTo selects the datagrams that node receives.
func MatchTo(node Addressable) Filter { return func(p Packet) bool { return p.To == node.Address() } }

// MatchNode selects the datagrams that node sends or receives.
func MatchNode(node Addressable) Filter {
	return func(p Packet) bool { return p.From == node.Address() || p.To == node.Address() }
}

// MatchEntry selects the datagrams with an entry that satisfies predicate.
func MatchEntry(predicate func(wire.Entry) bool) Filter {
	return func(p Packet) bool {
		_, entries := p.Decode()
		return slices.ContainsFunc(entries, predicate)
	}
}

// MatchKind selects the datagrams with an entry of one of kinds.
func MatchKind(kinds ...wire.Kind) Filter {
	return MatchEntry(func(entry wire.Entry) bool { return slices.Contains(kinds, entry.Kind) })
}

// Rule collects the datagrams that match all its filters, until Remove. Rules apply in the order of
// their creation, and a blocked datagram does not reach the later ones.
type Rule struct {
	Packets    []Packet
	testbed    *Testbed
	filters    []Filter
	isBlocking bool
}

// Block keeps the matching datagrams from their receivers. They are lost unless they are delivered.
func (b *Testbed) Block(filters ...Filter) *Rule {
	rule := b.Capture(filters...)
	rule.isBlocking = true
	return rule
}

// Capture collects copies of the matching datagrams.
func (b *Testbed) Capture(filters ...Filter) *Rule {
	rule := &Rule{testbed: b, filters: filters}
	b.rules = append(b.rules, rule)
	return rule
}

// Remove ends the rule. It keeps its packets.
func (r *Rule) Remove() {
	r.testbed.rules = slices.DeleteFunc(r.testbed.rules, func(other *Rule) bool { return other == r })
}

// WaitForMatch runs until the rule has collected another datagram.
func (r *Rule) WaitForMatch(timeout time.Duration) {
	r.testbed.t.Helper()
	count := len(r.Packets)
	r.testbed.RunUntilTrue("a datagram matches the rule", timeout, func() bool { return len(r.Packets) > count })
}

// Deliver passes the collected datagrams that match filters to their receivers, in order and
// regardless of the rules, and runs until they are answered. It fails the test if there is none.
func (r *Rule) Deliver(filters ...Filter) {
	b := r.testbed
	b.t.Helper()
	count := 0
	for _, packet := range r.Packets {
		if matchesAll(packet, filters) {
			b.Deliver(packet.Message, 0)
			count++
		}
	}
	if count == 0 {
		b.t.Fatalf("none of the rule's %d datagrams matches", len(r.Packets))
	}
	b.RunFor(2 * Delay)
}

func matchesAll(packet Packet, filters []Filter) bool {
	return !slices.ContainsFunc(filters, func(filter Filter) bool { return !filter(packet) })
}

// StripKind removes every entry of kind from the datagrams that are sent from now on, before the rules
// see them. Unlike Block it spares the entries that share a datagram with them.
func (b *Testbed) StripKind(kind wire.Kind) {
	b.StripEntries(func(_ Packet, entry wire.Entry) bool { return entry.Kind == kind })
}

// StripEntries is StripKind for the entries that satisfy isStripped. It replaces an earlier call of either.
func (b *Testbed) StripEntries(isStripped func(Packet, wire.Entry) bool) { b.isStripped = isStripped }

// intercept reports whether the network carries message unchanged.
func (b *Testbed) intercept(message kernel.Message) bool {
	packet := Packet{message}
	isStripped := func(entry wire.Entry) bool { return b.isStripped(packet, entry) }
	if b.isStripped == nil || !MatchEntry(isStripped)(packet) {
		return b.applyRules(packet)
	}
	header, entries := packet.Decode()
	identity := wire.Identity{Sender: header.Sender, IsAcceptor: header.FromAcceptor, Name: string(header.Name)}
	batch := wire.NewEndpoint(identity, b.Keyring, forwarder{b, message.From}).BeginRequest(message.To, header)
	for index := range entries {
		if !isStripped(entries[index]) {
			batch.Append(&entries[index])
		}
	}
	batch.Finish()
	return false
}

// forwarder is a transport.Sender for the datagrams that intercept has rebuilt.
type forwarder struct {
	testbed *Testbed
	from    netip.AddrPort
}

func (f forwarder) Send(class transport.Class, to netip.AddrPort, payload []byte) {
	if message := (kernel.Message{From: f.from, To: to, Class: class, Payload: slices.Clone(payload)}); f.testbed.applyRules(Packet{message}) {
		f.testbed.Deliver(message, Delay)
	}
}

// applyRules reports whether no rule blocks packet.
func (b *Testbed) applyRules(packet Packet) bool {
	for _, rule := range b.rules {
		if matchesAll(packet, rule.filters) {
			if rule.Packets = append(rule.Packets, packet); rule.isBlocking {
				return false
			}
		}
	}
	return true
}
