package packed

import (
	"cmp"
	"slices"

	"github.com/jinhae-cloud/volease/bench/history"
)

// Times are stored in units of 1.024 us (terms and causal edges) or 0.52 ms (the rest).
// Rounding keeps the order of the former, and never turns a good answer into a stale one.
const (
	fineShift   = 10
	coarseShift = 19
)

func roundDown(at history.Time, shift int) int64 { return int64(at) >> shift }
func roundUp(at history.Time, shift int) int64   { return -(int64(-at) >> shift) }
func expandFine(units int64) history.Time        { return history.Time(units << fineShift) }
func expandCoarse(units int64) history.Time      { return history.Time(units << coarseShift) }

// joinIndexes returns one integer that sorts by host and then by volume, NoVolume first.
func joinIndexes(host history.HostID, volume history.VolumeIndex) int64 {
	return int64(host)<<32 | int64(volume-history.NoVolume)
}

func splitIndexes(joined int64) (history.HostID, history.VolumeIndex) {
	return history.HostID(joined >> 32), history.VolumeIndex(joined) + history.NoVolume
}

// The flags of a term, above its end reason.
const (
	reasonMask            = 3
	flagDeadlineDecreased = 4
	flagEarlyEnd          = 8
	flagPassedCheck       = 16
	flagSuspendedTail     = 32
)

// tables is the bulk of one machine's history. The first column of terms, suspensions, candidacies and
// lookups is an index in replicas.
type tables struct {
	// replicas holds the sorted results of joinIndexes that the other tables name.
	replicas table
	// cells holds a volume, its cell and its first primary: for this machine's stripe of the initial volumes, and
	// for the later ones that it names, which a machine that stopped early has not seen.
	cells                                            table
	terms, suspensions, candidacies, lookups, causal table
	// firstCalls has a row for each row of lookups whose first call differs from its last.
	// That is flagged in the lowest bit of the source.
	firstCalls table
}

func newTables() *tables {
	return &tables{newTable(1), newTable(3), newTable(10), newTable(3), newTable(3), newTable(7), newTable(4), newTable(2)}
}

func (t *tables) listAll() []table {
	return []table{t.replicas, t.cells, t.terms, t.suspensions, t.candidacies, t.lookups, t.causal, t.firstCalls}
}

func (t *tables) listReplicaColumns() [][]int64 {
	return [][]int64{t.terms[0], t.suspensions[0], t.candidacies[0], t.lookups[0]}
}

// buildTables encodes h. Rows are sorted so that neighbours have similar times.
func buildTables(h *history.History, lookups []history.Lookup, edges []history.CausalEdge) *tables {
	t := newTables()
	t.addTerms(h.Terms)
	for _, suspension := range h.Suspensions {
		start := roundDown(suspension.Start, fineShift)
		t.suspensions.appendRow(joinIndexes(suspension.Host, suspension.Volume), start, roundDown(suspension.End, fineShift)-start)
	}
	t.addCandidacies(h.Candidacies)
	t.addLookups(lookups, h.Forecast.FirstPrimaries)
	for _, edge := range edges {
		received := roundUp(edge.ReceivedAt, fineShift)
		t.causal.appendRow(int64(edge.From), int64(edge.To), received, received-roundDown(edge.SentAfter, fineShift))
	}
	replicaColumns := t.listReplicaColumns()
	t.replicas[0] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(replicaColumns...))))
	for _, column := range replicaColumns {
		for row, replica := range column {
			index, _ := slices.BinarySearch(t.replicas[0], replica)
			column[row] = int64(index)
		}
	}
	for volume := h.Share.Index; volume < min(h.Manifest.VolumeCount, len(h.Volumes)); volume += h.Share.Count {
		t.addCell(h, history.VolumeIndex(volume))
	}
	for _, replica := range t.replicas[0] {
		if _, volume := splitIndexes(replica); int(volume) >= h.Manifest.VolumeCount {
			t.addCell(h, volume)
		}
	}
	return t
}

