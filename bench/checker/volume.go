package checker

import (
	"cmp"
	"slices"
	"sort"

	"github.com/jinhae-cloud/volease/bench/history"
)

// volumeTable holds items grouped by volume.
type volumeTable[T any] struct {
	items []T
	// offsets[v] to offsets[v+1] are the items of volume v.
	offsets []int
}

// groupByVolume is a stable counting sort.
func groupByVolume[T any](items []T, volumeCount int, getVolume func(*T) history.VolumeIndex) volumeTable[T] {
	offsets := make([]int, volumeCount+2)
	for index := range items {
		offsets[getVolume(&items[index])+2]++
	}
	for index := 2; index < len(offsets); index++ {
		offsets[index] += offsets[index-1]
	}
	grouped := make([]T, len(items))
	for index := range items {
		next := &offsets[getVolume(&items[index])+1]
		grouped[*next] = items[index]
		*next++
	}
	return volumeTable[T]{grouped, offsets[:volumeCount+1]}
}

func (t *volumeTable[T]) get(volume history.VolumeIndex) []T {
	return t.items[t.offsets[volume]:t.offsets[volume+1]]
}

func (r *run) getTermStates(volume history.VolumeIndex) []termState {
	return r.termStates[r.terms.offsets[volume]:r.terms.offsets[volume+1]]
}

// countStartedTerms returns how many of the sorted terms start at or before at.
func countStartedTerms(terms []history.Term, at history.Time) int {
	return sort.Search(len(terms), func(index int) bool { return terms[index].Start > at })
}

func (w *worker) prepareVolume(volume history.VolumeIndex) {
	terms, states := w.terms.get(volume), w.getTermStates(volume)
	slices.SortFunc(terms, func(a, b history.Term) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End), cmp.Compare(a.Host, b.Host))
	})
	slices.SortFunc(w.suspensions.get(volume), func(a, b history.Suspension) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(w.candidacies.get(volume), func(a, b history.CandidacyChange) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(w.copyStates.get(volume), func(a, b history.CopyState) int { return cmp.Compare(a.At, b.At) })
	for index := range terms {
		states[index].quorumTimes = w.availability.getQuorumTimes(terms[index].Host, w.availability.getCell(volume), qualityTolerated)
		states[index].firstVMAnswer.Store(int64(history.Never))
	}
}

// candidacy is an interval in which one running server asks for the lease.
type candidacy struct {
	interval
	host history.HostID
}

// volumeState is the volume that a worker is judging. Its slices are reused.
type volumeState struct {
	index       history.VolumeIndex
	cell        int32
	terms       []history.Term
	termStates  []termState
	candidacies []candidacy
	// inUse is when the volume needs a primary: from a candidacy until a withdrawal that
	// leaves no candidate. A crash of all candidates does not end it.
	inUse intervalSet
}

func (r *run) loadVolume(v *volumeState, volume history.VolumeIndex) {
	*v = volumeState{
		index: volume, cell: r.availability.getCell(volume), terms: r.terms.get(volume), termStates: r.getTermStates(volume),
		candidacies: v.candidacies[:0], inUse: v.inUse[:0],
	}
	inUseSince := history.Never
	for _, change := range r.candidacies.get(volume) {
		isOpen := func(c candidacy) bool { return c.end > change.At }
		own := slices.IndexFunc(v.candidacies, func(c candidacy) bool { return c.host == change.Host && isOpen(c) })
		switch {
		case change.IsCandidate && own < 0:
			stop := r.availability.findServerStop(change.Host, change.At)
			v.candidacies = append(v.candidacies, candidacy{interval{change.At, stop}, change.Host})
			inUseSince = min(inUseSince, change.At)
		case !change.IsCandidate:
			if own >= 0 {
				v.candidacies[own].end = change.At
			}
			if !slices.ContainsFunc(v.candidacies, isOpen) {
				v.inUse = v.inUse.add(interval{inUseSince, change.At})
				inUseSince = history.Never
			}
		}
	}
	v.inUse = v.inUse.add(interval{inUseSince, history.Never})
}

// hasWithdrawn reports whether a candidacy of host ends within the closed interval window.
func (v *volumeState) hasWithdrawn(host history.HostID, window interval) bool {
	return slices.ContainsFunc(v.candidacies, func(c candidacy) bool {
		return c.host == host && c.end >= window.start && c.end <= window.end
	})
}

// isVolumeOutOfModel reports whether a fault outside the model can explain a finding that ends at the given time.
func (r *run) isVolumeOutOfModel(volume history.VolumeIndex, at history.Time) bool {
	a := r.availability
	if !a.hasOutOfModel || volume == history.NoVolume {
		return false
	}
	return a.isCellOutOfModel(a.getCell(volume), at) ||
		slices.ContainsFunc(r.terms.get(volume), func(term history.Term) bool { return a.isHostOutOfModel(term.Host, at) }) ||
		slices.ContainsFunc(r.candidacies.get(volume), func(change history.CandidacyChange) bool { return a.isHostOutOfModel(change.Host, at) })
}
