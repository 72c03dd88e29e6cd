package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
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
	// Map was the newest version in the store when the directory was opened.
	Map      *placement.Map
	Operator operator.Operator
}

// OpenCluster opens a directory that CreateCluster wrote. The caller closes the result.
func OpenCluster(ctx context.Context, directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	admin, err := config.Load(filepath.Join(directory, AdminFile))
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: directory}
	if cluster.Operator.SigningKey, err = keyring.LoadSigningKey(admin.SigningKeyFile); err != nil {
		return nil, err
	}
	if cluster.Operator.Keyring, err = keyring.Load(admin.KeyringFile); err != nil {
		return nil, err
	}
	if cluster.Operator.Store, err = mapstore.Open(admin.MapStore); err != nil {
		return nil, err
	}
	if cluster.Map, err = cluster.Operator.LoadMap(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// Close closes the map store.
func (c *Cluster) Close() error { return c.Operator.Store.Close() }

// GetPath returns the absolute path of a file in the cluster directory.
func (c *Cluster) GetPath(fileName string) string { return filepath.Join(c.Directory, fileName) }

// Activate pushes the map to every acceptor, and waits until all of them vote.
func (c *Cluster) Activate(ctx context.Context) error {
	if _, err := c.Operator.PushToAll(ctx); err != nil {
		return err
	}
	return c.WaitForState(ctx, c.Map.Acceptors, control.StateRefilling, control.StateReady)
}

// WaitForState waits until each of acceptors has been in one of states.
func (c *Cluster) WaitForState(ctx context.Context, acceptors []placement.Acceptor, states ...control.State) error {
	// The keyring may have been rotated since the directory was opened.
	keys, err := keyring.Load(c.GetPath(KeyringFile))
	if err != nil {
		return err
	}
	client := control.Client{Keyring: keys, PublicKey: placement.DerivePublicKey(c.Operator.SigningKey)}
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