func (t *tables) addCell(h *history.History, volume history.VolumeIndex) {
	t.cells.appendRow(int64(volume), int64(h.Volumes[volume].Cell), int64(getFirstPrimary(h.Forecast.FirstPrimaries, volume)))
}

// flipHolder converts a lookup's holder to its stored form, which is 0 for the first primary, and back.
func flipHolder(lookup *history.Lookup, firstPrimaries []history.HostID) history.HostID {
	if lookup.Holder == history.NoHost {
		return history.NoHost
	}
	return lookup.Holder ^ max(0, getFirstPrimary(firstPrimaries, lookup.Volume))
}

func (t *tables) addTerms(terms []history.Term) {
	slices.SortFunc(terms, func(a, b history.Term) int { return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Start, b.Start)) })
	for index := range terms {
		term := &terms[index]
		flags := int64(term.Reason) | flagDeadlineDecreased*convertFlag(term.DeadlineDecreased)
		var release, releaseDelay, earlyEnd, passedCheck, lastValid int64
		if term.Reason == history.EndReleased {
			release = roundDown(term.GetNominalEnd(), fineShift)
			releaseDelay = release - roundDown(term.ReleaseCall, fineShift)
		}
		if term.EarlyEnd != history.Never {
			flags, earlyEnd = flags|flagEarlyEnd, roundDown(term.EarlyEnd, fineShift)
		}
		if term.LastPassedCheck != history.NoTime {
			flags, passedCheck = flags|flagPassedCheck, roundDown(term.LastPassedCheck, coarseShift)
		}
		if term.SuspendedTail > 0 {
			flags, lastValid = flags|flagSuspendedTail, roundDown(term.End, fineShift)
		}
		t.terms.appendRow(joinIndexes(term.Host, term.Volume), int64(term.Token), flags,
			roundDown(term.Start, fineShift), roundDown(term.Deadline, fineShift), release, releaseDelay, earlyEnd, passedCheck, lastValid)
	}
}

func (t *tables) addCandidacies(changes []history.CandidacyChange) {
	slices.SortStableFunc(changes, func(a, b history.CandidacyChange) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(roundUp(a.At, coarseShift), roundUp(b.At, coarseShift)), cmp.Compare(a.Volume, b.Volume))
	})
	for _, change := range changes {
		t.candidacies.appendRow(joinIndexes(change.Host, change.Volume), roundUp(change.At, coarseShift), convertFlag(change.IsCandidate))
	}
}

// addLookups sorts by the last call, which the watches of one observer mostly share.
func (t *tables) addLookups(lookups []history.Lookup, firstPrimaries []history.HostID) {
	slices.SortFunc(lookups, func(a, b history.Lookup) int {
		return cmp.Or(cmp.Compare(a.Observer, b.Observer), cmp.Compare(a.Source, b.Source),
			cmp.Compare(roundDown(a.LastCall, coarseShift), roundDown(b.LastCall, coarseShift)),
			cmp.Compare(roundDown(a.Call, coarseShift), roundDown(b.Call, coarseShift)), cmp.Compare(a.Volume, b.Volume))
	})
	for index := range lookups {
		lookup := &lookups[index]
		call, lastCall := roundDown(lookup.Call, coarseShift), roundDown(lookup.LastCall, coarseShift)
		latency, lastLatency := roundUp(lookup.Return, coarseShift)-call, roundUp(lookup.LastReturn, coarseShift)-lastCall
		hasFirstCall := call != lastCall || latency != lastLatency
		t.lookups.appendRow(joinIndexes(lookup.Observer, lookup.Volume), int64(flipHolder(lookup, firstPrimaries)),
			int64(lookup.Source)<<1|convertFlag(hasFirstCall), int64(lookup.Count), lastCall, lastLatency, int64(lookup.Token))
		if hasFirstCall {
			t.firstCalls.appendRow(call, latency)
		}
	}
}

