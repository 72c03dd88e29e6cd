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
	recipients, retired := classifyAcceptors(command, run.Map)
	if run.Rotation, err = remote.PrepareRotation(command.Context(), fleet, node.KeyringFile, recipients, retired); err != nil {
		return fmt.Errorf("no key was changed: %w", err)
	}
	run.OnProgress = func(description string) { fmt.Fprintln(command.ErrOrStderr(), description) }
	if err := run.Run(command.Context()); err != nil {
		return err
	}
	return printKeyring(command, run.NewKeyring)
}

// classifyAcceptors returns as recipients the acceptors of m, and those of topology_file that are about to join. A retired name in
// topology_file is in neither result: its acceptor is about to join again, or that file is outdated and it must get no new key.
func classifyAcceptors(command *cobra.Command, m *placement.Map) (recipients, retired []placement.Acceptor) {
	topology, _ := loadTopology(command, nil) // A host without a usable topology adds no acceptor.
	recipients, retired = slices.Clone(m.Acceptors), m.ListRetiredSince(0)
	for _, acceptor := range topology.Acceptors {
		if hasSameName := func(other placement.Acceptor) bool { return other.Name == acceptor.Name }; slices.ContainsFunc(retired, hasSameName) {
			retired = slices.DeleteFunc(retired, hasSameName)
		} else {
			recipients = append(recipients, acceptor)
		}
	}
	return recipients, retired
}
