// Command replicated-volume is a block store with one to three copies of each volume, built on package replica. A VM
// host attaches a volume over NBD. docs/guides/example-store.md is its guide.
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
				group.Go(func() error { return connector.RunNBDServer(ctx, arguments[0], c) })
				return ignoreCancellation(group.Wait())
			})
		},
	}
}
