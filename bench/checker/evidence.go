package checker

import (
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/bench/history"
)

// countCases returns how many cases each check had to judge.
func (r *run) countCases(t *tally) map[string]int64 {
	var grantCount, successionCount int64
	for index, term := range r.terms.items {
		if term.Start >= 0 {
			grantCount++
		}
		if index > 0 && r.terms.items[index-1].Volume == term.Volume {
			successionCount++
		}
	}
	termCount := int64(len(r.terms.items))
	namedCount := t.counters[counterNamedAnswers]
	for _, forecast := range []history.AnswerCount{r.history.ForecastLookups.Calls, r.history.ForecastLookups.Observations} {
		namedCount += forecast.Total - forecast.Unknown
	}
	return map[string]int64{
		NoOverlap.String():         termCount,
		StopsFirst.String():        t.counters[counterTermsWithWriteCheck],
		RestartWait.String():       t.counters[counterFirstVotes],
		SurvivesMinority.String():  termCount,
		GrantIn5s.String():         grantCount,
		ReleaseAtOnce.String():     int64(len(t.handovers)),
		LookupNotStale.String():    namedCount,
		TokenOrder.String():        successionCount,
		NoStaleGrant.String():      int64(len(r.copyStates.items)),
		HealthyLeasesLost.String(): termCount,
	}
}

// listMissingEvidence returns the reasons why the run would prove nothing even without a violation.
func (r *run) listMissingEvidence(t *tally) []string {
	reasons := []string{}
	if len(r.terms.items) == 0 {
		reasons = append(reasons, "no server held any lease")
	}
	for _, source := range []struct {
		name  string
		share unknownShare
	}{{"lookups", t.callShare}, {"watch observations", t.watchShare}} {
		if source.share.total > 0 && source.share.unknown == source.share.total {
			reasons = append(reasons, fmt.Sprintf(`all %d %s of a healthy, reachable holder were "unknown"`, source.share.total, source.name))
		}
	}
	for _, fault := range r.history.Faults {
		if fault.Kind == history.FaultEmptySet && !slices.Contains(reasons, fault.Label) {
			reasons = append(reasons, fault.Label)
		}
	}
	if volumes := r.history.ForecastLookups.UnjudgedVolumes; len(volumes) > 0 {
		reasons = append(reasons, fmt.Sprintf("%s for %d volumes, such as %s, whose first terms differ from what the scenario predicts; "+
			"run `volease-bench pack --all-lookups` on every machine, and check those files in a new directory",
			LookupNotStale, len(volumes), r.history.GetVolumeLabel(volumes[0])))
	}
	return reasons
}

// Caveat counts findings of one kind that belong to no check and do not fail the run.
type Caveat struct {
	Count       int64
	Description string
}

// ListCaveats returns the kinds of finding that the run had.
func (r *Report) ListCaveats() []Caveat {
	caveats := []Caveat{
		{r.VolumesNeverRecovered, "Volumes without a primary at the end of the run"},
		{r.SlowLinkLateGrants, "Grants exempted from the 5 s limit: links were slow, so the limit was 15 s"},
		{r.ExcusedByLostRelease, "Grants exempted from the 5 s limit: the previous holder's release did not reach the acceptors"},
		{r.ExcusedByCatchUp, "Grants exempted from the 5 s limit: a restarted acceptor could not yet confirm its map"},
		{r.ExcusedByRival, "Handovers exempted from the 1 s limit: a third candidate had a fault and may have proposed (known bug 60)"},
		{r.ExcusedByLostMonitor, "Lost leases exempted: a short outage coincided with that of a possible monitor (known bug 518)"},
		{r.ExpiredInWarmUp, "Terms that expired during the warm-up, which the lost leases omit"},
		{r.FreezesUnobserved, "Takeovers that no VM observed, which the freeze times omit"},
		{r.Checked.LookupsSpanningTerms, "Sequences of watch observations of which only the first and the last were judged"},
	}
	if machines := r.Machines; machines != nil {
		caveats = append(caveats,
			Caveat{machines.PairsUnsettled, "Pairs of terms whose order neither the machines' clocks nor causal order decide"},
			Caveat{machines.LookupsInsideErrorBound, "Lookups that are correct only within the machines' clock error"},
			Caveat{int64(machines.StoppedCount), "Machines that stopped before the end of the run"},
			Caveat{int64(machines.OutageCount), "Machines that lost contact with machine 0"},
		)
	}
	return slices.DeleteFunc(caveats, func(caveat Caveat) bool { return caveat.Count == 0 })
}
