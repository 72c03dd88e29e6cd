package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/observability/diagnosis"
)

// The values of statusResult.Health.
const (
	healthOK          = "ok"
	healthDegraded    = "degraded"
	healthUnavailable = "unavailable"
)

type statusResult struct {
	ClusterID  placement.ClusterID `json:"cluster_id"`
	MapVersion uint64              `json:"map_version"`
	Health     string              `json:"health"`
	ReadyCount int                 `json:"ready_acceptor_count"`
	CellCount  int                 `json:"cell_count"`
	// DegradedCellCount counts the cells that have a majority and a member that is not healthy.
	DegradedCellCount int `json:"degraded_cell_count"`
	// AtRiskCellCount counts the cells in which one more failure would cost the majority.
	AtRiskCellCount  int                    `json:"at_risk_cell_count"`
	UnavailableCells []placement.CellID     `json:"cells_without_majority"`
	Acceptors        []control.MemberStatus `json:"acceptors"`
	control.Fleet
	diagnosis.Membership
	// Inventory is nil if InventoryError has prevented the check. WithoutPrimaryCount is nil unless every volume was checked.
	Inventory           *control.InventorySummary `json:"inventory"`
	InventoryError      string                    `json:"inventory_error,omitempty"`
	WithoutPrimaryCount *int                      `json:"volumes_without_primary"`
}

func newStatusCommand() *cobra.Command {
	var wait time.Duration
	var listsAllServers bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the acceptors, cells and servers",
		Long: `Asks every acceptor for its state and its servers, and probes its UDP ports. The cluster is
"unavailable", with exit code 1, if a cell has no voting majority. It is "degraded" if a cell member
is not healthy, a holder has stopped renewing, or the inventory is unreadable or has a volume without
a primary. Otherwise it is "ok". A read-only credential can probe only the lookup port.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runStatus(command, wait, listsAllServers) },
	}
	addClusterFlags(command)
	addNodeFlags(command, "inventory-file")
	command.Flags().DurationVar(&wait, "wait", 0, "wait up to this `duration` until every cell member is healthy, and otherwise exit with 1")
	command.Flags().BoolVar(&listsAllServers, "all-servers", false, fmt.Sprintf("list every server instead of the first %d", defaultServerRowCount))
	return command
}

func runStatus(command *cobra.Command, wait time.Duration, listsAllServers bool) error {
	view, err := openClusterView(command)
	if err != nil {
		return err
	}
	survey, err := view.pollCluster(command.Context(), wait, func(survey control.Survey) bool {
		return summarizeSurvey(survey).hasHealthyCells()
	})
	if err != nil {
		return err
	}
	result := summarizeSurvey(survey)
	result.addVolumeCheck(checkVolumes(command, view))
	writeTables := func(table io.Writer) {
		result.writeSummary(table)
		result.writeAcceptors(table)
		result.writeServers(table, listsAllServers)
	}
	if err := printResult(command, result, writeTables); err != nil {
		return err
	}
	if len(result.UnavailableCells) > 0 || wait > 0 && !result.hasHealthyCells() {
		return &exitError{code: exitFailure}
	}
	return nil
}

func summarizeSurvey(survey control.Survey) statusResult {
	m := survey.Map
	result := statusResult{
		ClusterID: m.ClusterID, MapVersion: m.Version, Health: healthOK, CellCount: len(m.Cells),
		Membership: diagnosis.DiagnoseMembership(survey), UnavailableCells: []placement.CellID{}, Fleet: survey.Fleet,
	}
	for index, acceptor := range m.Acceptors {
		status := control.NewMemberStatus(acceptor, survey.Statuses[index])
		if status.State == control.StateReady {
			result.ReadyCount++
		}
		result.Acceptors = append(result.Acceptors, status)
	}
	health := survey.ComputeHealth()
	for cell := range placement.CellID(len(m.Cells)) {
		spareCount := health.CountSpareMembers(cell)
		if spareCount == 0 {
			result.AtRiskCellCount++
		}
		if spareCount < 0 {
			result.UnavailableCells = append(result.UnavailableCells, cell)
		} else if health.IsDegraded(cell) {
			result.DegradedCellCount++
		}
	}
	switch {
	case len(result.UnavailableCells) > 0:
		result.Health = healthUnavailable
	case result.DegradedCellCount > 0 || result.OverdueCount > 0:
		result.Health = healthDegraded
	}
	return result
}

func (r *statusResult) addVolumeCheck(report inventory.Report, err error) {
	if err != nil {
		r.InventoryError = err.Error()
	} else if r.Inventory = &report.InventorySummary; report.UncheckedCount == 0 {
		r.WithoutPrimaryCount = &report.WithoutPrimaryCount
	}
	hasFailed := err != nil && !errors.Is(err, inventory.ErrNoInventory)
	if r.Health == healthOK && (hasFailed || len(report.Findings) > 0) {
		r.Health = healthDegraded
	}
}

func (r statusResult) hasHealthyCells() bool {
	return len(r.UnavailableCells) == 0 && r.DegradedCellCount == 0
}
