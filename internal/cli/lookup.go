package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
)

const defaultLookupTimeout = 2 * time.Second

// holderResult is {"holder": null} if the holder is unknown.
type holderResult struct {
	Holder *string `json:"holder"`
	Token  uint64  `json:"token,omitempty"`
}

func newHolderResult(holder volease.Holder) holderResult {
	if holder.Server == "" {
		return holderResult{}
	}
	return holderResult{Holder: &holder.Server, Token: holder.Token}
}

func (a *application) newLookupCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "lookup ID",
		Short: "Print the server that holds a volume's lease",
		Long: `Prints the holder and its fencing token, as confirmed by the holder during the call.
If no server confirms, the holder is unknown and the exit code is 3.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.runLookup(command, arguments[0], timeout)
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", defaultLookupTimeout, "longest `time` to wait for a confirmation")
	addClusterFlags(command)
	return command
}

func (a *application) runLookup(command *cobra.Command, idText string, timeout time.Duration) error {
	if timeout <= 0 {
		return newUsageError("--timeout %v is not positive", timeout)
	}
	id, err := volease.ParseVolumeID(idText)
	if err != nil {
		return err
	}
	holder, err := a.lookUpHolder(command, id, timeout)
	if err != nil {
		return err
	}
	result := newHolderResult(holder)
	err = a.printResult(command, result, func(table io.Writer) {
		if result.Holder == nil {
			fmt.Fprintln(table, "unknown")
		} else {
			fmt.Fprintf(table, "HOLDER\tTOKEN\n%s\t%d\n", holder.Server, holder.Token)
		}
	})
	if err == nil && result.Holder == nil {
		return &exitError{code: exitUnknown}
	}
	return err
}

// lookUpHolder returns the zero Holder if no server confirms within timeout.
func (a *application) lookUpHolder(command *cobra.Command, id volease.VolumeID, timeout time.Duration) (volease.Holder, error) {
	client, closeClient, err := a.openLookupClient(command)
	if err != nil {
		return volease.Holder{}, err
	}
	defer closeClient()
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	holder, err := client.Lookup(ctx, id)
	if errors.Is(err, volease.ErrUnknown) || errors.Is(err, context.DeadlineExceeded) {
		return volease.Holder{}, nil
	}
	return holder, err
}
