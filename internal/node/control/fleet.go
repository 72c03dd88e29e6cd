package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Fleet is the state of the servers, as a majority of each cell reports it.
type Fleet struct {
	// Servers has the worst first, and then those with the most leases.
	Servers           []Server `json:"servers"`
	SilentServerCount int      `json:"silent_server_count"`
	FleetCounts
	Failover FleetFailover `json:"fast_failover"`
}

// FleetCounts has the sums of LeaseCounts over all cells.
type FleetCounts struct {
	// LeaseCount includes OverdueCount.
	LeaseCount   int `json:"lease_count"`
	OverdueCount int `json:"overdue_lease_count"`
}

func (c *FleetCounts) add(counts LeaseCounts) {
	c.LeaseCount += counts.CountGranted() + counts.Overdue
	c.OverdueCount += counts.Overdue
}

// Server covers all processes with one name that hold leases or wait for them.
type Server struct {
	Name string `json:"name"`
	// IsSilent is set if the server has overdue leases.
	IsSilent  bool          `json:"silent"`
	SilentFor time.Duration `json:"silent_for_ns"`
	FleetCounts
	Failover ServerFailover `json:"fast_failover,omitzero"`
}

// HasFallenBack reports whether the server has leases that would have to expire, despite its failover timeout.
func (s Server) HasFallenBack() bool { return s.LeaseCount > 0 && s.Failover.Mode == FailoverFallback }

// NeedsAttention reports whether Describe has more to say than "active".
func (s Server) NeedsAttention() bool { return s.computeSeverity() > 0 }

func (s Server) computeSeverity() int {
	switch {
	case s.IsSilent:
		return 3
	case s.hasFailedOver():
		return 2
	case s.HasFallenBack():
		return 1
	}
	return 0
}

// hasFailedOver reports whether an early expiry has taken all leases of the server, which has not recovered.
func (s Server) hasFailedOver() bool {
	isUnresponsive := s.Failover.Mode == FailoverIsolated || s.SilentFor >= s.Failover.ExpiredEarlyAgo
	return s.Failover.ExpiredEarlyAgo > 0 && s.LeaseCount == 0 && isUnresponsive
}

// Describe returns the server's state in words.
func (s Server) Describe() string {
	switch {
	case s.IsSilent:
		return "stopped renewing"
	case s.hasFailedOver():
		return fmt.Sprintf("lapsed, and its leases expired early %v ago", s.Failover.ExpiredEarlyAgo.Round(time.Second))
	case s.HasFallenBack():
		return "fallen back: its leases would have to expire"
	}
	return "active"
}

func compareServers(a, b Server) int {
	return cmp.Or(b.OverdueCount-a.OverdueCount, b.computeSeverity()-a.computeSeverity(), b.LeaseCount-a.LeaseCount, cmp.Compare(a.Name, b.Name))
}

// memberCensus is what the acceptor with an index in the map reports about one server.
type memberCensus struct {
	index int
	ServerCensus
}

func (c ServerCensus) getCounts(cell placement.CellID) LeaseCounts {
	for _, entry := range c.Cells {
		if entry.Cell == cell {
			return entry.LeaseCounts
		}
	}
	return LeaseCounts{}
}

// selectProcess returns the path state and the live leases of the process id. The other fields are unspecified.
func (c ServerCensus) selectProcess(id wire.NodeID) ServerCensus {
	if _, found := c.Processes[id]; found && c.ByProcess == nil {
		return c
	}
	return c.ByProcess[id]
}

// fleetBuilder merges the censuses of one survey.
type fleetBuilder struct {
	survey   *Survey
	censuses []Result[Census]
	// repeatedCensuses is no older than censuses, and must confirm each failed path.
	repeatedCensuses []Result[Census]
	// indexes has the index in the map of each acceptor with a census.
	indexes map[placement.MemberID]int
}

// AddCensuses sets Fleet, and notes which acceptors the holders do not reach. censuses has one result for each
// element of Map.Acceptors, which is zero if that acceptor was not asked. An error makes it unreachable.
func (s *Survey) AddCensuses(censuses []Result[Census]) { s.addRepeatedCensuses(censuses, censuses) }

