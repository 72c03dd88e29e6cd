package agent

import (
	"context"

	"github.com/jinhae-cloud/volease"
)

// handOver implements volease.RequestHandler, for a drain and for an operator's request. Every client must handle STATE_STOPPING.
func (t *table) handOver(ctx context.Context, lease *volease.Lease, _ string) error {
	t.mutex.Lock()
	c := t.byVolume[lease.VolumeID()]
	t.mutex.Unlock()
	if c == nil {
		return nil
	}
	// The request can precede the event of the grant.
	if err := waitForClose(ctx, c.decided); err != nil {
		return err
	}
	t.stopForHandover(c, lease)
	return waitForClose(ctx, c.finished)
}

// stopForHandover stops c unless it is a later claim than that of lease.
func (t *table) stopForHandover(c *claim, lease heldLease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.lease == lease && !c.hasEnded() {
		lease.ExpectSuccessor()
		t.stopClaim(c)
	}
}
