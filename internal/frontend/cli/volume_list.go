package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// volumeRow is one volume in the output of "volume list" and "volume delete".
type volumeRow struct {
	ID    string `json:"id"`
	Name  string `json:"name"`
	State string `json:"state,omitempty"`
}

func convertFindings(findings []inventory.Finding) []volumeRow {
	rows := make([]volumeRow, len(findings))
	for index, finding := range findings {
		rows[index] = volumeRow{finding.ID.String(), finding.ID.Name(), finding.State.String()}
	}
	return rows
}

// writeVolumeRows separates the fields by tabs, so that the commands that read lists can read the output.
func writeVolumeRows(output io.Writer, rows []volumeRow) error {
	buffered := bufio.NewWriterSize(output, 64<<10)
	for _, row := range rows {
		line := row.ID + "\t" + inventory.FormatName(row.Name)
		if row.State != "" {
			line += "\t" + row.State
		}
		fmt.Fprintln(buffered, line)
	}
	return buffered.Flush()
}

func newVolumeListCommand() *cobra.Command {
	var isWithoutPrimary bool
	command := &cobra.Command{
		Use:   "list [--without-primary]",
		Short: "Print the volumes of the inventory, or those without a primary",
		Long: `Prints the ID and the name of each volume. --without-primary prints only those without a confirmed
holder, with a third column: "free" if no lease exists, "overdue" if the holder has stopped renewing,
"unconfirmed" if it renews at no majority and does not answer, or "no_majority" if too few members
of the cell answer. The last gives exit code 1.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			view, err := openClusterView(command)
			if err != nil {
				return err
			}
			if isWithoutPrimary {
				return listVolumesWithoutPrimary(command, view)
			}
			return listVolumes(command, locateInventory(command, view))
		},
	}
	command.Flags().BoolVar(&isWithoutPrimary, "without-primary", false, "print only the volumes without a confirmed holder")
	return command
}

func listVolumes(command *cobra.Command, file inventory.File) error {
	ids, err := file.ListIDs(command.Context())
	if err != nil {
		return err
	}
	rows := make([]volumeRow, len(ids))
	for index, id := range ids {
		rows[index] = volumeRow{ID: id.String(), Name: id.Name()}
	}
	if isJSONOutput(command) {
		return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"file": file.Path, "volume_count": len(ids), "volumes": rows})
	}
	return writeVolumeRows(command.OutOrStdout(), rows)
}

func listVolumesWithoutPrimary(command *cobra.Command, view *clusterView) error {
	report, err := checkVolumes(command, view)
	if err != nil {
		return err
	}
	if rows := convertFindings(report.Findings); isJSONOutput(command) {
		err = json.NewEncoder(command.OutOrStdout()).Encode(struct {
			control.InventorySummary
			Volumes []volumeRow `json:"volumes"`
		}{report.InventorySummary, rows})
	} else {
		err = writeVolumeRows(command.OutOrStdout(), rows)
	}
	if report.UncheckedCount > 0 {
		return errors.Join(err, fmt.Errorf("volumes without a primary: %s", report.Describe()), report.AcceptorErr)
	}
	return err
}

// checkVolumes compares the inventory with the leases, and keeps the newest map in view.
func checkVolumes(command *cobra.Command, view *clusterView) (inventory.Report, error) {
	var client *volease.Client
	closeClient := func() {}
	defer func() { closeClient() }()
	cluster := inventory.Cluster{Client: view.client, Map: view.m}
	defer func() { view.m = cluster.Map }()
	return cluster.CheckVolumes(command.Context(), locateInventory(command, view).Path, func(ctx context.Context, ids []volease.VolumeID) ([]volease.Holder, error) {
		if client == nil {
			opened, closeOpened, err := openClientAtMap(command, view.settings, cluster.Map)
			if err != nil {
				return nil, err
			}
			client, closeClient = opened, closeOpened
		}
		return client.LookupBatch(ctx, ids)
	})
}
