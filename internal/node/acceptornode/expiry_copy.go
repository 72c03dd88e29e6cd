package acceptornode

import (
	"context"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

const (
	// exportsPerPage bounds the tasks of the event loop that fill one response.
	exportsPerPage = 256
	// maxPageWeight keeps a response at about 0.1 s of a link of 1 Mbit/s.
	maxPageWeight          = 192
	maxConcurrentDownloads = 8
	// maxSmallQueryCells is the number of cells up to which the transfer time of a query is negligible.
	maxSmallQueryCells = 256
	// expectedPageSize is the encoded size of a full page.
	expectedPageSize = 72 * maxPageWeight
	// copyRetryInterval applies to a cell of which no source has answered.
	copyRetryInterval = 5 * time.Second
)

// copyPlan names the peers whose expiry logs one copy reads.
type copyPlan struct {
	sources map[placement.CellID][]placement.MemberID
	peers   map[placement.MemberID]placement.Acceptor
	// cellsByPeer has the cells in ascending order.
	cellsByPeer map[placement.MemberID][]placement.CellID
}

func newCopyPlan() copyPlan {
	return copyPlan{map[placement.CellID][]placement.MemberID{}, map[placement.MemberID]placement.Acceptor{}, map[placement.MemberID][]placement.CellID{}}
}

// addCell makes the members of cell in m, except self, its sources. Cells must be added in ascending order.
func (p copyPlan) addCell(self placement.MemberID, m *placement.Map, cell placement.CellID) {
	p.sources[cell] = slices.DeleteFunc(slices.Clone(m.Cells[cell].Members), func(id placement.MemberID) bool { return id == self })
	for _, id := range p.sources[cell] {
		peer, _ := m.FindAcceptor(id)
		p.peers[id], p.cellsByPeer[id] = *peer, append(p.cellsByPeer[id], cell)
	}
}

func (p copyPlan) isFull() bool { return len(p.sources) == control.MaxVacancyQueryCells }

// copyProgress has an entry for each cell whose log has been copied. While the acceptor is joining the cell, the value
// is the joint map, and otherwise nil. A second copy from that map's old members follows the change, because leases
// that only they knew can expire until then.
type copyProgress map[placement.CellID]*placement.Map

// planCopy returns the copy that is due under view, and removes the cells that self has left.
func (p copyProgress) planCopy(self placement.MemberID, view *mapView) copyPlan {
	plan := newCopyPlan()
	for cell := range p {
		if _, isVoting := slices.BinarySearch(view.votingCells, cell); !isVoting {
			delete(p, cell)
		}
	}
	for _, cell := range view.votingCells {
		sourceMap, isCopied := p[cell]
		if !isCopied {
			sourceMap = view.current.Map
		} else if sourceMap == nil || isJoining(self, view.current.Map, cell) {
			continue
		}
		if plan.addCell(self, sourceMap, cell); plan.isFull() {
			break
		}
	}
	return plan
}

// recordCopy notes the outcome of plan, which was made under m, and reports whether every cell was copied.
func (p copyProgress) recordCopy(self placement.MemberID, m *placement.Map, plan copyPlan, tally *acceptor.VacancyTally) bool {
	isComplete := true
	for cell, sources := range plan.sources {
		switch {
		case len(sources) > 0 && tally.CountCompleteSources(cell) == 0:
			delete(p, cell) // The retry asks the current members.
			isComplete = false
		case isJoining(self, m, cell):
			p[cell] = m
		default:
			p[cell] = nil
		}
	}
	return isComplete
}

func isJoining(member placement.MemberID, m *placement.Map, cell placement.CellID) bool {
	return !slices.Contains(m.Cells[cell].Members, member)
}

// runExpiryCopies copies the peers' expiry logs after a restart and for each cell that the acceptor joins, so that a
// majority keeps reporting the volumes without a primary. No vote waits for it.
// It returns only when the node stops.
func (n *Node) runExpiryCopies() {
	progress := copyProgress{}
	for n.ctx.Err() == nil {
		view := n.maps.getView()
		plan := progress.planCopy(n.id, view)
		if len(plan.sources) == 0 {
			if len(view.votingCells) == view.cellCount {
				n.copiedVersion.Store(getVersion(view.current.Map))
			}
			n.waitForMapChange(nil)
			continue
		}
		// After the restart wait, the leases that only the earlier incarnation knew have expired at the peers.
		var waitLeft time.Duration
		if n.runOnLoop(n.ctx, func(now clock.Instant) { waitLeft = n.voter.engine.GetStatus(now).RestartWaitLeft }) != nil {
			return
		}
		if waitLeft > 0 {
			n.waitForMapChange(time.After(waitLeft))
			continue
		}
		tally, err := n.copyExpiryLogs(plan)
		if err != nil {
			return
		}
		if !progress.recordCopy(n.id, view.current.Map, plan, tally) {
			n.failedCopyVersion.Store(view.current.Map.Version)
			n.waitForMapChange(time.After(copyRetryInterval))
		}
	}
}

func (n *Node) waitForMapChange(timeout <-chan time.Time) {
	select {
	case <-n.ctx.Done():
	case <-n.copyWake:
	case <-timeout:
	}
}

func (n *Node) copyExpiryLogs(plan copyPlan) (*acceptor.VacancyTally, error) {
	defer n.hasPendingVacancies.Store(false)
	tally := acceptor.NewVacancyTally(plan.sources)
	return tally, n.importVacancies((*acceptor.Engine).ImportVacancies, func() []acceptor.VacantBatch {
		var summaries []wire.ReleaseSummary
		n.downloadExpiryLogs(plan, tally, maxConcurrentDownloads, func(page control.VacancyPage) {
			if len(page.Batches) > 0 {
				n.hasPendingVacancies.Store(true)
			}
			if page.NextIndex == 0 {
				summaries = append(summaries, page.Releases)
			}
		})
		for _, summary := range summaries {
			if n.runOnLoop(n.ctx, func(clock.Instant) { n.voter.engine.ImportReleases(summary) }) != nil {
				return nil
			}
		}
		return tally.SelectBatches()
	})
}

// importVacancies passes the result of fetchBatches to importBatch, one batch per task of the event loop.
// It fails only if the node stops.
func (n *Node) importVacancies(importBatch func(*acceptor.Engine, clock.Instant, acceptor.VacantBatch), fetchBatches func() []acceptor.VacantBatch) error {
	if err := n.runOnLoop(n.ctx, func(clock.Instant) { n.voter.engine.BeginVacancyImport() }); err != nil {
		return err
	}
	volumeCount := 0
	for _, batch := range fetchBatches() {
		if err := n.runOnLoop(n.ctx, func(now clock.Instant) { importBatch(n.voter.engine, now, batch) }); err != nil {
			return err
		}
		volumeCount += len(batch.Terms)
	}
	if volumeCount > 0 {
		n.logger.Info("copied the volumes without a primary from peers", "volume_count", volumeCount)
	}
	return n.runOnLoop(n.ctx, func(clock.Instant) { n.voter.engine.EndVacancyImport() })
}

// downloadExpiryLogs adds the pages of the peers of plan to tally. The calls of observePage do not overlap.
func (n *Node) downloadExpiryLogs(plan copyPlan, tally *acceptor.VacancyTally, maxConcurrency int, observePage func(control.VacancyPage)) {
	var tallyMutex sync.Mutex
	addPage := func(peer placement.MemberID, page control.VacancyPage) {
		tallyMutex.Lock()
		defer tallyMutex.Unlock()
		for _, batch := range page.Batches {
			tally.AddBatch(peer, acceptor.VacantBatch(batch))
		}
		if page.NextIndex == 0 {
			tally.MarkComplete(peer)
		}
		observePage(page)
	}
	estimate := newBandwidthEstimate()
	var downloads errgroup.Group
	downloads.SetLimit(maxConcurrency)
	for id, peer := range plan.peers {
		downloads.Go(func() error {
			peerCount := countPeers(n.GetMap(), id)
			for query := (control.VacancyQuery{Cells: plan.cellsByPeer[id]}); ; {
				page, err := n.requestVacancies(peer, peerCount, query, estimate)
				if err != nil {
					return err
				}
				if addPage(id, page); page.NextIndex <= query.StartIndex {
					return nil
				}
				query.StartIndex = page.NextIndex
			}
		})
	}
	if err := downloads.Wait(); err != nil {
		n.logger.Debug("expiry log of a peer not copied", "error", err)
	}
}

func (n *Node) requestVacancies(peer placement.Acceptor, peerCount int, query control.VacancyQuery, estimate *bandwidthEstimate) (page control.VacancyPage, err error) {
	err = n.expiryPacer.runExchange(n.ctx, peerCount, expectedPageSize, func() (result exchangeResult, err error) {
		startedAt := n.expiryPacer.getTime()
		var latency atomic.Int64
		ctx := httptrace.WithClientTrace(n.ctx, &httptrace.ClientTrace{
			GotFirstResponseByte: func() { latency.Store(int64(n.expiryPacer.getTime().Sub(startedAt))) },
		})
		query.MinPageSize = estimate.getMinPageSize()
		page, result.size, err = n.newClient().GetVacancies(ctx, peer, query)
		result.estimate, result.isLastPage = estimate, page.NextIndex == 0
		if len(query.Cells) <= maxSmallQueryCells {
			result.latency = time.Duration(latency.Load())
		}
		return result, err
	})
	return page, err
}

func (b backend) GetVacancies(ctx context.Context, query control.VacancyQuery) (control.VacancyPage, error) {
	n := b.node
	release, err := n.acquireCensusSlot(ctx)
	if err != nil {
		return control.VacancyPage{}, err
	}
	defer release()
	if n.GetMap() == nil {
		return control.VacancyPage{}, errNoMap
	}
	page := control.VacancyPage{NextIndex: query.StartIndex}
	remainingWeight := maxPageWeight
	for range exportsPerPage {
		var batches []acceptor.VacantBatch
		err := n.runOnLoop(ctx, func(now clock.Instant) {
			batches, page.NextIndex = n.voter.engine.ExportVacancies(now, query.Cells, page.NextIndex, remainingWeight)
			if page.NextIndex == 0 {
				page.Releases = n.voter.engine.ExportReleases()
			}
		})
		if err != nil {
			return control.VacancyPage{}, err
		}
		for _, batch := range batches {
			page.Batches = append(page.Batches, control.VacantBatch(batch))
			remainingWeight -= batch.GetWeight()
		}
		if page.NextIndex == 0 || remainingWeight <= 0 {
			break
		}
	}
	return page, nil
}
