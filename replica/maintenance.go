package replica

import (
	"context"
	"crypto/rand"
	"reflect"
	"slices"
	"sync"
	"time"
)

// A region stays marked for one to two checkpoint intervals after a write, so periodic writes need no commit. The interval is
// longer for Open, whose Resynchronize cannot use the regions, and which takes a sync on each copy per change.
const (
	hostCheckpointInterval = 30 * time.Second
	pairCheckpointInterval = 5 * time.Minute
)

// maintainCopies does the work of a term that no request waits for, until ctx ends: it runs the links, clears the
// write-intent bitmaps, and adds and removes members.
func (t *Term) maintainCopies(ctx context.Context) {
	defer t.links.goroutines.Wait()
	var firstAttempts sync.WaitGroup
	t.updateLinks(ctx, &firstAttempts)
	if !t.owner.state.getSnapshot().isSoleCopy() {
		firstAttempts.Wait()
	}
	close(t.contacted)
	checkpointInterval := t.owner.host.checkpointInterval
	// The checkpoints of all volumes share the commits of a state file if they are simultaneous.
	delay := checkpointInterval
	if t.owner.host.log != nil {
		delay += time.Until(time.Now().Round(checkpointInterval))
	}
	timer, inactivePosition := time.NewTimer(delay), position{Token: t.lease.Token()}
	for ctx.Err() == nil {
		changed := t.owner.changes.getChannel()
		t.updateLinks(ctx, &sync.WaitGroup{})
		if t.updateMembers(ctx) != nil {
			sleep(ctx, t.owner.host.getRetryInterval())
			continue
		}
		select {
		case dueTime := <-timer.C:
			timer.Reset(checkpointInterval - time.Since(dueTime)%checkpointInterval)
			_ = t.storeCheckpoint(ctx, inactivePosition) // It fails only at the end of the term.
			inactivePosition = t.getLastPosition()
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (t *Term) updateMembers(ctx context.Context) error {
	c := t.owner
	if len(t.mirrors.selectMirrors(func(m *mirror) bool { return m.state.hasEqualData() && m.state.needsCheckpoint })) > 0 {
		if err := t.storeCheckpoint(ctx, t.getLastPosition()); err != nil {
			return err
		}
	}
	if err := t.advanceUnless(ctx, t.isSetFinal); err != nil {
		return err
	}
	t.advanceMutex.Lock()
	defer t.advanceMutex.Unlock()
	stored, peers := c.state.getSnapshot(), c.getPeers()
	for _, m := range t.listCurrentMirrors(stored.Servers) {
		t.mirrors.changeMirror(m, func(s *mirrorState) {
			if !s.hasBeenCurrent {
				c.logger.Info("the other copy is resynchronized", "server", m.session.Server, "generation", stored.Generation)
			}
			s.hasBeenCurrent = true
		})
	}
	if !t.hasCompleteSet(peers) {
		return nil
	}
	c.servedBlocks.resetBase(stored.Generation, c.counter.getValue().Acknowledged)
	_, err := t.updateState(func(s *state) {
		if slices.Equal(peers, c.getPeers()) {
			s.Servers = slices.Concat(peers)
		}
		if len(s.Servers) == 0 { // A single copy needs no write-intent bitmap.
			s.Checkpoints = nil
		}
	})
	t.updateLinks(ctx, &sync.WaitGroup{})
	return err
}

// storeCheckpoint clears the marks of the writes up to finished, on all copies that have equal data.
func (t *Term) storeCheckpoint(ctx context.Context, finished position) error {
	c := t.owner
	if err := t.writes.waitForWrites(ctx); err != nil {
		return err
	}
	isNeeded := false
	added := checkpoint{ID: rand.Text(), Copies: []CopyID{c.ID()}, Position: finished}
	mirrors := t.mirrors.selectMirrors(func(m *mirror) bool {
		if m.state.hasEqualData() {
			added.Copies, isNeeded = append(added.Copies, m.report.ID), isNeeded || m.state.needsCheckpoint
		}
		return m.state.hasEqualData()
	})
	c.recentWrites.removeWrites(finished)
	if stored := c.state.getSnapshot().Checkpoints; !isNeeded && len(stored) > 0 {
		isNeeded = !reflect.DeepEqual(stored[len(stored)-1].Changed, c.recentWrites.getBitmap())
	}
	if !isNeeded || len(mirrors) == 0 {
		return nil
	}
	begun := t.getLastPosition()
	if err := t.raiseCounter(begun); err != nil {
		return err
	}
	if _, err := t.updateState(func(s *state) { c.applyCheckpoint(s, added) }); err != nil {
		return err
	}
	t.sendUpdate(mirrors, update{Checkpoint: &added, Begun: begun}, func(s *mirrorState, err error) {
		if err == nil {
			s.checkpoints, s.needsCheckpoint = checkpointList{added}, false
		}
	})
	c.changes.notifyAll()
	return nil
}
