package checker

import (
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

// maxStaleLookupCount limits the stale lookups that one worker keeps for lookups.jsonl.
const maxStaleLookupCount = 1 << 20

// checkLookup runs lookup_not_stale (P6) and measures the lookup. A lookup without an
// observer comes from lookups.jsonl and is only checked.
func (w *worker) checkLookup(lookup *history.Lookup) {
	switch {
	case lookup.Observer == history.NoHost:
		w.counters[counterLookupsFromFile]++
	case lookup.Source == history.SourceWatch:
		w.counters[counterWatchObservations] += int64(lookup.Count)
	default:
		w.counters[counterLookupCalls] += int64(lookup.Count)
	}
	var terms []history.Term
	var states []termState
	if lookup.Volume != history.NoVolume {
		terms, states = w.terms.get(lookup.Volume), w.getTermStates(lookup.Volume)
	}
	if lookup.Holder != history.NoHost {
		w.checkNamedHolder(lookup, terms, states)
	}
	if lookup.Observer == history.NoHost {
		return
	}
	if lookup.Source == history.SourceCall && lookup.Call >= 0 && lookup.Call < w.window.end {
		w.latency.Add(&lookup.Answer)
	}
	w.countAnswerable(lookup, terms, states)
}

// findTerm returns the index of a term with lookup's holder and token that starts by latestStart
// and lasts until earliestEnd, within tolerance, or -1. lookups.jsonl has no tokens.
func findTerm(terms []history.Term, lookup *history.Lookup, latestStart, earliestEnd history.Time, tolerance time.Duration) int {
	for index := countStartedTerms(terms, latestStart.Add(tolerance)) - 1; index >= 0; index-- {
		term := &terms[index]
		hasToken := term.Token == lookup.Token || lookup.Observer == history.NoHost
		if term.Host == lookup.Holder && hasToken && term.End.Add(tolerance) >= earliestEnd {
			return index
		}
	}
	return -1
}

func (w *worker) checkNamedHolder(lookup *history.Lookup, terms []history.Term, states []termState) {
	clockError := w.history.GetClockError(lookup.Observer, lookup.Holder)
	if lookup.Observer == history.NoHost {
		clockError = w.maxClockError
	}
	index := findTerm(terms, lookup, lookup.Return, lookup.LastCall, clockError)
	if index < 0 {
		w.checkUnmatchedLookup(lookup, terms, clockError)
		return
	}
	last := lookup.Answer
	last.Call, last.Return = lookup.LastCall, lookup.LastReturn
	for _, answer := range [...]*history.Answer{&lookup.Answer, &last} {
		if w.isSuspendedThroughout(&terms[index], interval{answer.Call, answer.Return}, clockError) {
			w.addStaleLookup(*answer, "was suspended")
			return
		}
	}
	if lookup.Observer == history.NoHost {
		return
	}
	w.counters[counterNamedAnswers] += int64(lookup.Count)
	if clockError > 0 && findTerm(terms, lookup, lookup.Return, lookup.LastCall, -clockError) < 0 {
		w.counters[counterLookupsInsideErrorBound]++
	}
	if w.history.Manifest.Hosts[lookup.Observer].IsVM {
		if lookup.Source == history.SourceWatch {
			states[index].isWatchedByVM.Store(true)
		}
		first := &states[index].firstVMAnswer
		for old := first.Load(); int64(lookup.Return) < old && !first.CompareAndSwap(old, int64(lookup.Return)); {
			old = first.Load()
		}
	}
}

// checkUnmatchedLookup judges answers that no single term explains.
func (w *worker) checkUnmatchedLookup(lookup *history.Lookup, terms []history.Term, clockError time.Duration) {
	stale := lookup.Answer
	if findTerm(terms, lookup, lookup.Return, lookup.Call, clockError) >= 0 {
		// Merged answers have one token. token_order judges two terms that share it.
		if findTerm(terms, lookup, lookup.LastReturn, lookup.LastCall, clockError) >= 0 {
			w.counters[counterLookupsSpanningTerms]++
			return
		}
		stale.Call, stale.Return = lookup.LastCall, lookup.LastReturn
	}
	w.addStaleLookup(stale, "was no term")
}

func (w *worker) addStaleLookup(stale history.Answer, cause string) {
	if len(w.staleLookups) < maxStaleLookupCount {
		w.staleLookups = append(w.staleLookups, stale)
	}
	w.addVolumeFinding(LookupNotStale, stale.Volume, interval{stale.Call, stale.Return},
		"a lookup by %s, called at %s and returned at %s, named %s with token %d, which %s then",
		stale.Observer, stale.Call, stale.Return, stale.Holder, stale.Token, cause)
}

// countAnswerable counts the lookups of a volume with a healthy, reachable holder. Merged
// answers are taken to be evenly spaced.
func (w *worker) countAnswerable(lookup *history.Lookup, terms []history.Term, states []termState) {
	var callStep, returnStep history.Time
	if lookup.Count > 1 {
		callStep = (lookup.LastCall - lookup.Call) / history.Time(lookup.Count-1)
		returnStep = (lookup.LastReturn - lookup.Return) / history.Time(lookup.Count-1)
	}
	getWindow := func(index uint32) interval {
		return interval{lookup.Call + history.Time(index)*callStep, lookup.Return + history.Time(index)*returnStep}
	}
	first, end := uint32(0), lookup.Count
	for first < end && getWindow(first).start < 0 {
		first++
	}
	for first < end && getWindow(end-1).end > w.window.end {
		end--
	}
	countAnswers := func(isCounted func(interval) bool) unknownShare {
		count := int64(end - first)
		if count > 0 && !isCounted(interval{getWindow(first).start, getWindow(end - 1).end}) {
			count = 0
			for index := first; index < end && end-first > 1; index++ {
				if isCounted(getWindow(index)) {
					count++
				}
			}
		}
		if lookup.Holder == history.NoHost {
			return unknownShare{count, count}
		}
		return unknownShare{total: count}
	}
	isAnswerable := func(window interval) bool { return w.isAnswerable(lookup.Observer, window, terms, states) }
	share := &w.callShare
	if lookup.Source == history.SourceWatch {
		share = &w.watchShare
	}
	*share = share.add(countAnswers(isAnswerable))
	if len(w.surges) > 0 {
		w.shareOutsideSurges = w.shareOutsideSurges.add(countAnswers(func(window interval) bool {
			return !w.surges.touches(window) && isAnswerable(window)
		}))
	}
}

func listSurges(faults []history.Fault) intervalSet {
	var surges []interval
	for index := range faults {
		if fault := &faults[index]; fault.Kind == history.FaultLookupSurge {
			surges = append(surges, interval{fault.Start, fault.End})
		}
	}
	return buildUnion(surges)
}

// isAnswerable reports whether, throughout window, one server holds the lease and can
// talk to a voting majority and to observer.
func (w *worker) isAnswerable(observer history.HostID, window interval, terms []history.Term, states []termState) bool {
	index := countStartedTerms(terms, window.start) - 1
	if index < 0 || terms[index].End < window.end {
		return false
	}
	// quorumTimes is per host, so it resumes when a new process replaces a crashed holder.
	return w.availability.findServerStop(terms[index].Host, terms[index].Start) >= window.end &&
		states[index].quorumTimes.covers(window) &&
		w.availability.hosts[observer].serverActive.covers(window) &&
		w.availability.network.isLinkUsable(observer, terms[index].Host, qualityPrompt, window)
}
