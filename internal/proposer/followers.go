package proposer

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// The errors of Engine.Transfer.
var (
	ErrNoStandby = errors.New("no such standby waits for the lease")
	ErrNotHeld   = errors.New("the lease is not held")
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
}

func (f *follower) isStandby() bool { return f.order != orderWatcher }

func (v *volume) findFollower(p *peer) int {
	return slices.IndexFunc(v.followers, func(f follower) bool {
		return f.peer.contact.Node == p.contact.Node && f.peer.readerID == p.readerID
	})
}

// handleConfirm tells the sender whether this process holds the lease at this instant (R9).
func (e *Engine) handleConfirm(now clock.Instant, request *wire.Entry, reply *wire.Batch) {
	e.counters.Confirmations++
	answer := wire.Entry{Kind: wire.KindNotHeld, Handle: request.Handle, Counter: request.Counter}
	if v := e.volumes[request.Key]; v != nil && v.isHeld(now) {
		answer.Kind, answer.Value, answer.Duration = wire.KindHeld, v.term.Counter, v.claim.Deadline().Sub(now)
		if request.Flags&wire.FlagStandby != 0 {
			answer.Flags = wire.FlagStandby
			answer.Position = uint8(e.addFollower(now, v, int(min(request.Value, math.MaxUint8))))
		} else if request.Flags&wire.FlagFollow != 0 {
			e.addFollower(now, v, orderWatcher)
		}
		if request.Flags&wire.FlagFollow != 0 && e.announce(now, v) {
			answer.Kind, answer.Relay = wire.KindHeldRelayed, e.voucher.relay
		}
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
		v.followers[index].seenAt, v.followers[index].sentAt = now, max(v.followers[index].sentAt, e.message.SentAt)
		return index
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
	v.followers = append(v.followers, follower{sender, order, now, e.message.SentAt})
	v.sortFollowers()
	return v.findFollower(sender)
}

// evictFollower removes the watcher or else, for a new standby, the standby that was seen least recently.
func (v *volume) evictFollower(newOrder int) bool {
	first := slices.IndexFunc(v.followers, func(f follower) bool { return !f.isStandby() })
	if first < 0 && newOrder == orderWatcher {
		return false
	}
	oldest := slices.MinFunc(v.followers[max(first, 0):], func(a, b follower) int { return cmp.Compare(a.seenAt, b.seenAt) })
	index := v.findFollower(oldest.peer)
	v.followers = slices.Delete(v.followers, index, index+1)
	return true
}

func (v *volume) sortFollowers() {
	slices.SortStableFunc(v.followers, func(a, b follower) int { return cmp.Compare(a.order, b.order) })
	v.claim.hasStandby.Store(len(v.followers) > 0 && v.followers[0].isStandby())
}

func (e *Engine) handleWithdraw(now clock.Instant, request *wire.Entry) {
	v := e.volumes[request.Key]
	if v == nil {
		return
	}
	if index := v.findFollower(e.findSender(now)); index >= 0 && e.message.SentAt >= v.followers[index].sentAt {
		v.followers[index].order, v.followers[index].sentAt = orderWatcher, e.message.SentAt
		v.sortFollowers()
	}
}

// Transfer releases claim's lease so that the standby named server, or the first standby if server
// is empty, takes it. The other standbys wait 300 ms longer than usual. On error nothing changes.
func (e *Engine) Transfer(now clock.Instant, claim *Claim, server string) error {
	v := claim.volume
	if v == nil || v.claim != claim || !v.isHeld(now) {
		return ErrNotHeld
	}
	index := slices.IndexFunc(v.followers, func(f follower) bool { return f.isStandby() && (server == "" || f.peer.name == server) })
	if index < 0 {
		return ErrNoStandby
	}
	var flags wire.Flags
	if server != "" {
		flags = wire.FlagTransfer
		v.followers[index].order = -1
		v.sortFollowers()
	}
	e.releaseTerm(now, v, flags)
	return nil
}

// notifyFollowers tells the followers that the term has been released, and returns the standbys,
// which the acceptors will notify again.
func (e *Engine) notifyFollowers(now clock.Instant, v *volume, flags wire.Flags) []wire.Contact {
	var standbys []wire.Contact
	notice := wire.Entry{Kind: wire.KindNotice, Key: v.key, Ballot: paxoslease.Ballot{Counter: v.term.Counter, Owner: e.config.Incarnation}}
	for index, f := range v.followers {
		class := lookupClass
		notice.Flags, notice.Position = 0, 0
		if f.isStandby() {
			class, notice.Flags, notice.Position = acquisitionClass, wire.FlagPositioned, wire.ComputePosition(index, flags)
			standbys = append(standbys, f.peer.contact)
		}
		e.send(now, f.peer, class, &notice)
	}
	if len(standbys) > 0 {
		v.holder = v.followers[0].peer
	}
	v.followers = nil
	return standbys
}
