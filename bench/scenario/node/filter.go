package node

import (
	"bytes"
	"errors"
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/support/probe"
)

const (
	// minAppliedDelay is the shortest delay that is worth a timer. Waking the receiver through
	// the loopback interface already takes about as long as the shorter ones.
	minAppliedDelay = time.Millisecond
	// minRelayedDelay is the delay from which the launcher stores a datagram, so that it
	// arrives even if its sender is paused or killed in the meantime.
	minRelayedDelay = time.Second
	// maxDelayedCount bounds the datagrams that one process delays.
	maxDelayedCount = 1 << 20
	// maxRelayQueueLength bounds the datagrams on their way to or from the launcher. A full
	// queue blocks its writer.
	maxRelayQueueLength = 1024
)

// networkView is one process's copy of the network model, updated from the shared rule log.
type networkView struct {
	state      *sharedstate.State
	model      *netfault.Model
	ruleOffset int64
}

func newNetworkView(state *sharedstate.State, roundTrips netfault.RoundTrips) networkView {
	return networkView{state: state, model: netfault.NewModel(state.GetLocations(), roundTrips)}
}

// update adds the new rules to the model and returns now as a time from time 0.
func (v *networkView) update(now history.Time) time.Duration {
	for rule := v.state.Rules.ReadNext(&v.ruleOffset); rule != nil; rule = v.state.Rules.ReadNext(&v.ruleOffset) {
		v.model.AddRule(now.Sub(v.state.GetTimeZero()), rule)
	}
	return now.Sub(v.state.GetTimeZero())
}

type delayedDatagram struct {
	isIncoming bool
	class      transport.Class
	peer       netip.AddrPort
	payload    []byte
}

// faultFilter is the transport.Filter that applies the network model. It also counts sent
// datagrams and records an acceptor's first vote.
type faultFilter struct {
	process        *process
	network        networkView
	endpoint       *netfault.Endpoint
	traffic        *sharedstate.Traffic
	link           transport.Link
	isAwaitingVote bool
	deliveries     []netfault.Delivery
	delayed        dueQueue[delayedDatagram]
	injected       chan *Datagram
	// relayed is nil until the first datagram goes to the launcher.
	relayed chan *Datagram
}

func newFaultFilter(p *process) *faultFilter {
	network := newNetworkView(p.state, p.spec.RoundTrips)
	return &faultFilter{
		process: p, network: network, endpoint: network.model.NewEndpoint(p.spec.Host, p.spec.Seed),
		traffic: &p.host.Traffic[p.spec.Role], isAwaitingVote: p.spec.Role == history.RoleAcceptor,
		injected: make(chan *Datagram, maxRelayQueueLength),
	}
}

func (f *faultFilter) Attach(link transport.Link) { f.link = link }

func (f *faultFilter) FilterOutgoing(class transport.Class, to netip.AddrPort, payload []byte) {
	now := sharedstate.ReadReferenceClock()
	spec := &f.process.spec
	f.traffic.PacketCount.Add(1)
	f.traffic.ByteCount.Add(int64(len(payload)))
	if f.isAwaitingVote && wire.ContainsVote(payload) {
		f.isAwaitingVote = false
		f.process.recorder.RecordFirstVote(now, history.HostID(spec.Host))
	}
	peer, isKnown := f.process.state.FindSocket(to)
	if !isKnown {
		return // A run sends nothing to an address outside its own fleet.
	}
	var message wire.Message
	if message.Parse(payload) {
		message.Next()
	}
	kind := int(message.Entry.Kind)
	if message.Entry.Kind == wire.KindConfirm && message.Entry.Flags.Has(wire.FlagWatch) {
		kind = 100
	}
	if message.Entry.Kind == wire.KindLocate && message.Entry.Flags.Has(wire.FlagStanding) {
		kind = 101
	}
	if message.Entry.Kind == wire.KindAskHeartbeat {
		probe.Set(probe.RelayOffset, int(spec.Host)+1)
	}
	if zero := f.process.state.GetTimeZero(); zero != 0 && now >= zero {
		probe.Set(probe.StartedOffset, 1)
	}
	probe.CountDatagram(int(spec.Role), int(peer.Host), int(peer.Role), kind)
	packet := netfault.Packet{Peer: peer.Host, Flow: hashFlow(class, spec.Address, to), Size: len(payload)}
	f.deliveries = f.endpoint.Send(f.network.update(now), packet, f.deliveries)
	for _, delivery := range f.deliveries {
		if delivery.Delay < minAppliedDelay && !delivery.IsCorrupt {
			f.link.Transmit(class, to, payload)
			continue
		}
		copied := bytes.Clone(payload)
		delivery.CorruptPayload(copied)
		if delivery.IsStored || delivery.Delay >= minRelayedDelay {
			f.relayDatagram(&Datagram{Class: class, From: spec.Address, To: to, Payload: copied, DueAt: now.Add(delivery.Delay)})
		} else {
			f.delayDatagram(now.Add(delivery.Delay), delayedDatagram{class: class, peer: to, payload: copied})
		}
	}
}

