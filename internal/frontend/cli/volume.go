package cli

import (
	"crypto/rand"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func (a *application) newVolumeCommand() *cobra.Command {
	var replicaLocations []string
	command := &cobra.Command{
		Use:   "create NAME [--replica LOCATION]...",
		Short: "Print a new volume ID",
		Long: `Generates the ID that is the volume's lease key. Store it with the volume's metadata: the
cluster keeps no list of volumes, and a second call gives a different ID and so a different lease.`,
		Example: "  volease volume create vol-0a1b2c --replica a/p0/r1 --replica a/p1/r4",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.runVolumeCreate(command, arguments[0], replicaLocations)
		},
	}
	command.Flags().StringArrayVar(&replicaLocations, "replica", nil, "`location` of a replica (default: the configuration's location)")
	addClusterFlags(command)
	addNodeFlags(command, "location")
	group := &cobra.Command{Use: "volume", Short: "Generate volume IDs"}
	group.AddCommand(command, a.newVolumeImportCommand())
	return group
}

func (a *application) runVolumeCreate(command *cobra.Command, name string, replicaLocations []string) error {
	view, err := a.openClusterView(command)
	if err != nil {
		return err
	}
	if len(replicaLocations) == 0 {
		if view.settings.Location == "" {
			return newUsageError("the configuration has no location; use --replica, such as --replica %s", view.m.Acceptors[0].Location)
		}
		replicaLocations = []string{view.settings.Location}
	}
	id, err := view.m.GenerateVolumeID(name, replicaLocations, rand.Reader)
	if err != nil {
		return newUsageError("%w", err)
	}
	ref, err := view.m.Resolve(id)
	if err != nil {
		return err
	}
	result := map[string]any{"id": id, "name": name, "home": view.m.GetHome(ref.Cell).String(), "cell": ref.Cell}
	return a.printResult(command, result, func(table io.Writer) { fmt.Fprintln(table, id) })
}
