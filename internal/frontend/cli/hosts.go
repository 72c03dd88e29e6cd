package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/remote"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const drainRetryInterval = time.Second

func newHostsCommand() *cobra.Command {
	deploy := &cobra.Command{
		Use:   "deploy acceptor|server|lookup HOST...",
		Short: "Write the configuration and the keys of a role to /etc/volease on each host",
		Long: `An acceptor gets acceptor.yaml and the members' keyring. A server gets server.yaml, and a lookup client
lookup.yaml, unless that exists; each also gets a credential in the name HOST. Configurations on a server that
name the members' keyring are changed to its credential. The templates are beside the file named by --config.
An acceptor's service is enabled and started. No service is restarted.`,
		Args: requireKindAndHosts(remote.RoleAcceptor, remote.RoleServer, remote.RoleLookup),
		RunE: runHostsDeploy,
	}
	addNodeFlags(deploy, "keyring-file")
	group := &cobra.Command{
		Use:   "hosts",
		Short: "Configure and restart other hosts over ssh",
		Long:  `These commands run "ssh HOST", which must log in as root without a prompt. Each host needs this version of volease.`,
	}
	group.AddCommand(deploy, newHostsRestartCommand(), &cobra.Command{
		Use: remote.ApplyCommand + " DIRECTORY", Hidden: true, Args: cobra.ExactArgs(1), RunE: runApplyRequest,
	})
	return group
}

// requireKindAndHosts accepts one of kinds, followed by at least one host.
func requireKindAndHosts(kinds ...string) cobra.PositionalArgs {
	return cobra.MatchAll(cobra.MinimumNArgs(2), func(_ *cobra.Command, arguments []string) error {
		if !slices.Contains(kinds, arguments[0]) {
			return fmt.Errorf("the first argument is %q, expected one of %q", arguments[0], kinds)
		}
		return nil
	})
}

// newFleet omits repeated hosts, because a host with several roles is in several lists.
func newFleet(command *cobra.Command, hosts []string) (remote.Fleet, error) {
	if getConfigFile(command) == "" {
		return remote.Fleet{}, newUsageError("--config is not set; use admin.yaml of the cluster directory")
	}
	return remote.Fleet{Directory: filepath.Dir(getConfigFile(command)), Hosts: slices.Compact(slices.Sorted(slices.Values(hosts)))}, nil
}

func runApplyRequest(command *cobra.Command, arguments []string) error {
	var request remote.Request
	decoder := json.NewDecoder(command.InOrStdin())
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		return newUsageError("decode the request on standard input: %w", err)
	}
	keyFiles, err := remote.Apply(command.Context(), arguments[0], request)
	if err != nil {
		return err
	}
	return json.NewEncoder(command.OutOrStdout()).Encode(keyFiles)
}

func runHostsDeploy(command *cobra.Command, arguments []string) error {
	fleet, err := newFleet(command, arguments[1:])
	if err != nil {
		return err
	}
	path, keys, err := loadKeyringFile(command)
	if err != nil {
		return err
	}
	if !keys.IsMember() {
		return fmt.Errorf("%s: %w", path, keyring.ErrNotMember)
	}
	if err := fleet.Deploy(command.Context(), arguments[0], keys); err != nil {
		return err
	}
	return printHosts(command, "Deployed the role "+arguments[0]+" on", fleet.Hosts...)
}

func printHosts(command *cobra.Command, action string, hosts ...string) error {
	return printResult(command, map[string][]string{"hosts": hosts}, func(table io.Writer) {
		fmt.Fprintf(table, "%s %s.\n", action, control.JoinLimited(hosts))
	})
}

func newHostsRestartCommand() *cobra.Command {
	var wait time.Duration
	var isForced bool
	command := &cobra.Command{
		Use:   "restart acceptor|agent|controller HOST...",
		Short: "Restart a systemd service on one host after another, without losing a lease",
		Long: `Before it restarts an acceptor, it waits for "ok-to-stop HOST". Before it restarts an agent, it repeats
"volease drain" there until every lease has moved. It stops at the first host that fails, with exit code 1.
Run one such command at a time. A lookup-only agent cannot be drained, so restart it with --force.`,
		Args: requireKindAndHosts("acceptor", "agent", "controller"),
		RunE: func(command *cobra.Command, arguments []string) error {
			service, hosts := arguments[0], arguments[1:]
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
			return fmt.Errorf(`%w; start the missing standbys and repeat this command, or run "volease drain --resume" on that host`, err)
		}
	}
}
