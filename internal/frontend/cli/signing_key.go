package cli

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

func newSigningKeyCommand() *cobra.Command {
	group := &cobra.Command{
		Use:   "signing-key",
		Short: "Replace the key that signs maps",
		Long: `Run "signing-key create" and "signing-key trust", restart every node, and run "signing-key use". Then run
"signing-key trust" and restart every node again, which removes the old key. The old private key is not needed.`,
	}
	create := &cobra.Command{Use: "create FILE", Short: "Write a new signing key and print its public key", Args: cobra.ExactArgs(1), RunE: runSigningKeyCreate}
	use := &cobra.Command{
		Use:   "use",
		Short: "Sign the map with the key in signing_key_file",
		Long: `Makes the key in signing_key_file the signer of the map, if every acceptor that answers trusts it.
The acceptors then refuse the previous key, so give the new one to every controller. The exit code
is 1 if a member of a cell has not stored the result. It is safe to repeat.`,
		Args: cobra.NoArgs,
		RunE: runSigningKeyUse,
	}
	addNodeFlags(use, "keyring-file")
	addOperatorFlags(use, time.Minute)
	trust := &cobra.Command{
		Use:   "trust FILE HOST...",
		Short: "Make every host trust the signing key in FILE, and the map's current signer",
		Long: `Sets cluster_public_key to these two keys and no other. It edits the configuration files beside the file named by
--config, and those in /etc/volease on each HOST, over ssh as "volease hosts" does. Nodes read the setting when they start.`,
		Args: cobra.MinimumNArgs(2),
		RunE: runSigningKeyTrust,
	}
	group.AddCommand(create, trust, use)
	return group
}

func runSigningKeyCreate(command *cobra.Command, arguments []string) error {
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
	return printResult(command, map[string]string{"public_key": publicKey}, func(table io.Writer) { fmt.Fprintln(table, publicKey) })
}

func runSigningKeyTrust(command *cobra.Command, arguments []string) error {
	fleet, err := newFleet(command, arguments[1:])
	if err != nil {
		return err
	}
	key, err := keyring.LoadSigningKey(arguments[0])
	if err != nil {
		return newUsageError("%w", err)
	}
	view, stored, err := loadClusterFiles(command)
	if err != nil {
		return err
	}
	// A stored map could name an earlier signer.
	newest, err := view.client.FetchNewestMap(command.Context(), stored, view.settings.Acceptors)
	if err != nil {
		return err
	}
	if newest.Map.IsLegacy() {
		return errors.New(`the map is from a release with a map store; run "volease cluster start" first`)
	}
	publicKey := strings.Join(slices.Compact([]string{newest.Map.Membership.Signer.String(), placement.DeriveSigner(key).String()}), ",")
	if err := fleet.SetPublicKey(command.Context(), publicKey); err != nil {
		return err
	}
	return printHosts(command, "cluster_public_key is "+publicKey+" here and on", fleet.Hosts...)
}

func runSigningKeyUse(command *cobra.Command, _ []string) error {
	result, err := runMapChange(command, operator.Operator.ReplaceSigningKey)
	if err != nil {
		return err
	}
	return printEnforcedResult(command, result, "The map is signed", "The map is signed")
}
