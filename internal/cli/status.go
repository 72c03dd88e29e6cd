package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
)

// The values of statusResult.Health.
const (
	healthOK          = "ok"
	healthDegraded    = "degraded"
	healthUnavailable = "unavailable"
)

// stateUnreachable is the state of an acceptor that did not answer.
const stateUnreachable control.State = "unreachable"

type statusResult struct {
	ClusterID  placement.ClusterID `json:"cluster_id"`
	MapVersion uint64              `json:"map_version"`
	// UnpushedVersion is the map store's version, if no acceptor that answered has it.
	UnpushedVersion uint64 `json:"unpushed_version,omitempty"`
	Health          string `json:"health"`
	ReadyCount      int    `json:"ready_acceptor_count"`
	CellCount       int    `json:"cell_count"`
	// DegradedCellCount counts the cells that have a majority and a member that is not ready.
	DegradedCellCount int                `json:"degraded_cell_count"`
	JointCellCount    int                `json:"joint_cell_count"`
	UnavailableCells  []placement.CellID `json:"cells_without_majority"`
	Acceptors         []acceptorStatus   `json:"acceptors"`
}

type acceptorStatus struct {
	control.Status
	Location string `json:"location"`
	Error    string `json:"error,omitempty"`
}

func (a *application) newStatusCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the acceptors and cells",
		Long: `Asks every acceptor for its state. The cluster is "ok" if every cell member is ready, "degraded"
if every cell still has a voting majority, and otherwise "unavailable", with exit code 1.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return a.runStatus(command, wait) },
	}
	addClusterFlags(command)
	command.Flags().DurationVar(&wait, "wait", 0, "wait up to this `duration` for the health \"ok\", and otherwise exit with 1")
	return command
}

func (a *application) runStatus(command *cobra.Command, wait time.Duration) error {
	view, err := a.openClusterView(command)
	if err != nil {
		return err
	}
	survey, err := view.pollCluster(command.Context(), wait, func(survey control.Survey) bool {
		return summarizeSurvey(survey).Health == healthOK
	})
	if err != nil {
		return err
	}
	result := summarizeSurvey(survey)
	if committed := view.committed; committed != nil && committed.Version > result.MapVersion {
		result.UnpushedVersion, result.JointCellCount = committed.Version, len(reconfig.ListJointCells(committed))
	}
	if err := a.printResult(command, result, result.writeTable); err != nil {
		return err
	}
	if result.Health == healthUnavailable || wait > 0 && result.Health != healthOK {
		return &exitError{code: exitFailure}
	}
	return nil
}

func summarizeSurvey(survey control.Survey) statusResult {
	m := survey.Map
	result := statusResult{
		ClusterID: m.ClusterID, MapVersion: m.Version, Health: healthOK, CellCount: len(m.Cells),
		JointCellCount: len(reconfig.ListJointCells(m)), UnavailableCells: []placement.CellID{},
	}
	for index, acceptor := range m.Acceptors {
		status := newAcceptorStatus(acceptor, survey.Statuses[index])
		if status.State == control.StateReady {
			result.ReadyCount++
		}
		result.Acceptors = append(result.Acceptors, status)
	}
	health := survey.ComputeHealth()
	for cell := range placement.CellID(len(m.Cells)) {
		if health.CountSpareMembers(cell) < 0 {
			result.UnavailableCells = append(result.UnavailableCells, cell)
		} else if health.IsDegraded(cell) {
			result.DegradedCellCount++
		}
	}
	if len(result.UnavailableCells) > 0 {
		result.Health = healthUnavailable
	} else if result.DegradedCellCount > 0 {
		result.Health = healthDegraded
	}
	return result
}

func newAcceptorStatus(acceptor placement.Acceptor, answer control.Result[control.Status]) acceptorStatus {
	if answer.Err != nil {
		return acceptorStatus{
			Status:   control.Status{ID: acceptor.ID, Name: acceptor.Name, Address: acceptor.Address, State: stateUnreachable},
			Location: acceptor.Location, Error: answer.Err.Error(),
		}
	}
	return acceptorStatus{Status: answer.Value, Location: acceptor.Location}
}

// describeState returns the state, and the cause if the acceptor did not answer.
func (s acceptorStatus) describeState() string {
	if s.Error != "" {
		return fmt.Sprintf("%s: %s", s.State, s.Error)
	}
	return s.Describe()
}

func (r statusResult) writeTable(table io.Writer) {
	fmt.Fprintf(table, "Cluster %v, map version %d: %s\n", r.ClusterID, r.MapVersion, r.Health)
	fmt.Fprintf(table, "Acceptors: %d of %d ready\n", r.ReadyCount, len(r.Acceptors))
	fmt.Fprintf(table, "Cells: %d, of which %d degraded and %d without a majority\n", r.CellCount, r.DegradedCellCount, len(r.UnavailableCells))
	if r.UnpushedVersion > 0 {
		fmt.Fprintf(table, "The map store has version %d, which no acceptor has received; \"volease map push\" distributes it.\n", r.UnpushedVersion)
	}
	if r.JointCellCount > 0 {
		fmt.Fprintf(table, "A change of %d cells is in progress; \"volease map apply\" resumes it and \"volease map abort\" reverts it.\n", r.JointCellCount)
	}
	fmt.Fprintln(table, "\nNAME\tLOCATION\tADDRESS\tMAP\tCELLS\tRECORDS\tMARGIN\tKEYS\tBUILD\tSTATE")
	for _, acceptor := range r.Acceptors {
		fmt.Fprintf(table, "%s\t%s\t%v\t", acceptor.Name, acceptor.Location, acceptor.Address)
		if acceptor.Error != "" {
			fmt.Fprint(table, "-\t-\t-\t-\t-\t-\t")
		} else {
			fmt.Fprintf(table, "%d\t%d\t%d\t%s\t%s\t%s\t", acceptor.MapVersion, acceptor.CellCount, acceptor.RecordCount,
				formatPositiveDuration(acceptor.MinRenewalMargin), formatKeyIDs(acceptor.Status), acceptor.BuildVersion)
		}
		fmt.Fprintln(table, acceptor.describeState())
	}
}

// formatPositiveDuration returns duration in milliseconds, or "-" if it is not positive.
func formatPositiveDuration(duration time.Duration) string {
	if duration <= 0 {
		return "-"
	}
	return duration.Round(time.Millisecond).String()
}

// formatKeyIDs marks the primary key with "*".
func formatKeyIDs(status control.Status) string {
	ids := make([]string, len(status.KeyIDs))
	for index, id := range status.KeyIDs {
		if ids[index] = strconv.FormatUint(uint64(id), 10); id == status.PrimaryKeyID {
			ids[index] += "*"
		}
	}
	return strings.Join(ids, ",")
}
