package lookup

import (
	"math"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// maxWatchesPerStep bounds the watches that one step of a scan handles, to a few milliseconds (P7).
const maxWatchesPerStep = 2048

// These handles belong to no query. A member ends its answer to a datagram of registrations with one KindNoRecord that has
// incarnationHandle. They differ because an acceptor without standing waits echoes each registration.
const (
	registrationHandle = math.MaxUint32
	incarnationHandle  = math.MaxUint32 - 1
)

// pendingRegistration is a volume that has been confirmed or is to be renewed.
type pendingRegistration struct {
	handle uint32
	// isRepeated tells that its members have the wait, unless they have restarted.
	isRepeated bool
}

// memberIncarnation is what a member has answered to the registration that left at askedAt.
type memberIncarnation struct {
	value   uint64
	askedAt clock.Instant
	// lastPacket is the number of the latest datagram with a registration, or 0.
	lastPacket uint64
}

// standingWaits keeps every confirmed watch registered at enough members of its cell that one of them pushes the volume's next
// acceptance. A holder that has failed cannot tell its watchers anything.
type standingWaits struct {
	watches   *watchTable
	sendQueue *channel.SendQueue
	// members has the result of peerTable.selectWaitMembers for each cell in use.
	members map[placement.CellID][]*channel.Peer
	// incarnations has no entry for a member that has not told its own.
	incarnations map[*channel.Peer]memberIncarnation
	// pending holds the volumes that are registered at registerAt.
	pending    []pendingRegistration
	registerAt clock.Instant
	renewAt    clock.Instant
	// scans holds the functions that have yet to visit some watch. nextHandle is the progress of the first.
	scans      []func(clock.Instant, *watchedVolume)
	nextHandle int
	// probeUntil is when the latest registration is given up at an unresponsive member. That is then in missed until it replies.
	probeUntil clock.Instant
	missed     map[*channel.Peer]bool
}

func newStandingWaits(now clock.Instant, watches *watchTable) *standingWaits {
	w := &standingWaits{watches: watches, members: map[placement.CellID][]*channel.Peer{}, missed: map[*channel.Peer]bool{}, registerAt: clock.Never}
	w.incarnations = map[*channel.Peer]memberIncarnation{}
	// Clients that start together must not renew together.
	w.renewAt = now.Add(timing.WaitRenewInterval - time.Duration(watches.config.Seed%uint64(timing.WaitRenewInterval/2)))
	w.sendQueue = watches.peers.channel.AddSendQueue(channel.PriorityLowest, transport.ClassLookup, w.encodeRegistration)
	return w
}

// add must follow each direct confirmation of v. Only from then on does the relay's log have all restarts of members.
// The registration follows within a renewal interval, outside the burst that has caused the confirmation. Until then
// v has its earlier waits, or that of its first query.
func (w *standingWaits) add(now clock.Instant, v *watchedVolume, isRepeated bool) {
	w.pending = append(w.pending, pendingRegistration{v.handle, isRepeated})
	w.registerAt = min(w.registerAt, now.Add(w.watches.peers.getRenewInterval()))
}

func (w *standingWaits) getMembers(cell placement.CellID) []*channel.Peer {
	members := w.members[cell]
	if members == nil {
		members = w.watches.peers.selectWaitMembers(cell)
		w.members[cell] = members
	}
	return members
}

// register sends the wait of v to those of its members that isSelected accepts.
func (w *standingWaits) register(now clock.Instant, v *watchedVolume, isSelected func(member *channel.Peer) bool) {
	for _, member := range w.getMembers(w.watches.config.Map.FindCell(v.ref)) {
		if isSelected(member) {
			w.sendQueue.Mark(member, v.handle)
			w.probeUntil = now.Add(w.watches.config.Map.Timing.LeaseDuration)
		}
	}
}

// registerPending sends a member only one of the repeated registrations, whose answer shows a restart. After a missed
// report all watches are confirmed again, and their registrations would keep slow acceptors too busy for the next.
func (w *standingWaits) registerPending(now clock.Instant, registrations []pendingRegistration) {
	isAsked := map[*channel.Peer]bool{}
	for _, registration := range registrations {
		if v := w.watches.volumes.FindByHandle(registration.handle); v != nil && v.holder != nil {
			w.register(now, v, func(member *channel.Peer) bool {
				_, isKnown := w.incarnations[member]
				isNeeded := !registration.isRepeated || !isKnown || !isAsked[member]
				isAsked[member] = true
				return isNeeded
			})
		}
	}
}

// observeIncarnation takes the answer of member to the registration that left at askedAt.
func (w *standingWaits) observeIncarnation(now, askedAt clock.Instant, member *channel.Peer, incarnation uint64) {
	previous, isKnown := w.incarnations[member]
	if askedAt < previous.askedAt {
		return
	}
	w.incarnations[member] = memberIncarnation{incarnation, askedAt, previous.lastPacket}
	if isKnown && incarnation != previous.value {
		w.registerAll(now, member)
	}
}

// observeReplyWithoutIncarnation detects that member has restarted with a release that tells no incarnation.
func (w *standingWaits) observeReplyWithoutIncarnation(now clock.Instant, member *channel.Peer, header *wire.Header) {
	if header.Packet != 0 && !header.IsPartial && header.Packet == w.incarnations[member].lastPacket {
		delete(w.incarnations, member)
		w.registerAll(now, member)
	}
}

func (w *standingWaits) registerAll(now clock.Instant, peer *channel.Peer) {
	w.beginScan(now, func(now clock.Instant, v *watchedVolume) {
		if v.holder != nil {
			w.register(now, v, func(member *channel.Peer) bool { return member == peer })
		}
	})
}

// moveToNewMembers must follow a change of the map from previousMap.
func (w *standingWaits) moveToNewMembers(now clock.Instant, previousMap *placement.Map) {
	previous := w.members
	w.members = map[placement.CellID][]*channel.Peer{}
	w.beginScan(now, func(now clock.Instant, v *watchedVolume) {
		if v.holder != nil {
			w.register(now, v, func(member *channel.Peer) bool {
				return !slices.Contains(previous[previousMap.FindCell(v.ref)], member)
			})
		}
	})
}

// ObserveLookupPortReply takes each reply from the lookup port of acceptor, and repeats the registrations that it has missed.
func (c *Client) ObserveLookupPortReply(now clock.Instant, acceptor wire.NodeID) {
	w, peer := c.watches.waits, c.peers.acceptors[acceptor]
	if w.missed[peer] {
		delete(w.missed, peer)
		w.registerAll(now, peer)
	}
}

// VisitWaitMembers calls visit, in any order, for each member at which a watch may have a standing wait.
func (c *Client) VisitWaitMembers(visit func(*channel.Peer)) {
	if c.watches.watchCount == 0 {
		return
	}
	for _, members := range c.watches.waits.members {
		for _, member := range members {
			visit(member)
		}
	}
}

// beginScan calls visit for each watched volume, in steps.
func (w *standingWaits) beginScan(now clock.Instant, visit func(clock.Instant, *watchedVolume)) {
	if w.scans = append(w.scans, visit); len(w.scans) == 1 {
		w.continueScan(now)
	}
}

func (w *standingWaits) continueScan(now clock.Instant) {
	volumes := &w.watches.volumes
	for end := min(w.nextHandle+maxWatchesPerStep, volumes.CountHandles()); w.nextHandle < end; w.nextHandle++ {
		if v := volumes.FindByHandle(uint32(w.nextHandle)); v != nil {
			w.scans[0](now, v)
		}
	}
	if w.nextHandle == volumes.CountHandles() {
		w.scans, w.nextHandle = slices.Delete(w.scans, 0, 1), 0
	}
}

// encodeRegistration states the known token, so that the member pushes at once if the holder has already changed.
func (w *standingWaits) encodeRegistration(now clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
	if !peer.IsResponsive() && now >= w.probeUntil {
		w.missed[peer] = true
		return
	}
	if v := w.watches.volumes.FindByHandle(handle); v != nil && v.holder != nil && slices.Contains(w.members[w.watches.config.Map.FindCell(v.ref)], peer) {
		batch.Append(&wire.Entry{Kind: wire.KindLocate, Flags: wire.FlagStanding | wire.FlagEveryMajority, Key: v.ref.Key, Handle: registrationHandle, Counter: v.token})
		if incarnation, isKnown := w.incarnations[peer]; isKnown {
			incarnation.lastPacket = batch.Header.Packet
			w.incarnations[peer] = incarnation
		}
	}
}

// advance returns when it must be called again. The renewal needs no wake-up of its own, because a watch has one per interval.
func (w *standingWaits) advance(now clock.Instant) clock.Instant {
	if now >= w.renewAt {
		w.renewAt = now.Add(timing.WaitRenewInterval)
		w.beginScan(now, func(now clock.Instant, v *watchedVolume) { w.add(now, v, false) })
	} else if len(w.scans) > 0 {
		w.continueScan(now)
	}
	if now >= w.registerAt {
		count := min(len(w.pending), maxWatchesPerStep)
		w.registerPending(now, w.pending[:count])
		if w.pending = w.pending[count:]; len(w.pending) == 0 {
			w.pending, w.registerAt = nil, clock.Never
		}
	}
	if len(w.scans) > 0 {
		return now
	}
	return w.registerAt
}
