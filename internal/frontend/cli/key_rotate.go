package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/remote"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func newKeyRotateCommand() *cobra.Command {
	var run remote.RotationRun
	command := &cobra.Command{
		Use:   "rotate HOST...",
		Short: "Replace all keys with a new one, here and on every host",
		Long: `Edits the key files beside the file named by --config, and those that /etc/volease on each HOST has or names,
over ssh as "volease hosts" does. List every acceptor, server, lookup client and other admin host.

The new key is used only after every acceptor accepts it and every connected server has received it. The old keys
are removed only after no acceptor has seen them for a lease duration. The exit code is 0 once every acceptor
has only the new key. After a failure or an interruption, run the command again.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, hosts []string) error { return runKeyRotate(command, hosts, &run) },
	}
	command.Flags().DurationVar(&run.Timeout, "wait", time.Minute, "wait for up to this `duration` for late nodes after each step")
	command.Flags().BoolVar(&run.IsForced, "force", false, "cut off the nodes that are not listed, if each cell keeps a majority")
	markFlagExplicit(command, "force")
	return command
}

func runKeyRotate(command *cobra.Command, hosts []string, run *remote.RotationRun) error {
	fleet, err := newFleet(command, hosts)
	if err != nil {
		return err
	}
	node, err := loadNode(command, "keyring-file", "cluster-public-key")
	if err != nil {
		return err
	}
	keys, err := keyring.Load(node.KeyringFile)
	if err != nil {
		return err
	}
	if run.PublicKey, err = placement.ParsePublicKey(node.ClusterPublicKey); err != nil {
		return err
	}
	if run.Map, err = findMapWithAnyKey(command, node, keys); run.Map == nil {
		return err
	}
	if run.Rotation, err = remote.PrepareRotation(command.Context(), fleet, node.KeyringFile, listKeyRecipients(command, run.Map), run.Map.ListRetiredSince(0)); err != nil {
		return fmt.Errorf("no key was changed: %w", err)
	}
	run.OnProgress = func(description string) { fmt.Fprintln(command.ErrOrStderr(), description) }
	if err := run.Run(command.Context()); err != nil {
		return err
	}
	return printKeyring(command, run.NewKeyring)
}

// listKeyRecipients returns the acceptors of m, and those of topology_file that are about to join. A retired one gets no new key,
// even if this host's topology is outdated.
func listKeyRecipients(command *cobra.Command, m *placement.Map) []placement.Acceptor {
	topology, _ := loadTopology(command, nil) // A host without a usable topology adds no acceptor.
	joining := slices.DeleteFunc(topology.Acceptors, func(acceptor placement.Acceptor) bool {
		return slices.ContainsFunc(m.History.Retired, func(retired placement.RetiredAcceptor) bool { return retired.Name == acceptor.Name })
	})
	return slices.Concat(m.Acceptors, joining)
}
