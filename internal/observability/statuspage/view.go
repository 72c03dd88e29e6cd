package statuspage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/observability/diagnosis"
	"github.com/jinhae-cloud/volease/internal/observability/webstyle"
)

// The tables show their worst rows, up to these limits.
const (
	maxAcceptorRows = 50
	maxHomeRows     = 60
	maxCellRows     = 12
	maxServerRows   = 20
)

// severity orders conditions from good to bad. Its text is a class of the stylesheet.
type severity int

const (
	severityOK severity = iota
	severityWarning
	severityError
)

func (s severity) String() string { return [...]string{"ok", "warning", "error"}[s] }

// page is the template's data. Error takes the place of Cluster or of Search.Volume.
type page struct {
	AcceptorName string
	SurveyedAt   time.Time
	Error        string
	Cluster      *clusterView
	Search       *searchView
}

type clusterView struct {
	Map *placement.Map
	// Verdicts has the worst first.
	Verdicts   []verdict
	Membership diagnosis.Membership

	ReadyCount       int
	RestartWaitCount int
	// RestartWaitLeft is the longest remaining wait.
	RestartWaitLeft time.Duration
	// MinMargin is the lowest renewal margin, or 0 if no acceptor reports one.
	MinMargin margin
	Pods      []podView
	Unready   table[*acceptorView]
	// Acceptors has the latest starts first.
	Acceptors []*acceptorView

	Fleet   control.Fleet
	Servers table[control.Server]
	// Inventory is nil if no controller has recently checked one.
	Inventory *control.InventoryCheck

	// CellCounts is indexed by severity: all members ready, degraded, no majority.
	CellCounts [severityError + 1]int
	// AtRiskCount counts the cells in which one more failure would cost the majority.
	AtRiskCount int
	Homes       table[homeView]
	Cells       table[cellView]
}

type verdict struct {
	Severity severity
	Text     string
}

type table[Row any] struct {
	Rows         []Row
	OmittedCount int
}

func newTable[Row any](rows []Row, limit int, compare func(a, b Row) int) table[Row] {
	slices.SortStableFunc(rows, compare)
	return truncateTable(rows, limit)
}

func truncateTable[Row any](rows []Row, limit int) table[Row] {
	return table[Row]{rows[:min(len(rows), limit)], max(0, len(rows)-limit)}
}

type podView struct {
	Name  string
	Racks []rackView
}

type rackView struct {
	Name      string
	Severity  severity
	MinMargin margin
	Acceptors []*acceptorView
}

type acceptorView struct {
	placement.Acceptor
	Severity    severity
	Description string
	Uptime      time.Duration
}

// margin is the time that a record had left when it was renewed. The zero value is "none".
type margin struct {
	Duration time.Duration
	Severity severity
}

// include lowers m to duration. A margin below one renewal interval means that one more
// missed renewal would have ended the lease.
func (m *margin) include(duration time.Duration, timing placement.Timing) {
	if duration <= 0 || m.Duration != 0 && m.Duration <= duration {
		return
	}
	m.Duration = duration
	if duration < timing.RenewInterval {
		m.Severity = severityWarning
	}
}

type homeView struct {
	Name       string
	CellCount  int
	CellCounts [severityError + 1]int
}

type cellView struct {
	ID   placement.CellID
	Home string
	// SpareCount is how many more members may fail; it is negative without a majority.
	SpareCount           int
	Members, NextMembers []*acceptorView
}

func buildClusterView(survey control.Survey) *clusterView {
	view := &clusterView{Map: survey.Map, Fleet: survey.Fleet, Servers: truncateTable(survey.Fleet.Servers, maxServerRows)}
	view.Inventory = survey.FindInventoryCheck()
	acceptors := view.addAcceptors(survey)
	view.addCells(survey.ComputeHealth(), acceptors)
	view.Membership = diagnosis.DiagnoseMembership(survey)
	view.addVerdicts()
	return view
}

func (v *clusterView) addVerdicts() {
	addVerdict := func(level severity, format string, counts ...int) {
		arguments := make([]any, len(counts))
		for index, count := range counts {
			arguments[index] = webstyle.FormatCount(count)
		}
		v.Verdicts = append(v.Verdicts, verdict{level, fmt.Sprintf(format, arguments...)})
	}
	failedCellCount := v.CellCounts[severityError]
	if failedCellCount > 0 {
		addVerdict(severityError, "No voting majority is reachable from here in %s of %s cells", failedCellCount, len(v.Map.Cells))
	}
	if check := v.Inventory; check != nil && check.WithoutPrimaryCount > 0 {
		// The check is older than the other figures, which may already count the leases of these volumes.
		addVerdict(severityError, "%s of %s volumes have no primary, as of "+webstyle.FormatAge(check.Age)+" ago", check.WithoutPrimaryCount, check.VolumeCount)
	}
	if v.Fleet.OverdueCount > 0 {
		addVerdict(severityWarning, "The holders of %s of %s leases have stopped renewing", v.Fleet.OverdueCount, v.Fleet.LeaseCount)
	}
	if failover := v.Fleet.Failover; failover.FallbackCount > 0 {
		addVerdict(severityWarning, "%s of %s servers have fallen back from fast failover", failover.FallbackCount, failover.ServerCount)
	}
	if v.AtRiskCount > 0 {
		addVerdict(severityWarning, "One more failure would lose the majority in %s of %s cells", v.AtRiskCount, len(v.Map.Cells))
	}
	switch unreadyCount := len(v.Map.Acceptors) - v.ReadyCount; {
	case failedCellCount > 0:
	case unreadyCount > 0:
		addVerdict(severityWarning, "Every cell has a voting majority; acceptors not ready: %s", unreadyCount)
	case v.MinMargin.Severity != severityOK:
		addVerdict(severityWarning, "Every acceptor is ready, but renewals arrive late")
	case len(v.Verdicts) == 0:
		addVerdict(severityOK, "Every acceptor is ready, and every holder renews")
	}
}

