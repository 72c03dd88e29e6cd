package checker

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/history"
)

// The functions in this file recognize the situations in which acceptors may hold the acceptances of a
// faulty process. R1 forbids overwriting those, so a handover or a first renewal can fail.

// isRivalInterrupted reports whether a candidate other than host stopped, or lost its majority,
// within window while it was asking. It may have left acceptances that it cannot release. These
// last for one first grant (R7), and nobody may overwrite them (R1).
func (w *worker) isRivalInterrupted(host history.HostID, window interval) bool {
	for _, rival := range w.volume.candidacies {
		if rival.host == host {
			continue
		}
		for _, quorum := range w.availability.getQuorumTimes(rival.host, w.volume.cell, qualityPrompt).skipTo(window.start) {
			at := quorum.end
			wasHolding := func(term history.Term) bool { return term.Host == rival.host && term.Start <= at && at <= term.End }
			if at > max(window.start, rival.start) && at <= min(window.end, rival.end) && !slices.ContainsFunc(w.volume.terms, wasHolding) {
				return true
			}
		}
	}
	return false
}

// isRivalImpaired reports whether a candidate other than host was asking in window without a prompt
// quorum, but was not cut off. It may propose again and again without hearing that it has won.
func (w *worker) isRivalImpaired(host history.HostID, window interval) bool {
	return slices.ContainsFunc(w.volume.candidacies, func(rival candidacy) bool {
		asking := rival.intersect(window)
		return rival.host != host && !asking.isEmpty() && !w.canTalkToMajority(rival.host, asking) &&
			(w.mayReachCell(rival.host, asking.start) || w.mayReachCell(rival.host, asking.end))
	})
}

// mayReachCell reports whether host is on the same side of every partition as a member on another host.
func (w *worker) mayReachCell(host history.HostID, at history.Time) bool {
	return slices.ContainsFunc(w.listMembers(at), func(member history.HostID) bool {
		return member != host && !w.availability.network.isPartitioned(host, member, interval{at, at})
	})
}

func (w *worker) listMembers(at history.Time) []history.HostID {
	var members []history.HostID
	for index, change := range w.availability.cells[w.volume.cell] {
		if index == 0 || change.At <= at {
			members = change.Members
		}
	}
	return members
}

// mayDependOnFaultyMember reports whether host could talk to a bare majority only, and a member outside
// it may have voted for the term that began at window.start. That vote may have made up for a member
// that held another acceptance.
func (w *worker) mayDependOnFaultyMember(host history.HostID, window interval) bool {
	a, members := w.availability, w.listMembers(window.start)
	usableCount, mayHaveVoted := 0, false
	for _, member := range members {
		voting := a.hosts[member].voting
		if voting.covers(window) && a.network.isLinkUsable(host, member, qualityTolerated, window) {
			usableCount++
		} else if start := (interval{window.start, window.start}); voting.covers(start) && !a.network.isPartitioned(host, member, start) {
			mayHaveVoted = true
		}
	}
	return mayHaveVoted && usableCount <= len(members)/2+1
}
