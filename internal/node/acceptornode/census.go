package acceptornode

import (
	"context"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/monitor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// GetCensus returns the servers that the acceptor knows, with their leases. The event loop only copies one page
// of rows per task, and concurrent calls take turns, so that it never has more than one such task.
func (n *Node) GetCensus(ctx context.Context) (control.Census, error) {
	release, err := n.acquireCensusSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	census := control.Census{}
	rows := make([]acceptor.CensusRow, 0, acceptor.MaxCensusPageRows)
	hasNextPage := true
	for pageIndex := 0; hasNextPage; pageIndex++ {
		hasNextPage = false
		err := n.runOnLoop(ctx, func(now clock.Instant) {
			if n.voter.engine != nil {
				rows, hasNextPage = n.voter.engine.AppendCensusPage(now, pageIndex, rows[:0])
			}
		})
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			AddCensusRow(census, row)
		}
	}
	// A server that has released everything stops its heartbeats.
	maps.DeleteFunc(census, func(_ string, server control.ServerCensus) bool {
		return !server.IsHeard && len(server.Cells) == 0 && server.Failover.ExpiredEarlyAgo == 0
	})
	return census, n.addMonitoredOwners(ctx, census)
}

// addMonitoredOwners adds the counts that only a server's monitor has.
func (n *Node) addMonitoredOwners(ctx context.Context, census control.Census) error {
	var owners []monitor.OwnerView
	err := n.runOnLoop(ctx, func(now clock.Instant) {
		if n.voter.engine != nil {
			owners = n.voter.engine.ListMonitoredOwners(now)
		}
	})
	if err != nil {
		return err
	}
	for _, owner := range owners {
		name := control.SanitizeName(owner.Server)
		server, isKnown := census[name]
		if !isKnown {
			server.SilentFor = owner.SilentFor
		}
		server.Failover.Merge(control.ServerFailover{LapseCount: owner.Lapses, SuspensionCount: owner.Suspensions})
		census[name] = server
	}
	return nil
}

func (n *Node) acquireCensusSlot(ctx context.Context) (release func(), err error) {
	select {
	case n.censusSlot <- struct{}{}:
		return func() { <-n.censusSlot }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// AddCensusRow adds row to the entry of its server.
func AddCensusRow(census control.Census, row acceptor.CensusRow) {
	name := control.SanitizeName(row.Server)
	server, isKnown := census[name]
	if !isKnown || row.SilentFor < server.SilentFor {
		server.SilentFor = row.SilentFor
	}
	if mode := control.ClassifyCoverage(row.Failover.Coverage); mode != "" {
		server.Failover.Merge(control.ServerFailover{Mode: mode, ModeAge: row.SilentFor, ExpiredEarlyAgo: row.Failover.ExpiredEarlyAgo})
	}
	if row.IsActive() {
		server.NeedsLegacyMap = server.NeedsLegacyMap || row.NeedsLegacyMap
		if server.Processes == nil {
			server.Processes = map[wire.NodeID]control.ProcessCensus{}
		}
		// Until the second process, server is also the census of the first.
		if _, found := server.Processes[row.Process]; !found && len(server.Processes) == 1 {
			for id := range server.Processes {
				first := control.ServerCensus{
					IsHeard: server.IsHeard, LacksRenewalReply: server.LacksRenewalReply, UnverifiedFor: server.UnverifiedFor,
					Cells: slices.Clone(server.Cells),
				}
				server.ByProcess = map[wire.NodeID]control.ServerCensus{id: first}
			}
		}
		if server.ByProcess != nil {
			server.ByProcess[row.Process] = addPathAndCounts(server.ByProcess[row.Process], row)
		}
		server.Processes[row.Process] = control.ProcessCensus{ConfirmedVersion: row.ConfirmedVersion, IsWaiting: row.IsWaiting, Address: row.Address, ServerID: row.ServerID}
	}
	census[name] = addPathAndCounts(server, row)
}

func addPathAndCounts(server control.ServerCensus, row acceptor.CensusRow) control.ServerCensus {
	server.IsHeard = server.IsHeard || row.IsHeard
	server.LacksRenewalReply = server.LacksRenewalReply || row.LacksRenewalReply
	if row.IsHeard {
		server.UnverifiedFor = max(server.UnverifiedFor, row.UnverifiedFor)
	}
	counts := control.LeaseCounts{
		Renewed: row.RenewedCount, Overdue: row.OverdueCount, Settled: row.SettledCount, Proposed: row.ProposedCount,
	}
	index := slices.IndexFunc(server.Cells, func(entry control.CellCensus) bool { return entry.Cell == row.Cell })
	if index >= 0 {
		server.Cells[index].Add(counts)
	} else if counts != (control.LeaseCounts{}) {
		server.Cells = append(server.Cells, control.CellCensus{Cell: row.Cell, LeaseCounts: counts})
	}
	return server
}

func (b backend) GetCensus(ctx context.Context) (control.Census, error) { return b.node.GetCensus(ctx) }

// ListPathReports returns the reports of the clients that have told this acceptor which members they cannot reach.
func (n *Node) ListPathReports() []control.PathReport { return n.handler.ListPathReports() }
