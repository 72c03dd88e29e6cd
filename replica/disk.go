package replica

import (
	"context"
	"errors"
	"time"

	"github.com/jinhae-cloud/volease"
)

// maxDiskTimeoutShift limits the doubling of HostConfig.DiskTimeout.
const maxDiskTimeoutShift = 5

// ReadLocal runs read for Resynchronize. A disk that fails or hangs has the same effect as in Term.Read.
func (c *Copy) ReadLocal(read func() error) error {
	term := c.term.Load()
	if term == nil {
		return ErrNotPrimary
	}
	return term.readDisk(read)
}

// accessDisk offers the volume to a standby while access exceeds the disk timeout, so that a hung disk does not keep it.
// The timeout doubles with each such handover, or copies that are all slow would pass the volume around and acknowledge nothing.
func (t *Term) accessDisk(access func() error) error {
	c := t.owner
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	timeout := c.host.config.DiskTimeout << min(c.slowDiskCount.Load(), maxDiskTimeoutShift)
	defer time.AfterFunc(timeout, func() {
		c.logger.Warn("a disk access exceeds the disk timeout", "timeout", timeout)
		slowDiskCount := c.slowDiskCount.Load()
		for err := volease.ErrNoStandby; ctx.Err() == nil && errors.Is(err, volease.ErrNoStandby); sleep(ctx, c.host.config.PeerTimeout) {
			if err = t.handOver(); err == nil {
				c.slowDiskCount.Store(slowDiskCount + 1)
			}
		}
	}).Stop()
	return access()
}

// handOver transfers the lease without waiting for the disk. The cell accepts no stale copy as a standby (G3).
func (t *Term) handOver() error {
	if t.owner.state.getSnapshot().isSoleCopy() {
		return volease.ErrNoStandby
	}
	return t.lease.Transfer(context.Background(), "")
}

// readDisk keeps the term if no other copy can take it, because this one can still serve its other blocks, and repair them.
func (t *Term) readDisk(read func() error) error {
	err := t.accessDisk(read)
	if err != nil {
		t.advanceMutex.Lock() // An advance must not make the other copy stale while this one yields to it.
		defer t.advanceMutex.Unlock()
		if t.checkHeld() == nil {
			// Run cannot return before the error is recorded, because release locks advanceMutex.
			if t.handOver() == nil {
				t.diskError.CompareAndSwap(nil, &err)
			}
		}
	}
	return err
}

// writeDisk ends the term if write fails, so that another copy can take over, and makes Copy.Run return the error.
func (t *Term) writeDisk(write func() error) error {
	err := t.accessDisk(write)
	if err != nil && !errors.Is(err, ErrNotPrimary) && !errors.Is(err, errSuspended) {
		t.diskError.CompareAndSwap(nil, &err)
		t.yield()
	}
	return err
}

// writeData marks the regions of w, runs writeLocal, and syncs the write counter, as ApplyWrite does meanwhile.
func (t *Term) writeData(w mirroredWrite, writeLocal func() error) error {
	return t.writeDisk(func() error {
		startTime := time.Now()
		if err := t.owner.markIntent(w); err != nil {
			return err
		}
		err := writeLocal()
		if err == nil {
			err = t.owner.counter.syncBegun(w.Position)
		}
		if time.Since(startTime) < t.owner.host.config.DiskTimeout {
			t.owner.slowDiskCount.Store(0)
		}
		return err
	})
}

// yield lets another copy take over.
func (t *Term) yield() {
	t.lease.MarkFailed()
	t.lease.StartRelease()
}
