package channel

import (
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// maxTimeoutCount is the number of consecutive timeouts after which a peer is unresponsive.
const maxTimeoutCount = 2

// Peer is a channel's state for one other node.
type Peer struct {
	// Contact may be changed at any time.
	wire.Contact
	// ReaderID is set if the peer has a read-only credential.
	ReaderID uint64
	// Context belongs to the caller.
	Context any

	// pending is indexed by send queue, and only as long as needed.
	pending     []pendingSet
	sentPackets []*sentPacket
	isQueued    [queueCount]bool
	lastPacket  uint64
	roundTrip   roundTripEstimator
	pathSize    pathSize
	// jitter is the recent maximum of the delay by which the path has reordered datagrams in a mass change.
	jitter time.Duration
	// answeredSentAt is the latest send time that the peer has echoed.
	answeredSentAt clock.Instant
	// requestSentAt is the latest send time that ObserveSource has had, on the peer's clock.
	requestSentAt clock.Instant
	timeoutCount  int
	timedOutAt    clock.Instant
	// renewalLossCount counts the datagrams that were lost with transport.ClassRenewal, and have yet to be replaced (N9).
	renewalLossCount int
	// isLatestReplyOnRenewalPort tells that a loss may be due to either port or to neither. It stays false for a peer that only gets pushes.
	isLatestReplyOnRenewalPort bool
	// isLate is set by the limiter if the latest answer was late.
	isLate bool
	// wasLate tells that the peer was already known to be late when that request left.
	wasLate bool
	// timelyAnswerCount counts the answers since the peer was last late or idle. Only the lookup layer uses it.
	timelyAnswerCount int
	// extraProbeTokenCount is what the latest unanswered probe cost beyond one token.
	extraProbeTokenCount int
	// isProbeExpedited is set from ExpediteProbe until the next datagram.
	isProbeExpedited bool

	// received holds the peer's pushes. Their acknowledgement is due at ackAt, unless that is 0.
	received wire.Ack
	ackAt    clock.Instant
	ackClass transport.Class
	timer    timer.Timer[*Peer]
}

// sentPacket is a datagram that is neither acknowledged nor lost.
type sentPacket struct {
	packet   uint64
	priority Priority
	class    transport.Class
	items    []item
	// cost is 0 for a probe.
	cost                        int
	sentAt, repeatAt, timeoutAt clock.Instant
	repeatCount                 int
	// wasUnloaded tells that the node had only heartbeats in flight, or datagrams with room to spare in a window of full size.
	wasUnloaded bool
	// isLarge tells that the datagram may exceed wire.SmallDatagramSize.
	isLarge bool
	// isBulk tells that the datagram is part of a mass change.
	isBulk bool
	// isOvertaken tells that the answer to a later datagram has shortened timeoutAt.
	isOvertaken bool
	reply       replyParts
}

type item struct {
	sendQueue uint32
	handle    uint32
}

// replyParts collects the datagrams of the reply to one transmission.
type replyParts struct {
	sentAt clock.Instant
	// expected is 0 until the last part has arrived.
	received, expected uint64
}

// add reports whether header completes the reply.
func (r *replyParts) add(header *wire.Header) bool {
	if r.sentAt != header.SentAt {
		*r = replyParts{sentAt: header.SentAt}
	}
	r.received |= 1 << header.Part
	if !header.IsPartial {
		r.expected = 2<<header.Part - 1
	}
	return r.received == r.expected
}

// ObserveSource takes the source of a request for the peer's address, unless the request may be a replay. It
// reports whether it did.
func (p *Peer) ObserveSource(source netip.AddrPort, sentAt clock.Instant) bool {
	if sentAt <= p.requestSentAt {
		return false
	}
	p.requestSentAt = sentAt
	p.Address = source
	return true
}

// IsResponsive reports whether the peer has answered since its last timeouts.
func (p *Peer) IsResponsive() bool { return p.timeoutCount < maxTimeoutCount }

// IsLate reports whether the latest answer waited in a queue for more than timing.MaxQueueDelay.
func (p *Peer) IsLate() bool { return p.isLate }

// HasTimedOut reports whether a datagram has timed out since the peer's last answer.
func (p *Peer) HasTimedOut() bool { return p.timeoutCount > 0 }

// IsIdle reports whether nothing is pending for the peer or in flight to it.
func (p *Peer) IsIdle() bool { return len(p.sentPackets) == 0 && !p.hasPending() }

// HasRequestInFlight reports whether a datagram to the peer is neither acknowledged nor lost.
func (p *Peer) HasRequestInFlight() bool { return len(p.sentPackets) > 0 }

// IsWaitingForWindow reports whether the peer's silence is only due to this node's own queue.
func (p *Peer) IsWaitingForWindow() bool {
	return p.timeoutCount == 0 && len(p.sentPackets) == 0 && p.hasPending()
}

// HasAnsweredSince reports whether the peer has answered a datagram that was sent at instant or later.
func (p *Peer) HasAnsweredSince(instant clock.Instant) bool { return p.answeredSentAt >= instant }

// RoundTrip returns the latest round trip, or 0 before the first.
func (p *Peer) RoundTrip() time.Duration { return p.roundTrip.latest }

// BaseRoundTrip returns the round trip without queues, or 0 while that is unknown.
func (p *Peer) BaseRoundTrip() time.Duration { return p.roundTrip.getBase() }

// SetBaseRoundTrip is for a node that sends the peer no heartbeats, and so cannot measure the base itself.
func (p *Peer) SetBaseRoundTrip(base time.Duration) { p.roundTrip.setBase(base) }

// ForgetPushes must be called when the peer starts numbering its pushes anew.
func (p *Peer) ForgetPushes() {
	p.received = wire.Ack{}
	p.ackAt = 0
}

func (p *Peer) hasLongPath() bool { return p.BaseRoundTrip() >= timing.LocalRoundTrip }

// isLongPathUnqueued reports whether the path is long, and its length and jitter explain roundTrip.
func (p *Peer) isLongPathUnqueued(roundTrip time.Duration) bool {
	return p.hasLongPath() && answer{roundTrip: roundTrip - p.jitter}.computeQueueDelay(p.BaseRoundTrip()) < timing.LocalRoundTrip
}

// observeJitter takes the round trip of a delivered datagram. A queue keeps the order, so it does not explain what an
// overtaken datagram took longer than the later one.
func (p *Peer) observeJitter(roundTrip time.Duration, isOvertaken bool) {
	const decayDivisor = 64
	p.jitter -= p.jitter / decayDivisor
	if isOvertaken {
		p.jitter = max(p.jitter, min(roundTrip-p.RoundTrip(), timing.MaxQueueDelay))
	}
}

// isRepeatedlyLate ignores the late answers that follow a single pause.
func (p *Peer) isRepeatedlyLate() bool { return p.isLate && p.wasLate }

// isBehindQueue reports whether a late answer arrived within the last round trip. An older one may be from a delay that is over.
func (p *Peer) isBehindQueue(now clock.Instant) bool {
	return p.isLate && now.Sub(p.answeredSentAt) < 2*p.RoundTrip()
}

func (p *Peer) countPending(sendQueue *SendQueue) int {
	if int(sendQueue.index) >= len(p.pending) {
		return 0
	}
	return p.pending[sendQueue.index].getLength()
}

func (p *Peer) hasPending() bool {
	for sendQueue := range p.pending {
		if p.pending[sendQueue].getLength() > 0 {
			return true
		}
	}
	return false
}

func (p *Peer) hasFullDatagram() bool {
	return slices.ContainsFunc(p.pending, func(s pendingSet) bool { return s.getLength() >= fullItemCount })
}

func (p *Peer) hasSentPacket(priority Priority) bool {
	for _, f := range p.sentPackets {
		if f.priority == priority || (f.priority < priority && f.priority != PriorityHeartbeat) {
			return true
		}
	}
	return false
}

// recordPush reports whether the push with header is new, and recent enough to be acknowledged.
func (p *Peer) recordPush(header *wire.Header) bool {
	received := &p.received
	if header.Packet > received.Packet {
		distance := header.Packet - received.Packet
		*received = wire.Ack{Packet: header.Packet, Earlier: received.Earlier<<distance | 1<<(distance-1), SentAt: header.SentAt}
		return true
	}
	if received.Covers(header.Packet) {
		// The sender must not take the loss of an acknowledgement for a long round trip.
		received.SentAt = max(received.SentAt, header.SentAt)
		return false
	}
	received.Earlier |= 1 << (received.Packet - 1 - header.Packet)
	return received.Covers(header.Packet)
}
