package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func newVolumeMoveCommand() *cobra.Command {
	var replicaLocations []string
	command := &cobra.Command{
		Use:   "move ID|NAME... --replica LOCATION...",
		Short: "Move the leases of volumes to a cell near their replicas",
		Long: `Gives the volumes a cell that "volume create" could choose for the locations. Their IDs, holders,
tokens and generations stay. The argument "-" reads a list from standard input. A move takes up
to six restart waits, however many volumes it has. The exit code is 0 only when all have arrived.
If the command ends earlier, a controller continues the move. It is safe to repeat.`,
		Example: "  volease volume move vol-0a1b2c --replica a/p2/r1 --replica a/p2/r4",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, selectors []string) error {
			return runVolumeMove(command, selectors, replicaLocations)
		},
	}
	command.Flags().StringArrayVar(&replicaLocations, "replica", nil, "new `location` of a replica")
	addNodeFlags(command, "signing-key-file")
	addTimeoutFlag(command, defaultApplyTimeout)
	return command
}

func runVolumeMove(command *cobra.Command, selectors, replicaLocations []string) error {
	view, err := openClusterView(command)
	if err != nil {
		return err
	}
	if _, err := view.m.DeriveMoved(nil, replicaLocations); err != nil {
		return newUsageError("--replica: %w", err)
	}
	ids, err := resolveSelectors(command, locateInventory(command, view), selectors)
	if err != nil {
		return err
	}
	volumes := make([]placement.VolumeRef, len(ids))
	for index, id := range ids {
		if volumes[index], err = view.m.Resolve(id); err != nil {
			return err
		}
	}
	result, err := runMapChange(command, func(o operator.Operator, ctx context.Context) (operator.Result, error) {
		return o.MoveVolumes(ctx, volumes, replicaLocations)
	})
	if errors.Is(err, placement.ErrTooManyForwarded) {
		return fmt.Errorf("%w; a move back to the locations of its creation frees a volume's entry", err)
	} else if err != nil {
		return err
	}
	isMoved := map[placement.VolumeKey]bool{}
	for _, volume := range volumes {
		isMoved[volume.Key] = result.Map.FindCell(volume) != view.m.FindCell(volume)
	}
	movedCount := 0
	for _, hasNewCell := range isMoved {
		if hasNewCell {
			movedCount++
		}
	}
	home := result.Map.GetHome(result.Map.FindCell(volumes[0])).String()
	output := map[string]any{"version": result.Map.Version, "home": home, "moved_count": movedCount, "unchanged_count": len(isMoved) - movedCount}
	return printResult(command, output, func(table io.Writer) {
		fmt.Fprintf(table, "Moved %d volumes to home %s; %d were already there.\n", movedCount, home, len(isMoved)-movedCount)
	})
}
