// Command replicated-volume is a block store with one to three copies of each volume, built on package replica. A VM
// host attaches a volume over NBD. docs/guides/example-store.md is its guide.
//
// # Packages
//
//   - internal/store is the server: terms, mirroring, resynchronization and repair. Start with copy.go and primary.go.
//   - internal/datafile has the files of one copy, with their checksums.
//   - internal/connector is the VM host's side. It follows the primary, repeats requests and exports NBD.
//   - internal/rpc has the calls over HTTP, with timeouts on lack of progress.
//   - internal/admin has the operator's commands.
//
// # Files
//
// A server has the state of all copies in state.db, and one directory per copy under volumes. Besides the files of
// package replica, that directory has these:
//
//   - data is the raw volume, and one nonzero byte whose absence reveals a truncation. Only it may be a symbolic link.
//     The command promote imports a directory that has only a raw image of that name.
//   - data.checksums has the number of writes, two 64-bit checksums for each sector of 512 bytes, and at its end a
//     32-bit tag for each, which reveals an outdated checksum.
//   - write-count has the number of writes again, which reveals a rollback of the checksums, and a bitmap of the
//     written sectors, which reveals zeroed checksums.
//   - data.size and data.identity have the size, inode number and creation time that data must have.
//   - data.failed has the reason for which the copy must not start again.
//   - placement.json names the servers that should have a copy. Their order gives the ranks.
//
// A write stores the new checksums beside the old ones, then the data, and then discards the old checksums, so a crash
// leaves every sector readable. A server verifies all its copies at its start and once a week, and repairs them.
//
// # Metrics
//
// The gauges at /metrics begin with replicated_volume_, and are primaries, degraded_volumes, failed_copies and
// damaged_copies.
package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/connector"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
)

// options holds the flags that commands share.
type options struct {
	configFile string
	volume     volease.VolumeID
}

// requireFlags returns a check, for cobra.Command.PreRunE, of the shared flags that a command needs.
func requireFlags(names ...string) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) (err error) {
		for _, name := range names {
			err = errors.Join(err, command.MarkFlagRequired(name))
		}
		return err
	}
}

// loadConfig ignores the fields of the file that describe a process, because several share it.
func (o *options) loadConfig(name string) (volease.Config, error) {
	config, err := volease.LoadConfig(o.configFile)
	config.Name, config.ServiceAddress, config.Listen, config.SoleWriterFile = name, "", "", ""
	return config, err
}

func (o *options) runWithClient(run func(*volease.Client) error) error {
	config, err := o.loadConfig("")
	if err != nil {
		return err
	}
	client, err := volease.Open(config)
	if err != nil {
		return err
	}
	defer client.Close()
	return run(client)
}

func main() {
	var shared options
	root := &cobra.Command{Use: "replicated-volume", Short: "A block store with replicated volumes", SilenceUsage: true, SilenceErrors: true}
	root.PersistentFlags().StringVar(&shared.configFile, "config", "", "volease configuration file")
	root.PersistentFlags().TextVar(&shared.volume, "volume", shared.volume, "volume ID")
	root.AddCommand(newHostCommand(&shared), newConnectCommand(&shared))
	root.AddCommand(newCreateCommand(&shared), newServeCommand(&shared), newPromoteCommand(&shared))
	root.AddCommand(newAdminCommands(&shared)...)

	signal.Ignore(syscall.SIGPIPE) // A closed standard error would otherwise end the process.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "replicated-volume:", err)
		os.Exit(1)
	}
}

// ignoreCancellation is for the commands that run until a signal arrives.
func ignoreCancellation(err error) error {
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func newConnectCommand(shared *options) *cobra.Command {
	return &cobra.Command{
		Use: "connect SOCKET", Short: "Export a volume over NBD on a Unix socket, and follow its primary", Args: cobra.ExactArgs(1),
		PreRunE: requireFlags("config", "volume"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return shared.runWithClient(func(client *volease.Client) error {
				c := connector.New(client, rpc.NewClient(netip.Addr{}), shared.volume)
				group, ctx := errgroup.WithContext(command.Context())
				group.Go(func() error {
					_, err := client.WaitForHolder(ctx, shared.volume, 0) // It refuses the volume of another cluster.
					return err
				})
				go c.FollowPlacement(ctx, connector.PlacementPollInterval)
				group.Go(func() error { return connector.RunNBDServer(ctx, arguments[0], c) })
				return ignoreCancellation(group.Wait())
			})
		},
	}
}
