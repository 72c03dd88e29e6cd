package acceptor

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// maxWaitLists bounds the volumes with waiting standbys. Past it a standby still polls.
	maxWaitLists   = 1 << 20
	noticeInterval = 150 * time.Millisecond
	noticeCount    = 5
	// A standby with minBulkNoticeCount due notices is taking over a drain, and the repeats of five members would
	// crowd their votes out of a narrow link. It gets only one of each member's notices before the last.
	minBulkNoticeCount = 16
	// A request whose stamp is older than maxAnswerAge does not show that its sender is attempting now.
	maxAnswerAge = 500 * time.Millisecond
	// releaserLifetime outlasts the time for which a server that released a lease leaves it to the others.
	releaserLifetime = time.Second
)

// waiter is a standby that must hear of a release.
type waiter struct {
	contact wire.Contact
	// counter is that of the request or the release that registered it. Earlier requests do not remove it.
	counter uint64
	// flags and position are copied into the notice.
	flags    wire.Flags
	position uint8
}

type waitList struct {
	key     placement.VolumeKey
	waiters []waiter
	expiry  clock.Instant
	// released is announced to the waiters at noticeAt, while noticesLeft is positive.
	released paxoslease.Ballot
	// releasedFlags is wire.FlagTerm if released is known to have been a term, and otherwise 0.
	releasedFlags wire.Flags
	noticeAt      clock.Instant
	noticesLeft   int
	releaser      releaser
}

// releaser is the server that released the latest term. Until expiry it may be waiting for another
// server's term, without being registered with that server or here.
type releaser struct {
	contact wire.Contact
	ballot  paxoslease.Ballot
	expiry  clock.Instant
}

type notice struct {
	waiter
	list *waitList
}

// notifier repeats the news of a release to each standby until that standby sends a prepare. It
// covers lost notices, and standbys that cannot reach the holder.
type notifier struct {
	lists      map[placement.VolumeKey]*waitList
	announcing []*waitList
}

func (n *notifier) findOrAddList(key placement.VolumeKey) *waitList {
	list := n.lists[key]
	if list == nil && len(n.lists) < maxWaitLists {
		if n.lists == nil {
			n.lists = map[placement.VolumeKey]*waitList{}
		}
		list = &waitList{key: key}
		n.lists[key] = list
	}
	return list
}

// addWaiter registers w until expiry, and reports whether there was room.
func (n *notifier) addWaiter(key placement.VolumeKey, w waiter, expiry clock.Instant) bool {
	list := n.findOrAddList(key)
	if list == nil {
		return false
	}
	if index := slices.IndexFunc(list.waiters, func(other waiter) bool { return other.contact.Node == w.contact.Node }); index >= 0 {
		w.counter = max(w.counter, list.waiters[index].counter)
		list.waiters = slices.Delete(list.waiters, index, index+1)
	}
	if len(list.waiters) == wire.MaxContacts {
		list.waiters = slices.Delete(list.waiters, 0, 1)
	}
	list.waiters = append(list.waiters, w)
	list.expiry = max(list.expiry, expiry)
	return true
}

// removeWaiter unregisters node, which has sent a request with counter.
func (n *notifier) removeWaiter(key *placement.VolumeKey, node wire.NodeID, counter uint64) {
	if len(n.lists) == 0 {
		return
	}
	if list := n.lists[*key]; list != nil {
		list.waiters = slices.DeleteFunc(list.waiters, func(w waiter) bool { return w.contact.Node == node && w.counter <= counter })
		if len(list.waiters) == 0 && list.releaser.expiry == 0 {
			delete(n.lists, *key)
		}
	}
}

// positionWaiters gives every waiter of key the turn position. Standbys that the holder does not know
// must also leave a transferred lease to its successor.
func (n *notifier) positionWaiters(key placement.VolumeKey, position uint8) {
	if list := n.lists[key]; list != nil {
		for index := range list.waiters {
			list.waiters[index].flags, list.waiters[index].position = wire.FlagPositioned, position
		}
	}
}

// hasWaiters reports whether a standby is registered for key.
func (n *notifier) hasWaiters(key placement.VolumeKey) bool {
	list := n.lists[key]
	return list != nil && len(list.waiters) > 0
}

