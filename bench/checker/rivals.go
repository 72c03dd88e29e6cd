package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

// A third candidate that cannot talk to a majority may leave acceptances which nobody may overwrite (R1). The handover then
// misses P5, which is known bug 60. The functions in this file bound what that excuses.

const (
	// A contested first grant lasts firstGrantBase plus three round trips (S7), of at most maxRoundTrip each.
	firstGrantBase = time.Second
	maxRoundTrip   = 600 * time.Millisecond
)

// findHandoverDeadline returns by when some server must hold the lease that releaser released at
// window.start. It is window.end unless another candidate is faulty.
func (w *worker) findHandoverDeadline(releaser history.HostID, window interval) history.Time {
	interruptions := w.listInterruptions(releaser, window.start)
	for _, rival := range w.listImpairedRivals(releaser, window) {
		if w.mayProposeRepeatedly(rival) {
			return window.start.Add(grantLimit)
		}
	}
	slices.SortFunc(interruptions, func(a, b candidacy) int { return cmp.Compare(a.end, b.end) })
	deadline := window.end
	for _, rival := range interruptions {
		if rival.end <= deadline {
			deadline = max(deadline, rival.end.Add(w.computeMaxFirstGrant(rival.host, rival.end)+handoverLimit))
		}
	}
	return deadline
}

// computeMaxFirstGrant returns the longest duration of a propose that rival has sent by at.
func (w *worker) computeMaxFirstGrant(rival history.HostID, at history.Time) time.Duration {
	roundTrip, leaseDuration := 2*maxPromptDelay, w.history.Manifest.LeaseDuration
	members, recent := w.listMembers(at), interval{at.Add(-leaseDuration), at}
	if slices.ContainsFunc(w.availability.delayFaults, func(fault *history.Fault) bool {
		return recent.touches(interval{fault.Start, fault.End}) && slices.ContainsFunc(members, func(member history.HostID) bool { return affectsPath(fault, rival, member) })
	}) {
		roundTrip = maxRoundTrip
	}
	return min(firstGrantBase+3*roundTrip, leaseDuration)
}

// affectsPath reports whether fault applies to one of the two hosts, or to a direction between them.
func affectsPath(fault *history.Fault, first, second history.HostID) bool {
	if fault.Kind != history.FaultLink && fault.Kind != history.FaultHold {
		return slices.Contains(fault.Hosts, first) || slices.Contains(fault.Hosts, second)
	}
	matches := func(from, to history.HostID) bool {
		return (fault.FromAll || slices.Contains(fault.From, from)) && (fault.ToAll || slices.Contains(fault.To, to))
	}
	return matches(first, second) || matches(second, first)
}

// listInterruptions returns the prompt quorums of the candidates other than host that end later than after.
func (w *worker) listInterruptions(host history.HostID, after history.Time) []candidacy {
	var quorums []candidacy
	for _, rival := range w.volume.candidacies {
		if rival.host == host {
			continue
		}
		for _, quorum := range w.availability.getQuorumTimes(rival.host, w.volume.cell, qualityPrompt).skipTo(after) {
			if quorum.end > max(after, rival.start) && quorum.end <= rival.end && quorum.end != history.Never {
				quorums = append(quorums, candidacy{quorum, rival.host})
			}
		}
	}
	return quorums
}

// listImpairedRivals returns the parts of window in which a candidate other than host ran and asked without a prompt quorum.
func (w *worker) listImpairedRivals(host history.HostID, window interval) []candidacy {
	var rivals []candidacy
	for _, rival := range w.volume.candidacies {
		if rival.host == host {
			continue
		}
		withoutQuorum := w.availability.getQuorumTimes(rival.host, w.volume.cell, qualityPrompt).complement()
		for _, part := range withoutQuorum.intersect(w.availability.hosts[rival.host].paused.complement()) {
			if asking := part.intersect(rival.interval).intersect(window); !asking.isEmpty() {
				rivals = append(rivals, candidacy{asking, rival.host})
			}
		}
	}
	return rivals
}

// mayProposeRepeatedly reports whether rival can get a majority of promises. It may then propose again and
// again without hearing that it has won.
func (w *worker) mayProposeRepeatedly(rival candidacy) bool {
	network, members, count := w.availability.network, w.listMembers(rival.start), 0
	for _, member := range members {
		if !network.isDirectionBlocked(rival.host, member, rival.interval) && !network.isDirectionBlocked(member, rival.host, rival.interval) {
			count++
		}
	}
	return 2*count > len(members)
}

// listMembers returns the members of the volume's cell at the given time.
func (w *worker) listMembers(at history.Time) []history.HostID {
	var members []history.HostID
	for index, change := range w.availability.cells[w.volume.cell] {
		if index == 0 || change.At <= at {
			members = change.Members
		}
	}
	return members
}
