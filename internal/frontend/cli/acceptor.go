package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
)

func newAcceptorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acceptor",
		Short: "Run an acceptor",
		Long: `Runs an acceptor until SIGINT or SIGTERM. Its name and listen address must equal its entry in
the topology. It uses the listen port for TCP, and that port and the next two for UDP.

After every start it casts no vote for 1.01 * max_lease_duration. With an empty or restored
state directory, it also waits for a controller or "volease cluster start" to enrol it. Run
"volease ok-to-stop" before stopping it.`,
		Args: cobra.NoArgs,
		RunE: runAcceptor,
	}
	addClusterFlags(command)
	addNodeFlags(command, "name", "listen", "state-directory", "metrics-listen")
	addEphemeralStateFlag(command)
	return command
}

func runAcceptor(command *cobra.Command, _ []string) error {
	finishStartup := prepareDaemon(command)
	settings, err := loadNode(command, "name", "listen", "state-directory", "cluster-public-key", "keyring-file")
	if err != nil {
		return err
	}
	nodeConfig, err := acceptornode.LoadConfig(settings)
	if err != nil {
		return newUsageError("%w", err)
	}
	acceptornode.LimitGarbage()
	logger, flush := newLogger(command)
	defer flush()
	nodeConfig.Logger, nodeConfig.BuildVersion = logger, getBuildVersion()
	node, err := acceptornode.Start(nodeConfig)
	if err != nil {
		return err
	}
	monitor, err := startAcceptorMonitoring(settings.MetricsListen, settings.Name, logger, node)
	if err != nil {
		return errors.Join(err, node.Close())
	}
	finishStartup()
	select {
	case <-command.Context().Done():
	case <-node.Done():
	}
	return errors.Join(monitor.Close(), node.Close())
}
