package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// previousKeyIsLostFlag sets operator.Operator.IsPreviousKeyLost.
const previousKeyIsLostFlag = "previous-key-is-lost"

func (a *application) newSigningKeyCommand() *cobra.Command {
	group := &cobra.Command{
		Use:   "signing-key",
		Short: "Replace the key that signs maps",
		Long: `Run "signing-key create", restart every node with cluster_public_key set to OLD,NEW, run
"signing-key use", and then remove OLD. The old private key is not needed.`,
	}
	create := &cobra.Command{Use: "create FILE", Short: "Write a new signing key and print its public key", Args: cobra.ExactArgs(1), RunE: a.runSigningKeyCreate}
	use := &cobra.Command{
		Use:   "use",
		Short: "Sign the map with the key in signing_key_file",
		Long: `Commits an unchanged version of the map under the key in signing_key_file, if every acceptor that
answers trusts that key. During a change, it needs --previous-key-is-lost. The exit code is 1 if an
acceptor has not stored the result, or if a change is still to be finished or aborted. It is safe to repeat.`,
		Args: cobra.NoArgs,
		RunE: a.runSigningKeyUse,
	}
	addNodeFlags(use, "cluster-public-key", "keyring-file", "signing-key-file")
	use.Flags().Bool(previousKeyIsLostFlag, false, "replace the key during a change; servers that do not trust the new key may lose their leases when the change ends")
	markFlagExplicit(use, previousKeyIsLostFlag)
	use.Flags().StringSlice("off", nil, "`acceptors` that are off and will be wiped, as for \"map apply\"; needed if no cell has a majority")
	markFlagExplicit(use, "off")
	addStoreIsCurrentFlag(use)
	group.AddCommand(create, use)
	return group
}

func (a *application) runSigningKeyCreate(command *cobra.Command, arguments []string) error {
	path := arguments[0]
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	err = atomicfile.Create(path, func(temporaryPath string) error { return keyring.SaveSigningKey(temporaryPath, key) })
	if errors.Is(err, fs.ErrExist) {
		return newUsageError("%s exists; a signing key never replaces a file", path)
	}
	if err != nil {
		return err
	}
	if err := atomicfile.SyncDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	publicKey := placement.DerivePublicKey(key).String()
	return a.printResult(command, map[string]string{"public_key": publicKey}, func(table io.Writer) { fmt.Fprintln(table, publicKey) })
}

func (a *application) runSigningKeyUse(command *cobra.Command, _ []string) error {
	session, err := a.openMapSession(command)
	if err != nil {
		return err
	}
	defer session.Store.Close()
	if session.IsPreviousKeyLost, err = command.Flags().GetBool(previousKeyIsLostFlag); err != nil {
		return err
	}
	selectors, err := command.Flags().GetStringSlice("off")
	if err != nil {
		return err
	}
	trusted, err := placement.ParsePublicKey(session.settings.ClusterPublicKey)
	if err != nil {
		return newUsageError("cluster_public_key: %w", err)
	}
	result, err := session.runProcedure(command.Context(), shortProcedureTimeout, func(ctx context.Context) (reconfig.Result, error) {
		head, err := session.LoadTrustedMap(ctx, trusted)
		if err != nil {
			return reconfig.Result{}, err
		}
		off, unmatched := selectOffAcceptors(head, placement.Topology{}, selectors)
		printUnmatchedSelectors(command, unmatched, head)
		return session.ReplaceSigningKey(ctx, trusted, off...)
	})
	if err != nil {
		return err
	}
	const summary = "The map is signed"
	if cellCount := len(reconfig.ListChangingCells(result.Map)); cellCount > 0 {
		return errors.Join(a.printMapResult(command, session, result, summary), fmt.Errorf(
			"the change of %d cells is unfinished, and a command with the previous key can no longer end it; volumes may be frozen until "+
				"you run \"volease map apply\" or \"volease map abort\" with the new key", cellCount))
	}
	if len(result.Lagging) > 0 {
		return &exitError{code: exitFailure, err: a.printMapResult(command, session, result, summary+", but the push is incomplete")}
	}
	return a.printMapResult(command, session, result, summary)
}
