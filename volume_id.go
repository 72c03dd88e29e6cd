package volease

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// VolumeID is the key of one volume's lease. It holds the volume's name, its home, a random part
// and a checksum, and stays valid wherever the replicas move. It is comparable; String and
// MarshalText return the form to store.
type VolumeID = placement.VolumeID

// ParseVolumeID parses the result of VolumeID.String. A volume's bare name is not an ID.
func ParseVolumeID(text string) (VolumeID, error) { return placement.ParseVolumeID(text) }

// GenerateVolumeID returns a new ID for the volume called name, whose lease will be kept near
// replicaLocations, each [zone/][pod/]rack. Without locations it uses Config.Location. Call it once
// per volume and store the result: every call returns a different ID, and so a different lease.
func (c *Client) GenerateVolumeID(name string, replicaLocations []string) (VolumeID, error) {
	if len(replicaLocations) == 0 && c.config.Location != "" {
		replicaLocations = []string{c.config.Location}
	}
	return c.buildVolumeID(func(m *placement.Map) (VolumeID, error) {
		return m.GenerateVolumeID(name, replicaLocations, rand.Reader)
	})
}

// DeriveVolumeID is GenerateVolumeID for a creation that may be repeated, also on another host: equal arguments give the same ID.
// idempotencyKey identifies the creation, for example by its request ID. A volume that is created again after its
// deletion needs a new key. replicaLocations has no default, and may be empty only in a cluster of one pod.
// A location in a pod without acceptors is an error, which names the locations that replace all of replicaLocations.
func (c *Client) DeriveVolumeID(name string, replicaLocations []string, idempotencyKey string) (VolumeID, error) {
	return c.buildVolumeID(func(m *placement.Map) (VolumeID, error) {
		return m.DeriveVolumeID(name, replicaLocations, idempotencyKey)
	})
}

func (c *Client) buildVolumeID(build func(*placement.Map) (VolumeID, error)) (VolumeID, error) {
	id, err := build(c.maps.getMap())
	if err != nil {
		// A location may be in a pod that only a newer map has.
		c.maps.refresh(context.Background())
		return build(c.maps.getMap())
	}
	return id, nil
}

// CheckVolumeID returns the error that other calls would return for id: ErrInvalidVolumeID,
// ErrOtherCluster or ErrUnknownHome.
func (c *Client) CheckVolumeID(id VolumeID) error {
	_, err := c.resolve(context.Background(), id)
	return err
}

// resolve finds the cell of id. If the map lacks its home, it looks for a newer map first.
func (c *Client) resolve(ctx context.Context, id VolumeID) (placement.VolumeRef, error) {
	ref, err := c.maps.getMap().Resolve(id)
	if errors.Is(err, ErrUnknownHome) {
		c.maps.refresh(ctx)
		return c.maps.getMap().Resolve(id)
	}
	return ref, err
}

func (c *Client) resolveAll(ctx context.Context, ids []VolumeID) ([]placement.VolumeRef, error) {
	refs := make([]placement.VolumeRef, len(ids))
	for index, id := range ids {
		var err error
		if refs[index], err = c.resolve(ctx, id); err != nil {
			return nil, err
		}
	}
	return refs, nil
}
