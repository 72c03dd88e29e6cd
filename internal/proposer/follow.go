package proposer

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
)

const (
	// MaxWatchesPerVolume bounds one engine's watches of one volume.
	MaxWatchesPerVolume = 1024
	// confirmationTimeout, or a quarter of a shorter lease, plus two round trips, is how long a
	// holder has to confirm before it counts as lost.
	confirmationTimeout = 400 * time.Millisecond
	// A watch waits for a lookup for a third of the renewal interval, and at least minOverdueDelay.
	minOverdueDelay = 500 * time.Millisecond
	// While a change of holder is expected, the delay between lookups quadruples from minFollowDelay.
	minFollowDelay = 5 * time.Millisecond
	// Until that delay reaches maxAttemptWait, a watch waits for this server's own attempt.
	maxAttemptWait = 100 * time.Millisecond
	// After a silent holder's records expire, a watch leaves up to takeoverAllowance to the standby.
	takeoverAllowance = 50 * time.Millisecond
	// A term with less than minFollowedTimeLeft is left to expire before it is looked up again.
	minFollowedTimeLeft = 250 * time.Millisecond
)

// Watch is a subscription to a volume's holder. Its listener gets an answer every renewal interval
// and on each change, each from a confirmation of its own (R9).
type Watch struct {
	Volume   placement.VolumeRef
	Listener LookupListener

	// startedAt keeps the answers to earlier questions from the listener (R9).
	startedAt clock.Instant
}

func (watch *Watch) report(now clock.Instant, answer Answer) {
	if answer.AskedAt >= watch.startedAt || answer.Holder == "" {
		watch.Listener.OnAnswer(now, answer)
	}
}

// following is the part of a volume that tracks another server's term, for a standby or for watches.
type following struct {
	watches []*Watch
	// holder is the server that confirmed last or is likely to, or nil.
	holder *peer
	// relayedBy is set while a relay confirms the holder's term, in place of followTimer.
	relayedBy    *subscription
	relayedIndex int
	followTimer  timer
	followTicket ticket
	followDelay  time.Duration
	// noticedAt is when the last release notice arrived or a claim was withdrawn. Older questions have outdated answers.
	noticedAt clock.Instant
	// reportsUnknownFrom keeps quick retries from reporting "unknown" more than once per interval.
	reportsUnknownFrom clock.Instant
	// overdueAt is when the watches stop waiting for an answer, or 0. It outlasts a discarded lookup.
	overdueAt   clock.Instant
	isLookingUp bool
}

// Watch starts watch. If a limit is exceeded it returns false, and the listener is not called.
func (e *Engine) Watch(now clock.Instant, watch *Watch) bool {
	v := e.findOrAddVolume(watch.Volume)
	if v == nil || len(v.watches) >= MaxWatchesPerVolume {
		return false
	}
	watch.startedAt, v.watches = now, append(v.watches, watch)
	v.updateRelayedWatch()
	e.watchCount++
	e.refresh(now, v)
	return true
}

// Refresh asks for a new answer for watch ahead of the next interval.
func (e *Engine) Refresh(now clock.Instant, watch *Watch) {
	if v := e.volumes.Find(watch.Volume.Key); v != nil {
		e.refresh(now, v)
	}
}

func (e *Engine) refresh(now clock.Instant, v *volume) {
	v.reportsUnknownFrom, v.followDelay = 0, 0
	e.timers.set(&v.followTimer, now)
}

// Unwatch stops watch.
func (e *Engine) Unwatch(now clock.Instant, watch *Watch) {
	v := e.volumes.Find(watch.Volume.Key)
	if v == nil {
		return
	}
	if index := slices.Index(v.watches, watch); index >= 0 {
		v.watches = slices.Delete(v.watches, index, index+1)
		v.updateRelayedWatch()
		e.watchCount--
		e.freeVolumeIfUnused(now, v)
	}
}

// isStandby reports whether the volume has a claim that waits for another server's term to end.
func (v *volume) isStandby() bool { return v.claim != nil && !v.claim.Try && v.state != stateHolding }

// findsSuccessorByPrepare reports whether a standby whose holder is silent can leave the cell to its
// attempts. Once the records have expired its watches cannot, or they would miss the next holder. From the third
// position on, that applies only to a lookup that began after the expiry: those of one tick share datagrams.
func (v *volume) findsSuccessorByPrepare(now, lookupStart clock.Instant) bool {
	if !v.isStandby() || now < v.yieldUntil {
		return false
	}
	if v.position > 1 {
		now = lookupStart
	}
	freeAt := v.findFreeInstant()
	return len(v.watches) == 0 || v.state == stateFollowing || (freeAt != clock.Never && now < freeAt)
}

// followTimeout is the task of volume.followTimer.
type followTimeout volume

func (t *followTimeout) run(e *Engine, now clock.Instant) {
	v := (*volume)(t)
	switch {
	case v.isLookingUp:
		if v.followTicket.node.list != nil {
			e.followWindow.enqueue(v) // A prepare may have named the holder, which changes the queue.
		}
		e.reportOverdueLookup(now, v)
	case len(v.watches) == 0 && !v.isStandby():
		v.overdueAt = 0
	case v.isHeld(now):
		v.overdueAt = 0
		v.reportToWatches(now, e.answerLocally(now, v))
		e.timers.set(&v.followTimer, e.findNextTick(now))
	case v.holder == nil && (v.state == stateQueued || v.state == stateAttempting) && v.followDelay < maxAttemptWait:
		// The attempt will win or name the holder, so asking the cell as well would only add to its load.
		e.reportOverdueLookup(now, v)
		e.scheduleFollowRetry(now, v)
	default:
		v.isLookingUp = true
		e.followWindow.enqueue(v)
		e.expectAnswer(now, v)
		e.reportOverdueLookup(now, v)
	}
}

