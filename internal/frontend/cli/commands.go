package cli

import "github.com/spf13/cobra"

// listCommands returns the subcommands of volease.
func listCommands() []*cobra.Command {
	return []*cobra.Command{
		// Servers.
		newAcceptorCommand(),
		newAgentCommand(),
		newDrainCommand(),
		newRunCommand(),
		newReleaseExitedCommand(),
		newGuardCommand(),

		// Volumes.
		newVolumeCommand(),
		newLookupCommand(),
		newWatchCommand(),
		newTransferCommand(),
		newEvictCommand(),
		newRebalanceCommand(),

		// Cluster operation.
		newStatusCommand(),
		newExplainCommand(),
		newOKToStopCommand(),
		newMapCommand(),
		newControllerCommand(),

		// Setup.
		newDevCommand(),
		newClusterCommand(),
		newHostsCommand(),
		newKeyCommand(),
		newSigningKeyCommand(),
		newVersionCommand(),
	}
}
