package cli

import "github.com/spf13/cobra"

// listCommands returns the subcommands of volease.
func (a *application) listCommands() []*cobra.Command {
	return []*cobra.Command{
		// Servers.

		// Volumes.

		// Cluster operation.

		// Setup.
		a.newDevCommand(),
		a.newClusterCommand(),
		a.newKeyCommand(),
		a.newVersionCommand(),
	}
}
