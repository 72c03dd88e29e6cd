package cli

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func newVolumeCommand() *cobra.Command {
	group := &cobra.Command{Use: "volume", Short: "Create, import, list, move and delete the volumes of the inventory"}
	for _, command := range []*cobra.Command{newVolumeCreateCommand(), newVolumeImportCommand(), newVolumeListCommand(), newVolumeMoveCommand(), newVolumeDeleteCommand()} {
		addClusterFlags(command)
		addNodeFlags(command, "inventory-file")
		group.AddCommand(command)
	}
	return group
}

// locateInventory returns inventory_file. Its default is beside the configuration file or, without one, beside the keyring.
func locateInventory(command *cobra.Command, view *clusterView) inventory.File {
	directory := filepath.Dir(cmp.Or(getConfigFile(command), view.settings.KeyringFile))
	return inventory.File{Path: cmp.Or(view.settings.InventoryFile, filepath.Join(directory, inventory.FormatDefaultName(view.m.ClusterID))), Map: view.m}
}

// resolveSelectors returns the volumes that selectors name by ID or by name. The selector "-" reads a list from standard input.
func resolveSelectors(command *cobra.Command, file inventory.File, selectors []string) ([]placement.VolumeID, error) {
	ctx := command.Context()
	if index := slices.Index(selectors, "-"); index >= 0 {
		exitIfBlocked(ctx, exitFailure)
		listed, err := getStandardInputList(command).ReadSelectors(ctx)
		if err != nil {
			return nil, err
		}
		selectors = slices.Replace(selectors, index, index+1, listed...)
	}
	return file.ResolveSelectors(ctx, selectors)
}
