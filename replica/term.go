package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/jinhae-cloud/volease"
)

// ErrNotPrimary means that the term has ended. The operation must not be acknowledged.
var ErrNotPrimary = errors.New("replica: the term has ended")

// Term is one tenure of a Copy as primary. Its methods are safe for concurrent use.
type Term struct {
	owner *Copy
	lease *volease.Lease
	// mutex is held for reading during each write and each commit. It guards mirror, which is nil before the first session.
	mutex  sync.RWMutex
	mirror *mirror
	writes pendingWrites
	// peerSession is nil while the other copy does not answer. repairCount rises at the end of each local write of RepairLocal.
	peerSession atomic.Pointer[peerSession]
	repairCount atomic.Uint64
	// diskError is the failure of this copy's disk that ended the term.
	diskError atomic.Pointer[error]
	// advanceMutex lets concurrent writes share one advance.
	advanceMutex sync.Mutex
	// hasPublished is set once this term has published a generation.
	hasPublished atomic.Bool
}

// Lease returns the term's lease.
func (t *Term) Lease() *volease.Lease { return t.lease }

// OpenSession begins a session for the volume's client, after the writes of earlier ones have finished. The client
// needs one before its first request, and a new one after each write whose outcome it does not know.
func (t *Term) OpenSession() (Session, error) {
	if err := t.checkLease(); err != nil {
		return Session{}, err
	}
	return t.owner.fence.OpenSession(t.lease.Token())
}

// Read runs read for extent, and waits for the writes that it may have seen. If it returns nil, the result may be sent to
// the client: no later primary has older data. read runs again after a concurrent RepairLocal, and must fail only if the disk
// does. That ends the term, as in Write, unless the other copy is stale.
func (t *Term) Read(ctx context.Context, extent Extent, read func() error) error {
	for {
		repairCount := t.repairCount.Load()
		if err := t.readDisk(read); err != nil {
			return err
		}
		if err := t.writes.waitForWrites(ctx); err != nil {
			return err
		}
		if isCurrent, err := t.commitRead(ctx, extent, repairCount); isCurrent {
			return err
		}
	}
}

// commitRead returns false if RepairLocal may have replaced data that the read has seen.
func (t *Term) commitRead(ctx context.Context, extent Extent, repairCount uint64) (bool, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.repairCount.Load() != repairCount {
		return false, nil
	}
	return true, t.commitLocalData(ctx, extent)
}

// Write runs writeLocal for extent, and writePeer if the other copy has a session. writePeer must pass the write to that
// copy's ApplyWrite. session is the client's; if it has ended, the error is ErrFenced. If Write returns nil,
// the write may be acknowledged. An error from writeLocal ends the term, and Copy.Run returns it.
func (t *Term) Write(ctx context.Context, session Session, extent Extent, writeLocal func() error, writePeer func(context.Context, Session) error) error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	err := t.owner.fence.Admit(session, func() error {
		if err := t.checkLease(); err != nil {
			return err
		}
		defer t.writes.addWrite()()
		return t.writeCopies(writeLocal, writePeer)
	})
	if err != nil {
		return err
	}
	if err := t.advanceBothCopies(ctx); err != nil {
		return err
	}
	return t.commitLocalData(ctx, extent)
}

// writeCopies ends the term if writeLocal fails, so that the other copy can take over.
func (t *Term) writeCopies(writeLocal func() error, writePeer func(context.Context, Session) error) error {
	var peerCall sync.WaitGroup
	if t.mirror != nil {
		peerCall.Go(func() { _ = t.mirror.call(writePeer) }) // call records the failure.
	}
	err := t.accessDisk(writeLocal)
	if err != nil {
		t.fail(err)
	}
	peerCall.Wait()
	return err
}

// commitLocalData ensures that every later primary has this copy's data: either the other copy is known to have it,
// or this one becomes the sole copy (G1). A new term does not know, because a crash may have left a write on one
// copy only. The caller holds t.mutex for reading.
func (t *Term) commitLocalData(ctx context.Context, extent Extent) error {
	if !t.mirror.hasEqualData() {
		t.owner.divergence.addExtent(extent)
		if err := t.becomeSoleCopy(ctx); err != nil {
			return err
		}
	} else {
		t.owner.divergence.addMirroredExtent(extent)
	}
	return t.checkLease()
}

func (t *Term) checkLease() error {
	if !t.lease.IsValid() {
		return ErrNotPrimary
	}
	return nil
}

// updateState checks the lease under the state's lock, so that no change follows an answer to the next holder (G4).
func (t *Term) updateState(change func(*state)) (state, error) {
	var stored state
	err := t.accessDisk(func() (err error) {
		stored, err = t.owner.state.update(func(s *state) error {
			change(s)
			return t.checkLease()
		})
		return err
	})
	if err != nil && !errors.Is(err, ErrNotPrimary) {
		t.fail(err)
	}
	return stored, err
}

// hasAdvancedAlone ignores the flag of an earlier term, because a duplicate of this copy may have the same state.
func (t *Term) hasAdvancedAlone(stored state) bool { return stored.IsSoleCopy && t.hasPublished.Load() }

func (t *Term) becomeSoleCopy(ctx context.Context) error {
	t.advanceMutex.Lock()
	defer t.advanceMutex.Unlock()
	stored, err := t.owner.state.get()
	if err != nil || t.hasAdvancedAlone(stored) {
		return err
	}
	return t.advanceGeneration(ctx)
}

// advanceGeneration stores a new generation, has a majority accept it, and only then sets the flag (G1).
func (t *Term) advanceGeneration(ctx context.Context) error {
	generation, err := t.storeNextGeneration()
	if err != nil {
		return err
	}
	if err := t.publishGeneration(ctx, generation); err != nil {
		return err
	}
	if _, err := t.updateState(func(s *state) { s.IsSoleCopy, s.Advance = true, pendingAdvance{} }); err != nil {
		return err
	}
	t.owner.config.Logger.Warn("continuing as the sole copy", "generation", generation)
	return nil
}

// storeNextGeneration keeps the flag: if that is set, the other copy is already stale.
func (t *Term) storeNextGeneration() (volease.Generation, error) {
	stored, err := t.updateState(func(s *state) {
		if s.HasGeneration && !s.IsSoleCopy && !s.Advance.IsPending {
			s.Advance = pendingAdvance{IsPending: true, Previous: s.Generation}
		}
		s.HasGeneration, s.Generation = true, s.Generation.Next(t.lease.Token())
	})
	return stored.Generation, err
}

func (t *Term) publishGeneration(ctx context.Context, generation volease.Generation) error {
	if err := t.lease.PublishGeneration(ctx, generation); err != nil {
		return errors.Join(t.checkLease(), err)
	}
	t.hasPublished.Store(true)
	return nil
}

// release ends the term after the writes in progress.
func (t *Term) release() {
	t.mutex.Lock()
	t.lease.StartRelease()
	t.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), t.owner.config.PeerTimeout)
	defer cancel()
	_ = t.lease.Release(ctx) // The release goes on in the background, or the lease expires.
}
