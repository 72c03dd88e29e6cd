package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/admin"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/store"
	"github.com/jinhae-cloud/volease/replica"
)

// newServerCommand returns a command that completes server from its argument and the shared flags, and calls run.
func newServerCommand(shared *options, server *store.Single, name, summary string, run func(context.Context) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " DIRECTORY", Short: summary, Args: cobra.ExactArgs(1), PreRunE: requireFlags("config", "volume"),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			server.Directory, server.Volume = arguments[0], shared.volume
			flags := server.Leases
			if server.Leases, err = shared.loadConfig(flags.Name); err != nil {
				return err
			}
			server.Leases.FailoverTimeout = flags.FailoverTimeout
			return run(command.Context())
		},
	}
}

func addServerFlags(command *cobra.Command, config *store.Config) {
	flags := command.Flags()
	flags.StringVar(&config.Leases.Name, "name", "", "this server's name (default: the host name)")
	flags.TextVar(&config.Address, "listen", config.Address, "IP:PORT of this server")
	flags.DurationVar(&config.Leases.FailoverTimeout, "failover-timeout", volease.DefaultFailoverTimeout,
		"how soon the volumes move when this server hangs or is cut off; 0 waits for the lease duration")
	flags.DurationVar(&config.Host.PeerTimeout, "peer-timeout", replica.DefaultHostPeerTimeout, "how long a write waits for another copy without progress")
	flags.DurationVar(&config.Host.DiskTimeout, "disk-timeout", replica.DefaultDiskTimeout, "how long a primary waits for its disk before it hands over")
	cobra.CheckErr(command.MarkFlagRequired("listen"))
}

func removeCopy(ctx context.Context, leases *volease.Client, transport *rpc.Client, volume volease.VolumeID, address string) error {
	return admin.Volume{Leases: leases, Transport: transport, ID: volume}.RemoveCopy(ctx, address)
}

func newHostCommand(shared *options) *cobra.Command {
	server := store.Single{Config: store.Config{RemoveCopy: removeCopy}}
	command := newServerCommand(shared, &server, "host", "Run a server with copies of many volumes", func(ctx context.Context) error {
		return ignoreCancellation(store.RunHost(ctx, server.Config))
	})
	command.PreRunE = requireFlags("config")
	addServerFlags(command, &server.Config)
	command.Flags().IntVar(&server.Host.MaxResynchronizations, "max-resynchronizations", 8, "number of copies that this server resynchronizes at a time")
	return command
}

func newCreateCommand(shared *options) *cobra.Command {
	var server store.Single
	var sizeMiB uint32
	command := newServerCommand(shared, &server, "create", "Create one copy of a new volume, for the command serve", func(ctx context.Context) error {
		return server.Create(ctx, int64(sizeMiB)<<20)
	})
	command.Flags().Uint32Var(&sizeMiB, "size-mib", defaultSizeMiB, "size of the volume")
	return command
}

func newServeCommand(shared *options) *cobra.Command {
	var server store.Single
	command := newServerCommand(shared, &server, "serve", "Run a server with one copy; the primary fills an empty directory", func(ctx context.Context) error {
		return ignoreCancellation(server.Serve(ctx))
	})
	addServerFlags(command, &server.Config)
	command.Flags().StringSliceVar(&server.Peers, "peer", nil, "HOST:PORT of another copy; repeat it for each")
	cobra.CheckErr(command.MarkFlagRequired("peer"))
	return command
}

func newPromoteCommand(shared *options) *cobra.Command {
	var server store.Single
	var isConfirmed bool
	command := newServerCommand(shared, &server, "promote", "Make the copy of a stopped serve the sole copy, without proof", func(ctx context.Context) error {
		if !isConfirmed {
			return errPromotionNotConfirmed
		}
		return server.Promote(ctx)
	})
	addConfirmationFlag(command, &isConfirmed)
	return command
}

var errPromotionNotConfirmed = errors.New(
	"acknowledged writes may be lost; pass --other-copy-is-lost if every other copy is off and will be wiped before it runs again")

func addConfirmationFlag(command *cobra.Command, isConfirmed *bool) {
	command.Flags().BoolVar(isConfirmed, "other-copy-is-lost", false, "state that every other copy is off and will be wiped")
}
