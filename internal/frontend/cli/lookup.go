package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/node/config"
)

const (
	defaultLookupTimeout = 2 * time.Second
	// lookupGCPercent moves the first garbage collection from a heap of 4 MB, which the process's
	// start alone approaches, to 16 MB. A collection would take a quarter of the command's time.
	lookupGCPercent = 400
)

// holderResult is {"holder": null} if the holder is unknown.
type holderResult struct {
	Holder         *string `json:"holder"`
	Token          uint64  `json:"token,omitempty"`
	ServiceAddress string  `json:"service_address,omitempty"`
}

func newHolderResult(holder volease.Holder) holderResult {
	if holder.Server == "" {
		return holderResult{}
	}
	return holderResult{Holder: &holder.Server, Token: holder.Token, ServiceAddress: holder.ServiceAddress}
}

func newLookupCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "lookup ID",
		Short: "Print the server that holds a volume's lease",
		Long: `Prints the holder and its fencing token, as confirmed by the holder during the call.
If no server confirms, the holder is unknown and the exit code is 3.
The ID "-" reads IDs from standard input, and prints one line for each as it arrives.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			exitIfBlocked(command.Context(), exitFailure)
			if arguments[0] == "-" {
				return runLookupStream(command)
			}
			return runLookup(command, arguments[0], timeout)
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", defaultLookupTimeout, "upper bound on the `time` to wait for a single ID; a lookup itself gives up after about 1s")
	addClusterFlags(command)
	addNodeFlags(command, "location")
	return command
}

func runLookup(command *cobra.Command, idText string, timeout time.Duration) error {
	debug.SetGCPercent(lookupGCPercent)
	if timeout <= 0 {
		return newUsageError("--timeout %v is not positive", timeout)
	}
	id, err := volease.ParseVolumeID(idText)
	if err != nil {
		return err
	}
	node, err := loadNode(command, "cluster-public-key", "keyring-file")
	if err != nil {
		return err
	}
	holder, err := lookUpHolder(command, node, id, timeout)
	if err != nil {
		return err
	}
	switch {
	case isJSONOutput(command):
		_, err = fmt.Fprintln(command.OutOrStdout(), formatHolderJSON(holder))
	case holder.Server == "":
		_, err = fmt.Fprintln(command.OutOrStdout(), "unknown")
	case holder.ServiceAddress != "":
		err = printResult(command, nil, func(table io.Writer) {
			fmt.Fprintf(table, "HOLDER\tTOKEN\tSERVICE ADDRESS\n%s\t%d\t%s\n", holder.Server, holder.Token, holder.ServiceAddress)
		})
	default:
		err = printResult(command, nil, func(table io.Writer) { fmt.Fprintf(table, "HOLDER\tTOKEN\n%s\t%d\n", holder.Server, holder.Token) })
	}
	if err == nil && holder.Server == "" {
		return &exitError{code: exitUnknown}
	}
	return err
}

// formatHolderJSON uses the documented spacing, for scripts that compare text.
func formatHolderJSON(holder volease.Holder) string {
	if holder.Server == "" {
		return `{"holder": null}`
	}
	name, _ := json.Marshal(holder.Server) // a string always encodes
	if holder.ServiceAddress == "" {
		return fmt.Sprintf(`{"holder": %s, "token": %d}`, name, holder.Token)
	}
	address, _ := json.Marshal(holder.ServiceAddress)
	return fmt.Sprintf(`{"holder": %s, "token": %d, "service_address": %s}`, name, holder.Token, address)
}

// lookUpHolder returns the zero Holder if no server confirms within timeout.
func lookUpHolder(command *cobra.Command, node config.Node, id volease.VolumeID, timeout time.Duration) (volease.Holder, error) {
	client, closeClient, err := openLookupClient(command, node)
	if err != nil {
		return volease.Holder{}, err
	}
	defer closeClient()
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	holder, err := client.Lookup(ctx, id)
	if errors.Is(err, volease.ErrKeyRejected) {
		return volease.Holder{}, err
	}
	if errors.Is(err, volease.ErrUnknown) || errors.Is(err, context.DeadlineExceeded) {
		return volease.Holder{}, nil
	}
	return holder, err
}