func (s *Survey) addRepeatedCensuses(censuses, repeated []Result[Census]) {
	builder := fleetBuilder{s, censuses, repeated, map[placement.MemberID]int{}}
	s.hasCensus = map[placement.MemberID]bool{}
	reportsByServer := map[string][]ServerCensus{}
	for index, census := range censuses {
		if census.Err != nil {
			s.Statuses[index] = Result[Status]{Err: census.Err}
			continue
		}
		if census.Value != nil {
			builder.indexes[s.Map.Acceptors[index].ID] = index
			s.hasCensus[s.Map.Acceptors[index].ID] = true
		}
		for name, report := range census.Value {
			reportsByServer[name] = append(reportsByServer[name], report)
		}
	}
	s.Fleet = Fleet{Servers: []Server{}}
	for _, status := range s.Statuses {
		s.Fleet.Failover.addAcceptor(status.Value)
	}
	s.unreachedSets = map[placement.CellID][][]placement.MemberID{}
	s.unverifiedFor = map[cellMember]time.Duration{}
	for _, name := range slices.Sorted(maps.Keys(reportsByServer)) {
		builder.addServer(name, reportsByServer[name])
		builder.checkProcessPaths(name, reportsByServer[name])
	}
	slices.SortFunc(s.Fleet.Servers, compareServers)
}

func (b fleetBuilder) addServer(name string, reports []ServerCensus) {
	fleet := &b.survey.Fleet
	server := Server{Name: name, SilentFor: reports[0].SilentFor}
	isHeard := false
	cells := map[placement.CellID]bool{}
	for _, report := range reports {
		server.SilentFor = min(server.SilentFor, report.SilentFor)
		server.Failover.Merge(report.Failover)
		isHeard = isHeard || report.IsHeard
		for _, entry := range report.Cells {
			cells[entry.Cell] = true
		}
	}
	for cell := range cells {
		if int(cell) >= len(b.survey.Map.Cells) {
			continue // The acceptor has received a newer map during the survey.
		}
		cellReports := b.listReports(name, b.survey.Map.Cells[cell].Members)
		counts := b.computeMajorityCounts(cellReports, cell, false)
		server.add(counts)
		fleet.add(counts)
	}
	server.IsSilent = server.OverdueCount > 0
	if server.IsSilent {
		fleet.SilentServerCount++
	}
	if server.NeedsAttention() || isHeard {
		fleet.Failover.addServer(server)
		fleet.Servers = append(fleet.Servers, server)
	}
}

// listReports returns what each of members that has a census reports about server.
func (b fleetBuilder) listReports(server string, members []placement.MemberID) []memberCensus {
	reports := make([]memberCensus, 0, len(members))
	for _, member := range members {
		if index, found := b.indexes[member]; found {
			reports = append(reports, memberCensus{index, b.censuses[index].Value[server]})
		}
	}
	return reports
}

// listProcessReports is listReports for one process of server.
func (b fleetBuilder) listProcessReports(server string, process wire.NodeID, members []placement.MemberID) []memberCensus {
	reports := b.listReports(server, members)
	for index, report := range reports {
		reports[index].ServerCensus = report.selectProcess(process)
	}
	return reports
}

func (b fleetBuilder) computeMajorityCounts(reports []memberCensus, cell placement.CellID, isUpperBound bool) LeaseCounts {
	members := b.survey.Map.Cells[cell].Members
	reported := make([]LeaseCounts, 0, placement.MaxCellSize)
	for _, report := range reports {
		reported = append(reported, report.getCounts(cell))
	}
	return selectMajorityCounts(reported, len(members), isUpperBound)
}

