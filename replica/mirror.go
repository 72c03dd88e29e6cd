package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease"
)

// mirror is the primary's end of a Session.
type mirror struct {
	session Session
	timeout time.Duration
	// ctx ends with the first failed call, after which the other copy may lack a write.
	ctx  context.Context
	fail context.CancelCauseFunc
	// isResynchronized is guarded by Term.mutex.
	isResynchronized bool
	// hasNewGeneration is set once this term has published a generation that the other copy did not have before this session.
	hasNewGeneration atomic.Bool
}

// hasEqualData reports whether the other copy has every finished write, and no other. m may be nil.
func (m *mirror) hasEqualData() bool { return m != nil && m.isResynchronized && m.ctx.Err() == nil }

func (m *mirror) call(send func(context.Context, Session) error) error {
	return m.callWithTimeout(m.timeout, send)
}

func (m *mirror) callWithTimeout(timeout time.Duration, send func(context.Context, Session) error) error {
	if err := context.Cause(m.ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(m.ctx, timeout)
	defer cancel()
	err := send(ctx, m.session)
	if err != nil {
		m.fail(err)
	}
	return err
}

// maintainMirror runs one session after another until ctx ends.
func (t *Term) maintainMirror(ctx context.Context) {
	for ctx.Err() == nil {
		session, err := t.openSession(ctx)
		if err == nil {
			err = t.runSession(ctx, session)
			t.owner.config.Logger.Info("the session with the other copy has ended", "reason", err)
		} else {
			t.owner.config.Logger.Debug("no session with the other copy", "error", err)
		}
		sleep(ctx, t.owner.getRetryInterval())
	}
}

func (t *Term) openSession(ctx context.Context) (Session, error) {
	peer := t.owner.config.Peer
	callContext, cancel := context.WithTimeout(ctx, t.owner.config.PeerTimeout)
	defer cancel()
	session, err := peer.OpenSession(callContext, t.lease.Token())
	if err != nil {
		t.peerSession.Store(nil)
		return session, err
	}
	own, err := t.owner.GetGeneration(ctx)
	if err != nil {
		return session, err
	}
	other, err := peer.GetGeneration(callContext)
	t.peerSession.Store(&peerSession{session: session, generation: other, hasGeneration: err == nil})
	if err == nil && other == own {
		return session, nil
	}
	return session, t.becomeSoleCopy(ctx) // G1
}

// runSession keeps the order of G1: mirror every write, finish copying, clear the flag, send the generation.
func (t *Term) runSession(ctx context.Context, session Session) error {
	m := &mirror{session: session, timeout: t.owner.config.PeerTimeout}
	m.ctx, m.fail = context.WithCancelCause(ctx)
	defer m.fail(nil)
	t.mutex.Lock()
	t.mirror = m
	t.mutex.Unlock()
	if err := t.owner.config.Resynchronize(m.ctx, session); err != nil {
		return err
	}
	// Without the flag, this copy may need the other's answer (G4). An empty one would have none until the last step.
	if err := t.sendGeneration(m, volease.Generation{}); err != nil {
		return err
	}
	stored, err := t.clearSoleCopy(m)
	if err != nil {
		return err
	}
	t.owner.config.Logger.Info("the other copy is resynchronized", "generation", stored.Generation)
	// The repetition detects a replaced disk while there are no writes.
	for err == nil {
		err = t.sendStoredGeneration(m)
		sleep(m.ctx, t.owner.config.Client.LeaseDuration())
	}
	return err
}

// sendGeneration allows m.timeout for each fsync, so that a disk that is fast enough for mirrored writes does not fail m.
func (t *Term) sendGeneration(m *mirror, generation volease.Generation) error {
	return m.callWithTimeout(syncsPerStoredValue*m.timeout, func(ctx context.Context, session Session) error {
		return t.owner.config.Peer.AdoptGeneration(ctx, session, generation)
	})
}

// sendStoredGeneration holds advanceMutex, or it could replace the generation of a concurrent advanceBothCopies.
func (t *Term) sendStoredGeneration(m *mirror) error {
	t.advanceMutex.Lock()
	defer t.advanceMutex.Unlock()
	stored, err := t.owner.state.get()
	if err != nil {
		return err
	}
	if err := t.sendGeneration(m, stored.Generation); err != nil {
		return err
	}
	t.owner.divergence.confirmBase()
	return nil
}

// advanceBothCopies precedes the acknowledgement of a session's first mirrored write, so that a duplicate of either
// copy from before the session is stale. It publishes last, so each copy can win at every step. If the mirror fails,
// it returns nil and leaves the advance to commitLocalData. The caller holds t.mutex for reading.
func (t *Term) advanceBothCopies(ctx context.Context) error {
	m := t.mirror
	isNeeded := func() bool { return m.hasEqualData() && !m.hasNewGeneration.Load() }
	if !isNeeded() {
		return nil
	}
	t.advanceMutex.Lock()
	defer t.advanceMutex.Unlock()
	if !isNeeded() {
		return nil
	}
	peer := t.peerSession.Load()
	generation, err := t.storeNextGeneration()
	if err != nil {
		return err
	}
	if isAdopted := t.sendGeneration(m, generation) == nil; !isAdopted {
		return nil
	}
	t.owner.divergence.advanceBase(generation)
	t.peerSession.CompareAndSwap(peer, &peerSession{session: m.session, generation: generation, hasGeneration: true})
	if _, err := t.updateState(func(s *state) { s.Advance = pendingAdvance{} }); err != nil {
		return err
	}
	err = t.publishGeneration(ctx, generation)
	m.hasNewGeneration.Store(err == nil)
	return err
}

// clearSoleCopy fails if a write has missed the other copy since m began.
func (t *Term) clearSoleCopy(m *mirror) (state, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := context.Cause(m.ctx); err != nil {
		return state{}, err
	}
	m.isResynchronized = true
	stored, err := t.updateState(func(s *state) {
		m.hasNewGeneration.Store(t.hasAdvancedAlone(*s))
		s.IsSoleCopy, s.Advance = false, pendingAdvance{}
	})
	if err == nil {
		t.owner.divergence.proposeBase(stored.Generation)
	}
	return stored, err
}
