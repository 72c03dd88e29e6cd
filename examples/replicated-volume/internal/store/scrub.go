package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/datafile"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
)

const (
	// Each copy is verified when it starts, and then once per scrubInterval, or per damagedScrubInterval while it is damaged.
	// That interval doubles with each failed repair, up to maxScrubBackoffShift times.
	maxScrubBackoffShift = 6
	scrubInterval        = 7 * 24 * time.Hour
	damagedScrubInterval = time.Second
	// scrubPause follows each chunk. It limits the scrubs of a server to 125 MiB/s.
	scrubPause = 2 * time.Millisecond
	// fileCheckInterval is how often a server checks that the files of its copies still exist.
	fileCheckInterval = time.Second
)

// checkCopies stops the idle copies whose files are gone, until ctx ends. Each round skips a copy on which an earlier one hangs.
func (s *server) checkCopies(ctx context.Context) {
	for sleep(ctx, fileCheckInterval) {
		go func() {
			for _, c := range s.listCopies() {
				if c.checkMutex.TryLock() {
					_ = c.runWhileOpen(c.checkFiles) // A failure calls c.fail.
					c.checkMutex.Unlock()
				}
			}
		}()
	}
}

func (c *volumeCopy) checkFiles() error {
	if c.data.HasDiscardedChecksums() {
		c.markDamaged(errors.New("a write has replaced an unreadable block of checksums"))
	}
	return c.data.CheckOnDisk()
}

// scrubCopies verifies one copy at a time until ctx ends, the damaged ones first. Nothing else reads a secondary's data.
func (s *server) scrubCopies(ctx context.Context) {
	for sleep(ctx, damagedScrubInterval/10) {
		var next *volumeCopy
		for _, c := range s.listCopies() {
			switch age := time.Since(c.scrubbedAt); {
			case c.isDamaged.Load() && age > damagedScrubInterval<<min(c.failedScrubCount, maxScrubBackoffShift):
				c.scrubData(ctx)
			case c.isScrubDue():
				next = c
			}
		}
		if next != nil {
			next.scrubData(ctx)
		}
	}
}

func (c *volumeCopy) isScrubDue() (isDue bool) {
	_ = c.runWhileOpen(func() error { // A copy that is not open needs no scrub.
		if c.data.CanAddOmittedTags() {
			c.scrubbedAt = time.Time{}
		}
		isDue = time.Since(c.scrubbedAt) > scrubInterval && c.ctx.Err() == nil
		return nil
	})
	return isDue
}

func (c *volumeCopy) scrubData(ctx context.Context) {
	err := c.runWhileOpen(func() (lastError error) {
		lastError = c.data.DropCache()
		buffer := make([]byte, chunkSize)
		for offset, size := int64(0), c.data.Size(); offset < size && sleep(c.ctx, scrubPause); offset += chunkSize {
			if err := c.scrubChunk(ctx, buffer[:min(chunkSize, size-offset)], offset); err != nil {
				lastError = err
			}
		}
		return errors.Join(lastError, c.ctx.Err())
	})
	c.scrubbedAt = time.Now()
	if err != nil {
		c.failedScrubCount++
		return
	}
	c.failedScrubCount = 0
	if c.isDamaged.Swap(false) {
		slog.Info("the copy is repaired", "volume", c.volume)
	}
}

// scrubChunk asks the primary, which may be this copy, to rewrite a damaged chunk.
func (c *volumeCopy) scrubChunk(ctx context.Context, buffer []byte, offset int64) error {
	err := c.data.Verify(buffer, offset)
	if _, isDamage := errors.AsType[*datafile.DamageError](err); !isDamage {
		return err
	}
	c.markDamaged(err)
	primary, err := c.server.leases.Lookup(ctx, c.volume)
	if err != nil {
		return err
	}
	argument := rpc.Message{Token: primary.Token, Offset: offset, Size: int64(len(buffer))}
	if _, err := c.callPeer(ctx, c.server.getHeartbeatTimeout(), primary.ServiceAddress, "rewrite", argument); err != nil {
		return err
	}
	return c.data.Read(buffer, offset)
}

// serveVerify reads the whole volume from the primary's disk, and repairs its damaged sectors from the other copies.
func (c *volumeCopy) serveVerify(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	term, err := c.getTerm(ctx, argument.Token)
	if err == nil {
		err = c.data.DropCache()
	}
	buffer := make([]byte, chunkSize)
	for offset, size := int64(0), c.data.Size(); offset < size && err == nil; offset += chunkSize {
		err = cmp.Or(ctx.Err(), c.readData(ctx, term, buffer[:min(chunkSize, size-offset)], offset, c.lockAndRepair))
	}
	return rpc.Message{}, err
}

// serveRewrite writes a range's own data to all copies.
func (c *volumeCopy) serveRewrite(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	term, err := c.checkRequest(ctx, argument, argument.Size)
	if err != nil {
		return rpc.Message{}, err
	}
	data := make([]byte, argument.Size)
	if err := c.readData(ctx, term, data, argument.Offset, c.lockAndRepair); err != nil { // No write waits for a repair that fails.
		return rpc.Message{}, err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.ensureSession(term); err != nil {
		return rpc.Message{}, err
	}
	if err := c.readData(ctx, term, data, argument.Offset, c.repairDamage); err != nil {
		return rpc.Message{}, err
	}
	return rpc.Message{}, c.writeData(ctx, term, c.session, data, argument.Offset)
}
