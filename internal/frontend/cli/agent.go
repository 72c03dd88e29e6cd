package cli

import (
	"cmp"
	"context"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const defaultAgentSocket = "/run/volease/agent.sock"

type agentOptions struct {
	socketPath   string
	socketGroup  string
	tcpAddress   string
	tlsFiles     agent.TLSFiles
	isLookupOnly bool
	// failoverTimeout shortens the deadlines of all clients, so it is no key of the configuration file.
	failoverTimeout time.Duration
}

func newAgentCommand() *cobra.Command {
	var options agentOptions
	command := &cobra.Command{
		Use:   "agent",
		Short: "Hold leases and perform lookups for programs in other languages",
		Long: `Serve the gRPC and HTTP/JSON API on a Unix socket and, with mutual TLS, on TCP.

On SIGTERM the agent asks its clients to stop. It releases each lease when the client has
confirmed or its last deadline has passed, and exits within 13 s.`,
		Example: "  volease agent --config server.yaml --name server-1 --socket agent.sock",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runAgent(command, options, serveAgent, agent.ExitTimeout)
		},
	}
	addClusterFlags(command)
	addNodeFlags(command, "name", "location", "listen", "advertised-address", "service-address", "metrics-listen")
	flags := command.Flags()
	flags.StringVar(&options.socketPath, "socket", defaultAgentSocket, "`path` of the API's Unix socket; empty for none")
	flags.StringVar(&options.socketGroup, "socket-group", "", "`group` that may use the socket, besides the agent's user")
	flags.StringVar(&options.tcpAddress, "tcp-listen", "", "TCP `address` of the API; requires the three --tls flags")
	flags.StringVar(&options.tlsFiles.Certificate, "tls-cert-file", "", "PEM `file` with the agent's certificate")
	flags.StringVar(&options.tlsFiles.Key, "tls-key-file", "", "PEM `file` with the agent's private key")
	flags.StringVar(&options.tlsFiles.ClientCA, "tls-client-ca-file", "", "PEM `file` with the authorities of client certificates")
	flags.BoolVar(&options.isLookupOnly, "lookup-only", false, "refuse leases; implied by a read-only credential")
	flags.DurationVar(&options.failoverTimeout, "failover-timeout", 0,
		"`duration` after which the leases of a failed host or session move, normally "+volease.DefaultFailoverTimeout.String()+"; clients' deadlines become as short")
	command.MarkFlagsRequiredTogether("tcp-listen", "tls-cert-file", "tls-key-file", "tls-client-ca-file")
	return command
}

// serveFunc is the type of serveAgent.
type serveFunc func(ctx context.Context, config agent.Config, metricsAddress string, listeners []net.Listener, finishStartup func()) error

func runAgent(command *cobra.Command, options agentOptions, serve serveFunc, exitTimeout time.Duration) error {
	if timeout := options.failoverTimeout; timeout != 0 && (timeout < timing.MinFailoverTimeout || timeout > timing.MaxFailoverTimeout) {
		return newUsageError("--failover-timeout is %s, expected %s to %s", timeout, timing.MinFailoverTimeout, timing.MaxFailoverTimeout)
	}
	finishStartup := prepareDaemon(command)
	node, err := loadNode(command, "cluster-public-key", "keyring-file")
	if err != nil {
		return err
	}
	keys, err := keyring.Load(node.KeyringFile)
	if err != nil {
		return err
	}
	options.isLookupOnly = options.isLookupOnly || keys.IsReadOnly()
	if options.isLookupOnly {
		node.Name = cmp.Or(node.Name, keys.ServerName, lookupClientName)
	}
	listeners, err := openAgentListeners(options)
	for _, listener := range listeners {
		defer listener.Close()
	}
	if err != nil {
		return err
	}
	client, logger, closeClient, err := openClient(command, node, options.failoverTimeout)
	if err != nil {
		return err
	}
	return runWithExitTimeout(command.Context(), exitTimeout, func() error {
		defer closeClient()
		return serve(command.Context(), agent.Config{Client: client, IsLookupOnly: options.isLookupOnly, Logger: logger}, node.MetricsListen, listeners, finishStartup)
	})
}

// serveAgent serves until ctx ends, and then closes config.Client.
func serveAgent(ctx context.Context, config agent.Config, metricsAddress string, listeners []net.Listener, finishStartup func()) error {
	client, logger := config.Client, config.Logger
	closeContext, cancelClose := delayCancellation(ctx, agent.ShutdownTimeout)
	defer cancelClose()
	defer context.AfterFunc(closeContext, func() { logger.Warn("the shutdown has timed out; unreleased leases will expire") })()
	defer func() { _ = client.CloseContext(closeContext) }() // closeClient logs the error of the event loop.

	service := agent.New(config)
	monitor, err := startAgentMonitoring(metricsAddress, logger, service, client)
	if err != nil {
		service.Close()
		return err
	}
	defer monitor.Close()
	finishStartup()
	for _, listener := range listeners {
		if tlsListener, isTLS := listener.(*agent.TLSListener); isTLS {
			go tlsListener.ReloadFiles(ctx, logger)
		}
		logger.Info("agent is listening", "address", listener.Addr().String(), "lookup_only", config.IsLookupOnly)
	}
	return service.Serve(ctx, listeners)
}

// runWithExitTimeout returns the result of run, or nil exitTimeout after the end of ctx. The process must then exit,
// which is as safe as a crash: the unreleased leases expire.
func runWithExitTimeout(ctx context.Context, exitTimeout time.Duration, run func() error) error {
	ctx, cancel := delayCancellation(ctx, exitTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return nil
	}
}

// delayCancellation returns a context that ends delay after parent does.
func delayCancellation(parent context.Context, delay time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	context.AfterFunc(parent, func() { time.AfterFunc(delay, cancel) })
	return ctx, cancel
}
