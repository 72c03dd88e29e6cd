package checker

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

const (
	grantLimit = 5 * time.Second // P4
	// toleratedGrantLimit is how long a grant may take with a delay of 50 to 250 ms each way.
	toleratedGrantLimit = 3 * grantLimit
	handoverLimit       = time.Second // P5
	// releaseDeliveryLimit covers the longest pause between two transmissions of a release, twice.
	releaseDeliveryLimit = 2 * time.Second
	// maxRenewalWindow limits how long before losing a lease a holder must have been able
	// to talk to a majority for the loss to count against P7. Half the lease is the other limit.
	maxRenewalWindow = time.Second
)

// checkTermEnds runs survives_minority (P3), release_at_once (P5) and healthy_leases_lost (P7).
func (w *worker) checkTermEnds() {
	for index := range w.volume.terms {
		term, quorumTimes := &w.volume.terms[index], *w.volume.termStates[index].quorumTimes
		w.counters[counterTermsByReason+int(term.Reason)]++
		if term.Reason == history.EndExpired && w.volume.findFinalEnd(index) < 0 {
			w.counters[counterExpiredInWarmUp]++
		}
		if term.LastPassedCheck != history.NoTime {
			w.counters[counterTermsWithWriteCheck]++
		}
		if term.DeadlineDecreased {
			// A holder with fast failover shortens its liveness lease when it learns that its clock has stopped (F2).
			period := interval{term.Start, term.GetNominalEnd()}
			hasClockFault := w.history.Manifest.FailoverTimeout > 0 && slices.ContainsFunc(w.availability.hosts[term.Host].outOfModel, period.touches)
			decrease := w.newVolumeFinding(SurvivesMinority, w.volume.index, period, "the deadline of %s moved backwards", term)
			w.addFinding(decrease, hasClockFault || w.isVolumeOutOfModel(w.volume.index, term.End))
		}
		w.checkSuspendedTime(index)
		switch {
		case w.volume.isHandedOver(index):
			w.checkRelease(index)
		case term.SuspendedTail > 0 && term.End <= term.EarlyEnd:
			w.checkSuspendedEnd(index)
		case term.Reason == history.EndExpired:
			w.checkExpiry(term, quorumTimes)
		}
	}
}

// isHandedOver reports whether the term at termIndex was released, and not already replaced by then.
func (v *volumeState) isHandedOver(termIndex int) bool {
	return v.terms[termIndex].Reason == history.EndReleased && !v.isReplacedEarly(termIndex)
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
	if v.hasOtherHolder(termIndex, window.end) || !w.canTalkToMajority(term.Host, window) {
		return
	}
	standby, isFound := w.findStandby(term.Host, window)
	if !isFound {
		return
	}
	if deadline := w.findHandoverDeadline(term.Host, window); deadline > window.end {
		window.end = min(deadline, w.window.end)
		isGranted := v.hasOtherHolder(termIndex, deadline)
		if standby, isFound = w.findStandby(term.Host, window); isGranted || !isFound || deadline > w.window.end {
			w.counters[counterExcusedByRival]++
			return
		}
	}
	w.addVolumeFinding(ReleaseAtOnce, v.index, window,
		"%s released at %s, and no other server held the lease %v later although %s was a standby",
		term, term.ReleaseCall, window.end.Sub(window.start), standby)
}

// hasOtherHolder reports whether another server's term follows the one at termIndex by deadline.
func (v *volumeState) hasOtherHolder(termIndex int, deadline history.Time) bool {
	for next := termIndex + 1; next < len(v.terms) && v.terms[next].Start <= deadline; next++ {
		if v.terms[next].Host != v.terms[termIndex].Host {
			return true
		}
	}
	return false
}

// findStandby returns a candidate other than holder that can talk to a voting majority throughout window.
func (w *worker) findStandby(holder history.HostID, window interval) (history.HostID, bool) {
	for _, other := range w.volume.candidacies {
		if other.host != holder && other.start <= window.start && other.end > window.end && w.findEligibleTimes(other.host, qualityPrompt).covers(window) {
			return other.host, true
		}
	}
	return history.NoHost, false
}

