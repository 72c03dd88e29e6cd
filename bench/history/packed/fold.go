package packed

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

const (
	// unknownPeriodShift makes "unknown" answers merge only within periods of 2.1 s, because
	// whether they count depends on when they were given.
	unknownPeriodShift = 31
	// edgeWindowMargin is added to four clock error bounds to give how long before a grant a
	// causal edge is worth keeping. A slower handover is ordered by the clocks alone.
	edgeWindowMargin = time.Millisecond
)

// lookupSummary is what a header keeps of the lookups.
type lookupSummary struct {
	Latency   history.LookupLatency   `json:"latency"`
	Predicted history.ForecastLookups `json:"predicted"`
}

func (s *lookupSummary) countPredicted(lookup *history.Lookup) {
	count, total := &s.Predicted.Calls, int64(lookup.Count)
	if lookup.Source == history.SourceWatch {
		count = &s.Predicted.Observations
	}
	count.Add(history.AnswerCount{Total: total, Unknown: total * convertFlag(lookup.Holder == history.NoHost)})
}

// foldLookups counts the answers that expected predicts, merges the other calls with equal
// answers, and returns those with the other watch observations.
func foldLookups(h *history.History, expected *forecast) ([]history.Lookup, lookupSummary, error) {
	type foldKey struct {
		volume           history.VolumeIndex
		observer, holder history.HostID
		token            uint64
	}
	var lookups []history.Lookup
	var summary lookupSummary
	indexes := map[foldKey]int{}
	fold := func(next *history.Lookup) {
		if next.Source == history.SourceCall && next.Call >= 0 && next.Call < h.End {
			summary.Latency.Add(&next.Answer)
		}
		if expected.isPredicted(next) {
			summary.countPredicted(next)
			return
		}
		if next.Source != history.SourceCall {
			lookups = append(lookups, *next)
			return
		}
		key := foldKey{next.Volume, next.Observer, next.Holder, next.Token}
		if next.Holder == history.NoHost {
			key.token = uint64(next.Call >> unknownPeriodShift)
		}
		index, isKnown := indexes[key]
		if !isKnown {
			indexes[key] = len(lookups)
			lookups = append(lookups, *next)
			lookups[len(lookups)-1].Source = history.SourceFolded
			return
		}
		merged := &lookups[index]
		merged.Count++
		if next.Return < merged.Return {
			merged.Call, merged.Return = next.Call, next.Return
		}
		if next.Call > merged.LastCall {
			merged.LastCall, merged.LastReturn = next.Call, next.Return
		}
	}
	for batchIndex := range h.GetLookupBatchCount() {
		if err := h.VisitLookupBatch(batchIndex, fold); err != nil {
			return nil, summary, err
		}
	}
	return lookups, summary, nil
}

// selectUsefulEdges returns the causal edges that their receiver follows closely with a grant.
func selectUsefulEdges(h *history.History, clockError time.Duration) []history.CausalEdge {
	grants := map[history.HostID][]history.Time{}
	for index := range h.Terms {
		grants[h.Terms[index].Host] = append(grants[h.Terms[index].Host], h.Terms[index].Start)
	}
	for _, times := range grants {
		slices.Sort(times)
	}
	edges := slices.DeleteFunc(h.CausalEdges, func(edge history.CausalEdge) bool {
		times := grants[edge.To]
		index := sort.Search(len(times), func(index int) bool { return times[index] >= edge.ReceivedAt })
		return index == len(times) || times[index].Sub(edge.ReceivedAt) > 4*clockError+edgeWindowMargin
	})
	slices.SortFunc(edges, func(a, b history.CausalEdge) int {
		return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.ReceivedAt, b.ReceivedAt))
	})
	return edges
}

// sumUsage returns one record per host and role.
func sumUsage(records []history.Usage) []history.Usage {
	var totals []history.Usage
	indexes := map[history.Usage]int{}
	for _, usage := range records {
		key := history.Usage{Host: usage.Host, Role: usage.Role}
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key], totals = len(totals), append(totals, key)
		}
		totals[indexes[key]].Add(usage)
	}
	return totals
}
