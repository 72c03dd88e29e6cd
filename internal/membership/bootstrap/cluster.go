package bootstrap

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const statusPollInterval = 20 * time.Millisecond

// Cluster is an open cluster directory.
type Cluster struct {
	// Directory is an absolute path.
	Directory string
	// Map was the newest stored version when the directory was opened.
	Map      *placement.Map
	Operator operator.Operator
}

// OpenCluster opens a directory that CreateCluster wrote.
func OpenCluster(_ context.Context, directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	admin, err := config.Load(filepath.Join(directory, AdminFile))
	if err != nil {
		return nil, err
	}
	loaded, err := LoadOperator(admin, directory)
	if err != nil {
		return nil, err
	}
	stored, err := control.Client{Keyring: loaded.Keyring, PublicKey: loaded.TrustedKeys}.LoadNewestMapFile(loaded.MapFile, loaded.LegacyMapFile)
	if stored.Map == nil {
		return nil, err
	}
	return &Cluster{Directory: directory, Map: stored.Map, Operator: loaded}, nil
}

// LoadOperator reads the keys that the operator's settings name. directory is the cluster directory.
func LoadOperator(settings config.Node, directory string) (loaded operator.Operator, err error) {
	loaded = operator.Operator{
		MapFile: cmp.Or(settings.MapFile, filepath.Join(directory, MapFile)), LegacyMapFile: settings.MapStore.File,
		MarkerFile: filepath.Join(directory, MarkerFile), Seeds: settings.Acceptors, IsEphemeral: settings.EphemeralState,
		KeyringFile: settings.KeyringFile, SigningKeyFile: settings.SigningKeyFile,
	}
	if loaded.Keyring, err = keyring.Load(settings.KeyringFile); err != nil {
		return loaded, err
	}
	if !loaded.Keyring.IsMember() {
		return loaded, fmt.Errorf("%s: %w", settings.KeyringFile, keyring.ErrNotMember)
	}
	if loaded.SigningKey, err = keyring.LoadSigningKey(settings.SigningKeyFile); err != nil {
		return loaded, err
	}
	loaded.TrustedKeys, err = placement.ParsePublicKey(cmp.Or(settings.ClusterPublicKey, placement.DerivePublicKey(loaded.SigningKey).String()))
	return loaded, err
}

// GetPath returns the absolute path of a file in the cluster directory.
func (c *Cluster) GetPath(fileName string) string { return filepath.Join(c.Directory, fileName) }

// Activate enrols every acceptor, whatever its state directory has, and waits until all of them vote. It is for local
// clusters, where no other directory can have a newer map (M7).
func (c *Cluster) Activate(ctx context.Context) error {
	result, err := c.Operator.Recover(ctx, nil)
	if err != nil {
		return err
	}
	return c.WaitForState(ctx, result.Map.Acceptors, control.StateRefilling, control.StateReady)
}

// WaitForState waits until each of acceptors has been in one of states.
func (c *Cluster) WaitForState(ctx context.Context, acceptors []placement.Acceptor, states ...control.State) error {
	// The keyring may have been rotated since the directory was opened.
	keys, err := keyring.Load(c.GetPath(KeyringFile))
	if err != nil {
		return err
	}
	client := control.Client{Keyring: keys, PublicKey: c.Operator.TrustedKeys}
	for _, acceptor := range acceptors {
		for {
			status, err := client.GetStatus(ctx, acceptor)
			if err == nil && slices.Contains(states, status.State) {
				break
			}
			if err == nil {
				err = fmt.Errorf("its state is %s", status.State)
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("acceptor %q has not reached %v: %w: %w", acceptor.Name, states, err, context.Cause(ctx))
			case <-time.After(max(statusPollInterval, status.RestartWaitLeft)):
			}
		}
	}
	return nil
}
