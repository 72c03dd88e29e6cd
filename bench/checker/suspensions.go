package checker

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

const (
	// writeCheckTolerance covers the rounding of a write check's time in a packed history.
	writeCheckTolerance = time.Millisecond
	// resumptionLimit is how soon after a pause or a partition a suspended term resumes or ends.
	resumptionLimit = time.Second
)

// listSuspensions returns the periods after which term resumed.
func (r *run) listSuspensions(term *history.Term) intervalSet {
	var periods intervalSet
	for _, suspension := range r.suspensions.get(term.Volume) {
		if suspension.Host == term.Host && suspension.Start >= term.Start && suspension.End <= term.End {
			periods = periods.add(interval{suspension.Start, suspension.End})
		}
	}
	return periods
}

// isSuspendedThroughout reports whether window, widened by tolerance at both ends, lies inside a suspension of term.
func (r *run) isSuspendedThroughout(term *history.Term, window interval, tolerance time.Duration) bool {
	return r.listSuspensions(term).covers(interval{window.start.Add(-tolerance) - 1, window.end.Add(tolerance) + 1})
}

// findFinalEnd returns when the term at termIndex could no longer resume.
func (v *volumeState) findFinalEnd(termIndex int) history.Time {
	term := &v.terms[termIndex]
	end := min(term.GetNominalEnd(), term.EarlyEnd)
	if termIndex+1 < len(v.terms) {
		end = min(end, v.terms[termIndex+1].Start)
	}
	return end
}

// isReplacedEarly reports whether another term began while the term at termIndex was suspended, before its nominal end.
func (v *volumeState) isReplacedEarly(termIndex int) bool {
	if termIndex+1 == len(v.terms) {
		return false
	}
	term, nextStart := &v.terms[termIndex], v.terms[termIndex+1].Start
	return term.End <= nextStart && nextStart < term.GetNominalEnd()
}

// checkSuspendedWrite runs stops_first (P2) on a term with fast failover, whose write checks must fail while it is suspended.
func (w *worker) checkSuspendedWrite(term *history.Term) {
	at := term.LastPassedCheck
	if at == history.NoTime {
		return
	}
	if (term.SuspendedTail > 0 && at > term.End.Add(writeCheckTolerance)) || w.isSuspendedThroughout(term, interval{at, at}, writeCheckTolerance) {
		w.addVolumeFinding(StopsFirst, w.volume.index, interval{at, at}, "a write check of %s that started at %s passed during a suspension", term, at)
	}
}

// checkSuspendedEnd runs healthy_leases_lost (P7) on a term that was suspended and did not resume.
// The holder was responsive unless it lacked a quorum, around that time, for over two thirds of the failover timeout,
// or together with its monitor.
func (w *worker) checkSuspendedEnd(termIndex int) {
	v := &w.volume
	term, lost := &v.terms[termIndex], v.findFinalEnd(termIndex)
	isLost := term.Reason == history.EndExpired || v.isReplacedEarly(termIndex)
	if !isLost || !w.window.touches(interval{lost, lost}) || v.hasWithdrawn(term.Host, interval{term.Start, lost}) {
		return
	}
	window := interval{term.End.Add(-maxRenewalWindow), lost}
	outageDuration, limit := sumOutages(v.termStates[termIndex].quorumTimes.complement(), window), w.history.Manifest.FailoverTimeout*2/3
	switch {
	case outageDuration > limit:
	case outageDuration > 0 && w.mayHaveLostMonitor(term.Host, term.End, window, limit):
		w.counters[counterExcusedByLostMonitor]++
	default:
		w.addVolumeFinding(HealthyLeasesLost, v.index, interval{lost, lost},
			"%s was suspended at %s and lost the lease, although it lacked a voting majority for only %v", term, term.End, outageDuration)
	}
}

// checkSuspendedTime runs healthy_leases_lost (P7) and grant_in_5s (P4) on the time in which the term at termIndex was suspended
// although its holder had a prompt quorum. The last period of P4 lasts until the next term, even if the holder has ended its own.
func (w *worker) checkSuspendedTime(termIndex int) {
	v := &w.volume
	term := &v.terms[termIndex]
	for _, period := range w.listSuspensions(term) {
		w.checkSuspension(term, period, period.end)
	}
	// An earlier term can still run after a fault outside the model.
	if term.SuspendedTail > 0 && (termIndex == 0 || v.terms[termIndex-1].End <= term.End) {
		nextStart := history.Never
		if termIndex+1 < len(v.terms) {
			nextStart = v.terms[termIndex+1].Start
		}
		w.checkSuspension(term, interval{term.End, v.findFinalEnd(termIndex)}, nextStart)
	}
}

