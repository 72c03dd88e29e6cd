package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

type planResult struct {
	Version uint64 `json:"version"`
	// JointCellCount counts the cells of the change in progress. The plan starts from its result.
	JointCellCount int                 `json:"joint_cell_count"`
	HasChanges     bool                `json:"has_changes"`
	CellCount      int                 `json:"cell_count"`
	MovedCellCount int                 `json:"moved_cell_count"`
	Added          []string            `json:"added_acceptors"`
	Retired        []string            `json:"retired_acceptors"`
	OtherChanges   []string            `json:"other_changes"`
	Cells          []plannedCell       `json:"cells"`
	Warnings       []placement.Warning `json:"warnings"`
}

// plannedCell is a cell that moves or is new.
type plannedCell struct {
	Cell     placement.CellID    `json:"cell"`
	Home     string              `json:"home"`
	Leaving  []string            `json:"leaving"`
	Joining  []string            `json:"joining"`
	Survives placement.Tolerance `json:"survives"`
}

func (a *application) newMapPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan [TOPOLOGY]",
		Short: "Show which cells a topology moves, and what each can then survive",
		Long:  "Compares the topology (default: topology_file) with the map store. It changes nothing and contacts no acceptor.",
		Args:  cobra.MaximumNArgs(1),
		RunE:  a.runMapPlan,
	}
	addNodeFlags(command, "topology-file")
	return command
}

func (a *application) runMapPlan(command *cobra.Command, arguments []string) error {
	session, err := a.openMapSession(command)
	if err != nil {
		return err
	}
	defer session.Store.Close()
	topology, err := loadTopology(session.settings, arguments)
	if err != nil {
		return err
	}
	head, err := session.LoadMap(command.Context())
	if err != nil {
		return err
	}
	current, jointCellCount := head, len(reconfig.ListChangingCells(head))
	if jointCellCount > 0 {
		if current, err = reconfig.DeriveFinished(head); err != nil {
			return err
		}
	}
	target, err := planTarget(command, current, topology)
	if err != nil {
		return err
	}
	result := comparePlan(current, target)
	result.Version, result.JointCellCount = head.Version, jointCellCount
	return a.printResult(command, result, result.writeTable)
}

func comparePlan(current, target *placement.Map) planResult {
	cells := reconfig.ListMovedCells(current, target)
	result := planResult{
		HasChanges: !reconfig.IsTargetReached(current, target), CellCount: len(current.Cells), MovedCellCount: len(cells),
		Added:        listAcceptorNames(reconfig.ListAbsentAcceptors(target.Acceptors, current)),
		Retired:      listRetiredSelectors(reconfig.ListAbsentAcceptors(current.Acceptors, target), target),
		OtherChanges: describeOtherChanges(current, target),
		Cells:        []plannedCell{}, Warnings: target.ListWarnings(),
	}
	for _, id := range slices.Concat(cells, reconfig.ListNewCells(current, target)) {
		var oldMembers []placement.MemberID
		if int(id) < len(current.Cells) {
			oldMembers = current.Cells[id].Members
		}
		newMembers := target.Cells[id].Members
		result.Cells = append(result.Cells, plannedCell{
			Cell: id, Home: target.GetHome(id).String(), Survives: target.ComputeTolerance(id),
			Leaving: listMemberNames(current, subtractMembers(oldMembers, newMembers)),
			Joining: listMemberNames(target, subtractMembers(newMembers, oldMembers)),
		})
	}
	return result
}

func subtractMembers(members, removed []placement.MemberID) []placement.MemberID {
	return slices.DeleteFunc(slices.Clone(members), func(member placement.MemberID) bool { return slices.Contains(removed, member) })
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
		fmt.Fprintf(table, "A change of %d cells is in progress. \"volease map apply\" finishes it first; this plan starts from its result.\n", r.JointCellCount)
	}
	if !r.HasChanges {
		fmt.Fprintf(table, "Map version %d: the topology needs no further change.\n", r.Version)
		return
	}
	fmt.Fprintf(table, "Map version %d: %d of %d cells move, %d are new.\n", r.Version, r.MovedCellCount, r.CellCount, len(r.Cells)-r.MovedCellCount)
	if len(r.Added) > 0 {
		fmt.Fprintf(table, "Start before applying: %s\n", strings.Join(r.Added, ", "))
	}
	if len(r.Retired) > 0 {
		fmt.Fprintf(table, "Stop after applying: %s\n", strings.Join(r.Retired, ", "))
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