func (v *clusterView) addAcceptors(survey control.Survey) map[placement.MemberID]*acceptorView {
	acceptors := map[placement.MemberID]*acceptorView{}
	racks := map[string]*rackView{}
	var unready []*acceptorView
	for index, member := range survey.Map.Acceptors {
		status := survey.Statuses[index].Value
		acceptor := newAcceptorView(member, survey.Statuses[index])
		acceptors[member.ID] = acceptor
		v.Acceptors = append(v.Acceptors, acceptor)
		if acceptor.Severity == severityOK {
			v.ReadyCount++
		} else {
			unready = append(unready, acceptor)
		}
		if status.RestartWaitLeft > 0 {
			v.RestartWaitCount++
			v.RestartWaitLeft = max(v.RestartWaitLeft, status.RestartWaitLeft)
		}
		rack := racks[member.Location]
		if rack == nil {
			rack = &rackView{Name: member.Location[strings.LastIndexByte(member.Location, '/')+1:]}
			racks[member.Location] = rack
		}
		rack.Acceptors = append(rack.Acceptors, acceptor)
		rack.Severity = max(rack.Severity, acceptor.Severity)
		rack.MinMargin.include(status.MinRenewalMargin, v.Map.Timing)
		v.MinMargin.include(status.MinRenewalMargin, v.Map.Timing)
	}
	v.Unready = newTable(unready, maxAcceptorRows, func(a, b *acceptorView) int { return cmp.Compare(b.Severity, a.Severity) })
	slices.SortStableFunc(v.Acceptors, func(a, b *acceptorView) int { return cmp.Compare(a.Uptime/time.Minute, b.Uptime/time.Minute) })
	v.Pods = groupRacksByPod(racks)
	return acceptors
}

func newAcceptorView(member placement.Acceptor, answer control.Result[control.Status]) *acceptorView {
	status := control.NewMemberStatus(member, answer)
	view := &acceptorView{Acceptor: member, Description: status.Describe(), Uptime: status.Uptime}
	switch {
	case status.State == control.StateUnreachable || status.State == control.StateUDPUnreachable:
		view.Severity = severityError
	case !status.IsHealthy():
		view.Severity = severityWarning
	default:
		view.Description = "ready, records: " + webstyle.FormatCount(status.RecordCount)
	}
	return view
}

func groupRacksByPod(racks map[string]*rackView) []podView {
	// Shorter names come first, which puts r2 before r10.
	compareNames := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
	racksByPod := map[string][]rackView{}
	for location, rack := range racks {
		pod := placement.GetPod(location)
		racksByPod[pod] = append(racksByPod[pod], *rack)
	}
	var pods []podView
	for name, podRacks := range racksByPod {
		slices.SortFunc(podRacks, func(a, b rackView) int { return compareNames(a.Name, b.Name) })
		pods = append(pods, podView{name, podRacks})
	}
	slices.SortFunc(pods, func(a, b podView) int {
		// GetPod removes the last level of a name, which leaves the zone of a pod.
		return cmp.Or(cmp.Compare(placement.GetPod(a.Name), placement.GetPod(b.Name)), compareNames(a.Name, b.Name))
	})
	return pods
}

func (v *clusterView) addCells(health control.Health, acceptors map[placement.MemberID]*acceptorView) {
	listMembers := func(ids []placement.MemberID) (members []*acceptorView) {
		for _, id := range ids {
			members = append(members, acceptors[id])
		}
		return members
	}
	var homes []homeView
	var cells []cellView
	for _, home := range v.Map.Homes {
		row := homeView{Name: cmp.Or(strings.Join(home.Pods, " + "), "all racks"), CellCount: home.CellCount}
		for id := home.FirstCell; id < home.FirstCell+placement.CellID(home.CellCount); id++ {
			cell, spareCount, level := v.Map.Cells[id], health.CountSpareMembers(id), severityOK
			if spareCount < 0 {
				level = severityError
			} else if health.IsDegraded(id) {
				level = severityWarning
			}
			row.CellCounts[level]++
			v.CellCounts[level]++
			if spareCount == 0 {
				v.AtRiskCount++
			}
			if level != severityOK {
				cells = append(cells, cellView{id, row.Name, spareCount, listMembers(cell.Members), listMembers(cell.NextMembers)})
			}
		}
		homes = append(homes, row)
	}
	v.Homes = newTable(homes, maxHomeRows, func(a, b homeView) int {
		return cmp.Or(cmp.Compare(b.CellCounts[severityError], a.CellCounts[severityError]),
			cmp.Compare(b.CellCounts[severityWarning], a.CellCounts[severityWarning]))
	})
	v.Cells = newTable(cells, maxCellRows, func(a, b cellView) int { return cmp.Compare(a.SpareCount, b.SpareCount) })
}
