package reconfig

import (
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxProcessSetCount is the number of successive sets of unconfirmed processes that one check waits for per
// server. It bounds the delay by a server that has only short-lived processes.
const maxProcessSetCount = 3

// pendingServer is the state of a server name in one check (C2).
type pendingServer struct {
	// processes has the IDs of the current set that every survey since changedAt has listed as unconfirmed.
	processes []uint64
	// changedAt is when the set was taken or, if it is empty, since when it has been.
	changedAt clock.Instant
	setCount  int
}

// updateProcesses takes the IDs of the server's unconfirmed processes. They become the next set if none of the current one is left.
func (s *pendingServer) updateProcesses(now clock.Instant, unconfirmed []uint64) {
	if len(s.processes) > 0 {
		s.processes = slices.DeleteFunc(s.processes, func(id uint64) bool { return !slices.Contains(unconfirmed, id) })
		if len(s.processes) > 0 {
			return
		}
		s.changedAt = now
	}
	if len(unconfirmed) > 0 && s.setCount < maxProcessSetCount {
		s.processes, s.changedAt = unconfirmed, now
		s.setCount++
	}
}

// updatePendingServers sets p.survey.pending and p.survey.stranded. confirmed has the servers with a confirmed process.
func (p *procedure) updatePendingServers(now clock.Instant, unconfirmed map[Process]bool, confirmed map[string]bool) {
	processIDs := map[string][]uint64{}
	for process := range unconfirmed {
		processIDs[process.Server] = append(processIDs[process.Server], process.ID)
	}
	maps.Copy(p.knownServers, confirmed)
	pending := p.previousSurvey.pending
	if len(pending) == 0 {
		for name := range processIDs {
			p.knownServers[name] = true
		}
		pending = map[string]*pendingServer{}
		for name := range p.knownServers {
			pending[name] = &pendingServer{changedAt: now}
		}
	}
	timing := p.head.Timing
	for name, server := range pending {
		server.updateProcesses(now, processIDs[name])
		switch elapsed := now.Sub(server.changedAt); {
		case slices.Contains(p.head.DeniedServers, name):
			delete(pending, name)
		case len(server.processes) > 0:
			// A crashed process is listed until its leases have expired, so the timeout exceeds a lease.
			if elapsed >= timing.LeaseDuration+timing.RenewInterval+minAdoptionTime {
				p.survey.stranded = append(p.survey.stranded, name)
			}
		case confirmed[name]:
			delete(pending, name)
		case server.setCount == maxProcessSetCount || elapsed >= timing.LeaseDuration:
			delete(pending, name)
			delete(p.knownServers, name)
		}
	}
	slices.Sort(p.survey.stranded)
	p.survey.pending = pending
}
