package cli

import "github.com/spf13/cobra"

// listCommands returns the subcommands of volease.
func (a *application) listCommands() []*cobra.Command {
	return []*cobra.Command{
		// Servers.
		a.newAcceptorCommand(),
		a.newAgentCommand(),
		a.newDrainCommand(),
		a.newRunCommand(),
		a.newReleaseExitedCommand(),
		a.newGuardCommand(),

		// Volumes.
		a.newVolumeCommand(),
		a.newLookupCommand(),
		a.newWatchCommand(),
		a.newTransferCommand(),
		a.newEvictCommand(),
		a.newRebalanceCommand(),

		// Cluster operation.
		a.newStatusCommand(),
		a.newExplainCommand(),
		a.newOKToStopCommand(),
		a.newMapCommand(),
		a.newControllerCommand(),

		// Setup.
		a.newDevCommand(),
		a.newClusterCommand(),
		a.newHostsCommand(),
		a.newKeyCommand(),
		a.newSigningKeyCommand(),
		a.newVersionCommand(),
	}
}
