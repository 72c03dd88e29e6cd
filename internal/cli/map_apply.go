package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
)

// defaultApplyTimeout is how long map apply waits for acceptors, on top of the restart waits.
const defaultApplyTimeout = 2 * time.Minute

// maxRestartWaitsPerApply counts the barrier of a resumed change, the start of the new
// members, and the barrier of the planned change.
const maxRestartWaitsPerApply = 3

type applyOptions struct {
	off      []string
	isForced bool
	isResume bool
	timeout  time.Duration
}

func (a *application) newMapApplyCommand() *cobra.Command {
	var options applyOptions
	command := &cobra.Command{
		Use:   "apply [TOPOLOGY]",
		Short: "Move the cluster to a topology without losing a lease",
		Long: `Finishes any change in progress, then moves the cells to the topology (default: topology_file).
New acceptors must be running. Retired acceptors should keep running until the command ends.

A change needs a majority plus one of each moving cell's old members. If dead acceptors prevent
that, name them with --off. That is your statement that they are off and that their state
directories will be wiped before they run again; if it is false, a volume can get two primaries.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.runMapApply(command, arguments, options)
		},
	}
	addNodeFlags(command, "topology-file")
	flags := command.Flags()
	flags.StringSliceVar(&options.off, "off", nil, "retired `acceptors` (names, addresses, hosts or locations) that are off and will be wiped")
	flags.BoolVar(&options.isForced, "force", false, "also replace the members of cells whose majority is named by --off")
	flags.BoolVar(&options.isResume, "resume", false, "only finish the change in progress, without reading a topology")
	flags.DurationVar(&options.timeout, "timeout", defaultApplyTimeout, "`duration` to wait for acceptors, in addition to the restart waits")
	markFlagExplicit(command, "off")
	markFlagExplicit(command, "force")
	return command
}

func (a *application) runMapApply(command *cobra.Command, arguments []string, options applyOptions) error {
	switch {
	case options.isForced && len(options.off) == 0:
		return newUsageError("--force needs --off, which names the lost acceptors")
	case options.isResume && len(arguments) > 0:
		return newUsageError("--resume takes no topology")
	case options.timeout < 0:
		return newUsageError("--timeout %v is negative", options.timeout)
	}
	session, err := a.openMapSession(command)
	if err != nil {
		return err
	}
	defer session.Store.Close()
	request := reconfig.Request{Force: options.isForced}
	if !options.isResume {
		topology, err := loadTopology(session.settings, arguments)
		if err != nil {
			return err
		}
		request.Plan = func(current *placement.Map) (*placement.Map, error) { return planTarget(command, current, topology) }
	}
	head, err := session.LoadMap(command.Context())
	if err != nil {
		return err
	}
	var unmatched []string
	request.Off, unmatched = selectOffAcceptors(head, options.off)
	for _, selector := range unmatched {
		// Not an error: the same command line must work after the change has removed them.
		fmt.Fprintf(command.ErrOrStderr(), "warning: --off %q matches no acceptor of map version %d\n", selector, head.Version)
	}
	if count := len(reconfig.ListJointCells(head)); count > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "resuming the change of %d cells in version %d\n", count, head.Version)
	}

	ctx, cancel := context.WithTimeout(command.Context(), options.timeout+maxRestartWaitsPerApply*head.Timing.MaxLeaseDuration)
	defer cancel()
	result, err := session.Apply(ctx, request)
	switch {
	case err != nil && ctx.Err() != nil:
		return session.progress.explainInterruption(err)
	case err != nil:
		return explainMapError(err)
	case result.IsChanged:
		return a.printMapResult(command, session, result, "The change is complete")
	}
	return a.printMapResult(command, session, result, "Nothing to change")
}

// selectOffAcceptors leaves out the acceptors that are joining, because a replacement may have
// the name or the location of the acceptor that it replaces.
func selectOffAcceptors(m *placement.Map, selectors []string) (members []placement.MemberID, unmatched []string) {
	members, unmatched = selectAcceptors(m, selectors)
	return slices.DeleteFunc(members, func(member placement.MemberID) bool {
		return !slices.ContainsFunc(m.Cells, func(cell placement.Cell) bool { return slices.Contains(cell.Members, member) })
	}), unmatched
}

func planTarget(command *cobra.Command, current *placement.Map, topology placement.Topology) (*placement.Map, error) {
	target, warnings, err := placement.PlanMap(current, topology)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	printWarnings(command, warnings)
	return target, nil
}

// progressPrinter prints each distinct step of a procedure once.
type progressPrinter struct {
	output   io.Writer
	last     reconfig.Progress
	lastText string
	// causes holds the latest error of each acceptor that a call failed for.
	causes map[placement.MemberID]error
}

func newProgressPrinter(output io.Writer) *progressPrinter {
	return &progressPrinter{output: output, causes: map[placement.MemberID]error{}}
}

func (p *progressPrinter) recordError(acceptor placement.Acceptor, err error) {
	p.causes[acceptor.ID] = err
}

func (p *progressPrinter) printProgress(progress reconfig.Progress) {
	p.last = progress
	text := fmt.Sprintf("%s: ", progress.Step)
	switch progress.Step {
	case reconfig.StepPrepare, reconfig.StepConfirm:
		text += fmt.Sprintf("%d cells wait for %d new or remaining members", progress.CellCount, len(progress.Blockers))
	case reconfig.StepJoint:
		text += fmt.Sprintf("committed version %d, in which %d cells need both member sets", progress.Version, progress.CellCount)
	case reconfig.StepBarrier:
		text += fmt.Sprintf("%d cells wait for %d old members to store version %d", progress.CellCount, len(progress.Blockers), progress.Version)
	case reconfig.StepWait:
		text += fmt.Sprintf("the old members have stored version %d; waiting %v for older leases to expire", progress.Version, progress.Duration)
	case reconfig.StepPublish:
		text += fmt.Sprintf("pushing version %d", progress.Version)
	}
	if text == p.lastText {
		return
	}
	p.lastText = text
	fmt.Fprintln(p.output, text)
	for _, blocker := range progress.Blockers[:min(len(progress.Blockers), control.MaxListedCount)] {
		fmt.Fprintf(p.output, "  %s\n", p.describeBlocker(blocker))
	}
}

func (p *progressPrinter) describeBlocker(blocker reconfig.Blocker) string {
	text := fmt.Sprintf("%s at %v: %s", blocker.Acceptor.Name, blocker.Acceptor.Address, blocker.Reason)
	if cause := p.causes[blocker.Acceptor.ID]; cause != nil && (blocker.Reason == reconfig.ReasonUnreachable || blocker.Reason == reconfig.ReasonNotStored) {
		text += fmt.Sprintf(" (%v)", cause)
	}
	return text
}

// explainInterruption describes the state that a timeout or a signal left behind.
func (p *progressPrinter) explainInterruption(err error) error {
	names := make([]string, len(p.last.Blockers))
	for index, blocker := range p.last.Blockers {
		names[index] = blocker.Acceptor.Name
	}
	switch p.last.Step {
	case reconfig.StepPrepare:
		return fmt.Errorf("stopped while waiting for %s: %w; start them, or correct their names and addresses in the topology, and apply again",
			control.JoinLimited(names), err)
	case reconfig.StepBarrier:
		return fmt.Errorf("stopped while waiting for %s: %w; apply again when they are back, or with --off if they are off for good, or run \"volease map abort\"",
			control.JoinLimited(names), err)
	case reconfig.StepConfirm:
		return fmt.Errorf("stopped while waiting for %s: %w; their cells have no majority until they are back or you run \"volease map abort\"",
			control.JoinLimited(names), err)
	default:
		return fmt.Errorf("stopped: %w; apply again to resume, or run \"volease map abort\"", err)
	}
}
