package cli

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/remote"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

const (
	drainRetryInterval = time.Second
	resumeTimeout      = 10 * time.Second
)

func newHostsRestartCommand() *cobra.Command {
	var wait time.Duration
	var isForced bool
	command := &cobra.Command{
		Use:   "restart acceptor|agent|controller HOST...",
		Short: "Restart a systemd service on one host after another, without losing a lease",
		Long: `Before it restarts an acceptor, it waits for "ok-to-stop HOST". Before it restarts an agent, it repeats
"volease drain" there until every lease has moved. It stops at the first host that fails, ends its drain, and exits with 1.
Run one such command at a time. A lookup-only agent cannot be drained, so restart it with --force.`,
		Args: requireKindAndHosts("acceptor", "agent", "controller"),
		RunE: func(command *cobra.Command, arguments []string) error {
			service, hosts := arguments[0], arguments[1:]
			if !signal.Ignored(syscall.SIGHUP) { // A closed terminal must end the drain too.
				ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
				defer stop()
				command.SetContext(ctx)
			}
			restart := func(_ int, host string) error {
				return remote.Run(command.Context(), host, "systemctl restart volease-"+service)
			}
			if isForced {
				if err := remote.ForEachHost(hosts, restart); err != nil {
					return err
				}
				return printHosts(command, "Restarted the "+service+" on", hosts...)
			}
			for index, host := range hosts {
				err := prepareRestart(command, service, host, wait)
				if err == nil {
					err = restart(index, host)
				}
				if err != nil {
					if service == "agent" {
						err = errors.Join(err, resumeHost(command.Context(), host))
					}
					fmt.Fprintln(command.ErrOrStderr(), "Not restarted:", control.JoinLimited(hosts[index:]))
					return err
				}
				if err := printHosts(command, "Restarted the "+service+" on", host); err != nil {
					return err
				}
			}
			return nil
		},
	}
	addClusterFlags(command)
	command.Flags().DurationVar(&wait, "wait", 2*time.Minute, "wait for up to this `duration` until a host can be restarted")
	command.Flags().BoolVar(&isForced, "force", false, "restart all hosts at once without a check or a drain")
	markFlagExplicit(command, "force")
	return command
}

// prepareRestart returns nil once a restart of service on host costs no lease.
func prepareRestart(command *cobra.Command, service, host string, wait time.Duration) error {
	switch service {
	case "acceptor":
		return runOKToStop(command, []string{host}, wait)
	case "agent":
		view, err := openClusterView(command)
		if err != nil {
			return err
		}
		return drainHost(command.Context(), host, view.m.Timing.RenewInterval+time.Second, wait)
	}
	return nil
}

// drainHost first waits for standbyDelay, in which the daemon of the previous host becomes a standby again.
func drainHost(ctx context.Context, host string, standbyDelay, wait time.Duration) error {
	for delay, start := standbyDelay, time.Now(); ; delay = drainRetryInterval {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
		err := remote.Run(ctx, host, "volease drain")
		if err == nil {
			return nil
		}
		if time.Since(start) >= wait {
			return fmt.Errorf("%w; start the missing standbys and repeat this command", err)
		}
	}
}

// resumeHost ends the drain of an agent that keeps running, also after an interruption. Otherwise it would be no standby.
func resumeHost(ctx context.Context, host string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), resumeTimeout)
	defer cancel()
	return remote.Run(ctx, host, "volease drain --resume")
}
