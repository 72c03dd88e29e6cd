// Command replicated-volume is a block volume with two copies, built on package replica. A VM host attaches
// it over NBD. docs/replicas.md is its guide.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/replica"
)

// options holds the flags that all commands share.
type options struct {
	configFile string
	volume     volease.VolumeID
}

// openClient takes the fields that describe this process from own, and the others from the configuration file.
func (o *options) openClient(own volease.Config) (*volease.Client, error) {
	config, err := volease.LoadConfig(o.configFile)
	if err != nil {
		return nil, err
	}
	config.Name = own.Name
	config.ServiceAddress = own.ServiceAddress
	config.Listen = own.Listen
	config.SoleWriterFile = own.SoleWriterFile
	return volease.Open(config)
}

func main() {
	var shared options
	root := &cobra.Command{Use: "replicated-volume", Short: "A block volume with two copies", SilenceUsage: true, SilenceErrors: true}
	root.PersistentFlags().StringVar(&shared.configFile, "config", "", "volease configuration file")
	root.PersistentFlags().TextVar(&shared.volume, "volume", shared.volume, "volume ID")
	cobra.CheckErr(errors.Join(root.MarkPersistentFlagRequired("config"), root.MarkPersistentFlagRequired("volume")))
	root.AddCommand(newCreateCommand(&shared), newServeCommand(&shared), newPromoteCommand(&shared), newConnectCommand(&shared))

	signal.Ignore(syscall.SIGPIPE) // A closed standard error would otherwise end the process.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil && !errors.Is(err, context.Canceled) {
		fmt.Fprintln(os.Stderr, "replicated-volume:", err)
		os.Exit(1)
	}
}

// newServerCommand returns a command that opens the copy in its argument for s, and calls run.
func newServerCommand(shared *options, s *server, name, summary string, run func(context.Context) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " DIRECTORY", Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return s.openAndRun(command.Context(), shared, arguments[0], run)
		},
	}
}

func newCreateCommand(shared *options) *cobra.Command {
	var s server
	var sizeMiB uint32
	command := newServerCommand(shared, &s, "create", "Create one copy of a new volume", func(ctx context.Context) error {
		return s.createVolume(ctx, int64(sizeMiB)<<20)
	})
	command.Flags().Uint32Var(&sizeMiB, "size-mib", 64, "size of the volume")
	return command
}

func newServeCommand(shared *options) *cobra.Command {
	var s server
	command := newServerCommand(shared, &s, "serve", "Run one copy; an empty directory is filled from the other", s.serve)
	command.Flags().StringVar(&s.name, "name", "", "this server's name (default: the host name)")
	command.Flags().TextVar(&s.address, "listen", s.address, "IP:PORT of this copy")
	command.Flags().StringVar(&s.peer.address, "peer", "", "HOST:PORT of the other copy")
	command.Flags().DurationVar(&s.peer.timeout, "peer-timeout", replica.DefaultPeerTimeout, "how long a write waits for the other copy")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("listen"), command.MarkFlagRequired("peer")))
	return command
}

func newPromoteCommand(shared *options) *cobra.Command {
	var s server
	var isConfirmed bool
	command := newServerCommand(shared, &s, "promote", "Make a stopped copy the sole copy, without proof", func(ctx context.Context) error {
		if !isConfirmed {
			return errors.New("acknowledged writes may be lost; pass --other-copy-is-lost if it is off and will be wiped before it runs again")
		}
		return s.promoteCopy(ctx)
	})
	command.Flags().BoolVar(&isConfirmed, "other-copy-is-lost", false, "state that the other copy is off and will be wiped")
	return command
}

func newConnectCommand(shared *options) *cobra.Command {
	return &cobra.Command{
		Use: "connect SOCKET", Short: "Export the volume over NBD on a Unix socket, and follow its primary", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runConnector(command.Context(), shared, arguments[0])
		},
	}
}
