package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/observability/logging"
)

// printResult prints value as one line of JSON if --json is set. Otherwise it calls
// writeTable with a writer that aligns tab-separated columns.
func printResult(command *cobra.Command, value any, writeTable func(io.Writer)) error {
	if isJSONOutput(command) {
		return json.NewEncoder(command.OutOrStdout()).Encode(value)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	writeTable(table)
	return table.Flush()
}

// printWarnings prints the placement rules that m does not satisfy, and a lack of margin for commits (M8), to standard error.
func printWarnings(command *cobra.Command, m *placement.Map) {
	for _, warning := range m.ListWarnings() {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", warning)
	}
	if risk := consensus.DescribeCommitRisk(m.Acceptors); risk != "" {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", risk)
	}
}

// newLogger returns a non-blocking logger on standard error, and a function that flushes it.
func newLogger(command *cobra.Command) (logger *slog.Logger, flush func()) {
	options := &slog.HandlerOptions{Level: getLogLevel(command)}
	var output slog.Handler = slog.NewTextHandler(command.ErrOrStderr(), options)
	if isJSONOutput(command) {
		output = slog.NewJSONHandler(command.ErrOrStderr(), options)
	}
	handler := logging.NewHandler(output)
	return slog.New(handler), func() { handler.Close() }
}
