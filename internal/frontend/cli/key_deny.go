package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func newDenyListCommands() []*cobra.Command {
	commands := []*cobra.Command{{
		Use:   "deny SERVER...",
		Short: "Exclude servers: their leases expire, and they acquire none",
		Long: `Adds the servers to the deny list in the map. Every node with that map drops their datagrams, so drain
a healthy server first. It needs a majority of all acceptors. The exit code is 1 if a member of a cell
has not stored the map. It is safe to repeat.

A server with the members' keyring can evade the list under another name; see "key server".`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error { return runDenyListEdit(command, names, true) },
	}, {
		Use:   "allow SERVER...",
		Short: "Remove servers from the deny list",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(command *cobra.Command, names []string) error { return runDenyListEdit(command, names, false) },
	}, {
		Use: "denied", Short: "Print the deny list", Args: cobra.NoArgs, RunE: runKeyDenied,
	}}
	for _, command := range commands {
		if command.Name() != "denied" {
			addOperatorFlags(command, time.Minute)
		}
	}
	return commands
}

func runDenyListEdit(command *cobra.Command, names []string, isDenied bool) error {
	for _, name := range names {
		if err := placement.ValidateNodeName(name); err != nil {
			return newUsageError("SERVER: %w", err)
		}
	}
	result, err := runMapChange(command, func(o operator.Operator, ctx context.Context) (operator.Result, error) {
		return o.SetServersDenied(ctx, names, isDenied)
	})
	if err != nil {
		return err
	}
	return printEnforcedResult(command, result, "The deny list is in effect", "The deny list is committed")
}

func runKeyDenied(command *cobra.Command, _ []string) error {
	newest, _, err := loadNewestMap(command)
	if err != nil {
		return err
	}
	m := newest.Map
	result := map[string]any{"version": m.Version, "denied_servers": append([]string{}, m.DeniedServers...)}
	return printResult(command, result, func(table io.Writer) {
		for _, name := range m.DeniedServers {
			fmt.Fprintln(table, name)
		}
	})
}
