package htmlreport

import (
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/bench/checker"
)

// checkDescription says what a check means, and what its cases are.
type checkDescription struct{ Meaning, CaseUnit string }

type checkRow struct {
	checkDescription
	Name string
	// CaseCount is 0 if the run did not exercise the check.
	CaseCount, Violations, OutOfModel, NotExpected int64
}

// HasReportedFindings reports whether the check has findings that do not fail the run.
func (r checkRow) HasReportedFindings() bool { return r.OutOfModel+r.NotExpected > 0 }

func listChecks(report *checker.Report) []checkRow {
	violations := map[string]int64{checker.HealthyLeasesLost.String(): report.HealthyLeasesLost}
	maps.Copy(violations, report.Violations)
	var rows []checkRow
	for _, name := range slices.Sorted(maps.Keys(violations)) {
		rows = append(rows, checkRow{
			checkDescriptions[name], name, report.Checked.Cases[name], violations[name], report.OutOfModel[name], report.Unchecked[name],
		})
	}
	return rows
}

var checkDescriptions = map[string]checkDescription{
	"no_overlap":          {"A volume never has two holders at once.", "terms"},
	"stops_first":         {"The old holder's write check fails before the next holder starts.", "terms with write checks"},
	"restart_wait":        {"An acceptor casts no vote for one lease period after it starts.", "acceptor starts"},
	"survives_minority":   {"A lease does not end early while its holder reaches a majority of the cell.", "terms"},
	"grant_in_5s":         {"A free volume is granted within 5 s to a candidate that reaches a majority.", "grants"},
	"release_at_once":     {"A waiting standby gets a released lease within 1 s.", "handovers"},
	"lookup_not_stale":    {"A lookup names only a server that held the lease during the call.", "answers with a holder"},
	"no_stale_grant":      {"A copy that lacks an acknowledged write is never granted the lease.", "changes of a copy"},
	"token_order":         {"Each holder's fencing token exceeds its predecessor's.", "changes of holder"},
	"healthy_leases_lost": {"A lease never expires while its holder runs and reaches a majority.", "terms"},
}
