package cli

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func newKeyCommand() *cobra.Command {
	group := &cobra.Command{
		Use:   "key",
		Short: "Rotate keys, issue credentials and exclude servers",
		Long: fmt.Sprintf(`"key rotate" replaces the keys on all hosts. Running nodes reload their key file within %v.

To rotate without ssh, run "key add", "key use NEW_ID" and "key remove OLD_ID", which edit only the local keyring.
After each step, copy the keyring to the nodes that have it, issue the credentials again, and wait for the reload.
A node that is two steps behind loses its leases. To withdraw the newest key, add another one first.`, keyring.PollInterval),
	}
	group.AddCommand(
		&cobra.Command{Use: "list", Short: "List the keys, without their secrets", Args: cobra.NoArgs, RunE: runKeyList},
		&cobra.Command{Use: "add", Short: "Add a key that nodes accept but do not send with", Args: cobra.NoArgs, RunE: runKeyAdd},
		newKeyEditCommand("use KEY_ID", "Send with a key that every node already accepts", (*keyring.Keyring).UseKey),
		newKeyEditCommand("remove KEY_ID", "Stop accepting a key that no node sends with", (*keyring.Keyring).RemoveKey),
		newKeyRotateCommand(),
		newKeyReaderCommand(),
		newKeyServerCommand(),
	)
	group.AddCommand(newDenyListCommands()...)
	for _, command := range group.Commands() {
		addNodeFlags(command, "keyring-file")
	}
	return group
}

func loadKeyringFile(command *cobra.Command) (path string, keys *keyring.Keyring, err error) {
	node, err := loadNode(command, "keyring-file")
	if err != nil {
		return "", nil, err
	}
	keys, err = keyring.Load(node.KeyringFile)
	return node.KeyringFile, keys, err
}

func runKeyList(command *cobra.Command, _ []string) error {
	_, keys, err := loadKeyringFile(command)
	if err != nil {
		return err
	}
	return printKeyring(command, keys)
}

func runKeyAdd(command *cobra.Command, _ []string) error {
	return editKeyring(command, func(keys *keyring.Keyring) (*keyring.Keyring, error) {
		next, _, err := keys.AddKey()
		return next, err
	})
}

func newKeyEditCommand(use, short string, edit func(*keyring.Keyring, uint32) (*keyring.Keyring, error)) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return newUsageError("KEY_ID %q is not an unsigned 32-bit integer", arguments[0])
			}
			return editKeyring(command, func(keys *keyring.Keyring) (*keyring.Keyring, error) { return edit(keys, uint32(id)) })
		},
	}
}

func editKeyring(command *cobra.Command, edit func(*keyring.Keyring) (*keyring.Keyring, error)) error {
	node, err := loadNode(command, "keyring-file")
	if err != nil {
		return err
	}
	path := node.KeyringFile
	var keys *keyring.Keyring
	for isSaved := false; !isSaved; {
		previous, err := keyring.Load(path)
		if err != nil {
			return err
		}
		if keys, err = edit(previous); err != nil {
			return newUsageError("%s: %w", path, err)
		}
		// The check runs without the directory lock, which a controller with its map_file in the same directory also takes.
		if node.ClusterPublicKey != "" && keys.IsMember() {
			if err := checkKeyringEdit(command, node, previous, keys); err != nil {
				return fmt.Errorf("%s is unchanged: %w", path, err)
			}
		}
		if isSaved, err = keyring.CompareAndSwap(command.Context(), path, previous, keys); err != nil {
			return err
		}
	}
	fmt.Fprintf(command.ErrOrStderr(), "Updated %s. Copy it to every node that has it, issue the credentials again, and wait %v before the next step.\n",
		path, 2*keyring.PollInterval)
	return printKeyring(command, keys)
}

func printKeyring(command *cobra.Command, keys *keyring.Keyring) error {
	result := struct {
		ClusterID    string   `json:"cluster_id"`
		IsReadOnly   bool     `json:"read_only"`
		ServerName   string   `json:"server_name,omitempty"`
		PrimaryKeyID uint32   `json:"primary_key_id"`
		KeyIDs       []uint32 `json:"key_ids"`
	}{ClusterID: keys.ClusterID.String(), IsReadOnly: keys.IsReadOnly(), ServerName: keys.ServerName, PrimaryKeyID: keys.PrimaryID}
	for _, key := range keys.Keys {
		result.KeyIDs = append(result.KeyIDs, key.ID)
	}
	return printResult(command, result, func(table io.Writer) {
		access := "member"
		if keys.IsReadOnly() {
			access = "read-only"
		} else if !keys.IsMember() {
			access = "server " + keys.ServerName
		}
		fmt.Fprintln(table, "KEY\tSTATE\tACCESS")
		for _, id := range result.KeyIDs {
			state := "accepted"
			if id == keys.PrimaryID {
				state = "primary"
			}
			fmt.Fprintf(table, "%d\t%s\t%s\n", id, state, access)
		}
	})
}