// checkGaps runs grant_in_5s (P4) on every interval without a term.
func (w *worker) checkGaps() {
	terms, lastEnd := w.volume.terms, history.Time(0)
	for index := range terms {
		w.checkGap(terms[:index], lastEnd, terms[index].Start)
		// A suspended holder's records may stay until its nominal end, unless a later term shows that they are gone.
		if w.volume.isReplacedEarly(index) {
			lastEnd = max(lastEnd, terms[index+1].Start)
		} else {
			lastEnd = max(lastEnd, terms[index].GetNominalEnd())
		}
	}
	w.checkGap(terms, lastEnd, history.Never)
}

// checkGap judges the time from start, when the last of the earlier terms ended, until end.
func (w *worker) checkGap(earlier []history.Term, start, end history.Time) {
	gap := interval{start, min(end, w.window.end)}
	if gap.end.Sub(gap.start) <= grantLimit {
		return
	}
	judged := gap
	for index := range earlier {
		if w.volume.isReplacedEarly(index) {
			continue
		}
		if term := &earlier[index]; term.Reason == history.EndCrashed && term.Deadline > judged.start {
			judged.start = max(judged.start, min(term.Deadline, w.findExitReportDelivery(term)))
		}
		if term := &earlier[index]; term.Reason == history.EndReleased && term.Deadline > judged.start {
			judged.start = max(judged.start, min(term.Deadline, w.findReleaseDelivery(term)))
		}
	}
	limit := grantLimit
	waiting, isLate := w.findWait(judged, qualityPrompt, limit)
	if !isLate {
		limit = toleratedGrantLimit
		waiting, isLate = w.findWait(judged, qualityTolerated, limit)
	}
	if !isLate {
		w.countLateGrant(gap, judged)
		return
	}
	w.addVolumeFinding(GrantIn5s, w.volume.index, interval{waiting.start.Add(limit), waiting.end},
		"no holder from %s to %s, although candidate %s could talk to a voting majority all that time",
		waiting.start, waiting.end, waiting.host)
}

// findReleaseDelivery returns from when the releaser of term can deliver its release, or Never. Until then,
// or until the term's deadline, the records are live and nobody may overwrite them (R1).
func (w *worker) findReleaseDelivery(term *history.Term) history.Time {
	release := term.GetNominalEnd()
	if w.canTalkToMajority(term.Host, interval{release, release.Add(handoverLimit)}) {
		return release
	}
	running := interval{release, w.availability.findServerStop(term.Host, term.Start)}
	for _, quorum := range w.availability.getQuorumTimes(term.Host, w.volume.cell, qualityPrompt).skipTo(release) {
		if part := quorum.intersect(running); !part.isEmpty() && part.end.Sub(part.start) >= releaseDeliveryLimit {
			return part.start
		}
	}
	return history.Never
}

// findExitReportDelivery is findReleaseDelivery for a term that ended at a proven exit. The host's next
// process has handoverLimit to start.
func (w *worker) findExitReportDelivery(term *history.Term) history.Time {
	startedAt := term.GetNominalEnd().Add(handoverLimit)
	isSameProcess := w.availability.findServerStop(term.Host, startedAt) == w.availability.findNextServerStop(term.Host, term.GetNominalEnd())
	if isSameProcess && w.canTalkToMajority(term.Host, interval{startedAt, startedAt.Add(releaseDeliveryLimit)}) {
		return startedAt
	}
	return history.Never
}

// countLateGrant counts a wait of more than 5 s in gap that is no violation, by its cause. judged is the
// part of gap after the delivery of all earlier releases.
func (w *worker) countLateGrant(gap, judged interval) {
	hasWait := func(within interval, quality linkQuality) bool {
		_, isFound := w.findWait(within, quality, grantLimit)
		return isFound
	}
	switch {
	case hasWait(gap, qualityPrompt):
		w.counters[counterExcusedByLostRelease]++
	case hasWait(judged, qualityPromptWithoutCatchUp):
		w.counters[counterExcusedByCatchUp]++
	case hasWait(judged, qualityTolerated):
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
		for _, quorum := range w.findEligibleTimes(current.host, quality).skipTo(asking.start) {
			wait := quorum.intersect(asking)
			if !wait.isEmpty() && wait.end.Sub(wait.start) > limit && (!isFound || wait.start < earliest.start) {
				earliest, isFound = candidacy{wait, current.host}, true
			}
		}
	}
	return earliest, isFound
}