// findPredecessor returns the other server that recently released an earlier term of key than next did.
func (n *notifier) findPredecessor(now clock.Instant, key placement.VolumeKey, next releaser) (wire.Contact, bool) {
	list := n.lists[key]
	if list == nil {
		return wire.Contact{}, false
	}
	previous := list.releaser
	return previous.contact, now < previous.expiry && previous.ballot.Counter < next.ballot.Counter && previous.contact.Node != next.contact.Node
}

// findLaterRelease returns the ballot of a recently released term of key that is above counter.
func (n *notifier) findLaterRelease(now clock.Instant, key placement.VolumeKey, counter uint64) (paxoslease.Ballot, bool) {
	list := n.lists[key]
	if list == nil {
		return paxoslease.Ballot{}, false
	}
	return list.releaser.ballot, now < list.releaser.expiry && counter < list.releaser.ballot.Counter
}

// recordReleaser remembers next, unless its release is a repeated or a late one.
func (n *notifier) recordReleaser(now clock.Instant, key placement.VolumeKey, next releaser) {
	if list := n.findOrAddList(key); list != nil && (list.releaser.ballot.Counter < next.ballot.Counter || list.releaser.expiry <= now) {
		list.releaser, list.expiry = next, max(list.expiry, next.expiry)
	}
}

// announce starts notifying the waiters of key, at the instant firstAt, that ballot was released.
// flags is wire.FlagTerm or 0.
func (n *notifier) announce(key placement.VolumeKey, ballot paxoslease.Ballot, flags wire.Flags, firstAt clock.Instant) {
	list := n.lists[key]
	if list == nil || len(list.waiters) == 0 {
		return
	}
	if list.released == ballot {
		list.releasedFlags |= flags
		return
	}
	if list.noticesLeft == 0 {
		n.announcing = append(n.announcing, list)
	}
	list.released, list.releasedFlags, list.noticeAt, list.noticesLeft = ballot, flags, firstAt, noticeCount
}

// collectDue returns the notices to send now, sorted by receiver, and the instant of the next. The end of
// a failed attempt is announced only until the volume has another acceptance.
func (n *notifier) collectDue(now clock.Instant, hasLiveRecord func(clock.Instant, *placement.VolumeKey) bool) ([]notice, clock.Instant) {
	var due []notice
	next := clock.Never
	n.announcing = slices.DeleteFunc(n.announcing, func(list *waitList) bool {
		switch {
		case list.noticeAt > now:
		case list.releasedFlags == 0 && hasLiveRecord(now, &list.key):
			list.released, list.noticesLeft = paxoslease.Ballot{}, 0
		default:
			for _, w := range list.waiters {
				due = append(due, notice{w, list})
			}
			// The grid lets the repeated notices for one standby share a datagram.
			list.noticeAt = clock.Instant((time.Duration(now) + noticeInterval).Round(noticeInterval))
			list.noticesLeft--
		}
		if len(list.waiters) == 0 || list.noticesLeft == 0 {
			list.noticesLeft = 0
			return true
		}
		next = min(next, list.noticeAt)
		return false
	})
	slices.SortStableFunc(due, func(a, b notice) int { return cmp.Compare(a.contact.Node, b.contact.Node) })
	return due, next
}

// thinBulkNotices reduces the due notices of one standby. Members with different seeds keep different ones.
func thinBulkNotices(notices []notice, seed uint64) []notice {
	if len(notices) < minBulkNoticeCount {
		return notices
	}
	return slices.DeleteFunc(notices, func(n notice) bool {
		keptIndex := 1 + int(n.list.key[seed%uint64(len(n.list.key))])%(noticeCount-1)
		return n.list.noticesLeft != 0 && n.list.noticesLeft != keptIndex
	})
}

// sweep frees the lists whose registrations have expired.
func (n *notifier) sweep(now clock.Instant) {
	for key, list := range n.lists {
		if list.expiry <= now && list.noticesLeft == 0 {
			delete(n.lists, key)
		}
	}
	n.lists = compactMap(n.lists)
}
