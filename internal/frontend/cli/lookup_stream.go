package cli

import (
	"bufio"
	"context"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
)

// maxStreamBatchSize bounds both the IDs in one batch of "lookup -" and those that are read ahead.
const maxStreamBatchSize = 8192

// runLookupStream prints one line per ID of standard input, in input order.
func runLookupStream(command *cobra.Command) error {
	node, err := loadNode(command, "cluster-public-key", "keyring-file")
	if err != nil {
		return err
	}
	client, closeClient, err := openLookupClient(command, node)
	if err != nil {
		return err
	}
	defer closeClient()
	ids := make(chan volease.VolumeID, maxStreamBatchSize)
	var inputError error
	go func() { // After an early return, it ends with the process.
		defer close(ids)
		inputError = getStandardInputList(command).ReadIDs(command.Context(), func(id volease.VolumeID) error {
			ids <- id
			return nil
		})
	}()
	var result error
	for {
		batch, err := receiveBatch(command.Context(), ids)
		if err != nil {
			return err
		}
		if len(batch) == 0 {
			break
		}
		hasUnknown, err := printHolders(command, client, batch)
		if err != nil {
			return err
		}
		if hasUnknown {
			result = &exitError{code: exitUnknown}
		}
	}
	if inputError != nil {
		return inputError
	}
	return result
}

// receiveBatch waits for one ID, and adds those that are already queued. It returns none at the end of the input.
func receiveBatch(ctx context.Context, ids <-chan volease.VolumeID) (batch []volease.VolumeID, err error) {
	for len(batch) == 0 || (len(ids) > 0 && len(batch) < maxStreamBatchSize) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case id, isOpen := <-ids:
			if !isOpen {
				return batch, nil
			}
			batch = append(batch, id)
		}
	}
	return batch, nil
}

func printHolders(command *cobra.Command, client *volease.Client, ids []volease.VolumeID) (hasUnknown bool, err error) {
	askedAt := client.Now()
	holders, err := client.LookupBatch(command.Context(), ids)
	if err != nil {
		return false, err
	}
	output := bufio.NewWriter(command.OutOrStdout())
	for index, holder := range holders {
		hasUnknown = hasUnknown || holder.Server == ""
		err = writeObservation(output, client, volease.Observation{ID: ids[index], Holder: holder, AskedAt: askedAt}, isJSONOutput(command))
		if err != nil {
			return false, err
		}
	}
	return hasUnknown, output.Flush()
}