func (f *faultFilter) FilterIncoming(class transport.Class, from netip.AddrPort, payload []byte) {
	// Only a bandwidth limit acts on arrival, and none exists while the rule log is empty.
	if f.process.state.Rules.IsEmpty() {
		f.link.Deliver(class, from, payload)
		return
	}
	peer, isKnown := f.process.state.FindSocket(from)
	if !isKnown {
		f.link.Deliver(class, from, payload)
		return
	}
	now := sharedstate.ReadReferenceClock()
	packet := netfault.Packet{Peer: peer.Host, Flow: hashFlow(class, from, f.process.spec.Address), Size: len(payload)}
	switch delay, isDelivered := f.endpoint.Receive(f.network.update(now), packet); {
	case !isDelivered:
	case delay < minAppliedDelay:
		f.link.Deliver(class, from, payload)
	default:
		f.delayDatagram(now.Add(delay), delayedDatagram{isIncoming: true, class: class, peer: from, payload: bytes.Clone(payload)})
	}
}

func (f *faultFilter) ReleaseDue() (time.Duration, bool) {
	for range len(f.injected) {
		datagram := <-f.injected
		f.FilterIncoming(datagram.Class, datagram.From, datagram.Payload)
	}
	if f.delayed.getNextTime() == history.Never {
		return 0, false
	}
	now := sharedstate.ReadReferenceClock()
	for f.delayed.getNextTime() <= now {
		if datagram := f.delayed.pop(); datagram.isIncoming {
			f.link.Deliver(datagram.class, datagram.peer, datagram.payload)
		} else {
			f.link.Transmit(datagram.class, datagram.peer, datagram.payload)
		}
	}
	nextTime := f.delayed.getNextTime()
	return nextTime.Sub(now), nextTime != history.Never
}

func (f *faultFilter) delayDatagram(dueAt history.Time, datagram delayedDatagram) {
	if len(f.delayed.entries) >= maxDelayedCount {
		f.process.exitOnError("delay a datagram", errors.New("too many datagrams are delayed"))
	}
	f.delayed.push(dueAt, datagram)
}

func (f *faultFilter) relayDatagram(datagram *Datagram) {
	if f.relayed == nil {
		f.relayed = make(chan *Datagram, maxRelayQueueLength)
		go func() {
			for datagram := range f.relayed {
				f.process.sendReport(Report{Datagram: datagram})
			}
		}()
	}
	f.relayed <- datagram
}

// injectDatagram delivers a datagram that the launcher has stored. Any goroutine may call it.
func (f *faultFilter) injectDatagram(datagram *Datagram) {
	f.injected <- datagram
	f.link.Wake()
}

func hashFlow(class transport.Class, from, to netip.AddrPort) uint64 {
	return netfault.HashFlow(
		netip.AddrPortFrom(from.Addr(), from.Port()+uint16(class)),
		netip.AddrPortFrom(to.Addr(), to.Port()+uint16(class)))
}
