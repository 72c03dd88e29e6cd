package checker

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/history"
)

// P5 presumes that the replicas can talk to a majority. A third candidate that cannot may leave
// acceptances which nobody may overwrite (R1). The functions in this file bound what that excuses.

const (
	// A first grant lasts firstGrantBase plus three round trips (R7), of at most maxRoundTrip each.
	firstGrantBase = time.Second
	maxRoundTrip   = 600 * time.Millisecond
)

// findHandoverDeadline returns by when some server must hold the lease that releaser released at
// window.start. It is window.end unless another candidate is faulty.
func (w *worker) findHandoverDeadline(releaser history.HostID, window interval) history.Time {
	if w.isRivalImpaired(releaser, window) {
		return window.start.Add(grantLimit)
	}
	deadline := window.end
	for _, at := range w.listInterruptions(releaser, window.start) {
		if at <= deadline {
			deadline = at.Add(w.computeMaxFirstGrant(at) + handoverLimit)
		}
	}
	return deadline
}

// computeMaxFirstGrant returns the longest duration that a propose sent by at may have had.
func (w *worker) computeMaxFirstGrant(at history.Time) time.Duration {
	roundTrip := max(2*maxPromptDelay, w.history.Manifest.RoundTrips.Region)
	if w.availability.firstDelayAt <= at {
		roundTrip = maxRoundTrip
	}
	return min(firstGrantBase+3*roundTrip, w.history.Manifest.LeaseDuration)
}

// listInterruptions returns, in order, the times later than after at which a candidate other than
// host stopped or lost its prompt quorum.
func (w *worker) listInterruptions(host history.HostID, after history.Time) []history.Time {
	var times []history.Time
	for _, rival := range w.volume.candidacies {
		if rival.host == host {
			continue
		}
		for _, quorum := range w.availability.getQuorumTimes(rival.host, w.volume.cell, qualityPrompt).skipTo(after) {
			if quorum.end > max(after, rival.start) && quorum.end <= rival.end && quorum.end != history.Never {
				times = append(times, quorum.end)
			}
		}
	}
	slices.Sort(times)
	return times
}

// isRivalImpaired reports whether a candidate other than host was asking in window without a prompt
// quorum, but was neither paused nor cut off. It may propose again and again without hearing that it has won.
func (w *worker) isRivalImpaired(host history.HostID, window interval) bool {
	for _, rival := range w.volume.candidacies {
		if rival.host == host {
			continue
		}
		withoutQuorum := w.availability.getQuorumTimes(rival.host, w.volume.cell, qualityPrompt).complement()
		for _, part := range withoutQuorum.intersect(w.availability.hosts[rival.host].paused.complement()) {
			asking := part.intersect(rival.interval).intersect(window)
			if !asking.isEmpty() && (w.mayReachCell(rival.host, asking.start) || w.mayReachCell(rival.host, asking.end-1)) {
				return true
			}
		}
	}
	return false
}

// mayReachCell reports whether host is on the same side of every partition as a member on another host.
func (w *worker) mayReachCell(host history.HostID, at history.Time) bool {
	var members []history.HostID
	for index, change := range w.availability.cells[w.volume.cell] {
		if index == 0 || change.At <= at {
			members = change.Members
		}
	}
	return slices.ContainsFunc(members, func(member history.HostID) bool {
		return member != host && !w.availability.network.isPartitioned(host, member, interval{at, at})
	})
}
