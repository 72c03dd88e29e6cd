package remote

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"

	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

// Request changes the files of one host. The zero value only reads them.
type Request struct {
	Deployment *Deployment `json:"deployment,omitempty"`
	KeyChanges []KeyChange `json:"key_changes,omitempty"`
	// PublicKey replaces cluster_public_key in every configuration file.
	PublicKey string `json:"public_key,omitempty"`
}

// KeyChange replaces the key file at Path, if that still contains Previous.
type KeyChange struct {
	Path     string           `json:"path"`
	Previous *keyring.Keyring `json:"previous"`
	Next     *keyring.Keyring `json:"next"`
}

// KeyFile is a keyring or a credential on a host.
type KeyFile struct {
	Path string           `json:"path"`
	Keys *keyring.Keyring `json:"keys"`
	// Users are the configurations that name the file.
	Users []User `json:"users"`
}

// User describes a configuration file.
type User struct {
	// AcceptorName is set in the configuration of an acceptor.
	AcceptorName string `json:"acceptor_name,omitempty"`
	IsAdmin      bool   `json:"admin,omitempty"`
}

// Apply carries out request on directory and its subdirectory "cluster", and returns their key files.
func Apply(ctx context.Context, directory string, request Request) ([]KeyFile, error) {
	if request.Deployment != nil {
		return nil, request.Deployment.install(directory)
	}
	for _, change := range request.KeyChanges {
		isSaved, err := keyring.CompareAndSwap(ctx, change.Path, change.Previous, change.Next)
		if err != nil {
			return nil, err
		}
		if isSaved {
			continue
		}
		// The admin host edits its own files first, and may be a listed host too.
		if current, err := keyring.Load(change.Path); err != nil || !reflect.DeepEqual(current, change.Next) {
			return nil, fmt.Errorf("another process has changed %s", change.Path)
		}
	}
	if request.PublicKey != "" {
		return nil, setPublicKey(directory, request.PublicKey)
	}
	return listKeyFiles(directory)
}

// listYAMLFiles omits a directory that cannot be read. Callers fail if they find no usable file.
func listYAMLFiles(directories ...string) (paths []string) {
	for _, directory := range directories {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			if filepath.Ext(entry.Name()) == ".yaml" {
				paths = append(paths, filepath.Join(directory, entry.Name()))
			}
		}
	}
	return paths
}

func listHostFiles(directory string) []string {
	return listYAMLFiles(directory, filepath.Join(directory, "cluster"))
}

// listKeyFiles returns each file once, whichever symbolic links lead to it.
func listKeyFiles(directory string) (keyFiles []KeyFile, err error) {
	for _, path := range listHostFiles(directory) {
		var users []User
		if node, err := config.Load(path); err == nil && node.KeyringFile != "" {
			path, users = node.KeyringFile, []User{{IsAdmin: node.SigningKeyFile != ""}}
			if node.StateDirectory != "" {
				users[0].AcceptorName = node.Name
			}
		}
		keys, err := keyring.Load(path)
		if err != nil && users == nil {
			continue // Another kind of file, such as the topology.
		}
		if err != nil {
			return nil, err
		}
		if path, err = resolvePath(path); err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(keyFiles, func(file KeyFile) bool { return file.Path == path }); index >= 0 {
			keyFiles[index].Users = append(keyFiles[index].Users, users...)
		} else {
			keyFiles = append(keyFiles, KeyFile{Path: path, Keys: keys, Users: users})
		}
	}
	if len(keyFiles) == 0 {
		return nil, fmt.Errorf("%s has no readable keyring or credential", directory)
	}
	return keyFiles, nil
}

func resolvePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func setPublicKey(directory, publicKey string) error {
	const setting = "cluster_public_key"
	editCount := 0
	for _, path := range listHostFiles(directory) {
		node, err := config.Load(path)
		if err != nil && hasSetting(path, setting) {
			return err // Its node may be running, and would miss the key.
		}
		if err == nil && node.ClusterPublicKey != "" {
			if err := editConfig(path, setting, publicKey); err != nil {
				return err
			}
			editCount++
		}
	}
	if editCount == 0 {
		return fmt.Errorf("%s has no readable configuration with a cluster_public_key", directory)
	}
	return nil
}

func hasSetting(path, key string) bool {
	content, _ := os.ReadFile(path) // An unreadable file has none.
	_, err := replaceSetting(string(content), key, "")
	return err == nil
}

func editConfig(path, key, value string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	edited, err := replaceSetting(string(content), key, value)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if _, err := yamlfile.Parse(path, []byte(edited)); err != nil {
		return fmt.Errorf("write %s on one line, and repeat the command: %w", key, err)
	}
	return atomicfile.Write(path, []byte(edited), configFileMode)
}

// replaceSetting keeps all other lines of content. It also replaces the continuation lines of the value, and the comments
// between them.
func replaceSetting(content, key, value string) (string, error) {
	setting := regexp.MustCompile(`(?m)^\x{FEFF}?(` + key + ` *:[^\r\n]*(?:(?:\r?\n[ \t]*(?:#[^\r\n]*)?)*\r?\n +[^\s#][^\r\n]*)*)`).FindStringSubmatchIndex(content)
	if setting == nil {
		return "", fmt.Errorf("no line starts with %q", key+":")
	}
	return content[:setting[2]] + key + ": " + value + content[setting[3]:], nil
}
