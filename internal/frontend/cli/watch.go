package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
)

// maxWatchedCount bounds the IDs that watch reads from standard input.
const maxWatchedCount = 1_000_000

func newWatchCommand() *cobra.Command {
	var isChangesOnly bool
	command := &cobra.Command{
		Use:   "watch ID...",
		Short: "Stream the primary of each volume",
		Long: `Prints one line per volume, every renewal interval and within 1 s of a handover, until it is interrupted.
Each line has the current holder, so a shorter term can be skipped.
The ID "-" reads IDs from standard input, one per line; blank lines and # comments are ignored.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			exitIfBlocked(command.Context(), exitSuccess)
			return runWatch(command, arguments, isChangesOnly)
		},
	}
	command.Flags().BoolVar(&isChangesOnly, "changes", false, "print a volume only at the start and when its holder or token changes")
	addClusterFlags(command)
	addNodeFlags(command, "location")
	return command
}

func runWatch(command *cobra.Command, arguments []string, isChangesOnly bool) error {
	ids, err := parseVolumeIDs(command, arguments)
	if err != nil {
		return err
	}
	node, err := loadNode(command, "cluster-public-key", "keyring-file")
	if err != nil {
		return err
	}
	client, closeClient, err := openLookupClient(command, node)
	if err != nil {
		return err
	}
	defer closeClient()
	ctx := command.Context()
	watcher, err := client.Watch(ctx, ids)
	if err != nil {
		return err
	}
	defer watcher.Close()
	printed := map[volease.VolumeID]volease.Holder{}
	for {
		observations, err := watcher.Next(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		// A key that is rejected later is logged, and the watch waits for a new keyring.
		if len(printed) == 0 && errors.Is(observations[0].Err, volease.ErrKeyRejected) {
			return observations[0].Err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		for _, observation := range observations {
			if previous, exists := printed[observation.ID]; !isChangesOnly || !exists || previous != observation.Holder {
				printed[observation.ID] = observation.Holder
				if err := writeObservation(output, client, observation, isJSONOutput(command)); err != nil {
					return err
				}
			}
		}
		if err := output.Flush(); err != nil {
			return err
		}
	}
}

func writeObservation(output io.Writer, client *volease.Client, observation volease.Observation, isJSON bool) error {
	if isJSON {
		// A line can wait in a pipe, so its reader needs a time on a clock of its own.
		askedAt := time.Now().UTC().Add(observation.AskedAt.Sub(client.Now()))
		return json.NewEncoder(output).Encode(struct {
			Volume volease.VolumeID `json:"volume"`
			holderResult
			AskedAt time.Time `json:"asked_at"`
		}{observation.ID, newHolderResult(observation.Holder), askedAt})
	}
	server, token := observation.Holder.Server, strconv.FormatUint(observation.Holder.Token, 10)
	if server == "" {
		server, token = "unknown", "-"
	}
	columns := []string{observation.ID.String(), server, token}
	if address := observation.Holder.ServiceAddress; address != "" {
		columns = append(columns, address)
	}
	_, err := fmt.Fprintln(output, strings.Join(columns, "  "))
	return err
}

// parseVolumeIDs parses arguments, of which "-" stands for the list on standard input.
func parseVolumeIDs(command *cobra.Command, arguments []string) (ids []volease.VolumeID, err error) {
	addID := func(id volease.VolumeID) error {
		if ids = append(ids, id); len(ids) > maxWatchedCount {
			return newUsageError("standard input exceeds the limit of %d IDs", maxWatchedCount)
		}
		return nil
	}
	for _, argument := range arguments {
		var id volease.VolumeID
		if argument == "-" {
			err = getStandardInputList(command).ReadIDs(command.Context(), addID)
		} else if id, err = volease.ParseVolumeID(argument); err == nil {
			err = addID(id)
		}
		if err != nil {
			return nil, err
		}
	}
	return ids, nil
}
