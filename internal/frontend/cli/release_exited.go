package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
)

func newReleaseExitedCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "release-exited FILE",
		Short: "Release the leases of a daemon that has exited",
		Long: `FILE is the daemon's Config.SoleWriterFile. Run this as its ExecStopPost, with its configuration.
If the daemon or a child that it has forked has not exited, nothing is released and the exit code is 1.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runReleaseExited(command, arguments[0], timeout)
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", time.Second, "`time` to wait for a majority of every cell")
	addClusterFlags(command)
	return command
}

func runReleaseExited(command *cobra.Command, path string, timeout time.Duration) error {
	if timeout <= 0 {
		return newUsageError("--timeout %v is not positive", timeout)
	}
	node, err := loadNode(command, "cluster-public-key", "keyring-file")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	return volease.ReleaseExited(ctx, volease.Config{
		Name: node.Name, Location: node.Location, Listen: node.Listen, ClusterPublicKey: node.ClusterPublicKey,
		KeyringFile: node.KeyringFile, MapFile: node.MapFile, Acceptors: node.Acceptors, SoleWriterFile: path,
	})
}
