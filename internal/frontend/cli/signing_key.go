package cli

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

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
		Long: `Makes the key in signing_key_file the signer of the map, if every acceptor that answers trusts it.
The acceptors then refuse the previous key, so give the new one to every controller. The exit code
is 1 if a member of a cell has not stored the result. It is safe to repeat.`,
		Args: cobra.NoArgs,
		RunE: a.runSigningKeyUse,
	}
	addNodeFlags(use, "keyring-file")
	addOperatorFlags(use, time.Minute)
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
	result, err := a.runMapChange(command, operator.Operator.ReplaceSigningKey)
	if err != nil {
		return err
	}
	return a.printEnforcedResult(command, result, "The map is signed", "The map is signed")
}
