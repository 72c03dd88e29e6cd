package htmlreport

import (
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/bench/checker"
	"github.com/jinhae-cloud/volease/internal/bench/history"
)

// checkDescription says what a check means, and how much of a run it judged.
type checkDescription struct {
	Meaning string
	// CaseCount is 0 if the run did not exercise the check.
	CaseCount int64
	CaseUnit  string
}

type checkRow struct {
	checkDescription
	Name                                string
	Violations, OutOfModel, NotExpected int64
}

// HasReportedFindings reports whether the check has findings that do not fail the run.
func (r checkRow) HasReportedFindings() bool { return r.OutOfModel+r.NotExpected > 0 }

func listChecks(report *checker.Report, h *history.History) []checkRow {
	violations := map[string]int64{checker.HealthyLeasesLost.String(): report.HealthyLeasesLost}
	maps.Copy(violations, report.Violations)
	descriptions := describeChecks(report, h)
	var rows []checkRow
	for _, name := range slices.Sorted(maps.Keys(violations)) {
		rows = append(rows, checkRow{descriptions[name], name, violations[name], report.OutOfModel[name], report.Unchecked[name]})
	}
	return rows
}

func describeChecks(report *checker.Report, h *history.History) map[string]checkDescription {
	var grantCount, outageCount int64
	for index := range h.Terms {
		if h.Terms[index].Start >= 0 {
			grantCount++
		}
	}
	for _, mark := range report.FaultMarks {
		if eventKinds[mark.Kind].isOutage {
			outageCount++
		}
	}
	termCount := int64(len(h.Terms))
	checked := report.Checked
	return map[string]checkDescription{
		"no_overlap":          {"A volume never has two holders at once.", termCount, "terms"},
		"stops_first":         {"The old holder's write check fails before the next holder starts.", checked.TermsWithWriteCheck, "terms with write checks"},
		"restart_wait":        {"An acceptor casts no vote for one lease period after it starts.", checked.AcceptorFirstVotes, "acceptor starts"},
		"survives_minority":   {"A lease does not end early while its holder reaches a majority of the cell.", outageCount, "faults"},
		"grant_in_5s":         {"A free volume is granted within 5 s to a candidate that reaches a majority.", grantCount, "grants"},
		"release_at_once":     {"A waiting standby gets a released lease within 1 s.", report.HandoverMs.Count, "handovers"},
		"lookup_not_stale":    {"A lookup names only a server that held the lease during the call.", checked.LookupCalls + checked.WatchObservations, "answers"},
		"no_stale_grant":      {"A copy that lacks an acknowledged write is never granted the lease.", int64(len(h.CopyStates)), "changes of a copy"},
		"token_order":         {"Each holder's fencing token exceeds its predecessor's.", report.TakeoverLagMs.Count + report.HandoverMs.Count, "changes of holder"},
		"healthy_leases_lost": {"A lease never expires while its holder runs and reaches a majority.", termCount, "terms"},
	}
}

// findingRow counts findings that belong to no check and do not fail the run.
type findingRow struct {
	Count       int64
	Description string
}

func listOtherFindings(report *checker.Report) []findingRow {
	rows := []findingRow{
		{report.VolumesNeverRecovered, "Volumes without a primary at the end of the run"},
		{report.SlowLinkLateGrants, "Grants exempted from the 5 s limit: links were slow, so the limit was 15 s"},
		{report.ExcusedByLostRelease, "Grants exempted from the 5 s limit: the previous holder's release did not reach the acceptors"},
		{report.ExcusedByCatchUp, "Grants exempted from the 5 s limit: a restarted acceptor could not yet confirm its map"},
		{report.ExcusedByRival, "Handovers exempted from the 1 s limit: a third candidate had a fault and may have proposed"},
		{report.FreezesUnobserved, "Takeovers that no VM observed, which the freeze times omit"},
		{report.Checked.LookupsSpanningTerms, "Sequences of watch observations of which only the first and the last were judged"},
	}
	if machines := report.Machines; machines != nil {
		rows = append(rows,
			findingRow{machines.PairsUnsettled, "Pairs of terms whose order neither the machines' clocks nor causal order decide"},
			findingRow{machines.LookupsInsideErrorBound, "Lookups that are correct only within the machines' clock error"},
			findingRow{int64(machines.StoppedCount), "Machines that stopped before the end of the run"},
			findingRow{int64(machines.OutageCount), "Machines that lost contact with machine 0"},
		)
	}
	return slices.DeleteFunc(rows, func(row findingRow) bool { return row.Count == 0 })
}
