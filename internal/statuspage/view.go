package statuspage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/webstyle"
)

// The tables show their worst rows, up to these limits.
const (
	maxAcceptorRows = 50
	maxHomeRows     = 60
	maxCellRows     = 12
)

// severity orders conditions from good to bad. Its text is a class of the stylesheet.
type severity int

const (
	severityOK severity = iota
	severityWarning
	severityError
)

func (s severity) String() string { return [...]string{"ok", "warning", "error"}[s] }

// page is the template's data. It has either Error or Cluster.
type page struct {
	AcceptorName string
	SurveyedAt   time.Time
	Error        string
	Cluster      *clusterView
}

type clusterView struct {
	Map      *placement.Map
	Severity severity
	Verdict  string

	ReadyCount       int
	RestartWaitCount int
	// RestartWaitLeft is the longest remaining wait.
	RestartWaitLeft time.Duration
	// MinMargin is the lowest renewal margin, or 0 if no acceptor reports one.
	MinMargin margin
	Pods      []podView
	Unready   table[*acceptorView]

	// CellCounts is indexed by severity: all members ready, degraded, no majority.
	CellCounts [severityError + 1]int
	JointCount int
	Homes      table[homeView]
	Cells      table[cellView]
}

type table[Row any] struct {
	Rows         []Row
	OmittedCount int
}

func newTable[Row any](rows []Row, limit int, compare func(a, b Row) int) table[Row] {
	slices.SortStableFunc(rows, compare)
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
	view := &clusterView{Map: survey.Map}
	acceptors := view.addAcceptors(survey)
	view.addCells(survey.ComputeHealth(), acceptors)

	cellCount := webstyle.FormatCount(len(survey.Map.Cells))
	switch unreadyCount := len(survey.Map.Acceptors) - view.ReadyCount; {
	case view.CellCounts[severityError] > 0:
		view.Severity = severityError
		view.Verdict = fmt.Sprintf("No voting majority is reachable from here in %s of %s cells",
			webstyle.FormatCount(view.CellCounts[severityError]), cellCount)
	case unreadyCount > 0:
		view.Severity = severityWarning
		view.Verdict = fmt.Sprintf("Every cell has a voting majority; acceptors not ready: %d", unreadyCount)
	case view.MinMargin.Severity != severityOK:
		view.Severity, view.Verdict = severityWarning, "Every acceptor is ready, but renewals arrive late"
	default:
		view.Verdict = "Every acceptor is ready"
	}
	return view
}

func (v *clusterView) addAcceptors(survey control.Survey) map[placement.MemberID]*acceptorView {
	acceptors := map[placement.MemberID]*acceptorView{}
	racks := map[string]*rackView{}
	var unready []*acceptorView
	for index, member := range survey.Map.Acceptors {
		status := survey.Statuses[index].Value
		acceptor := newAcceptorView(member, survey.Statuses[index])
		acceptors[member.ID] = acceptor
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
	v.Pods = groupRacksByPod(racks)
	return acceptors
}

func newAcceptorView(member placement.Acceptor, status control.Result[control.Status]) *acceptorView {
	switch {
	case status.Err != nil:
		return &acceptorView{member, severityError, "unreachable: " + status.Err.Error()}
	case status.Value.State != control.StateReady:
		return &acceptorView{member, severityWarning, status.Value.Describe()}
	default:
		return &acceptorView{member, severityOK, "ready, records: " + webstyle.FormatCount(status.Value.RecordCount)}
	}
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
			if cell.IsJoint() {
				v.JointCount++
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
