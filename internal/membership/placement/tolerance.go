package placement

import (
	"fmt"
	"slices"
	"strings"
)

// Tolerance says which single failures leave a cell with a majority.
type Tolerance struct {
	// AcceptorCount is the number of members that can fail.
	AcceptorCount int  `json:"acceptor_count"`
	Host          bool `json:"host"`
	Rack          bool `json:"rack"`
	Pod           bool `json:"pod"`
	Zone          bool `json:"zone"`
	// PodIsolation reports that one pod serves the home and contains a majority.
	PodIsolation bool `json:"pod_isolation"`
}

// String lists what the cell survives, such as "2 acceptors, any host, any rack".
func (t Tolerance) String() string {
	parts := []string{formatCount(t.AcceptorCount, "acceptor")}
	descriptions := []string{"any host", "any rack", "any pod", "any zone", "isolation of its pod"}
	for i, isSurvived := range []bool{t.Host, t.Rack, t.Pod, t.Zone, t.PodIsolation} {
		if isSurvived {
			parts = append(parts, descriptions[i])
		}
	}
	return strings.Join(parts, ", ")
}

// ComputeTolerance returns what the Members of cell survive. cell must be an index in m.Cells.
func (m *Map) ComputeTolerance(cell CellID) Tolerance {
	members := m.Cells[cell].Members
	findMajority := func(getDomain func(*Acceptor) string) (string, bool) {
		counts := make(map[string]int, MaxCellSize)
		for _, id := range members {
			acceptor, _ := m.FindAcceptor(id)
			domain := getDomain(acceptor)
			if counts[domain]++; counts[domain] > len(members)/2 {
				return domain, true
			}
		}
		return "", false
	}
	_, hasHostMajority := findMajority(func(a *Acceptor) string { return a.Host })
	_, hasRackMajority := findMajority(func(a *Acceptor) string { return a.Location })
	majorityPod, hasPodMajority := findMajority(func(a *Acceptor) string { return GetPod(a.Location) })
	_, hasZoneMajority := findMajority(func(a *Acceptor) string { return GetZone(a.Location) })
	first, second := m.getServingPods(m.GetHome(cell))
	return Tolerance{
		AcceptorCount: len(members) / 2,
		Host:          !hasHostMajority, Rack: !hasRackMajority, Pod: !hasPodMajority, Zone: !hasZoneMajority,
		PodIsolation: first == second && hasPodMajority && majorityPod == first,
	}
}

// getServingPods returns two equal names if one pod serves home.
func (m *Map) getServingPods(home *Home) (first, second string) {
	return m.index.servingPods[home.Pods[0]], m.index.servingPods[home.Pods[len(home.Pods)-1]]
}

// String returns the home's pods, such as "a/p0" or "a/p0+a/p1".
func (h Home) String() string {
	if len(h.Pods) == 1 && h.Pods[0] == "" {
		return "default"
	}
	return strings.Join(h.Pods, "+")
}

// WarningKind names a placement rule that a map does not satisfy.
type WarningKind string

// The kinds of Warning.
const (
	WarningHostMajority WarningKind = "host_majority"
	WarningRackMajority WarningKind = "rack_majority"
	WarningPodIsolation WarningKind = "pod_isolation"
	WarningPodMajority  WarningKind = "pod_majority"
	WarningZoneMajority WarningKind = "zone_majority"
)

var warningDescriptions = map[WarningKind]string{
	WarningHostMajority: "majority on one host; add acceptors on other hosts",
	WarningRackMajority: "majority in one rack; add acceptors in other racks",
	WarningPodIsolation: "no majority inside the pod, so leases end if it is isolated; add acceptors to the pod",
	WarningPodMajority:  "majority in one of the two pods; a witness needs acceptors in a third pod",
	WarningZoneMajority: "majority in one of the two zones; a witness needs acceptors in a third zone",
}

// Warning reports the cells that break one placement rule.
type Warning struct {
	Kind      WarningKind `json:"kind"`
	CellCount int         `json:"cell_count"`
	Homes     []string    `json:"homes"`
}

// String returns a one-line description with at most three home names.
func (w Warning) String() string {
	const maxListedCount = 3
	homes := strings.Join(w.Homes[:min(len(w.Homes), maxListedCount)], ", ")
	if len(w.Homes) > maxListedCount {
		homes += ", ..."
	}
	return fmt.Sprintf("%s in %s (%s): %s",
		formatCount(w.CellCount, "cell"), formatCount(len(w.Homes), "home"), homes, warningDescriptions[w.Kind])
}

// ListWarnings returns one Warning for each placement rule that some cell breaks.
func (m *Map) ListWarnings() []Warning {
	warnings := []Warning{
		{Kind: WarningHostMajority}, {Kind: WarningRackMajority}, {Kind: WarningPodIsolation},
		{Kind: WarningPodMajority}, {Kind: WarningZoneMajority},
	}
	for id := range CellID(len(m.Cells)) {
		if m.IsTransit(id) {
			continue
		}
		home, tolerance := m.GetHome(id), m.ComputeTolerance(id)
		first, second := m.getServingPods(home)
		for i, isBroken := range []bool{
			!tolerance.Host, !tolerance.Rack, first == second && !tolerance.PodIsolation,
			first != second && !tolerance.Pod, GetPod(first) != GetPod(second) && !tolerance.Zone,
		} {
			if warning := &warnings[i]; isBroken {
				if name := home.String(); warning.CellCount == 0 || warning.Homes[len(warning.Homes)-1] != name {
					warning.Homes = append(warning.Homes, name)
				}
				warning.CellCount++
			}
		}
	}
	return slices.DeleteFunc(warnings, func(warning Warning) bool { return warning.CellCount == 0 })
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}
