package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

type planResult struct {
	Version uint64 `json:"version"`
	// JointCellCount counts the cells of the change in progress. The plan includes them.
	JointCellCount int                 `json:"joint_cell_count"`
	HasChanges     bool                `json:"has_changes"`
	CellCount      int                 `json:"cell_count"`
	MovedCellCount int                 `json:"moved_cell_count"`
	Added          []string            `json:"added_acceptors"`
	Retired        []string            `json:"retired_acceptors"`
	OtherChanges   []string            `json:"other_changes"`
	Cells          []plannedCell       `json:"cells"`
	Warnings       []placement.Warning `json:"warnings"`
	// Displaced are the retired acceptors whose ports an added one uses.
	Displaced  []string `json:"displaced_acceptors"`
	CommitRisk string   `json:"commit_risk,omitempty"`
}

// plannedCell is a cell that moves or is new.
type plannedCell struct {
	Cell     placement.CellID    `json:"cell"`
	Home     string              `json:"home"`
	Leaving  []string            `json:"leaving"`
	Joining  []string            `json:"joining"`
	Survives placement.Tolerance `json:"survives"`
}

func newMapPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan [TOPOLOGY]",
		Short: "Show which cells a topology moves, and what each can then survive",
		Long:  "Compares the topology (default: topology_file) with the newest map. It changes nothing.",
		Args:  cobra.MaximumNArgs(1),
		RunE:  runMapPlan,
	}
	addNodeFlags(command, "topology-file")
	return command
}

func runMapPlan(command *cobra.Command, arguments []string) error {
	topology, err := loadTopology(command, arguments)
	if err != nil {
		return err
	}
	current, _, err := loadNewestMap(command)
	if err != nil {
		return err
	}
	target, _, err := placement.PlanMap(current.Map, topology)
	if err != nil {
		return newUsageError("%w", err)
	}
	printWarnings(command, target)
	result := comparePlan(current.Map, target)
	return printResult(command, result, result.writeTable)
}

func comparePlan(current, target *placement.Map) planResult {
	result := planResult{
		Version: current.Version, JointCellCount: current.CountJointCells(), CellCount: len(current.Cells),
		Added:        placement.ListNames(current.ListAbsentAcceptors(target.Acceptors)),
		Retired:      listRetiredSelectors(target.ListAbsentAcceptors(current.Acceptors), target),
		Displaced:    placement.ListNames(placement.ListDisplacedAcceptors(current, target)),
		OtherChanges: describeOtherChanges(current, target),
		Cells:        []plannedCell{}, Warnings: target.ListWarnings(), CommitRisk: consensus.DescribeCommitRisk(target.Acceptors),
	}
	for id := range placement.CellID(len(target.Cells)) {
		var oldMembers []placement.MemberID
		if int(id) < len(current.Cells) {
			oldMembers = current.Cells[id].Members
		}
		leaving, joining := placement.SubtractMembers(oldMembers, target.Cells[id].Members), placement.SubtractMembers(target.Cells[id].Members, oldMembers)
		if len(leaving)+len(joining) > 0 {
			result.Cells = append(result.Cells, plannedCell{
				Cell: id, Home: target.GetHome(id).String(), Survives: target.ComputeTolerance(id),
				Leaving: listMemberNames(current, leaving), Joining: listMemberNames(target, joining),
			})
		}
	}
	result.MovedCellCount = len(result.Cells) - (len(target.Cells) - len(current.Cells))
	result.HasChanges = len(result.Cells)+len(result.Added)+len(result.Retired)+len(result.OtherChanges)+result.JointCellCount > 0
	return result
}

// describeOtherChanges lists the differences that are not cell members.
func describeOtherChanges(current, target *placement.Map) []string {
	changes := []string{}
	if old, next := current.Timing, target.Timing; old != next {
		changes = append(changes, fmt.Sprintf("lease_duration %v -> %v, renew_interval %v -> %v",
			old.LeaseDuration, next.LeaseDuration, old.RenewInterval, next.RenewInterval))
	}
	for _, acceptor := range target.Acceptors {
		if old, found := current.FindAcceptor(acceptor.ID); found && *old != acceptor {
			changes = append(changes, fmt.Sprintf("acceptor %s moves from %s (host %s) to %s (host %s)",
				acceptor.Name, old.Location, old.Host, acceptor.Location, acceptor.Host))
		}
	}
	for _, pod := range target.Pods {
		if !slices.Contains(current.Pods, pod) {
			changes = append(changes, fmt.Sprintf("pod %q is served by the acceptors of pod %q", pod.Name, pod.ServedBy))
		}
	}
	for _, home := range target.Homes[len(current.Homes):] {
		changes = append(changes, fmt.Sprintf("new home %v with %d cells", home, home.CellCount))
	}
	return changes
}

func (r planResult) writeTable(table io.Writer) {
	if r.JointCellCount > 0 {
		fmt.Fprintf(table, "A change of %d cells is in progress. This plan includes it.\n", r.JointCellCount)
	}
	if !r.HasChanges {
		fmt.Fprintf(table, "Map version %d: the topology needs no further change.\n", r.Version)
		return
	}
	fmt.Fprintf(table, "Map version %d: %d of %d cells move, %d are new.\n", r.Version, r.MovedCellCount, r.CellCount, len(r.Cells)-r.MovedCellCount)
	if len(r.Displaced) > 0 {
		fmt.Fprintf(table, "First stop, once \"volease ok-to-stop\" allows all of them together, because new acceptors use their addresses: %s\n", strings.Join(r.Displaced, ", "))
	}
	if len(r.Added) > 0 {
		fmt.Fprintf(table, "Start before applying: %s\n", strings.Join(r.Added, ", "))
	}
	if remaining := slices.DeleteFunc(slices.Clone(r.Retired), func(name string) bool { return slices.Contains(r.Displaced, name) }); len(remaining) > 0 {
		fmt.Fprintf(table, "Stop after applying: %s\n", strings.Join(remaining, ", "))
	}
	for _, change := range r.OtherChanges {
		fmt.Fprintf(table, "Change: %s\n", change)
	}
	if len(r.Cells) > 0 {
		fmt.Fprintln(table, "\nCELL\tHOME\tLEAVING\tJOINING\tTHEN SURVIVES")
	}
	for _, cell := range r.Cells {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%v\n", cell.Cell, cell.Home,
			cmp.Or(strings.Join(cell.Leaving, ","), "-"), cmp.Or(strings.Join(cell.Joining, ","), "-"), cell.Survives)
	}
}
