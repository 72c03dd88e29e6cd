package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
)

func (a *application) newVolumeMoveCommand() *cobra.Command {
	var replicaLocations []string
	command := &cobra.Command{
		Use:   "move ID [--replica LOCATION]... -- COMMAND...",
		Short: "Give a volume a new ID with another home",
		Long: `Runs COMMAND up to three times, each with an offered ID as its last argument, and prints the new ID.
COMMAND must visit every replica and VM host of the volume, in a fixed order, and fail at the first error.
At each it durably stores the output of "volume advance STORED OFFERED", and then restarts whatever uses the ID.

After a failure the volume stays usable. Run this again, with the same ID or with any stored one.`,
		Example: `  volease volume move "$id" --replica a/p1/r1 --replica a/p1/r4 -- ./distribute-id vol-0a1b2c`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected one volume ID, then --, then the command")
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.runVolumeMove(command, arguments[0], replicaLocations, arguments[1:])
		},
	}
	command.Flags().StringArrayVar(&replicaLocations, "replica", nil, "new `location` of a replica; optional if ID is joint")
	addClusterFlags(command)
	return command
}

func (a *application) runVolumeMove(command *cobra.Command, idText string, replicaLocations, distributeArguments []string) error {
	id, err := volease.ParseVolumeID(idText)
	if err != nil {
		return newUsageError("%w", err)
	}
	view, err := a.openClusterView(command)
	if err != nil {
		return err
	}
	if _, err := view.m.PlanMove(id, replicaLocations); err != nil {
		return newUsageError("%w", err)
	}
	client, closeClient, err := a.openLookupClient(command, view.settings)
	if err != nil {
		return err
	}
	defer closeClient()
	moved, err := client.MoveVolume(command.Context(), id, replicaLocations, func(ctx context.Context, offered volease.VolumeID) error {
		arguments := slices.Concat(distributeArguments[1:], []string{offered.String()})
		distribute := exec.CommandContext(ctx, distributeArguments[0], arguments...)
		distribute.Stdout = command.ErrOrStderr()
		distribute.Stderr = command.ErrOrStderr()
		err := distribute.Run()
		if err != nil {
			return fmt.Errorf("the move is unfinished, and can be repeated: %s failed for %s: %w", distributeArguments[0], offered, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return a.printVolumeID(command, moved)
}

func (a *application) newVolumeAdvanceCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "advance STORED OFFERED",
		Short: `Print the ID that a replica must store during "volume move"`,
		Long: `Prints OFFERED if it is the step after STORED, and STORED if the offer is a repetition. The exit code
is 1 if the IDs belong to different moves, or a step is missing. It contacts no node.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			stored, storedError := volease.ParseVolumeID(arguments[0])
			offered, offeredError := volease.ParseVolumeID(arguments[1])
			if err := errors.Join(storedError, offeredError); err != nil {
				return newUsageError("%w", err)
			}
			next, err := volease.AdvanceVolumeID(stored, offered)
			if err != nil {
				return err
			}
			return a.printVolumeID(command, next)
		},
	}
}

func (a *application) printVolumeID(command *cobra.Command, id volease.VolumeID) error {
	return a.printResult(command, map[string]any{"id": id}, func(table io.Writer) { fmt.Fprintln(table, id) })
}
