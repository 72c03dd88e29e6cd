package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

var errRolledBack = errors.New("the other copy has writes that this copy has lost")

// runSession makes the data of m equal (G1, step 1), and then tests the session until it ends.
func (l *link) runSession(m *mirror) error {
	t := l.term
	if err := t.checkOwnCounter(m.report); err != nil {
		return err
	}
	// Any other copy gets no writes while it waits for a slot, because they could only be delayed by it.
	if stored := t.owner.state.getSnapshot(); t.hasServedData(m.report) || stored.Checkpoints.findDifferences(m.report.Checkpoints).isEmpty() {
		t.attachMirror(m)
	}
	l.endFirstAttempt()
	// The report of the previous primary may still show that the copy is equal.
	if err := waitForClose(m.ctx, t.contacted); err != nil {
		return err
	}
	if !t.mirrors.getState(m).hasEqualData() {
		if err := t.resynchronizeCopy(m); err != nil {
			return fmt.Errorf("resynchronize: %w", err)
		}
	}
	l.lastError.Store(nil)
	t.owner.changes.notifyAll()
	for { // This detects a replaced disk while there are no writes.
		sleep(m.ctx, t.owner.host.config.Client.LeaseDuration())
		acknowledged := t.owner.counter.getValue().Acknowledged
		if err := m.sendUpdate(update{Begun: acknowledged, Acknowledged: acknowledged}); err != nil {
			return err
		}
	}
}

// checkOwnCounter ends the term if a current copy shows that this one has been rolled back. That copy then resynchronizes it.
func (t *Term) checkOwnCounter(witness report) error {
	if !witness.hasAtLeast(t.owner.state.getSnapshot().Generation) || witness.IsRolledBack || !t.owner.counter.getValue().isBehind(witness.Counter) {
		return nil
	}
	_, err := t.updateState(func(s *state) { s.IsRolledBack = true })
	t.yield()
	return errors.Join(errRolledBack, err)
}

// isRolledBack reports whether the copy with r lacks writes although its state would let it win. A sole copy cannot have a successor.
func (t *Term) isRolledBack(r report) bool {
	if r.IsRolledBack || r.isSoleCopy() {
		return true
	}
	return r.hasAtLeast(t.owner.state.getSnapshot().Generation) && r.Counter.isBehind(t.owner.counter.getValue())
}

// hasServedData reports whether the copy with r has every write that was acknowledged or read. A request that misses a
// copy is answered only after an advance (G1), so the generation proves that.
func (t *Term) hasServedData(r report) bool {
	return r.hasAtLeast(t.owner.state.getSnapshot().Generation) && !r.IsRebuilding && !t.isRolledBack(r)
}

func (t *Term) attachMirror(m *mirror) {
	t.excludeChanges(func() {
		differences := t.owner.state.getSnapshot().Checkpoints.findDifferences(m.report.Checkpoints)
		t.mirrors.attachMirror(m, differences, t.hasServedData(m.report) && !differences.IsFull)
	})
}

// resynchronizeCopy waits for one of the host's slots, and copies the regions that may differ.
func (t *Term) resynchronizeCopy(m *mirror) (err error) {
	c := t.owner
	if err := c.host.resynchronizationSlots.Acquire(m.ctx, 1); err != nil {
		return err
	}
	releaseSlot := sync.OnceFunc(func() { c.host.resynchronizationSlots.Release(1) })
	defer releaseSlot()
	defer context.AfterFunc(m.ctx, releaseSlot)() // A hung disk must not keep the slot from other volumes.
	if !t.mirrors.getState(m).isAttached {
		t.attachMirror(m)
	}
	var announcement resynchronization
	t.mirrors.changeMirror(m, func(s *mirrorState) {
		s.version, s.needsCheckpoint, s.isCopying = dataVersion(m.session.ID), true, true
		announcement.Regions = s.dirtyRegions
		if !s.hasServedData {
			announcement.IsRebuild, announcement.IsRolledBack = !t.hasServedData(m.report), t.isRolledBack(m.report)
		}
	})
	if err := m.sendUpdate(update{Resynchronization: &announcement}); err != nil {
		return err
	}
	if extents := announcement.Regions.listExtents(); len(extents) > 0 {
		if err := c.config.Resynchronize(m.ctx, m.session, extents); err != nil {
			return err
		}
	}
	// The data that was read may be that of a later primary.
	if err := t.checkValidity(); err != nil {
		return err
	}
	t.mirrors.changeMirror(m, func(s *mirrorState) {
		// A write that misses the copy ends the session first, and then clears hasServedData.
		if err = context.Cause(m.ctx); err == nil {
			s.dirtyRegions, s.hasServedData = bitmap{}, true
		}
	})
	return err
}
