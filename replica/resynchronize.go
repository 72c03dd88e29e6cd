package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

var (
	errRolledBack = errors.New("the other copy has writes that this copy has lost")
	errDiverged   = errors.New("the other copy has acknowledged writes that the primary never had; save its data, and empty its directory")
)

// runSession makes the data of m equal (G1, step 1), and then tests the session until it ends.
func (l *link) runSession(m *mirror) error {
	t := l.term
	if err := t.checkOwnCounter(m.report); err != nil {
		return err
	}
	if t.hasDiverged(m.report) {
		l.mirror.Store(nil) // It is no source for a repair either.
		return errDiverged
	}
	if err := t.checkPeerCounter(m); err != nil {
		return err
	}
	t.owner.changes.notifyAll() // The copy may have replaced a member.
	// Any other copy gets no writes while it waits for a slot, because they could only be delayed by it.
	if t.hasServedData(m.report) || t.findDifferences(m).isEmpty() {
		t.attachMirror(m)
	}
	if t.mayLackAcknowledgedWrite(m) {
		_ = t.transferWith(m.ctx, m.report.ServerName, t.transferLease) // Without that standby, the write counts as interrupted.
	}
	l.endFirstAttempt()
	// The report of the previous primary may still show that the copy is equal.
	if err := waitForClose(m.ctx, t.contacted); err != nil {
		return err
	}
	// A term that has yielded to a copy with later writes must not overwrite them.
	if err := t.checkHeld(); err != nil {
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

// hasDiverged reports whether the copy with r knows an acknowledged write that this copy has skipped, alone or with its
// whole term, which has advanced first. This copy then descends from a rollback that no running node could detect.
func (t *Term) hasDiverged(r report) bool {
	set, acknowledged := t.owner.state.getSnapshot().addLastWrite(t.inheritedWrite), r.Counter.Acknowledged
	return r.HasGeneration && (set.hasSkippedWrite(acknowledged) || set.hasSkippedTerm(r.Generation.Token) && set.hasSkippedTerm(acknowledged.Token))
}

// checkPeerCounter keeps a rolled-back copy from winning while it waits for its resynchronization.
func (t *Term) checkPeerCounter(m *mirror) error {
	if m.report.IsRolledBack || !t.hasLostWrites(m.report) {
		return nil
	}
	t.mirrors.changeMirror(m, func(s *mirrorState) { s.needsCheckpoint = true })
	return m.sendUpdate(update{Resynchronization: &resynchronization{IsRolledBack: true}})
}

// mayLackAcknowledgedWrite reports whether m has a later write of an earlier term than this copy. Either a crash has
// interrupted that write, or this copy is a snapshot from before its acknowledgment. The states of both cases are equal.
func (t *Term) mayLackAcknowledgedWrite(m *mirror) bool {
	own, last := t.owner.counter.getValue(), m.report.Counter.getLastWrite()
	isLater := own.getLastWrite().isBefore(last) && last.Sequence > 0
	return isLater && own.Begun.Token != t.lease.Token() && t.hasServedData(m.report) && !t.mirrors.getState(m).hasEqualData()
}

// isRolledBack reports whether the copy with r may lack writes although its state would let it win. A sole copy cannot have a successor.
func (t *Term) isRolledBack(r report) bool {
	return r.IsRolledBack || r.isSoleCopy() || r.isCopied() || t.hasLostWrites(r)
}

// hasLostWrites reports whether the copy with r has the current generation, and a write counter that is too low for it.
func (t *Term) hasLostWrites(r report) bool {
	return r.hasAtLeast(t.owner.state.getSnapshot().Generation) && r.Counter.isBehind(t.owner.counter.getValue())
}

// hasServedData reports whether the copy with r has every write that was acknowledged or read. A request that misses a
// copy is answered only after an advance (G1), so the generation proves that.
func (t *Term) hasServedData(r report) bool {
	return r.hasAtLeast(t.owner.state.getSnapshot().Generation) && !r.IsRebuilding && !t.isRolledBack(r)
}

func (t *Term) findDifferences(m *mirror) bitmap {
	return t.owner.state.getSnapshot().Checkpoints.findDifferences(m.report.Checkpoints)
}

func (t *Term) attachMirror(m *mirror) {
	t.excludeChanges(func() {
		differences := t.findDifferences(m)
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
		// A mirrored write would raise the copy's write counter, and mix newer data with its own.
		if err := t.announceResynchronization(m, t.findDifferences(m), false); err != nil {
			return err
		}
		t.attachMirror(m)
	}
	var attached mirrorState
	t.mirrors.changeMirror(m, func(s *mirrorState) {
		s.version, s.needsCheckpoint, s.isCopying = dataVersion(m.session.ID), true, true
		attached = *s
	})
	if err := t.announceResynchronization(m, attached.dirtyRegions, attached.hasServedData); err != nil {
		return err
	}
	if extents := attached.dirtyRegions.listExtents(); len(extents) > 0 {
		if err := c.config.Resynchronize(withProgressHandler(m.ctx, m.detector.recordProgress), m.session, extents); err != nil {
			return err
		}
	}
	// The data that was read may be that of a later primary.
	if err := t.checkHeld(); err != nil {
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

// announceResynchronization makes the copy store that regions will be overwritten. A repetition needs no commit.
func (t *Term) announceResynchronization(m *mirror, regions bitmap, hasServedData bool) error {
	announcement := resynchronization{Regions: regions}
	if !hasServedData {
		r := m.report
		isOutdated := !r.hasAtLeast(t.owner.state.getSnapshot().Generation) || r.isSoleCopy() || r.mayBeOutdated()
		// A power loss also lowers the write counter of a complete copy, which Promote must accept while it is only compared.
		hasLowCounter := r.IsRolledBack || t.hasLostWrites(r)
		announcement.IsRebuild, announcement.MayBeComplete = isOutdated || hasLowCounter, !isOutdated && hasLowCounter
		announcement.IsRolledBack = hasLowCounter || t.isRolledBack(r)
	}
	return m.sendUpdate(update{Resynchronization: &announcement})
}
