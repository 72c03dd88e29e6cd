package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

// maxConcurrentRemovalCount is small, because a removal reads all of the primary's data.
const maxConcurrentRemovalCount = 8

// RemoveCopyFunc removes the copy of volume on the server at address, as the command remove-copy does.
type RemoveCopyFunc func(ctx context.Context, leases *volease.Client, transport *rpc.Client, volume volease.VolumeID, address string) error

// evictCopy implements replica.CopyConfig.RemoveCopy.
func (c *volumeCopy) evictCopy(ctx context.Context, _ *replica.Term, name string) error {
	s := c.server
	if err := s.removalSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.removalSlots.Release(1)
	address, err := c.findCopyAddress(ctx, name)
	if address == "" {
		return err
	}
	return s.removeCopyAt(ctx, s.leases, s.transport, c.volume, address)
}

// findCopyAddress returns the address of the server called name. It returns "" and no error if that has no copy.
func (c *volumeCopy) findCopyAddress(ctx context.Context, name string) (string, error) {
	var failures error
	for _, address := range c.placement.get().Servers {
		result, err := c.callPeer(ctx, rpc.HeartbeatTimeout, address, "get-status", rpc.Message{})
		var status Status
		if err = cmp.Or(err, json.Unmarshal(result.Data, &status)); err != nil {
			failures = errors.Join(failures, fmt.Errorf("the name of %s is unknown, so use remove-copy: %w", address, err))
		} else if status.ServerName == name {
			return address, nil
		}
	}
	return "", failures
}
