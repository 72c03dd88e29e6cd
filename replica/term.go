package replica

import (
	"context"
	"errors"
	"sync"

	"github.com/jinhae-cloud/volease"
)

// ErrNotPrimary means that the term has ended. The operation must not be acknowledged.
var ErrNotPrimary = errors.New("replica: the term has ended")

// Term is one tenure of a Copy as primary. Its methods are safe for concurrent use.
type Term struct {
	owner *Copy
	lease *volease.Lease
	// mutex is held for reading during each write. It guards mirror, which is nil before the first session.
	mutex  sync.RWMutex
	mirror *mirror
	// advanceMutex lets concurrent writes share one advance.
	advanceMutex sync.Mutex
}

// Lease returns the term's lease.
func (t *Term) Lease() *volease.Lease { return t.lease }

// Read runs read. If it returns nil, the result may be sent to the client.
func (t *Term) Read(read func() error) error {
	if err := read(); err != nil {
		return err
	}
	return t.checkLease()
}

// Write runs writeLocal, and writePeer if the other copy has a session. writePeer must pass the write to that
// copy's ApplyWrite. If that copy does not get the write, this one first becomes the sole copy. If Write
// returns nil, the write may be acknowledged.
func (t *Term) Write(ctx context.Context, writeLocal func() error, writePeer func(context.Context, Session) error) error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if err := t.checkLease(); err != nil {
		return err
	}
	isMirrored := make(chan bool, 1)
	go func() { isMirrored <- t.mirror != nil && t.mirror.call(writePeer) == nil }()
	err := t.owner.fence.Admit(t.lease.Token(), writeLocal)
	if !<-isMirrored && err == nil {
		err = t.becomeSoleCopy(ctx)
	}
	if err != nil {
		return err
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
	return t.owner.state.update(func(s *state) error {
		change(s)
		return t.checkLease()
	})
}

func (t *Term) becomeSoleCopy(ctx context.Context) error {
	t.advanceMutex.Lock()
	defer t.advanceMutex.Unlock()
	stored, err := t.owner.state.get()
	if err != nil || stored.IsSoleCopy {
		return err
	}
	return t.advanceGeneration(ctx)
}

// advanceGeneration stores a new generation, has a majority accept it, and only then sets the flag (G1).
func (t *Term) advanceGeneration(ctx context.Context) error {
	stored, err := t.updateState(func(s *state) { *s = state{HasGeneration: true, Generation: s.Generation.Next(t.lease.Token())} })
	if err != nil {
		return err
	}
	if err := t.lease.PublishGeneration(ctx, stored.Generation); err != nil {
		return errors.Join(t.checkLease(), err)
	}
	if _, err := t.updateState(func(s *state) { s.IsSoleCopy = true }); err != nil {
		return err
	}
	t.owner.config.Logger.Warn("continuing as the sole copy", "generation", stored.Generation)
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
