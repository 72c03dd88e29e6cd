package acceptornode

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// expiryRepairInterval is the pause before each repair pass. It exceeds a first grant with the default timing.
const expiryRepairInterval = 10 * time.Second

// repairSchedules has the cells in which the acceptor may lack a vacancy.
type repairSchedules map[placement.CellID]acceptor.RepairSchedule

// runExpiryRepairs adds the vacancies that a majority of a cell has and this acceptor has missed. A survey compares
// counts, so it needs a majority with all of them. It returns only when the node stops.
func (n *Node) runExpiryRepairs() {
	schedules := repairSchedules{}
	for n.sleepFor(expiryCheckInterval) {
		for cell := range n.checkedCells.Range {
			n.checkedCells.Delete(cell)
			if id, isCellID := cell.(placement.CellID); isCellID {
				if _, found := schedules[id]; !found {
					schedules[id] = acceptor.RepairSchedule{}
				}
			}
		}
		if len(schedules) == 0 {
			continue
		}
		if err := n.repairVacancies(schedules); err != nil {
			n.logger.Debug("expiry log not repaired", "error", err)
		}
	}
}

// sleepFor returns false if the node stops within duration.
func (n *Node) sleepFor(duration time.Duration) bool {
	select {
	case <-n.ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// repairVacancies makes one pass. The import begins before the pause, so that it also omits a volume whose release
// reaches this acceptor shortly before the export, and the peers only after it.
func (n *Node) repairVacancies(schedules repairSchedules) error {
	return n.importVacancies((*acceptor.Engine).RepairVacancies, func() []acceptor.VacantBatch {
		if !n.sleepFor(expiryRepairInterval) {
			return nil
		}
		m := n.GetMap()
		if !n.isExpiryLogComplete(m.Version) {
			return nil
		}
		plan := n.planRepair(m, schedules)
		tally := acceptor.NewRepairTally(plan.sources)
		n.downloadExpiryLogs(plan, tally, 1, func(control.VacancyPage) {}) // Concurrent downloads would delay the checks at the pacer.
		if n.GetMap().Version != m.Version {
			return nil
		}
		return tally.SelectBatches()
	})
}

// planRepair returns the downloads that are due, and removes the cells that lack no vacancy from schedules.
func (n *Node) planRepair(m *placement.Map, schedules repairSchedules) copyPlan {
	maps.DeleteFunc(schedules, func(cell placement.CellID, _ acceptor.RepairSchedule) bool {
		return int(cell) >= len(m.Cells) || !slices.Contains(m.Cells[cell].Members, n.id)
	})
	plan, cells := newCopyPlan(), slices.Sorted(maps.Keys(schedules))
	localDigests, err := n.requestDigests(m, n.id, cells, control.RepairMapVersion)
	if err != nil {
		return plan
	}
	digests := n.collectDigests(m, cells, control.RepairMapVersion, map[placement.MemberID]bool{})
	for _, cell := range cells {
		schedule := schedules[cell]
		mayLackVacancy, isDue := schedule.ObserveDigests(localDigests[cell], digests[cell])
		if schedules[cell] = schedule; !mayLackVacancy {
			delete(schedules, cell)
		}
		if isDue {
			plan.addCell(n.id, m, cell)
		}
		if plan.isFull() {
			break
		}
	}
	return plan
}
