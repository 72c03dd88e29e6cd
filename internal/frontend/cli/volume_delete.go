package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
)

func newVolumeDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delete ID|NAME...",
		Short: "Remove volumes from the inventory, and free their state at the acceptors",
		Long: `Deletes each volume that has neither a holder nor a standby. The others are printed and kept, and
the exit code is then 3, or 1 if too few members of a cell answer. The argument "-" reads a list
from standard input. The command needs the members' keyring.`,
		Example: "  volease volume delete vol-0a1b2c",
		Args:    cobra.MinimumNArgs(1),
		RunE:    runVolumeDelete,
	}
}

func runVolumeDelete(command *cobra.Command, selectors []string) error {
	ctx := command.Context()
	view, err := openClusterView(command)
	if err != nil {
		return err
	}
	if !view.client.Keyring.IsMember() {
		return newUsageError("keyring_file %s is a credential; deleting volumes needs the members' keyring", view.settings.KeyringFile)
	}
	file := locateInventory(command, view)
	ids, err := resolveSelectors(command, file, selectors)
	if err != nil {
		return err
	}
	cluster := inventory.Cluster{Client: view.client, Map: view.m}
	deletion, err := cluster.DeleteVolumes(ctx, file.Path, ids)
	if err == nil {
		err = printDeletion(command, deletion, file.Path)
	}
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(deletion.Refused, func(finding inventory.Finding) bool { return finding.State == inventory.StateNoMajority }):
		return errors.Join(errors.New("some volumes were not deleted, because no voting majority of their cells has answered"), deletion.NonVoterErr)
	case deletion.AcceptorErr != nil:
		fmt.Fprintln(command.ErrOrStderr(), "warning: an acceptor keeps the state of these volumes until it restarts, or until you delete their IDs again:", deletion.AcceptorErr)
	}
	if len(deletion.Refused) > 0 {
		return &exitError{exitUnknown, fmt.Errorf("%d volumes were not deleted, because they have a holder or a standby; stop those first", len(deletion.Refused))}
	}
	return nil
}

func printDeletion(command *cobra.Command, deletion inventory.Deletion, path string) error {
	output, refused := command.OutOrStdout(), convertFindings(deletion.Refused)
	if isJSONOutput(command) {
		return json.NewEncoder(output).Encode(map[string]any{"deleted_count": deletion.RemovedCount, "unlisted_count": deletion.UnlistedCount, "refused": refused})
	}
	fmt.Fprintf(output, "Deleted %d volumes of %s, and %d that it did not list.\n", deletion.RemovedCount, path, deletion.UnlistedCount)
	return writeVolumeRows(output, refused)
}
