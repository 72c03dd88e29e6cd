package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
)

const (
	defaultApplyTimeout = 2 * time.Minute
	revertFlag          = "revert"
)

func newMapApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply [TOPOLOGY]",
		Short: "Move the cluster to a topology without losing a lease",
		Long: `Declares the topology (default: topology_file) in the map, and moves the cells to it, one member
per cell at a time. The exit code is 0 only when the map matches the topology. If the command ends
earlier, a controller continues the change. Applying the previous topology reverts it. A file that
would revert a change from another admin host is refused, because it is probably outdated.

New acceptors must be running. Keep retired ones running until "ok-to-stop" allows their stop.`,
		Args: cobra.MaximumNArgs(1),
		RunE: runMapApply,
	}
	addNodeFlags(command, "topology-file", "keyring-file")
	addOperatorFlags(command, defaultApplyTimeout)
	addReplaceAfterFlag(command)
	command.Flags().Bool(revertFlag, false, "also revert changes that were applied on other admin hosts")
	markFlagExplicit(command, revertFlag)
	return command
}

func runMapApply(command *cobra.Command, arguments []string) error {
	topology, err := loadTopology(command, arguments)
	if err != nil {
		return err
	}
	result, err := runMapChange(command, func(o operator.Operator, ctx context.Context) (operator.Result, error) {
		o.AllowsRevert, _ = command.Flags().GetBool(revertFlag) // The flag exists.
		return o.Apply(ctx, topology)
	})
	if err != nil {
		return err
	}
	printWarnings(command, result.Map)
	if result.IsChanged {
		return printMapResult(command, result, "The change is complete")
	}
	return printMapResult(command, result, "Nothing to change")
}
