package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

func (a *application) newDenyListCommands() []*cobra.Command {
	commands := []*cobra.Command{{
		Use:   "deny SERVER...",
		Short: "Exclude servers: their leases expire, and they acquire none",
		Long: `Adds the servers to the deny list in the map. Every node with that map drops their datagrams, so drain
a healthy server first. The exit code is 1 if an acceptor has not stored the map. It is safe to repeat.

A server with the members' keyring can evade the list under another name; see "key server".`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error { return a.runDenyListEdit(command, names, true) },
	}, {
		Use:   "allow SERVER...",
		Short: "Remove servers from the deny list",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(command *cobra.Command, names []string) error { return a.runDenyListEdit(command, names, false) },
	}, {
		Use: "denied", Short: "Print the deny list", Args: cobra.NoArgs, RunE: a.runKeyDenied,
	}}
	for _, command := range commands {
		addNodeFlags(command, "signing-key-file")
		if command.Name() != "denied" {
			addStoreIsCurrentFlag(command)
		}
	}
	return commands
}

func (a *application) runDenyListEdit(command *cobra.Command, names []string, isDenied bool) error {
	for _, name := range names {
		if err := placement.ValidateNodeName(name); err != nil {
			return newUsageError("SERVER: %w", err)
		}
	}
	session, err := a.openMapSession(command)
	if err != nil {
		return err
	}
	defer session.Store.Close()
	result, err := session.runProcedure(command.Context(), shortProcedureTimeout, func(ctx context.Context) (reconfig.Result, error) {
		return session.SetServersDenied(ctx, names, isDenied)
	})
	if err != nil {
		return err
	}
	if len(result.Lagging) > 0 {
		return &exitError{code: exitFailure, err: a.printMapResult(command, session, result, "The deny list is committed, but the push is incomplete")}
	}
	return a.printMapResult(command, session, result, "The deny list is in effect")
}

func (a *application) runKeyDenied(command *cobra.Command, _ []string) error {
	session, err := a.openMapSession(command)
	if err != nil {
		return err
	}
	defer session.Store.Close()
	m, err := session.LoadMap(command.Context())
	if err != nil {
		return err
	}
	result := map[string]any{"version": m.Version, "denied_servers": append([]string{}, m.DeniedServers...)}
	return a.printResult(command, result, func(table io.Writer) {
		for _, name := range m.DeniedServers {
			fmt.Fprintln(table, name)
		}
	})
}