func (e *Engine) computeConfirmationTimeout() time.Duration {
	return min(confirmationTimeout, e.durations.Lease/4)
}

func (e *Engine) computeOverdueDelay() time.Duration {
	return max(minOverdueDelay, e.durations.RenewInterval/3)
}

// expectAnswer starts the watches' wait for an answer, unless they are already waiting.
func (e *Engine) expectAnswer(now clock.Instant, v *volume) {
	if v.overdueAt == 0 {
		v.overdueAt = now.Add(e.computeOverdueDelay())
	}
}

// reportOverdueLookup answers the watches once per interval while their lookup is late, so that
// they do not keep showing an old holder however long the lookup is queued.
func (e *Engine) reportOverdueLookup(now clock.Instant, v *volume) {
	if len(v.watches) == 0 || v.overdueAt == 0 {
		return
	}
	if now >= v.overdueAt {
		answer := Answer{AskedAt: now.Add(-e.computeOverdueDelay())} // The lookup has been pending at least since then.
		if v.isHeld(now) {
			answer = e.answerLocally(now, v)
		}
		v.reportToWatches(now, answer)
		v.overdueAt = now.Add(e.durations.RenewInterval)
		v.reportsUnknownFrom = min(v.overdueAt, e.findNextTick(now))
	}
	e.timers.set(&v.followTimer, v.overdueAt)
}

func (e *Engine) beginFollowLookup(now clock.Instant, v *volume) {
	timeout := e.computeConfirmationTimeout() + 2*max(v.cell.getRoundTrip(), e.lookupLatency.GetTimeout())
	l := e.findOrAddLookup(v.key, v.cell)
	l.follower = v
	e.addWaiter(l, waiter{startedAt: now, timeoutAt: now.Add(timeout)})
}

// hasWatchSince reports whether a watch began after askedAt, so that it needs a later question.
func (v *volume) hasWatchSince(askedAt clock.Instant) bool {
	return len(v.watches) > 0 && askedAt < v.watches[len(v.watches)-1].startedAt
}

func (v *volume) reportToWatches(now clock.Instant, answer Answer) {
	v.reportsUnknownFrom = 0
	for _, watch := range v.watches {
		watch.report(now, answer)
	}
}

// handleFollowResult applies the outcome of the volume's own lookup, and schedules the next.
func (e *Engine) handleFollowResult(now clock.Instant, v *volume, result *lookupResult) {
	v.isLookingUp = false
	v.followTicket.finish()
	if v.followTimer.at == v.overdueAt {
		e.timers.stop(&v.followTimer)
	}
	// A timeout tells nothing about the term, so the next vouch may still confirm it.
	if result.Holder != "" || result.isDenied {
		v.stopRelaying()
	}
	if v.isHeld(now) || result.AskedAt < v.noticedAt {
		e.timers.set(&v.followTimer, now)
		e.freeVolumeIfUnused(now, v)
		return
	}
	v.overdueAt = 0
	if result.Holder != "" {
		e.followHolder(now, v, result)
	} else {
		e.followUnknown(now, v, result)
	}
	if v.isStandby() {
		e.updateStandby(now, v, result)
	}
	e.freeVolumeIfUnused(now, v)
}

func (e *Engine) followHolder(now clock.Instant, v *volume, result *lookupResult) {
	v.holder, v.followDelay = result.holder, 0
	v.reportToWatches(now, result.Answer)
	if v.hasWatchSince(result.AskedAt) || (v.isStandby() && !result.isRegistered) {
		e.timers.set(&v.followTimer, now)
		return
	}
	if e.relayTerm(now, v, result); v.relayedBy != nil {
		e.timers.stop(&v.followTimer)
		return
	}
	next := e.findNextTick(now)
	// A term that is about to end is left to expire. The first standby asks again before a young one could end.
	if timeLeft := result.ValidUntil.Sub(now); timeLeft <= minFollowedTimeLeft {
		next = min(next, result.ValidUntil.Add(minFollowDelay))
	} else if result.isRegistered && result.position == 0 {
		next = min(next, now.Add(timeLeft/2))
	}
	e.timers.setNoLaterThan(&v.followTimer, next)
}

func (e *Engine) followUnknown(now clock.Instant, v *volume, result *lookupResult) {
	nextTick := e.findNextTick(now)
	if now >= v.reportsUnknownFrom {
		v.reportToWatches(now, result.Answer)
		v.reportsUnknownFrom = nextTick
	}
	if result.isDenied {
		v.holder = nil
	}
	switch {
	case v.isStandby() && (!result.isDenied || v.failureCount > 0) && now >= v.yieldUntil:
		// The standby's attempts find the next holder.
		e.timers.setNoLaterThan(&v.followTimer, nextTick)
	case !result.isDenied && result.recordExpiry > now:
		v.followDelay = 0
		e.timers.setNoLaterThan(&v.followTimer, min(nextTick, e.computeSuccessorInstant(result.recordExpiry)))
	default:
		e.scheduleFollowRetry(now, v)
	}
}

// scheduleFollowRetry schedules the next lookup of a volume that is between holders.
func (e *Engine) scheduleFollowRetry(now clock.Instant, v *volume) {
	v.followDelay = min(max(4*v.followDelay, minFollowDelay), e.durations.RenewInterval)
	e.timers.setNoLaterThan(&v.followTimer, min(e.computeRetryInstant(now, v.followDelay), e.findNextTick(now)))
}
