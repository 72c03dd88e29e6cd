package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/datafile"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

const repairRetryInterval = 20 * time.Millisecond

// repairFunc is repairDamage for a caller that holds writeMutex, and otherwise lockAndRepair.
type repairFunc func(ctx context.Context, damage *datafile.DamageError) error

// readWithRepair reads on the primary, and takes damaged sectors from another copy. It gives that copy one peer timeout
// to appear. It ignores the end of ctx, because package replica takes its error for a failure of the disk.
func (c *volumeCopy) readWithRepair(ctx context.Context, buffer []byte, offset int64, repair repairFunc) error {
	ctx = context.WithoutCancel(ctx)
	var deadline time.Time
	var repairError error
	for lastDamageOffset := int64(-1); ; {
		err := c.data.Read(buffer, offset)
		damage, isDamage := errors.AsType[*datafile.DamageError](err)
		switch {
		case !isDamage:
			return err
		case damage.Offset > lastDamageOffset:
			lastDamageOffset, deadline = damage.Offset, time.Now().Add(c.server.peerTimeout)
			c.markDamaged(damage)
		case time.Now().After(deadline):
			return errors.Join(err, repairError)
		default:
			time.Sleep(repairRetryInterval)
		}
		repairError = repair(ctx, damage)
	}
}

// needsReadBeforeWrite reports whether a write that begins or ends at boundary must read, and so repair, the data there first.
func (c *volumeCopy) needsReadBeforeWrite(boundary int64) (isNeeded bool) {
	if boundary%datafile.SectorSize != 0 {
		return true
	}
	_ = c.local.ReadLocal(func() error { // It fails only without a term.
		isNeeded = c.data.IsInsideUnreadableBlock(boundary)
		return nil
	})
	return isNeeded
}

// markDamaged starts a scrub, because damage seldom affects one range only.
func (c *volumeCopy) markDamaged(damage error) {
	if !c.isDamaged.Swap(true) {
		go slog.Warn("the copy is damaged", "volume", c.volume, "error", damage) // The log may block.
	}
}

func (c *volumeCopy) lockAndRepair(ctx context.Context, damage *datafile.DamageError) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.repairDamage(ctx, damage)
}

// repairDamage takes the sectors from a copy on which they are provably current, or else from any whose data has the
// checksums that this copy has stored.
func (c *volumeCopy) repairDamage(ctx context.Context, damage *datafile.DamageError) error {
	var data []byte
	readPeer := func(ctx context.Context, session replica.Session) (err error) {
		data, err = c.fetchSectors(ctx, session, "read-in-session", damage)
		return err
	}
	writeLocal := func() error { return c.data.Write(data, damage.Offset) }
	err := c.local.RepairLocal(ctx, replica.Extent{Offset: damage.Offset, Size: damage.Size}, readPeer, writeLocal)
	if err == nil {
		return nil
	}
	for _, server := range c.listPeers(c.placement.get()) {
		if data, err := c.fetchSectors(ctx, replica.Session{Server: server}, "read-copy", damage); err == nil && c.data.Restore(damage, data) == nil {
			return nil
		}
	}
	return fmt.Errorf("no other copy has supplied them: %w", err)
}

func (c *volumeCopy) fetchSectors(ctx context.Context, session replica.Session, method string, damage *datafile.DamageError) ([]byte, error) {
	result, err := c.callPeer(ctx, c.server.peerTimeout, session.Server, method, rpc.Message{Session: session, Offset: damage.Offset, Size: damage.Size})
	if err == nil && int64(len(result.Data)) != damage.Size {
		err = io.ErrUnexpectedEOF
	}
	return result.Data, err
}
