package replica

import (
	"cmp"
	"context"
	"reflect"
	"sync"
	"sync/atomic"
)

// state is what a copy stores atomically. Its slices are never changed in place.
type state struct {
	ID CopyID `json:"id"`
	replicaSet
	origin
	// IsRebuilding is set while a resynchronization overwrites a stale, rolled-back or empty copy, whose data is then of no single time.
	IsRebuilding bool `json:"is_rebuilding,omitzero"`
	// IsRolledBack is set if a write counter shows that the data may be older than the generation states.
	IsRolledBack bool           `json:"is_rolled_back,omitzero"`
	Checkpoints  checkpointList `json:"checkpoints,omitzero"`
	// Servers has the peers, after the removed peers that may still have a member.
	Servers []string `json:"servers,omitzero"`
}

// stateSnapshot is a state that is on the disk.
type stateSnapshot struct {
	state
	// err is set for good once a write has failed, because the disk may then have either value.
	err error
	// isChanging is set during an update, which may have passed its check of the lease.
	isChanging bool
}

// durableState orders the updates of a copy's state.
type durableState struct {
	store    func(state, syncMode) error
	snapshot atomic.Pointer[stateSnapshot]
	mutex    sync.Mutex
	// onCandidacyChange, if set, is called after each update that outdates a request for the lease.
	onCandidacyChange context.CancelFunc
	// canDeferSync is set if store saves a sync with syncLater.
	canDeferSync bool
	// mode is that of the update in progress, or of the last one.
	mode syncMode
}

// deferSync leaves the sync of the update in progress to the next update, even one that changes nothing.
func (d *durableState) deferSync() {
	if d.canDeferSync {
		d.mode = syncLater
	}
}

// getSnapshot does not wait for the disk.
func (d *durableState) getSnapshot() *stateSnapshot { return d.snapshot.Load() }

// watchCandidacy returns the state after any update in progress, and sets onCandidacyChange.
func (d *durableState) watchCandidacy(onChange context.CancelFunc) (state, error) {
	return d.update(func(*state) error {
		d.onCandidacyChange = onChange
		return nil
	})
}

// change is update for a change that cannot fail.
func (d *durableState) change(apply func(*state)) error {
	_, err := d.update(func(s *state) error {
		apply(s)
		return nil
	})
	return err
}

// update stores what apply makes of the state, unless apply fails.
func (d *durableState) update(apply func(*state) error) (state, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.getSnapshot()
	if previous.err != nil {
		return previous.state, previous.err
	}
	d.snapshot.Store(&stateSnapshot{state: previous.state, isChanging: true})
	next := stateSnapshot{state: previous.state}
	previousMode := d.mode
	d.mode = syncNow
	if err := apply(&next.state); err != nil || previousMode == syncNow && reflect.DeepEqual(next.state, previous.state) {
		d.mode = previousMode
		d.snapshot.Store(previous)
		return previous.state, err
	}
	if next.err = d.store(next.state, d.mode); next.err != nil {
		next.state = previous.state
	}
	d.snapshot.Store(&next)
	isOutdated := next.err != nil || next.IsRolledBack != previous.IsRolledBack || !reflect.DeepEqual(next.replicaSet, previous.replicaSet)
	if isOutdated && d.onCandidacyChange != nil {
		d.onCandidacyChange()
	}
	return next.state, next.err
}

// close makes every later update fail.
func (d *durableState) close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.snapshot.Store(&stateSnapshot{state: d.getSnapshot().state, err: cmp.Or(d.getSnapshot().err, errClosed)})
}
