package packed

import (
	"cmp"
	"slices"

	"github.com/jinhae-cloud/volease/internal/history"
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

// The flags of a term, above its end reason.
const (
	reasonMask            = 3
	flagDeadlineDecreased = 4
	flagEarlyEnd          = 8
	flagPassedCheck       = 16
)

// tables is the bulk of one machine's history. Other than in cells, the volume columns hold
// indexes in volumes.
type tables struct {
	// volumes is the sorted volumes that the other tables name.
	volumes table
	// cells holds a volume and its cell: for this machine's stripe of the initial volumes, and
	// for the later ones that it names, which a machine that stopped early has not seen.
	cells                               table
	terms, candidacies, lookups, causal table
}

func newTables() *tables {
	return &tables{newTable(1), newTable(2), newTable(10), newTable(4), newTable(10), newTable(4)}
}

func (t *tables) listAll() []table {
	return []table{t.volumes, t.cells, t.terms, t.candidacies, t.lookups, t.causal}
}

// buildTables encodes h. Rows are sorted so that neighbours have similar times.
func buildTables(h *history.History, lookups []history.Lookup, edges []history.CausalEdge) *tables {
	t := newTables()
	t.addTerms(h.Terms)
	t.addCandidacies(h.Candidacies)
	t.addLookups(lookups)
	for _, edge := range edges {
		received := roundUp(edge.ReceivedAt, fineShift)
		t.causal.appendRow(int64(edge.From), int64(edge.To), received, received-roundDown(edge.SentAfter, fineShift))
	}
	volumeColumns := [][]int64{t.terms[0], t.candidacies[0], t.lookups[0]}
	t.volumes[0] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(volumeColumns...))))
	for _, column := range volumeColumns {
		for row, volume := range column {
			index, _ := slices.BinarySearch(t.volumes[0], volume)
			column[row] = int64(index)
		}
	}
	for volume := h.Share.Index; volume < min(h.Manifest.VolumeCount, len(h.Volumes)); volume += h.Share.Count {
		t.cells.appendRow(int64(volume), int64(h.Volumes[volume].Cell))
	}
	for _, volume := range t.volumes[0] {
		if volume >= int64(h.Manifest.VolumeCount) {
			t.cells.appendRow(volume, int64(h.Volumes[volume].Cell))
		}
	}
	return t
}

func (t *tables) addTerms(terms []history.Term) {
	slices.SortFunc(terms, func(a, b history.Term) int { return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Start, b.Start)) })
	for index := range terms {
		term := &terms[index]
		flags := int64(term.Reason) | flagDeadlineDecreased*convertFlag(term.DeadlineDecreased)
		var release, releaseDelay, earlyEnd, passedCheck int64
		if term.Reason == history.EndReleased {
			release = roundDown(term.End, fineShift)
			releaseDelay = release - roundDown(term.ReleaseCall, fineShift)
		}
		if term.EarlyEnd != history.Never {
			flags, earlyEnd = flags|flagEarlyEnd, roundDown(term.EarlyEnd, fineShift)
		}
		if term.LastPassedCheck != history.NoTime {
			flags, passedCheck = flags|flagPassedCheck, roundDown(term.LastPassedCheck, coarseShift)
		}
		t.terms.appendRow(int64(term.Volume), int64(term.Host), int64(term.Token), flags,
			roundDown(term.Start, fineShift), roundDown(term.Deadline, fineShift), release, releaseDelay, earlyEnd, passedCheck)
	}
}

func (t *tables) addCandidacies(changes []history.CandidacyChange) {
	slices.SortStableFunc(changes, func(a, b history.CandidacyChange) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(roundUp(a.At, coarseShift), roundUp(b.At, coarseShift)), cmp.Compare(a.Volume, b.Volume))
	})
	for _, change := range changes {
		t.candidacies.appendRow(int64(change.Volume), int64(change.Host), roundUp(change.At, coarseShift), convertFlag(change.IsCandidate))
	}
}

func (t *tables) addLookups(lookups []history.Lookup) {
	slices.SortFunc(lookups, func(a, b history.Lookup) int {
		return cmp.Or(cmp.Compare(a.Observer, b.Observer), cmp.Compare(a.Source, b.Source),
			cmp.Compare(roundDown(a.Call, coarseShift), roundDown(b.Call, coarseShift)), cmp.Compare(a.Volume, b.Volume))
	})
	for index := range lookups {
		lookup := &lookups[index]
		call, lastCall := roundDown(lookup.Call, coarseShift), roundDown(lookup.LastCall, coarseShift)
		latency, lastLatency := roundUp(lookup.Return, coarseShift)-call, roundUp(lookup.LastReturn, coarseShift)-lastCall
		t.lookups.appendRow(int64(lookup.Volume), int64(lookup.Observer), int64(lookup.Holder), int64(lookup.Token),
			int64(lookup.Source), int64(lookup.Count), call, latency, lastCall-call, lastLatency-latency)
	}
}

// decode returns the terms, candidacies, lookups and causal edges.
func (t *tables) decode() (*history.History, error) {
	for _, column := range [][]int64{t.terms[0], t.candidacies[0], t.lookups[0]} {
		for row, index := range column {
			if index < 0 || index >= int64(t.volumes.getRowCount()) {
				return nil, errMalformed
			}
			column[row] = t.volumes[0][index]
		}
	}
	return &history.History{
		Terms:       decodeRows(t.terms, decodeTerm),
		Lookups:     decodeRows(t.lookups, decodeLookup),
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
	flags, deadline, release, releaseDelay := row[3], expandFine(row[5]), row[6], row[7]
	term := history.Term{
		Volume: history.VolumeIndex(row[0]), Host: history.HostID(row[1]), Token: uint64(row[2]),
		Start: expandFine(row[4]), End: deadline, Deadline: deadline, ReleaseCall: deadline,
		EarlyEnd: history.Never, LastPassedCheck: history.NoTime,
		Reason: history.EndReason(flags & reasonMask), DeadlineDecreased: flags&flagDeadlineDecreased != 0,
	}
	if term.Reason == history.EndReleased {
		term.End, term.ReleaseCall = expandFine(release), expandFine(release-releaseDelay)
	}
	if flags&flagEarlyEnd != 0 {
		term.EarlyEnd = expandFine(row[8])
	}
	if flags&flagPassedCheck != 0 {
		term.LastPassedCheck = expandCoarse(row[9])
	}
	return term
}

func decodeCandidacy(row []int64) history.CandidacyChange {
	return history.CandidacyChange{Volume: history.VolumeIndex(row[0]), Host: history.HostID(row[1]), At: expandCoarse(row[2]), IsCandidate: row[3] != 0}
}

func decodeLookup(row []int64) history.Lookup {
	call, latency := row[6], row[7]
	lastCall, lastLatency := call+row[8], latency+row[9]
	return history.Lookup{
		Answer: history.Answer{
			Volume: history.VolumeIndex(row[0]), Observer: history.HostID(row[1]), Holder: history.HostID(row[2]), Token: uint64(row[3]),
			Call: expandCoarse(call), Return: expandCoarse(call + latency),
		},
		Source: history.LookupSource(row[4]), Count: uint32(row[5]),
		LastCall: expandCoarse(lastCall), LastReturn: expandCoarse(lastCall + lastLatency),
	}
}

func decodeEdge(row []int64) history.CausalEdge {
	return history.CausalEdge{From: history.HostID(row[0]), To: history.HostID(row[1]), ReceivedAt: expandFine(row[2]), SentAfter: expandFine(row[2] - row[3])}
}
