package checker

import (
	"cmp"
	"slices"

	"github.com/jinhae-cloud/volease/bench/history"
)

// checkStaleGrants runs no_stale_grant (P9) on each grant and resumption. It reads the copies' data, and not their generations.
func (w *worker) checkStaleGrants() {
	states := w.copyStates.get(w.volume.index)
	if len(states) == 0 {
		return
	}
	type activation struct {
		at   history.Time
		term *history.Term
		verb string
	}
	var activations []activation
	for index := range w.volume.terms {
		term := &w.volume.terms[index]
		activations = append(activations, activation{term.Start, term, "was granted"})
		for _, period := range w.listSuspensions(term) {
			activations = append(activations, activation{period.end, term, "resumed"})
		}
	}
	slices.SortStableFunc(activations, func(a, b activation) int { return cmp.Compare(a.at, b.at) })
	versions := map[history.HostID]uint64{}
	var acknowledged uint64
	for _, next := range activations {
		for ; len(states) > 0 && states[0].At <= next.at; states = states[1:] {
			versions[states[0].Host] = states[0].DataVersion
			acknowledged = max(acknowledged, states[0].DataVersion)
		}
		if version := versions[next.term.Host]; version < acknowledged {
			w.addVolumeFinding(NoStaleGrant, w.volume.index, interval{next.at, next.at},
				"%s %s with data version %d, but version %d had been acknowledged", next.term, next.verb, version, acknowledged)
		}
	}
}

// findEligibleTimes returns when P4 and P5 apply to the candidate on host. It must be able to talk to a majority.
// With generations it also needs the highest one, and its flag, the other copy or a knowing majority.
func (w *worker) findEligibleTimes(host history.HostID, quality linkQuality) intervalSet {
	a := w.availability
	quorumTimes := *a.getQuorumTimes(host, w.volume.cell, quality)
	states := w.copyStates.get(w.volume.index)
	if len(states) == 0 {
		return quorumTimes
	}
	knowingTimes := w.findKnowingMajorityTimes(host, quality)
	latest := map[history.HostID]history.CopyState{}
	var highest []uint64
	var eligible []interval
	for index, state := range states {
		latest[state.Host] = state
		if slices.Compare(state.Generation, highest) > 0 {
			highest = state.Generation
		}
		period := intervalSet{{state.At, history.Never}}
		if index+1 < len(states) {
			period[0].end = states[index+1].At
		}
		switch own := latest[host]; {
		case period[0].isEmpty() || !slices.Equal(own.Generation, highest):
		case own.IsSoleCopy:
			eligible = append(eligible, period...)
		case latest[own.Peer].Peer == host:
			peerTimes := a.hosts[own.Peer].serverActive.intersect(a.network.findUsableTimes(host, own.Peer, quality))
			eligible = slices.Concat(eligible, period.intersect(peerTimes), period.intersect(knowingTimes))
		}
	}
	return buildUnion(eligible).intersect(quorumTimes)
}

// findKnowingMajorityTimes returns when host can talk to a majority that must know a generation.
func (w *worker) findKnowingMajorityTimes(host history.HostID, quality linkQuality) intervalSet {
	a := w.availability
	var result []interval
	changes := a.cells[w.volume.cell]
	for index, change := range changes {
		period := getChangePeriod(changes, index)
		times := intervalSet{period}
		for _, members := range [][]history.HostID{change.Members, change.NextMembers} {
			var sets []intervalSet
			for _, member := range members {
				sets = append(sets, w.findKnowingTimes(member, period).intersect(a.findMajorityTimes(host, []history.HostID{member}, quality)))
			}
			if len(sets) > 0 {
				times = times.intersect(findMajority(sets))
			}
		}
		result = append(result, times...)
	}
	return buildUnion(result)
}

// findKnowingTimes returns when member must know a generation: from when a holder has been able to talk to it
// for one lease duration within period, until its next start.
func (w *worker) findKnowingTimes(member history.HostID, period interval) intervalSet {
	a := w.availability
	var times []interval
	for index := range w.volume.terms {
		term := &w.volume.terms[index]
		for _, contact := range a.findMajorityTimes(term.Host, []history.HostID{member}, qualityPrompt) {
			contact = contact.intersect(period).intersect(interval{term.Start, term.End})
			if contact.isEmpty() || contact.end.Sub(contact.start) < w.history.Manifest.LeaseDuration {
				continue
			}
			knowing := interval{contact.start.Add(w.history.Manifest.LeaseDuration), history.Never}
			starts := a.hosts[member].acceptorStarts
			if next, _ := slices.BinarySearch(starts, contact.start); next < len(starts) {
				knowing.end = starts[next]
			}
			times = append(times, knowing)
		}
	}
	return buildUnion(times)
}
