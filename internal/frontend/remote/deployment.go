package remote

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// The roles of Fleet.Deploy.
const (
	RoleAcceptor = "acceptor"
	RoleServer   = "server"
	RoleLookup   = "lookup"
)

const (
	credentialFile = "credential.yaml"
	cachedMapFile  = "/var/cache/volease/cluster.map"
	serviceAccount = "volease"
	configFileMode = 0o644
)

// Deployment is the configuration and the keys of one role on one host.
type Deployment struct {
	Role        string           `json:"role"`
	Config      string           `json:"config"`
	KeyFileName string           `json:"key_file_name"`
	Keys        *keyring.Keyring `json:"keys"`
}

// Deploy gives each host the files for role, and starts an acceptor. keys is the members' keyring.
func (f Fleet) Deploy(ctx context.Context, role string, keys *keyring.Keyring) error {
	return ForEachHost(f.Hosts, func(_ int, host string) error {
		deployment, err := f.prepareDeployment(role, host, keys)
		if err != nil {
			return fmt.Errorf("%s: %w", host, err)
		}
		if _, err = sendRequest(ctx, host, Request{Deployment: &deployment}); err != nil || role != RoleAcceptor {
			return err
		}
		return Run(ctx, host, "systemctl enable --now volease-acceptor")
	})
}

func (f Fleet) prepareDeployment(role, host string, keys *keyring.Keyring) (d Deployment, err error) {
	d.Role = role
	template := role + ".yaml"
	switch role {
	case RoleAcceptor:
		template, d.KeyFileName, d.Keys = bootstrap.FormatAcceptorFile(host), bootstrap.KeyringFile, keys
	case RoleServer:
		d.KeyFileName = credentialFile
		d.Keys, err = keys.DeriveServer(host)
	default:
		d.KeyFileName = bootstrap.ReaderFile
		d.Keys, err = keys.DeriveReader(keyring.ComputeReaderID(host))
	}
	content, readError := os.ReadFile(filepath.Join(f.Directory, template))
	if err := errors.Join(err, readError); err != nil {
		return d, err
	}
	if d.Config, err = replaceSetting(string(content), "keyring_file", d.KeyFileName); err == nil && role != RoleAcceptor {
		d.Config, err = replaceSetting(d.Config, "map_file", cachedMapFile)
	}
	return d, err
}

func (d Deployment) install(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	if err := d.installKeys(directory); err != nil {
		return err
	}
	// An acceptor's file follows the topology. The others get settings of their host, such as location.
	path := filepath.Join(directory, d.Role+".yaml")
	if _, err := os.Stat(path); d.Role == RoleAcceptor || errors.Is(err, fs.ErrNotExist) {
		if err := atomicfile.Write(path, []byte(d.Config), configFileMode); err != nil {
			return err
		}
	}
	if d.Role == RoleServer {
		return switchToCredential(directory)
	}
	return nil
}

func (d Deployment) installKeys(directory string) error {
	path := filepath.Join(directory, d.KeyFileName)
	if existing, err := keyring.Load(path); err == nil {
		if existing.ClusterID != d.Keys.ClusterID {
			return fmt.Errorf("%s belongs to cluster %v, expected %v; delete it first", path, existing.ClusterID, d.Keys.ClusterID)
		}
		if existing.FindHighestID() > d.Keys.FindHighestID() {
			return fmt.Errorf("%s has key %d, so the admin host's keyring is outdated; copy an acceptor's", path, existing.FindHighestID())
		}
		return d.Keys.Save(path)
	}
	if err := d.Keys.Save(path); err != nil {
		return err
	}
	account, err := user.Lookup(serviceAccount)
	if err != nil || os.Geteuid() != 0 {
		return nil // Without the package's account, the caller runs the services.
	}
	userID, err := strconv.Atoi(account.Uid)
	if err != nil {
		return err
	}
	return os.Chown(path, userID, -1)
}

// switchToCredential edits the configurations of servers that have the members' keyring.
func switchToCredential(directory string) error {
	for _, path := range listYAMLFiles(directory) {
		node, err := config.Load(path)
		if err != nil || node.StateDirectory != "" || node.SigningKeyFile != "" {
			continue
		}
		if keys, err := keyring.Load(node.KeyringFile); err == nil && keys.IsMember() {
			// The daemon that reads the keyring must be able to read the credential.
			if err := atomicfile.CopyAttributes(filepath.Join(directory, credentialFile), node.KeyringFile); err != nil {
				return err
			}
			if err := editConfig(path, "keyring_file", filepath.Join(directory, credentialFile)); err != nil {
				return err
			}
		}
	}
	return nil
}
