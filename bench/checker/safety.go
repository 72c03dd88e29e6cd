package checker

import (
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/bench/history"
)

// checkExclusion runs no_overlap (P1) and stops_first (P2) on every pair of terms that are
// close enough to break them. A term includes the suspensions after which it resumed, so it must not resume after another has held.
func (w *worker) checkExclusion() {
	terms := w.volume.terms
	for index := range terms {
		earlier := &terms[index]
		horizon := max(earlier.End, earlier.LastPassedCheck).Add(w.maxClockError)
		hasLateCheck := false
		for next := index + 1; next < len(terms) && terms[next].Start <= horizon; next++ {
			later := &terms[next]
			w.checkOverlap(earlier, later)
			clockError := w.history.GetClockError(earlier.Host, later.Host)
			if !hasLateCheck && later.Host != earlier.Host && earlier.LastPassedCheck > later.Start.Add(clockError) {
				hasLateCheck = true
				late := w.newVolumeFinding(StopsFirst, w.volume.index, interval{later.Start, earlier.LastPassedCheck},
					"a write check of %s that started at %s passed, after the grant to %s at %s",
					earlier, earlier.LastPassedCheck, later, later.Start)
				findingEnd := earlier.LastPassedCheck
				if findingEnd <= earlier.End { // The term's overlaps with its further successors are judged on their own.
					findingEnd = min(findingEnd, later.End)
				}
				w.addFinding(late, w.isVolumeOutOfModel(w.volume.index, findingEnd))
			}
		}
		if !hasLateCheck {
			w.checkSuspendedWrite(earlier)
		}
	}
}

func (w *worker) checkOverlap(earlier, later *history.Term) {
	overlap, clockError := earlier.End.Sub(later.Start), w.history.GetClockError(earlier.Host, later.Host)
	switch resumed := w.listSuspensions(earlier).skipTo(later.Start); {
	case overlap > clockError && resumed.covers(interval{later.Start, later.Start}):
		w.addVolumeFinding(NoOverlap, w.volume.index, interval{later.Start, resumed[0].end},
			"%s resumed at %s, after the grant to %s", earlier, resumed[0].end, later)
	case overlap > clockError:
		end := min(earlier.End, later.End)
		w.addVolumeFinding(NoOverlap, w.volume.index, interval{later.Start, end},
			"%s and %s both hold the lease for %v", earlier, later, end.Sub(later.Start))
	case overlap > -clockError:
		w.counters[counterPairsInsideErrorBound]++
		if w.causalOrder.provesOrder(earlier, later) || w.causalOrder.provesOrder(later, earlier) {
			w.counters[counterPairsSettled]++
		}
	}
}

// checkRestartWaits runs restart_wait (P3).
func (w *worker) checkRestartWaits() {
	minWait := w.history.Manifest.MaxLeaseDuration
	for _, process := range w.history.Processes {
		if process.FirstVote == history.Never {
			continue
		}
		w.counters[counterFirstVotes]++
		if wait := process.FirstVote.Sub(process.Start); wait < minWait {
			describe := func() string {
				return fmt.Sprintf("acceptor on %s started at %s and voted %v later; expected at least %v",
					w.getHostName(process.Host), formatTime(process.Start), wait, minWait)
			}
			period := interval{process.FirstVote, process.FirstVote}
			w.addFinding(finding{RestartWait, history.NoVolume, period, describe}, w.availability.isHostOutOfModel(process.Host, process.FirstVote))
		}
	}
}

// causalOrder holds the causal edges by sender and receiver.
type causalOrder map[[2]history.HostID][]history.CausalEdge

func newCausalOrder(edges []history.CausalEdge) causalOrder {
	order := causalOrder{}
	for _, edge := range edges {
		key := [2]history.HostID{edge.From, edge.To}
		order[key] = append(order[key], edge)
	}
	return order
}

// provesOrder reports whether a chain of datagrams leads from the end of first to the
// grant of second. It compares only times of the same host.
func (o causalOrder) provesOrder(first, second *history.Term) bool {
	return slices.ContainsFunc(o[[2]history.HostID{first.Host, second.Host}], func(edge history.CausalEdge) bool {
		return edge.SentAfter >= first.End && edge.ReceivedAt <= second.Start
	})
}
