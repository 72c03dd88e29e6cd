package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func newClusterStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start",
		Short: "Enrol the acceptors of a new cluster, or of one that had a map store",
		Long: `Enrols the state directories of the running acceptors, which vote from then on. The exit code is 0
once all are enrolled. It is safe to repeat.

For a new cluster, run it on the directory that "cluster init" wrote, and not on a copy. For a cluster
that had a map store, first upgrade all acceptors, servers and clients: earlier releases cannot read
the resulting map.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := runMapChange(command, operator.Operator.Start)
			if err != nil {
				return err
			}
			return printMapResult(command, result, "The cluster is started")
		},
	}
	addNodeFlags(command, "keyring-file")
	addOperatorFlags(command, time.Minute)
	addEphemeralStateFlag(command)
	return command
}

func newClusterRecoverCommand() *cobra.Command {
	var selectors []string
	command := &cobra.Command{
		Use:   "recover [--lost NAMES]",
		Short: "Recover from the loss of a majority of a cell, or of all acceptors",
		Long: `--lost is your statement that the state directories of these acceptors will never run again. If it is
false, a volume can get two primaries. The command refuses if one of them answers it or a peer. It
gives each cell that has lost its majority to spare acceptors. The exit code is 1 if a cell is left
without a majority. Then reinstall the lost acceptors, or replace them with "map apply".

If no majority of all enrolled state directories is left, every acceptor that --lost omits must answer.
You then also state that all controllers are stopped, and that none has a newer map than map_file.
The command refuses if an acceptor of the map or of topology_file hears of a newer one. If none has
kept its state, a server that acquires leases must confirm the map. If --lost names every acceptor,
those of topology_file replace them.`,
		Example: "  volease cluster recover --lost eu1/p2",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runClusterRecover(command, selectors) },
	}
	command.Flags().StringSliceVar(&selectors, "lost", nil, "`acceptors` (names, addresses, hosts or locations) whose state directories will never run again")
	markFlagExplicit(command, "lost")
	addNodeFlags(command, "topology-file", "keyring-file")
	addOperatorFlags(command, defaultApplyTimeout)
	return command
}

func runClusterRecover(command *cobra.Command, selectors []string) error {
	newest, _, err := loadNewestMap(command)
	if err != nil {
		return err
	}
	lost, unmatched := selectAcceptors(newest.Map, selectors)
	if len(unmatched) > 0 {
		return newUsageError("--lost: map version %d has no acceptor with the name, address, host or location %q", newest.Map.Version, unmatched[0])
	}
	result, err := runMapChange(command, func(o operator.Operator, ctx context.Context) (operator.Result, error) {
		return o.RecoverFromBackup(ctx, lost, func() (placement.Topology, error) { return loadTopology(command, nil) })
	})
	if err != nil {
		return err
	}
	if count := result.LostCellCount; count > 0 {
		return &exitError{code: exitFailure, err: printMapResult(command, result, fmt.Sprintf("The loss is recorded, but %d cells have no majority and grant no lease. "+
			"Start or reinstall their members, or name those that are gone in --lost and replace them with \"volease map apply\"", count))}
	}
	return printMapResult(command, result, "The recovery is complete")
}
