package lookup

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// watchState tells where the next answer for a watched volume comes from.
type watchState uint8

const (
	watchNew       watchState = iota // watchAdmission starts the first query
	watchScheduled                   // the timer starts a query, or reads this process's own term
	watchQuerying                    // a query runs, and the timer reports "unknown"
	watchRelayed                     // the next report of its subscription
)

// watchedVolume is a volume with at least one watch. As a Listener it passes answers to all of them.
type watchedVolume struct {
	ref     placement.VolumeRef
	handle  uint32
	watches []*Watch
	// holder and token are those of the last confirmation, unless the volume has been found vacant.
	holder *remoteServer
	token  uint64
	// These are the highest ballot counters whose pushes have begun a query. Duplicates and replays begin none.
	acceptedCounter, endedCounter uint64
	// subscription is set while reports can confirm the term, which may be in any state.
	subscription *subscription
	termIndex    int32
	state        watchState
	// isUnknown tells that all watches have had "unknown" as their last answer.
	isUnknown bool
	// isQueued is set while the volume waits in watchAdmission.
	isQueued bool
	// nonce is the first that was sent since the current query began.
	nonce uint64
	// askAt is the AskedAt of the next "unknown". A pass of the query begins then.
	askAt clock.Instant
	// answeredAt is the time of the last answer. In watchRelayed, the subscription has it instead.
	answeredAt clock.Instant
	timer      timer.Timer[*watchedVolume]
}

// OnAnswer implements Listener.
func (v *watchedVolume) OnAnswer(now clock.Instant, answer Answer) {
	v.answeredAt = now
	v.isUnknown = answer.Holder == ""
	for _, watch := range v.watches {
		watch.Listener.OnAnswer(now, answer)
	}
}

// watchTable gives every watch an answer per renewal interval, and on each change.
type watchTable struct {
	config        *ClientConfig
	peers         *peerTable
	resolver      *resolver
	subscriptions *subscriptionSet
	waits         *standingWaits
	volumes       slab.Keyed[placement.VolumeKey, watchedVolume]
	timers        timer.Heap[*watchedVolume]
	watchCount    int
}

func newWatchTable(config *ClientConfig, peers *peerTable, resolver *resolver) *watchTable {
	volumes := slab.NewKeyed(config.Seed, func(v *watchedVolume) placement.VolumeKey { return v.ref.Key })
	return &watchTable{config: config, peers: peers, resolver: resolver, volumes: volumes}
}

func (t *watchTable) findHolder(key placement.VolumeKey) *remoteServer {
	if v := t.volumes.Find(key); v != nil {
		return v.holder
	}
	return nil
}

// add returns the volume of watch, or nil if there is no room. The caller must get it an answer.
func (t *watchTable) add(now clock.Instant, watch *Watch) *watchedVolume {
	v := t.volumes.Find(watch.Volume.Key)
	if v == nil {
		if t.volumes.Len() == MaxWatchedVolumes || !t.peers.hasCell(watch.Volume.Cell) {
			return nil
		}
		v = &watchedVolume{ref: watch.Volume, answeredAt: now}
		v.timer.Value = v
		v.handle = t.volumes.Add(v)
	}
	if len(v.watches) == MaxWatchesPerVolume {
		return nil
	}
	watch.nonce = t.resolver.drawNonce()
	v.watches = append(v.watches, watch)
	t.watchCount++
	return v
}

func (t *watchTable) remove(watch *Watch) {
	v := t.volumes.Find(watch.Volume.Key)
	if v == nil || !slices.Contains(v.watches, watch) {
		return
	}
	v.watches = slices.DeleteFunc(v.watches, func(other *Watch) bool { return other == watch })
	t.watchCount--
	if len(v.watches) == 0 {
		v.unsubscribe()
		t.resolver.removeWatched(v)
		t.timers.Stop(&v.timer)
		t.volumes.Remove(v)
	}
}

// refresh gets the watches of key a new answer.
func (t *watchTable) refresh(now clock.Instant, key placement.VolumeKey) {
	v := t.volumes.Find(key)
	if v == nil {
		return
	}
	v.unsubscribe() // A round that has begun is no answer for a new watch (R9).
	v.isUnknown = false
	t.beginQuery(now, v)
}

// beginQuery gets v a new answer, and asks its last holder first.
func (t *watchTable) beginQuery(now clock.Instant, v *watchedVolume) {
	t.beginQueryAt(now, v, candidate{server: v.holder, counter: v.token})
}

// beginQueryAt gets v a new answer, and asks first if that has a server.
func (t *watchTable) beginQueryAt(now clock.Instant, v *watchedVolume, first candidate) {
	if answer, isHeld := t.config.answerLocally(now, v.ref.Key); isHeld {
		t.resolver.removeWatched(v)
		v.holder = nil
		v.OnAnswer(now, answer)
		t.scheduleQuery(v, t.findNextTick(now))
		return
	}
	if v.state != watchQuerying {
		v.state = watchQuerying
		t.timers.Stop(&v.timer)
	}
	v.nonce = t.resolver.drawNonce()
	v.askAt = now
	lateness := max(0, now.Sub(t.findOverdueInstant(v)))
	if lateness > timing.RoundTimeout {
		lateness = 0 // This process was paused. The answer is late anyway, and all its watches now query at once.
	}
	t.timers.SetNoLaterThan(&v.timer, now.Add(t.computeTimeout()-lateness))
	t.resolver.addWatched(now, v, first)
}

func (t *watchTable) scheduleQuery(v *watchedVolume, at clock.Instant) {
	v.state = watchScheduled
	t.timers.Set(&v.timer, min(at, t.findOverdueInstant(v)))
}

