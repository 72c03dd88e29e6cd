package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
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
It refuses a topology that would revert the change in progress. With etcd, it also refuses one that
lists an acceptor that was retired after this host's map_file was exported.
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
	addStoreIsCurrentFlag(command)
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
	var topology placement.Topology
	if !options.isResume {
		if topology, err = loadTopology(session.settings, arguments); err != nil {
			return err
		}
		request.Plan = func(current *placement.Map) (*placement.Map, error) { return planTarget(command, current, topology) }
	}
	head, err := session.LoadMap(command.Context())
	if err != nil {
		return err
	}
	var unmatched []string
	request.Off, unmatched = selectOffAcceptors(head, topology, options.off)
	if !options.isResume {
		if err := session.checkTopologyKeepsChange(command.Context(), head, topology, request.Off); err != nil {
			return err
		}
		if err := session.checkReturningAcceptors(head, topology, request.Off); err != nil {
			return err
		}
	}
	printUnmatchedSelectors(command, unmatched, head)
	if count := len(reconfig.ListChangingCells(head)); count > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "resuming the change of %d cells in version %d\n", count, head.Version)
	}

	timeout := options.timeout + maxRestartWaitsPerApply*head.Timing.MaxLeaseDuration
	result, err := session.runProcedure(command.Context(), timeout, func(ctx context.Context) (reconfig.Result, error) { return session.Apply(ctx, request) })
	switch {
	case err != nil:
		return err
	case result.Map.History.IsChangeAborted && options.isResume && len(result.Retired)+len(reconfig.ListAnnouncedAcceptors(result.Map)) > 0:
		return fmt.Errorf("there is no change to finish, because version %d aborted it; keep its old members running", result.Map.History.ChangeVersion)
	}
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	// This must remain the last step, because it checks result.Map, and thus result.Retired, against the store.
	switch err := session.CheckIsNewest(ctx, result.Map); {
	case errors.Is(err, reconfig.ErrConflict) || errors.Is(err, placement.ErrForkedChain):
		return fmt.Errorf("stop no acceptor, because version %d is no longer current: %w", result.Map.Version, explainMapError(err))
	case err != nil:
		return fmt.Errorf("version %d is committed, but keep the old members running and repeat the command: %w", result.Map.Version, err)
	}
	if result.IsChanged {
		return a.printMapResult(command, session, result, "The change is complete")
	}
	return a.printMapResult(command, session, result, "Nothing to change")
}

func printUnmatchedSelectors(command *cobra.Command, unmatched []string, head *placement.Map) {
	for _, selector := range unmatched {
		// Not an error: the same command line must work after the change has removed them.
		fmt.Fprintf(command.ErrOrStderr(), "warning: --off %q matches no acceptor of map version %d\n", selector, head.Version)
	}
}

// selectOffAcceptors leaves out the joining acceptors unless topology has dropped them, because a replacement may
// have the name or the location of the acceptor that it replaces. topology is zero for --resume, where a selector
// applies to joining acceptors only if it matches no old member.
func selectOffAcceptors(m *placement.Map, topology placement.Topology, selectors []string) (members []placement.MemberID, unmatched []string) {
	isOldMember := func(member placement.MemberID) bool {
		return slices.ContainsFunc(m.Cells, func(cell placement.Cell) bool { return slices.Contains(cell.Members, member) })
	}
	isNamedAlone := func(member placement.MemberID) bool {
		return slices.ContainsFunc(selectors, func(selector string) bool {
			matches, _ := selectAcceptors(m, []string{selector})
			return slices.Contains(matches, member) && !slices.ContainsFunc(matches, isOldMember)
		})
	}
	members, unmatched = selectAcceptors(m, selectors)
	return slices.DeleteFunc(members, func(member placement.MemberID) bool {
		return !isOldMember(member) && (len(topology.Acceptors) == 0 && !isNamedAlone(member) || isInTopology(topology, member))
	}), unmatched
}

func isInTopology(topology placement.Topology, member placement.MemberID) bool {
	return slices.ContainsFunc(topology.Acceptors, func(entry placement.Acceptor) bool {
		return placement.ComputeMemberID(entry.Name, entry.Address) == member
	})
}

func planTarget(command *cobra.Command, current *placement.Map, topology placement.Topology) (*placement.Map, error) {
	target, warnings, err := placement.PlanMap(current, topology)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	printWarnings(command, warnings)
	return target, nil
}
