package cli

import (
	"crypto/rand"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

type volumeCreateOptions struct {
	name, idempotencyKey string
	replicaLocations     []string
	skipsInventory       bool
}

func newVolumeCreateCommand() *cobra.Command {
	var options volumeCreateOptions
	command := &cobra.Command{
		Use:   "create NAME [--replica LOCATION]...",
		Short: "Print a volume's ID, and record it in the inventory",
		Long: `Generates the ID that is the volume's lease key. Store it with the volume's metadata. If the
inventory file already has NAME, the command prints that ID again. Hosts that do not share the
file get the same ID only with the same --idempotency-key and --replica.`,
		Example: "  volease volume create vol-0a1b2c --replica a/p0/r1 --replica a/p1/r4",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.name = arguments[0]
			return runVolumeCreate(command, options)
		},
	}
	command.Flags().StringArrayVar(&options.replicaLocations, "replica", nil, "`location` of a replica (default: the configuration's location)")
	command.Flags().StringVar(&options.idempotencyKey, "idempotency-key", "", "derive the ID from this `key`, such as a request's ID, so that every host gets the same one")
	command.Flags().BoolVar(&options.skipsInventory, "no-inventory", false, "neither read nor write the inventory file")
	addNodeFlags(command, "location")
	return command
}

func runVolumeCreate(command *cobra.Command, options volumeCreateOptions) error {
	view, err := openClusterView(command)
	if err != nil {
		return err
	}
	hasKey := command.Flags().Changed("idempotency-key")
	generated, err := options.generateID(view, hasKey)
	if err != nil {
		return newUsageError("%w", err)
	}
	id, file := generated, locateInventory(command, view)
	if !options.skipsInventory {
		if id, err = file.AddID(command.Context(), generated); err != nil {
			return fmt.Errorf("record the volume in the inventory, whose path inventory_file sets: %w", err)
		}
	}
	if hasKey && id != generated {
		return newUsageError("%s already has the ID %v for this name, which differs from that of this --idempotency-key and --replica", file.Path, id)
	}
	ref, err := view.m.Locate(id)
	if err != nil {
		return err
	}
	result := map[string]any{"id": id, "name": id.Name(), "home": view.m.GetHome(ref.Cell).String(), "cell": ref.Cell}
	return printResult(command, result, func(table io.Writer) { fmt.Fprintln(table, id) })
}

func (o volumeCreateOptions) generateID(view *clusterView, hasKey bool) (placement.VolumeID, error) {
	switch {
	case hasKey:
		return view.m.DeriveVolumeID(o.name, o.replicaLocations, o.idempotencyKey)
	case len(o.replicaLocations) > 0:
		return view.m.GenerateVolumeID(o.name, o.replicaLocations, rand.Reader)
	case view.settings.Location != "":
		return view.m.GenerateVolumeID(o.name, []string{view.settings.Location}, rand.Reader)
	}
	return placement.VolumeID{}, fmt.Errorf("the configuration has no location; use --replica, such as --replica %s", view.m.Acceptors[0].Location)
}