// decode returns the terms, suspensions, candidacies, lookups and causal edges.
func (t *tables) decode() (*history.History, error) {
	for _, column := range t.listReplicaColumns() {
		for row, index := range column {
			if index < 0 || index >= int64(t.replicas.getRowCount()) {
				return nil, errMalformed
			}
			column[row] = t.replicas[0][index]
		}
	}
	lookups, row := decodeRows(t.lookups, decodeLookup), 0
	for index := range lookups {
		if t.lookups[2][index]&1 == 0 {
			continue
		}
		if row == t.firstCalls.getRowCount() {
			return nil, errMalformed
		}
		call, latency := t.firstCalls[0][row], t.firstCalls[1][row]
		lookups[index].Call, lookups[index].Return = expandCoarse(call), expandCoarse(call+latency)
		row++
	}
	return &history.History{
		Terms:       decodeRows(t.terms, decodeTerm),
		Suspensions: decodeRows(t.suspensions, decodeSuspension),
		Lookups:     lookups,
		Candidacies: decodeRows(t.candidacies, decodeCandidacy),
		CausalEdges: decodeRows(t.causal, decodeEdge),
	}, nil
}

func decodeRows[T any](t table, decode func(row []int64) T) []T {
	records, row := make([]T, t.getRowCount()), make([]int64, len(t))
	for index := range records {
		for column := range t {
			row[column] = t[column][index]
		}
		records[index] = decode(row)
	}
	return records
}

func decodeTerm(row []int64) history.Term {
	host, volume := splitIndexes(row[0])
	flags, deadline, release, releaseDelay := row[2], expandFine(row[4]), row[5], row[6]
	term := history.Term{
		Volume: volume, Host: host, Token: uint64(row[1]),
		Start: expandFine(row[3]), End: deadline, Deadline: deadline, ReleaseCall: deadline,
		EarlyEnd: history.Never, LastPassedCheck: history.NoTime,
		Reason: history.EndReason(flags & reasonMask), DeadlineDecreased: flags&flagDeadlineDecreased != 0,
	}
	if term.Reason == history.EndReleased {
		term.End, term.ReleaseCall = expandFine(release), expandFine(release-releaseDelay)
	}
	if flags&flagEarlyEnd != 0 {
		term.EarlyEnd = expandFine(row[7])
	}
	if flags&flagPassedCheck != 0 {
		term.LastPassedCheck = expandCoarse(row[8])
	}
	if flags&flagSuspendedTail != 0 {
		term.End, term.SuspendedTail = expandFine(row[9]), term.End.Sub(expandFine(row[9]))
	}
	return term
}

func decodeSuspension(row []int64) history.Suspension {
	host, volume := splitIndexes(row[0])
	return history.Suspension{Volume: volume, Host: host, Start: expandFine(row[1]), End: expandFine(row[1] + row[2])}
}

func decodeCandidacy(row []int64) history.CandidacyChange {
	host, volume := splitIndexes(row[0])
	return history.CandidacyChange{Volume: volume, Host: host, At: expandCoarse(row[1]), IsCandidate: row[2] != 0}
}

func decodeLookup(row []int64) history.Lookup {
	observer, volume := splitIndexes(row[0])
	lastCall, lastReturn := expandCoarse(row[4]), expandCoarse(row[4]+row[5])
	return history.Lookup{
		Answer: history.Answer{
			Volume: volume, Observer: observer, Holder: history.HostID(row[1]), Token: uint64(row[6]),
			Call: lastCall, Return: lastReturn,
		},
		Source: history.LookupSource(row[2] >> 1), Count: uint32(row[3]),
		LastCall: lastCall, LastReturn: lastReturn,
	}
}

func decodeEdge(row []int64) history.CausalEdge {
	return history.CausalEdge{From: history.HostID(row[0]), To: history.HostID(row[1]), ReceivedAt: expandFine(row[2]), SentAfter: expandFine(row[2] - row[3])}
}