// selectMajorityCounts returns the highest counts that a majority of memberCount reaches or, if fewer members have a
// census, that all of those reach. A minority may be cut off, or learn of a new term only with the next heartbeat.
// With isUpperBound, the members without a census count towards that majority.
func selectMajorityCounts(reported []LeaseCounts, memberCount int, isUpperBound bool) LeaseCounts {
	if len(reported) == 0 {
		return LeaseCounts{}
	}
	rank, upperRank := min(memberCount/2, len(reported)-1), max(0, memberCount/2-(memberCount-len(reported)))
	if isUpperBound {
		rank = upperRank
	}
	selectCount := func(index int, getCount func(LeaseCounts) int) int {
		slices.SortFunc(reported, func(a, b LeaseCounts) int { return getCount(b) - getCount(a) })
		return getCount(reported[index])
	}
	held := selectCount(rank, func(c LeaseCounts) int { return c.Renewed + c.Overdue })
	renewed := selectCount(rank, func(c LeaseCounts) int { return c.Renewed })
	return LeaseCounts{
		Renewed:  renewed,
		Overdue:  held - renewed,
		Settled:  selectCount(rank, func(c LeaseCounts) int { return c.Settled }),
		Proposed: renewed - selectCount(rank, LeaseCounts.CountGranted),
	}
}

// checkProcessPaths calls noteUnreachedMembers once for each process of server and each of that process's cells.
func (b fleetBuilder) checkProcessPaths(server string, reports []ServerCensus) {
	type processCell struct {
		process wire.NodeID
		cell    placement.CellID
	}
	isChecked := map[processCell]bool{}
	for _, report := range reports {
		for process := range report.Processes {
			for _, entry := range report.selectProcess(process).Cells {
				if key := (processCell{process, entry.Cell}); !isChecked[key] && int(entry.Cell) < len(b.survey.Map.Cells) {
					isChecked[key] = true
					b.noteUnreachedMembers(server, process, entry.Cell)
				}
			}
		}
	}
}

// listUnreachedMembers returns the members of the cell id on which process cannot rely, although a majority may have its live leases.
// A member that hears the process and has none of its leases is behind a firewall that blocks one port or direction.
func (b fleetBuilder) listUnreachedMembers(server string, process wire.NodeID, id placement.CellID) (unreached []placement.MemberID, majority LeaseCounts) {
	cell := b.survey.Map.Cells[id]
	majority = b.computeMajorityCounts(b.listProcessReports(server, process, cell.Members), id, true)
	if majority.Renewed+majority.Overdue == 0 {
		return nil, majority
	}
	for _, report := range b.listProcessReports(server, process, slices.Concat(cell.Members, cell.NextMembers)) {
		member := b.survey.Map.Acceptors[report.index].ID
		needsRecords := majority.Settled+majority.Overdue > 0
		if !report.IsHeard || report.LacksRenewalReply || needsRecords && report.getCounts(id).Renewed == 0 {
			unreached = append(unreached, member)
		}
	}
	return unreached, majority
}

// noteUnreachedMembers records the members that listUnreachedMembers returns for both censuses and
// repeatedCensuses, and the UnverifiedFor of the others.
func (b fleetBuilder) noteUnreachedMembers(server string, process wire.NodeID, id placement.CellID) {
	unreached, majority := b.listUnreachedMembers(server, process, id)
	if len(unreached) > 0 {
		repeated := b
		repeated.censuses = b.repeatedCensuses
		confirmed, _ := repeated.listUnreachedMembers(server, process, id)
		unreached = slices.DeleteFunc(unreached, func(member placement.MemberID) bool { return !slices.Contains(confirmed, member) })
	}
	if majority.Renewed+majority.Overdue == 0 {
		return
	}
	cell := b.survey.Map.Cells[id]
	for _, report := range b.listProcessReports(server, process, slices.Concat(cell.Members, cell.NextMembers)) {
		status := &b.survey.Statuses[report.index].Value
		if !slices.Contains(unreached, status.ID) {
			key := cellMember{id, status.ID}
			b.survey.unverifiedFor[key] = max(b.survey.unverifiedFor[key], report.UnverifiedFor)
			continue
		}
		if majority.Renewed == 0 {
			continue // The holder may be paused or may have crashed, which is no fault of the member.
		}
		// The servers are added in order, so a duplicate would be last.
		if count := len(status.CutOffServers); count == 0 || status.CutOffServers[count-1] != server {
			status.CutOffServers = append(status.CutOffServers, server)
		}
	}
	sets := b.survey.unreachedSets[id]
	if len(unreached) > 0 && !slices.ContainsFunc(sets, func(set []placement.MemberID) bool { return slices.Equal(set, unreached) }) {
		b.survey.unreachedSets[id] = append(sets, unreached)
	}
}
