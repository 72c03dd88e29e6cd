package metrics

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// maxLabelledServers bounds the servers that one scrape names. Those with overdue leases go first.
const maxLabelledServers = 1000

// writeCensus is for a ready acceptor, because another one lacks records.
func (w sampleWriter) writeCensus(m *placement.Map, id placement.MemberID, census control.Census, awaitedCounts map[placement.CellID]int) {
	countsByCell := census.SumByCell()
	countsByServer := map[string]control.LeaseCounts{}
	serverCounts := map[string]int{"active": 0, "silent": 0}
	for name, server := range census {
		for _, entry := range server.Cells {
			addCounts(countsByServer, name, entry.LeaseCounts)
		}
		if server.IsHeard {
			serverCounts["active"]++
		} else if len(server.Cells) > 0 {
			serverCounts["silent"]++
		}
	}
	for state, count := range serverCounts {
		w.writeGauge("acceptor_servers", "Servers that send heartbeats, and those that stopped while they held leases.", float64(count), "state", state)
	}
	for index, cell := range m.Cells {
		if !slices.Contains(cell.Members, id) {
			continue
		}
		countsByState := mapCountsByState(countsByCell[placement.CellID(index)])
		countsByState["awaited"] = awaitedCounts[placement.CellID(index)]
		for state, count := range countsByState {
			w.writeGauge("acceptor_cell_leases", "Leases in each cell of a ready acceptor. An awaited one has a standby but no holder.", float64(count),
				"cell", strconv.Itoa(index), "size", strconv.Itoa(len(cell.Members)), "state", state)
		}
	}
	w.writeServerLeases(countsByServer)
	w.writeFailoverModes(census)
}

func (w sampleWriter) writeServerLeases(counts map[string]control.LeaseCounts) {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(counts[b].Overdue-counts[a].Overdue, cmp.Compare(a, b))
	})
	for _, name := range names[:min(len(names), maxLabelledServers)] {
		for state, count := range mapCountsByState(counts[name]) {
			if count > 0 {
				w.writeGauge("acceptor_server_leases", "Renewed and overdue leases of up to 1,000 servers, worst first.", float64(count), "server", name, "state", state)
			}
		}
	}
}

func addCounts[Key comparable](sums map[Key]control.LeaseCounts, key Key, counts control.LeaseCounts) {
	counts.Add(sums[key])
	sums[key] = counts
}

func mapCountsByState(counts control.LeaseCounts) map[string]int {
	return map[string]int{"renewed": counts.CountGranted(), "overdue": counts.Overdue}
}
