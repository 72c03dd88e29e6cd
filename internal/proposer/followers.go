package proposer

import (
	"cmp"
	"math"
	"slices"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// A follower's order is its rank if it is a standby, or one of these.
const (
	// orderReplaced marks a standby whose server name another process has used since. It has
	// probably exited, so it must not delay the others.
	orderReplaced = math.MaxUint8 + 1 + iota
	orderWatcher
)

// follower is a node that has confirmed a held term and wants to hear of its release.
type follower struct {
	peer  *peer
	order int
	// seenAt is the time of its last confirmation.
	seenAt clock.Instant
	// sentAt is the send time of its latest request, on its own clock. A relay confirms the term from
	// then on, so nothing would correct the effect of an earlier request that arrives late.
	sentAt clock.Instant
	// isSilent is set from an unanswered probe until the follower is heard again.
	isSilent bool
	// isFirst marks the standby that was first after the last sort.
	isFirst bool
	// acceptsStandbys is copied from the header of its request.
	acceptsStandbys bool
}

func (f *follower) isStandby() bool { return f.order != orderWatcher }

// isLiveStandby reports whether f is a standby that shows no sign of having exited.
func (f *follower) isLiveStandby() bool { return f.order < orderReplaced && !f.isSilent }

// getSortKey puts a silent standby with the replaced ones.
func (f *follower) getSortKey() int {
	if f.isSilent {
		return max(f.order, orderReplaced)
	}
	return f.order
}

func (v *volume) findFollower(p *peer) int {
	return slices.IndexFunc(v.followers, func(f follower) bool {
		return f.peer.contact.Node == p.contact.Node && f.peer.readerID == p.readerID
	})
}

// countStandbys returns how many followers are standbys. They precede the watchers.
func (v *volume) countStandbys() int {
	if index := slices.IndexFunc(v.followers, func(f follower) bool { return !f.isStandby() }); index >= 0 {
		return index
	}
	return len(v.followers)
}

// handleConfirm tells the sender whether this process holds the lease at this instant (R9).
func (e *Engine) handleConfirm(now clock.Instant, request *wire.Entry, reply *wire.Batch) {
	e.counters.Confirmations++
	answer := wire.Entry{Kind: wire.KindNotHeld, Handle: request.Handle, Counter: request.Counter}
	v := e.volumes.Find(request.Key)
	switch {
	case v == nil || v.claim == nil:
		answer.Flags = wire.FlagUnclaimed
	case v.isHeld(now):
		answer.Kind, answer.Value, answer.Duration = wire.KindHeld, v.term.Counter, v.claim.Deadline().Sub(now)
		if request.Flags&wire.FlagStandby != 0 && request.Counter != probeCounter {
			answer.Flags = wire.FlagStandby
			answer.Position = uint8(e.addFollower(now, v, int(min(request.Value, math.MaxUint8))))
		} else if request.Flags&wire.FlagFollow != 0 {
			e.addFollower(now, v, orderWatcher)
		}
		if request.Flags&wire.FlagFollow != 0 && e.announce(now, v) {
			answer.Kind, answer.Relay = wire.KindHeldRelayed, e.voucher.relay
		}
	case request.Counter == probeCounter && request.Flags&wire.FlagStandby != 0 && v.state == stateFollowing && v.holder == e.findSender(now):
		v.position = max(v.position, 1)
	}
	reply.Append(&answer)
}

func (v *volume) isHeld(now clock.Instant) bool {
	return v.state == stateHolding && v.claim.IsValid(now)
}

// addFollower registers the sender, and returns its index. Standbys come first, by rank and then by
// arrival. A watcher that finds no room still learns of the change within one interval.
func (e *Engine) addFollower(now clock.Instant, v *volume, order int) int {
	sender := e.findSender(now)
	index := v.findFollower(sender)
	if index >= 0 && (v.followers[index].order == order || e.message.SentAt < v.followers[index].sentAt) {
		v.followers[index].sentAt = max(v.followers[index].sentAt, e.message.SentAt)
		return e.markFollowerSeen(now, v, index)
	}
	if index >= 0 {
		v.followers = slices.Delete(v.followers, index, index+1)
	}
	if len(v.followers) == wire.MaxContacts && !v.evictFollower(order) {
		return -1
	}
	for index := range v.followers {
		if f := &v.followers[index]; order != orderWatcher && f.isStandby() && f.peer.name == sender.name {
			f.order = orderReplaced
		}
	}
	v.followers = append(v.followers, follower{peer: sender, order: order, seenAt: now, sentAt: e.message.SentAt, acceptsStandbys: e.message.AcceptsStandbys})
	if e.sortFollowers(now, v); v.followers[0].peer == sender && len(v.followers) > 1 && v.followers[1].isLiveStandby() {
		// The retraction takes up to a renewal interval, so a probe with FlagStandby tells the displaced standby at once.
		e.send(now, v.followers[1].peer, acquisitionClass, &wire.Entry{Kind: wire.KindConfirm, Flags: wire.FlagStandby, Key: v.key, Handle: v.handle, Counter: probeCounter})
	}
	return v.findFollower(sender)
}

// markFollowerSeen records a message from the follower at index, and returns its new index.
func (e *Engine) markFollowerSeen(now clock.Instant, v *volume, index int) int {
	f := &v.followers[index]
	if f.seenAt = now; !f.isSilent {
		return index
	}
	p := f.peer
	f.isSilent = false
	e.sortFollowers(now, v)
	return v.findFollower(p)
}

// evictFollower removes the follower that was seen least recently. A live standby makes room only for
// another standby, and only if all followers are live standbys.
func (v *volume) evictFollower(newOrder int) bool {
	first := slices.IndexFunc(v.followers, func(f follower) bool { return !f.isLiveStandby() })
	if first < 0 && newOrder == orderWatcher {
		return false
	}
	oldest := slices.MinFunc(v.followers[max(first, 0):], func(a, b follower) int { return cmp.Compare(a.seenAt, b.seenAt) })
	index := v.findFollower(oldest.peer)
	v.followers = slices.Delete(v.followers, index, index+1)
	return true
}

// sortFollowers orders the followers of a held term. If another standby becomes the first, all must
// confirm again: a relay reports no positions, and two standbys that both go first split the vote (R12).
func (e *Engine) sortFollowers(now clock.Instant, v *volume) {
	slices.SortStableFunc(v.followers, func(a, b follower) int { return cmp.Compare(a.getSortKey(), b.getSortKey()) })
	v.claim.hasStandby.Store(len(v.followers) > 0 && v.followers[0].isLiveStandby())
	if len(v.followers) == 0 || v.followers[0].isFirst || !v.followers[0].isStandby() {
		return
	}
	for index := range v.followers {
		v.followers[index].isFirst = index == 0
	}
	// A sole standby that is confirming now gets its position with the answer.
	if v.followers[0].seenAt < now || (len(v.followers) > 1 && v.followers[1].isStandby()) {
		e.voucher.retract(v)
	}
}

func (e *Engine) handleWithdraw(now clock.Instant, request *wire.Entry) {
	v := e.volumes.Find(request.Key)
	if v == nil {
		return
	}
	if index := v.findFollower(e.findSender(now)); index >= 0 && e.message.SentAt >= v.followers[index].sentAt {
		v.followers[index].order, v.followers[index].sentAt = orderWatcher, e.message.SentAt
		e.sortFollowers(now, v)
	}
}

// notifyFollowers tells the followers that the term has been released, and returns the standbys,
// which the acceptors will notify again.
func (e *Engine) notifyFollowers(now clock.Instant, v *volume, flags wire.Flags) []wire.Contact {
	e.addInheritedStandbys(now, v)
	standbys := make([]wire.Contact, v.countStandbys())
	for index := range standbys {
		standbys[index] = v.followers[index].peer.contact
	}
	notice := wire.Entry{Kind: wire.KindNotice, Key: v.key, Ballot: paxoslease.Ballot{Counter: v.term.Counter, Owner: e.config.Incarnation}}
	// A drain through a narrow link notifies only the standbys. The watchers learn of it within an interval.
	isDeferred := e.uplink.IsNarrow(now) && v.cell.releases.queuedCount > 0
	for index, f := range v.followers {
		class := lookupClass
		notice.Flags, notice.Position = 0, 0
		if f.isStandby() {
			class, notice.Flags, notice.Position = acquisitionClass, wire.FlagPositioned, wire.ComputePosition(index, flags)
		}
		if isDeferred {
			notice.Flags |= wire.FlagDeferred
		}
		if f.isStandby() || !isDeferred {
			e.send(now, f.peer, class, &notice)
		}
		if f.isStandby() && !isDeferred {
			e.sendOtherStandbys(now, v, f, standbys)
		}
	}
	if len(standbys) > 0 {
		v.holder = v.followers[0].peer
	}
	v.followers = nil
	return standbys
}

// demoteUnresponsiveStandbys moves back the standbys whose servers have stopped answering this one, in
// probes or lookups of any volume.
func (e *Engine) demoteUnresponsiveStandbys(now clock.Instant, v *volume) {
	for index := range v.followers {
		f := &v.followers[index]
		p := cmp.Or(e.servers[f.peer.contact.Node], f.peer)
		f.isSilent = f.isSilent || (p.isUnresponsive(now) && f.seenAt < p.askedSince)
	}
	e.sortFollowers(now, v)
}
