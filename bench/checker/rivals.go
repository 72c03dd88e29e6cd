package checker

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

// P5 presumes that the replicas can talk to a majority. A third candidate that cannot may leave
// acceptances which nobody may overwrite (R1). The functions in this file bound what that excuses.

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
	slices.Sort(interruptions)
	deadline := window.end
	for _, at := range interruptions {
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

// listInterruptions returns the times later than after at which a candidate other than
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
	return times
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
