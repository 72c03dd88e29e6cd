package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/remote"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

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
