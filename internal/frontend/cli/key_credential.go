package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

func newKeyReaderCommand() *cobra.Command {
	return completeCredentialCommand(&cobra.Command{
		Use:   "reader NAME --out FILE",
		Short: "Write a read-only credential, which can only look up and watch",
		Long: `Writes the credential for NAME, such as a VM host's name. Use FILE as that client's keyring_file.
The same NAME gives the same identity, so running this again updates a credential during a rotation.`,
	}, func(keys *keyring.Keyring, name string) (*keyring.Keyring, error) {
		return keys.DeriveReader(keyring.ComputeReaderID(name))
	})
}

func newKeyServerCommand() *cobra.Command {
	return completeCredentialCommand(&cobra.Command{
		Use:   "server NAME --out FILE",
		Short: "Write a server credential, which holds leases only as NAME",
		Long: `Writes the credential of the storage server NAME. Use FILE as that server's keyring_file, in place of
the members' keyring. Run this again to update it during a rotation. "key deny NAME" excludes it.`,
	}, (*keyring.Keyring).DeriveServer)
}

func completeCredentialCommand(command *cobra.Command, derive func(*keyring.Keyring, string) (*keyring.Keyring, error)) *cobra.Command {
	var outputFile string
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// The lock comes first, so that a credential from before a rotation cannot replace a newer one.
		lock, err := atomicfile.LockDirectory(command.Context(), outputFile)
		if err != nil {
			return err
		}
		defer lock.Close()
		path, keys, err := loadKeyringFile(command)
		if err != nil {
			return err
		}
		credential, err := derive(keys, arguments[0])
		if err != nil {
			return newUsageError("%s: %w", path, err)
		}
		if err := saveCredential(credential, outputFile); err != nil {
			return err
		}
		return printKeyring(command, credential)
	}
	command.Flags().StringVar(&outputFile, "out", "", "credential `file` to write")
	cobra.CheckErr(command.MarkFlagRequired("out"))
	return command
}

// saveCredential replaces only an empty file, or a credential that the same cluster's keyring can issue again.
func saveCredential(credential *keyring.Keyring, path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(atomicfile.Create(path, credential.Save), atomicfile.SyncDirectory(filepath.Dir(path)))
	}
	if err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		return credential.Save(path)
	}
	switch existing, err := keyring.Load(path); {
	case err != nil || existing.IsMember():
		return newUsageError("--out %s exists and is not a read-only credential or a server credential", path)
	case existing.ClusterID != credential.ClusterID:
		return newUsageError("--out %s is a credential of cluster %v, but the keyring is of cluster %v", path, existing.ClusterID, credential.ClusterID)
	}
	return credential.Save(path)
}
