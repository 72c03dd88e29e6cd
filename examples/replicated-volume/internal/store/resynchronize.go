package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

const (
	// chunkSize is the unit of resynchronization and of a scrub.
	chunkSize          = 256 << 10
	waiterPollInterval = 10 * time.Millisecond
)

// resynchronizePeer copies the chunks of extents whose hashes differ.
func (c *volumeCopy) resynchronizePeer(ctx context.Context, session replica.Session, extents []replica.Extent) error {
	// The copy may become primary afterward. One that cannot store the placement is still needed for the data.
	if slices.Contains(c.placement.get().Servers, session.Server) && !c.placement.isConfirmed(session.Server) {
		if err := c.exchangePlacement(ctx, session.Server); isUnanswered(err) {
			return err
		}
	}
	size := c.data.Size()
	begin := rpc.Message{Session: session}
	if isComplete := len(extents) > 0 && extents[0].Offset == 0 && extents[0].Size >= size; isComplete {
		begin.Size = size
	}
	if _, err := c.callPeer(ctx, syncsPerResize*c.server.peerTimeout, session.Server, "begin-resynchronization", begin); err != nil {
		return err
	}
	buffer := make([]byte, chunkSize)
	for _, extent := range extents {
		end := extent.Offset + min(extent.Size, size-extent.Offset)
		for offset := extent.Offset; offset < end; offset += chunkSize {
			if err := c.resynchronizeChunk(ctx, session, buffer[:min(chunkSize, end-offset)], offset); err != nil {
				return err
			}
		}
	}
	return nil
}

// resynchronizeChunk compares without writeMutex, so that a slow read on either copy delays no write. That is
// sound because a concurrent write reaches both copies or ends the session.
func (c *volumeCopy) resynchronizeChunk(ctx context.Context, session replica.Session, buffer []byte, offset int64) error {
	if err := c.local.ReadLocal(func() error { return c.readWithRepair(ctx, buffer, offset, c.lockAndRepair) }); err != nil {
		return err
	}
	hash := sha256.Sum256(buffer)
	other, err := c.callPeer(ctx, c.server.peerTimeout, session.Server, "get-checksum", rpc.Message{Offset: offset, Size: int64(len(buffer))})
	if err == nil && bytes.Equal(other.Data, hash[:]) {
		return nil
	}
	// An error counts as a difference. Overwriting repairs a damaged chunk, and a disk can take many seconds to fail a read.
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.local.ReadLocal(func() error { return c.readWithRepair(ctx, buffer, offset, c.repairDamage) }); err != nil {
		return err
	}
	ctx, cancel := c.limitChunkWrite(ctx)
	defer cancel()
	return c.sendMirrorWrite(ctx, rpc.Message{Session: session, Offset: offset, Data: buffer})
}

// limitChunkWrite allows what a mirrored write would get: the peer timeout beyond the time of a local write. While it
// delays no request, it also allows the disk timeout. The caller holds writeMutex.
func (c *volumeCopy) limitChunkWrite(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := c.server.peerTimeout + time.Duration(c.localWriteDuration.Load())
	shortContext, cancelShort := replica.WithProgressTimeout(ctx, timeout)
	longContext, cancelLong := replica.WithProgressTimeout(context.WithoutCancel(shortContext), timeout+c.server.diskTimeout)
	callContext, cancel := context.WithCancelCause(longContext)
	context.AfterFunc(shortContext, func() {
		for ctx.Err() == nil && callContext.Err() == nil && c.writeMutex.waiterCount.Load() == 0 {
			sleep(callContext, waiterPollInterval)
		}
		cancel(context.Cause(shortContext))
	})
	return callContext, func() {
		cancelLong()
		cancelShort()
	}
}

// countingMutex tells its holder whether it delays anyone.
type countingMutex struct {
	sync.Mutex
	waiterCount atomic.Int32
}

func (m *countingMutex) Lock() {
	m.waiterCount.Add(1)
	defer m.waiterCount.Add(-1)
	m.Mutex.Lock()
}
