package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

// maxConcurrentRemovalCount is small, because a removal reads all of the primary's data.
const maxConcurrentRemovalCount = 8

// RemoveCopyFunc removes the copy of volume on the server at address, as the command remove-copy does.
type RemoveCopyFunc func(ctx context.Context, leases *volease.Client, transport *rpc.Client, volume volease.VolumeID, address string) error

// evictCopy implements replica.CopyConfig.RemoveCopy.
func (c *volumeCopy) evictCopy(ctx context.Context, term *replica.Term, name string) error {
	s := c.server
	if err := s.removalSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.removalSlots.Release(1)
	switch address, hasUnknownMember, err := c.findCopyAddress(ctx, name); {
	case address != "":
		return s.removeCopyAt(ctx, s.leases, s.transport, c.volume, address)
	case err == nil && hasUnknownMember:
		return term.WaitForPeers(ctx)
	default:
		return err
	}
}

// findCopyAddress returns the address of the server called name. It returns "" and no error if no known server has that name.
// hasUnknownMember then tells whether the replica set has a copy on none of them.
func (c *volumeCopy) findCopyAddress(ctx context.Context, name string) (address string, hasUnknownMember bool, failures error) {
	own := c.local.GetStatus()
	addresses := append(c.listPeers(c.placement.get()), c.server.address)
	for _, peer := range own.Peers {
		if peer.IsRemoved { // An interrupted removal has taken it out of the placement only.
			addresses = append(addresses, peer.Server)
		}
	}
	for _, address := range addresses {
		result, err := c.callPeer(ctx, c.server.getHeartbeatTimeout(), address, "get-status", rpc.Message{})
		var status Status
		if err = cmp.Or(err, json.Unmarshal(result.Data, &status)); err != nil {
			failures = errors.Join(failures, fmt.Errorf("the name of %s is unknown, so use remove-copy: %w", address, err))
		} else if status.ServerName == name {
			return address, false, nil
		}
		own.Members = slices.DeleteFunc(own.Members, func(id replica.CopyID) bool { return id == status.ID })
	}
	return "", len(own.Members) > 0, failures
}
