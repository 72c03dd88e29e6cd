package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/replica"
)

// readWithRepair is Term.Read, and repairs what a sole copy cannot read. It gives the other copy one peer timeout to appear.
func (s *server) readWithRepair(ctx context.Context, term *replica.Term, buffer []byte, offset int64) error {
	extent := replica.Extent{Offset: offset, Size: int64(len(buffer))}
	deadline := time.Now().Add(s.peer.timeout)
	var repairError error
	for attempt := 0; ; attempt++ {
		var diskError error
		err := term.Read(ctx, extent, func() error {
			diskError = s.readData(buffer, offset)
			return diskError
		})
		if diskError == nil || !term.Lease().IsValid() || ctx.Err() != nil {
			return err
		}
		if attempt > 0 {
			if errors.Is(repairError, replica.ErrNoCurrentData) || time.Now().After(deadline) {
				// The term of a sole copy goes on, so a repetition would fail too.
				return fmt.Errorf("%w: the sole copy cannot read offset %d: %w", errInvalidRequest, offset, errors.Join(diskError, repairError))
			}
			time.Sleep(retryInterval)
		}
		// If the block stays unreadable after its repair, the term ends once the other copy is resynchronized.
		if attempt == 0 || repairError != nil {
			repairError = s.repairExtent(ctx, extent)
		}
	}
}

func (s *server) repairExtent(ctx context.Context, extent replica.Extent) error {
	start := extent.Offset / replica.BlockSize * replica.BlockSize
	end := (extent.Offset + extent.Size + replica.BlockSize - 1) / replica.BlockSize * replica.BlockSize
	return s.repairBlocks(ctx, make([]byte, min(end, s.size.Load())-start), start, s.lockAndRepairBlock)
}

// repairFunc is repairBlock for a caller that holds writeMutex, and otherwise lockAndRepairBlock.
type repairFunc func(ctx context.Context, block []byte, offset int64) error

// repairBlocks fills buffer one block at a time, and takes the unreadable ones from the other copy. offset is a
// multiple of replica.BlockSize.
func (s *server) repairBlocks(ctx context.Context, buffer []byte, offset int64, repair repairFunc) error {
	for block := range slices.Chunk(buffer, replica.BlockSize) {
		read := func() error { return s.local.ReadLocal(func() error { return s.readData(block, offset) }) }
		if err := readOrRepair(read, func() error { return repair(ctx, block, offset) }); err != nil {
			return fmt.Errorf("repair offset %d: %w", offset, err)
		}
		offset += replica.BlockSize
	}
	return nil
}

// readOrRepair reads again if repair is refused, because a write since the first read may be the reason.
func readOrRepair(read, repair func() error) error {
	diskError := read()
	if diskError == nil {
		return nil
	}
	err := repair()
	if err == nil || (errors.Is(err, replica.ErrNoCurrentData) && read() == nil) {
		return nil
	}
	return fmt.Errorf("%w after %w", err, diskError)
}

func (s *server) lockAndRepairBlock(ctx context.Context, block []byte, offset int64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.repairBlock(ctx, block, offset)
}

func (s *server) repairBlock(ctx context.Context, block []byte, offset int64) error {
	readPeer := func(ctx context.Context, session replica.Session) error {
		return s.peer.readData(ctx, session, block, offset)
	}
	return s.local.RepairLocal(ctx, replica.Extent{Offset: offset, Size: int64(len(block))}, readPeer, func() error { return s.writeData(block, offset) })
}
