package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/devcluster"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
)

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	command := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a local cluster in the foreground",
		Long: `Starts one process per acceptor on loopback addresses, and one for the controller. Prints a
line that starts with "ready" once every acceptor is ready, and the URL of the status page.
Processes that exit are not restarted.

DIR/server.yaml is a configuration for any number of local commands. DIR/processes.json lists
each node's name, role, pid and argv; running argv restarts that node. A DIR that already holds
a cluster is used again, so its volume IDs stay valid.`,
		Example: "  volease dev --dir /tmp/volease --lease-duration 2s",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runDev(command, options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "`directory` for keys, configuration files and logs")
	flags.IntVar(&options.AcceptorCount, "acceptor-count", 0, "`number` of acceptors, each in its own rack (default 5)")
	flags.DurationVar(&options.Timing.LeaseDuration, "lease-duration", 0, "lease `duration`, which is most of the wait before \"ready\" (default 10s)")
	flags.DurationVar(&options.Timing.RenewInterval, "renew-interval", 0, "`interval` between renewals (default 30% of the lease duration, at most 3s)")
	flags.DurationVar(&options.ReplaceAfter, "replace-after", controller.DefaultReplaceAfter, "`duration` after which the controller replaces an unresponsive acceptor")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("dir"), command.MarkFlagDirname("dir")))
	return command
}

func runDev(command *cobra.Command, options devcluster.Options) (err error) {
	if count := options.AcceptorCount; command.Flags().Changed("acceptor-count") && (count < 3 || count > bootstrap.MaxLocalAcceptorCount) {
		return newUsageError("--acceptor-count %d is outside 3 to %d", count, bootstrap.MaxLocalAcceptorCount)
	}
	if options.ReplaceAfter <= 0 {
		return newUsageError("--replace-after %v is not positive", options.ReplaceAfter)
	}
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	options.OnStarted = func(cluster *bootstrap.Cluster) {
		fmt.Fprintf(command.ErrOrStderr(), "Started %d acceptors. They vote after the restart wait of %v.\n",
			len(cluster.Map.Acceptors), cluster.Map.Timing.MaxLeaseDuration/100*101)
	}
	options.OnExit = func(err error) { fmt.Fprintln(command.ErrOrStderr(), err) }
	options.OnReady = func(cluster *bootstrap.Cluster, statusPageURL string) {
		serverFile := cluster.GetPath(bootstrap.ServerFile)
		result := map[string]any{"ready": true, "config": serverFile, "processes": cluster.GetPath(devcluster.ProcessesFile), "status_page": statusPageURL}
		writeLines := func(table io.Writer) {
			fmt.Fprintf(table, "ready: use --config %s\nstatus page: %s\n", serverFile, statusPageURL)
		}
		if err := printResult(command, result, writeLines); err != nil {
			options.OnExit(err)
		}
	}
	err = devcluster.Run(command.Context(), options)
	if errors.Is(err, devcluster.ErrSettingsDiffer) || errors.Is(err, bootstrap.ErrExists) {
		return newUsageError("--dir %s: %w", options.Directory, err)
	}
	return err
}