// checkSuspension judges one period of term, after which the volume had no valid holder until validAt.
func (w *worker) checkSuspension(term *history.Term, period interval, validAt history.Time) {
	v := &w.volume
	vacancy := interval{period.start, validAt}.intersect(w.window)
	if vacancy.isEmpty() || vacancy.end.Sub(vacancy.start) <= resumptionLimit {
		return
	}
	index := slices.IndexFunc(v.candidacies, func(c candidacy) bool { return c.host == term.Host && c.start <= term.Start && term.Start <= c.end })
	if index < 0 {
		return
	}
	vacancy = vacancy.intersect(v.candidacies[index].interval)
	for _, quorum := range w.findEligibleTimes(term.Host, qualityPrompt).skipTo(vacancy.start) {
		wait := quorum.intersect(vacancy)
		if wait.isEmpty() {
			continue
		}
		followsOutage := quorum.start > period.start
		if late := (interval{wait.start.Add(resumptionLimit), min(wait.end, period.end)}); followsOutage && !late.isEmpty() {
			w.addVolumeFinding(HealthyLeasesLost, v.index, late, "%s was still suspended at %s, although it could talk to a voting majority since %s", term, late.end, wait.start)
		}
		if late := (interval{wait.start.Add(grantLimit), wait.end}); !late.isEmpty() {
			w.addVolumeFinding(GrantIn5s, v.index, late, "no valid holder from %s to %s, although the suspended %s could talk to a voting majority all that time", wait.start, wait.end, term)
		}
	}
}

// sumOutages returns the length of the outages that touch window, up to maxRenewalWindow beyond it.
func sumOutages(outages intervalSet, window interval) (sum time.Duration) {
	for _, outage := range outages {
		if outage.touches(window) {
			outage = outage.intersect(interval{window.start.Add(-maxRenewalWindow), window.end.Add(maxRenewalWindow)})
			sum += outage.end.Sub(outage.start)
		}
	}
	return sum
}

// mayHaveLostMonitor reports whether an acceptor in the pod of host became unreachable before suspendedAt, for over limit around
// window. If that was its monitor, a short outage of the cell can prevent the fallback (known bug 518).
func (w *worker) mayHaveLostMonitor(host history.HostID, suspendedAt history.Time, window interval, limit time.Duration) bool {
	hosts := w.history.Manifest.Hosts
	for index := range hosts {
		state := &w.availability.hosts[index]
		if len(state.acceptorStarts) == 0 || hosts[index].Zone != hosts[host].Zone || hosts[index].Pod != hosts[host].Pod {
			continue
		}
		reachable := state.acceptorActive.intersect(w.availability.network.findUsableTimes(host, history.HostID(index), qualityPrompt))
		// An owner has long left a monitor that failed earlier, even if that has just returned.
		outages := slices.DeleteFunc(reachable.complement(), func(outage interval) bool {
			return outage.start < window.start.Add(-maxRenewalWindow) || outage.start > suspendedAt
		})
		if sumOutages(outages, window) > limit {
			return true
		}
	}
	return false
}

// measureSuspensions adds the time in which a term of a running server was suspended.
func (w *worker) measureSuspensions() {
	v := &w.volume
	addSuspendedTime := func(period interval) (isInRun bool) {
		period = period.intersect(w.window)
		if !period.isEmpty() {
			w.counters[counterSuspendedMicroseconds] += period.end.Sub(period.start).Microseconds()
		}
		return !period.isEmpty()
	}
	for index := range v.terms {
		term := &v.terms[index]
		for _, period := range w.listSuspensions(term) {
			if addSuspendedTime(period) {
				w.suspensionDurations = append(w.suspensionDurations, period.end.Sub(period.start))
			}
		}
		addSuspendedTime(interval{term.End, min(v.findFinalEnd(index), w.availability.findServerStop(term.Host, term.Start))})
	}
}