// findOverdueInstant returns the instant from which v must get an answer within the watch timeout.
func (t *watchTable) findOverdueInstant(v *watchedVolume) clock.Instant {
	return v.answeredAt.Add(t.computeOverdueDelay())
}

// computeOverdueDelay returns the longest time from an answer to the next query. It outlasts a round that waits for a silent holder.
func (t *watchTable) computeOverdueDelay() time.Duration {
	interval := t.peers.getRenewInterval()
	return max(interval*3/2-timing.WatchSlack, interval+timing.RoundTimeout)
}

// computeTimeout returns how long a watch waits before it reports "unknown". With a short renewal
// interval it still leaves the time for a slow round and for a retransmission.
func (t *watchTable) computeTimeout() time.Duration {
	return min(timing.WatchTimeout, max(t.peers.getRenewInterval()/3, 2*timing.RoundTimeout+timing.HedgeDelay))
}

// isOutdated reports whether the watches were due a newer answer than this one, such as that of a holder which has been paused.
func (t *watchTable) isOutdated(now clock.Instant, answer Answer) bool {
	return now.Sub(answer.AskedAt) > t.peers.getRenewInterval()+t.computeTimeout()
}

func (t *watchTable) becomeRelayed(v *watchedVolume) {
	v.state = watchRelayed
	v.isUnknown = false
	t.timers.Stop(&v.timer)
}

// findNextTick returns the same instant for a whole interval, so that queries share wake-ups and datagrams.
func (t *watchTable) findNextTick(now clock.Instant) clock.Instant {
	interval := uint64(t.peers.getRenewInterval())
	return now.Add(time.Duration(interval - (uint64(now)+t.config.Seed%interval)%interval))
}

func (t *watchTable) handleTimer(now clock.Instant, v *watchedVolume) {
	latestAt := t.findOverdueInstant(v).Add(t.computeTimeout())
	switch _, isHeld := t.config.answerLocally(now, v.ref.Key); {
	case v.state != watchQuerying || isHeld:
		t.beginQuery(now, v)
	case now < latestAt && t.resolver.isInProgress(now, t.resolver.queries.Find(v.ref.Key)):
		t.timers.Set(&v.timer, min(latestAt, now.Add(timing.RoundTimeout)))
	default:
		t.reportUnknown(now, v)
	}
}

func (t *watchTable) reportUnknown(now clock.Instant, v *watchedVolume) {
	v.OnAnswer(now, Answer{AskedAt: min(v.askAt, now)})
	dueAt := now.Add(t.peers.getRenewInterval())
	t.timers.Set(&v.timer, dueAt)
	v.askAt = max(v.askAt, dueAt.Add(-t.computeTimeout()))
	t.resolver.alignPass(now, t.resolver.queries.Find(v.ref.Key))
}

// handleHeld passes on a confirmation, and reports whether it is recent enough to end the query.
func (t *watchTable) handleHeld(now clock.Instant, v *watchedVolume, holder *remoteServer, reply *wire.Entry, answer Answer) bool {
	if reply.Counter < v.nonce {
		for _, watch := range v.watches {
			if watch.nonce <= reply.Counter {
				watch.Listener.OnAnswer(now, answer)
			}
		}
		return false
	}
	v.unsubscribe()
	t.waits.add(now, v, v.holder != nil && v.token == answer.Token)
	v.holder = holder
	v.token = answer.Token
	v.OnAnswer(now, answer)
	if reply.Flags.Has(wire.FlagWatch) {
		t.subscriptions.addTerm(now, v, reply.Relay, answer.AskedAt)
	}
	if v.subscription != nil {
		t.becomeRelayed(v)
	} else {
		t.scheduleQuery(v, t.findNextTick(now))
	}
	return true
}

func (t *watchTable) handleVacant(now clock.Instant, v *watchedVolume) {
	v.unsubscribe()
	v.holder = nil
	if !v.isUnknown {
		t.reportUnknown(now, v)
	}
}

// handleAccepted asks the owner of a pushed acceptance. An earlier round or question can no longer end the query.
func (t *watchTable) handleAccepted(now clock.Instant, push *wire.Entry) {
	v := t.volumes.Find(push.Key)
	if v == nil || push.Ballot.Counter <= max(v.token, v.acceptedCounter) {
		return
	}
	v.acceptedCounter = push.Ballot.Counter
	v.unsubscribe()
	t.beginQueryAt(now, v, candidate{server: t.resolver.getOwner(push), counter: push.Ballot.Counter, isSuccessor: true})
}

// handleEnded takes a pushed release as a hint. During a query, it may have overtaken the confirmation.
func (t *watchTable) handleEnded(now clock.Instant, push *wire.Entry) {
	v := t.volumes.Find(push.Key)
	if v == nil || push.Value < v.token || push.Value <= v.endedCounter {
		return
	}
	v.endedCounter = push.Value
	v.unsubscribe()
	t.beginQuery(now, v)
}

// handleAbsent follows a round that the holder of v has missed. Unless answers are slow, it is probably down.
// All its watchers have the same report, so they only probe it and turn to the cell.
func (t *watchTable) handleAbsent(now clock.Instant, v *watchedVolume) {
	if t.peers.hasTimelyAnswers() {
		t.peers.channel.Suspect(t.peers.connect(v.holder).peer)
	}
	t.beginQuery(now, v)
	t.timers.SetNoLaterThan(&v.timer, now.Add(t.computeTimeout()-timing.RoundTimeout))
}

// handleInvalidated follows the invalidation of the term of v, alone or with all terms of its holder.
func (t *watchTable) handleInvalidated(now clock.Instant, v *watchedVolume, isAll bool) {
	v.unsubscribe()
	switch {
	case v.state != watchRelayed:
	case isAll:
		t.scheduleQuery(v, now.Add(timing.DrainDelay))
	default:
		t.beginQuery(now, v)
	}
}
