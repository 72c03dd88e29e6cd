package main

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/admin"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
)

const defaultSizeMiB = 64

// newAddressCommand returns a command whose arguments are the addresses of servers.
func newAddressCommand(use, summary string, count cobra.PositionalArgs, run func(command *cobra.Command, servers []string) error) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: summary, Args: count,
		RunE: func(command *cobra.Command, arguments []string) error {
			var servers []string
			for _, argument := range arguments {
				address, err := netip.ParseAddrPort(argument)
				if err != nil {
					return fmt.Errorf("SERVER is %q, expected the IP:PORT of its --listen: %w", argument, err)
				}
				servers = append(servers, address.String())
			}
			return run(command, servers)
		},
	}
}

type volumeAction func(ctx context.Context, volume admin.Volume, servers []string) error

// newVolumeCommand returns a command that calls run for the volume of --volume.
func newVolumeCommand(shared *options, use, summary string, count cobra.PositionalArgs, run volumeAction) *cobra.Command {
	command := newAddressCommand(use, summary, count, func(command *cobra.Command, servers []string) error {
		return shared.runWithClient(func(client *volease.Client) error {
			return run(command.Context(), admin.Volume{Leases: client, Transport: rpc.NewClient(netip.Addr{}), ID: shared.volume}, servers)
		})
	})
	command.PreRunE = requireFlags("config", "volume")
	return command
}

func newAdminCommands(shared *options) []*cobra.Command {
	var sizeMiB uint32
	create := newVolumeCommand(shared, "create-volume SERVER...", "Create a volume with a copy on each server; the first is primary", cobra.MinimumNArgs(1),
		func(ctx context.Context, volume admin.Volume, servers []string) error {
			return volume.Create(ctx, int64(sizeMiB)<<20, servers)
		})
	create.Flags().Uint32Var(&sizeMiB, "size-mib", defaultSizeMiB, "size of the volume")

	var isConfirmed bool
	promote := newVolumeCommand(shared, "promote-copy SERVER", "Make the copy on a server the sole copy, without proof", cobra.ExactArgs(1),
		func(ctx context.Context, volume admin.Volume, servers []string) error {
			if !isConfirmed {
				return errPromotionNotConfirmed
			}
			return volume.PromoteCopy(ctx, servers[0])
		})
	addConfirmationFlag(promote, &isConfirmed)

	newCopyCommand := func(name, summary string, run func(admin.Volume, context.Context, string) error) *cobra.Command {
		return newVolumeCommand(shared, name+" SERVER", summary, cobra.ExactArgs(1),
			func(ctx context.Context, volume admin.Volume, servers []string) error {
				return run(volume, ctx, servers[0])
			})
	}
	return []*cobra.Command{
		create, promote,
		newCopyCommand("add-copy", "Add a copy on a server", admin.Volume.AddCopy),
		newCopyCommand("remove-copy", "Delete the copy on a server, once all others are current", admin.Volume.RemoveCopy),
		newCopyCommand("transfer", "Make the copy on a server primary", admin.Volume.TransferPrimary),
		newVolumeCommand(shared, "wait", "Wait until every copy of a volume is current", cobra.NoArgs,
			func(ctx context.Context, volume admin.Volume, _ []string) error { return volume.WaitForCopies(ctx) }),
		newAddressCommand("drain SERVER", "Hand over every volume of which a server is primary", cobra.ExactArgs(1),
			func(command *cobra.Command, servers []string) error {
				return admin.DrainServer(command.Context(), rpc.NewClient(netip.Addr{}), servers[0])
			}),
		newAddressCommand("status SERVER...", "Show the copies on servers, or only those of --volume", cobra.MinimumNArgs(1),
			func(command *cobra.Command, servers []string) error {
				return admin.PrintStatuses(command.Context(), command.OutOrStdout(), rpc.NewClient(netip.Addr{}), shared.volume, servers)
			}),
	}
}
