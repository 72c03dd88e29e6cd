package checker

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/history"
)

const (
	grantLimit = 5 * time.Second // P4
	// toleratedGrantLimit is how long a grant may take with a delay of 50 to 250 ms each way.
	toleratedGrantLimit = 3 * grantLimit
	handoverLimit       = time.Second // P5
	// firstGrantDuration is how long an acceptance lasts before the first renewal (R7).
	firstGrantDuration = time.Second
	// maxRenewalWindow limits how long before losing a lease a holder must have been able
	// to talk to a majority for the loss to count against P7. Half the lease is the other limit.
	maxRenewalWindow = time.Second
)

// checkTermEnds runs survives_minority (P3), release_at_once (P5) and healthy_leases_lost (P7).
func (w *worker) checkTermEnds() {
	for index := range w.volume.terms {
		term, quorumTimes := &w.volume.terms[index], *w.volume.termStates[index].quorumTimes
		w.counters[counterTermsByReason+int(term.Reason)]++
		if term.LastPassedCheck != history.NoTime {
			w.counters[counterTermsWithWriteCheck]++
		}
		if term.DeadlineDecreased {
			w.addVolumeFinding(SurvivesMinority, w.volume.index, interval{term.Start, term.End}, "the deadline of %s moved backwards", term)
		}
		switch term.Reason {
		case history.EndExpired:
			w.checkExpiry(term, quorumTimes)
		case history.EndReleased:
			w.checkRelease(index)
		default:
		}
	}
}

func (w *worker) checkExpiry(term *history.Term, quorumTimes intervalSet) {
	lost := min(term.End, term.EarlyEnd)
	instant := interval{lost, lost}
	// A withdrawal abandons the term for good, even if the server asks again before the deadline.
	if w.volume.hasWithdrawn(term.Host, interval{term.Start, lost}) {
		return
	}
	if term.EarlyEnd < term.End && quorumTimes.covers(instant) {
		w.addVolumeFinding(SurvivesMinority, w.volume.index, instant,
			"the lease of %s ended %v before its deadline", term, term.End.Sub(lost))
	}
	window := interval{max(term.Start, lost.Add(-min(w.history.Manifest.LeaseDuration/2, maxRenewalWindow))), lost}
	if !w.window.touches(instant) || !quorumTimes.covers(window) {
		return
	}
	// A term that was never renewed cannot outlast the acceptances of a rival that it raced.
	if firstGrant := min(w.history.Manifest.LeaseDuration, firstGrantDuration); lost.Sub(term.Start) <= firstGrant &&
		(w.isRivalInterrupted(term.Host, interval{term.Start.Add(-firstGrant), lost}) || w.mayDependOnFaultyMember(term.Host, interval{term.Start, lost})) {
		w.counters[counterExcusedByRival]++
		return
	}
	w.addVolumeFinding(HealthyLeasesLost, w.volume.index, instant,
		"%s lost the lease although it could talk to a voting majority since %s", term, quorumTimes.skipTo(lost)[0].start)
}

func (w *worker) canTalkToMajority(host history.HostID, window interval) bool {
	return w.availability.getQuorumTimes(host, w.volume.cell, qualityPrompt).covers(window)
}

func (w *worker) checkRelease(termIndex int) {
	v := &w.volume
	term := &v.terms[termIndex]
	window := interval{term.ReleaseCall, term.ReleaseCall.Add(handoverLimit)}
	if window.start < 0 || window.end > w.window.end {
		return
	}
	for next := termIndex + 1; next < len(v.terms) && v.terms[next].Start <= window.end; next++ {
		if v.terms[next].Host != term.Host {
			return
		}
	}
	if !w.canTalkToMajority(term.Host, window) {
		return
	}
	for _, other := range v.candidacies {
		if other.host != term.Host && other.start <= window.start && other.end > window.end && w.canTalkToMajority(other.host, window) {
			if w.isRivalInterrupted(term.Host, window) || w.isRivalImpaired(term.Host, window) {
				w.counters[counterExcusedByRival]++
				return
			}
			w.addVolumeFinding(ReleaseAtOnce, v.index, window,
				"%s released at %s, and no other server held the lease %v later although %s was a standby",
				term, term.ReleaseCall, handoverLimit, other.host)
			return
		}
	}
}

// checkGaps runs grant_in_5s (P4) on every interval without a term.
func (w *worker) checkGaps() {
	terms, lastEnd := w.volume.terms, history.Time(0)
	for index := range terms {
		w.checkGap(terms[:index], lastEnd, terms[index].Start)
		lastEnd = max(lastEnd, terms[index].End)
	}
	w.checkGap(terms, lastEnd, history.Never)
}

// checkGap judges the time from start, when the last of the earlier terms ended, until end.
func (w *worker) checkGap(earlier []history.Term, start, end history.Time) {
	gap := interval{start, min(end, w.window.end)}
	if gap.end.Sub(gap.start) <= grantLimit {
		return
	}
	// A release that may not have reached the cell frees the lease only at its deadline.
	for index := range earlier {
		term := &earlier[index]
		if term.Reason == history.EndReleased && term.Deadline > gap.start && !w.canTalkToMajority(term.Host, interval{term.End, term.End.Add(handoverLimit)}) {
			gap.start = term.Deadline
		}
	}
	limit := grantLimit
	waiting, isLate := w.findWait(gap, qualityPrompt, limit)
	if !isLate {
		limit = toleratedGrantLimit
		waiting, isLate = w.findWait(gap, qualityTolerated, limit)
	}
	if isLate {
		w.addVolumeFinding(GrantIn5s, w.volume.index, interval{waiting.start.Add(limit), waiting.end},
			"no holder from %s to %s, although candidate %s could talk to a voting majority all that time",
			waiting.start, waiting.end, waiting.host)
	} else if _, isSlow := w.findWait(gap, qualityTolerated, grantLimit); isSlow {
		w.counters[counterSlowLinkLateGrants]++
	}
}

// findWait returns the earliest part of gap, longer than limit, throughout which one
// candidate can talk to a voting majority.
func (w *worker) findWait(gap interval, quality linkQuality, limit time.Duration) (earliest candidacy, isFound bool) {
	for _, current := range w.volume.candidacies {
		asking := current.intersect(gap)
		if asking.isEmpty() {
			continue
		}
		for _, quorum := range w.availability.getQuorumTimes(current.host, w.volume.cell, quality).skipTo(asking.start) {
			wait := quorum.intersect(asking)
			if !wait.isEmpty() && wait.end.Sub(wait.start) > limit && (!isFound || wait.start < earliest.start) {
				earliest, isFound = candidacy{wait, current.host}, true
			}
		}
	}
	return earliest, isFound
}
