package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

// checkTokenOrder runs token_order on every pair of consecutive terms.
func (w *worker) checkTokenOrder() {
	terms := w.volume.terms
	for index := 1; index < len(terms); index++ {
		earlier := &terms[index-1]
		later := &terms[index]
		// Within the clocks' error, the later term may have ended before the earlier one began.
		if later.Token > earlier.Token || (later.Token < earlier.Token && later.End.Sub(earlier.Start) < w.history.GetClockError(earlier.Host, later.Host)) {
			continue
		}
		next := w.newVolumeFinding(TokenOrder, w.volume.index, interval{later.Start, later.Start}, "%s follows %s", later, earlier)
		w.addFinding(next, w.isVolumeOutOfModel(w.volume.index, later.Start) || !w.isTokenOrderPromised(earlier, later))
	}
}

// isTokenOrderPromised reports whether the cell has neither restarted nor changed since it voted for
// earlier, or no acceptor's wall clock had by then led its members' later ones by more than a restart wait.
func (w *worker) isTokenOrderPromised(earlier, later *history.Term) bool {
	restartWait := w.history.Manifest.MaxLeaseDuration
	// A vote precedes its grant by less than the maximum lease duration.
	window := interval{earlier.Start.Add(-restartWait), later.Start}
	members, hasChanged := w.availability.listMembersDuring(w.volume.cell, window)
	hasRestarted := slices.ContainsFunc(members, func(member history.HostID) bool {
		return slices.ContainsFunc(w.availability.hosts[member].acceptorStarts, func(start history.Time) bool { return window.touches(interval{start, start}) })
	})
	if !hasChanged && !hasRestarted {
		// terms.jsonl alone does not say whether the conditions held.
		return len(members) > 0
	}
	// A member's median includes the peers of its other cells, so every acceptor's clock counts.
	highest := w.wallOffsets.findRange(interval{history.NoTime, earlier.Start}).highest
	return highest-w.wallOffsets.findRange(window).lowest <= restartWait
}

// listMembersDuring returns the members of cell during window, and whether it had several member sets.
func (a *availability) listMembersDuring(cell int32, window interval) (members []history.HostID, hasChanged bool) {
	changes := a.cells[cell]
	for index, change := range changes {
		if index > 0 && change.At > window.end {
			break
		}
		if index+1 < len(changes) && changes[index+1].At < window.start {
			continue
		}
		hasChanged = len(members) > 0 || len(change.NextMembers) > 0
		members = slices.Concat(members, change.Members, change.NextMembers)
	}
	return members, hasChanged
}

// offsetRange is the extreme errors of the acceptors' wall clocks from an instant on.
type offsetRange struct {
	from            history.Time
	lowest, highest time.Duration
}

// wallOffsets is in time order, and begins at history.NoTime.
type wallOffsets []offsetRange

func newWallOffsets(h *history.History) wallOffsets {
	offsets := map[history.HostID]time.Duration{}
	for _, process := range h.Processes {
		if process.Role == history.RoleAcceptor {
			offsets[process.Host] = h.Manifest.Hosts[process.Host].WallOffset
		}
	}
	measureRange := func(from history.Time) offsetRange {
		current := offsetRange{from, math.MaxInt64, math.MinInt64}
		for _, offset := range offsets {
			current.lowest = min(current.lowest, offset)
			current.highest = max(current.highest, offset)
		}
		return current
	}
	ranges := wallOffsets{measureRange(history.NoTime)}
	slices.SortStableFunc(h.WallSteps, func(a, b history.WallStep) int { return cmp.Compare(a.At, b.At) })
	for _, step := range h.WallSteps {
		if _, isAcceptor := offsets[step.Host]; isAcceptor {
			offsets[step.Host] += step.Step
			ranges = append(ranges, measureRange(step.At))
		}
	}
	return ranges
}

// findRange returns the extreme errors during the closed interval window.
func (o wallOffsets) findRange(window interval) offsetRange {
	next := sort.Search(len(o), func(index int) bool { return o[index].from > window.start })
	total := o[next-1]
	for ; next < len(o) && o[next].from <= window.end; next++ {
		total.lowest = min(total.lowest, o[next].lowest)
		total.highest = max(total.highest, o[next].highest)
	}
	return total
}
