package replica

import (
	"context"
	"errors"

	"github.com/jinhae-cloud/volease"
)

// ErrNoGeneration means that a copy is empty or restored, and has not been resynchronized.
var ErrNoGeneration = errors.New("replica: the copy has no generation")

// Peer carries calls to the methods of the same names of the other Copy. It must not cache their results, and
// every call, also for data, must name the volume and the calling process. The receiver refuses the calls for another
// volume, and its own. AdoptGeneration must not time out before the deadline of ctx.
type Peer interface {
	GetGeneration(ctx context.Context) (volease.Generation, error)
	OpenSession(ctx context.Context, token uint64) (Session, error)
	AdoptGeneration(ctx context.Context, session Session, generation volease.Generation) error
}

// GetGeneration returns the stored generation, or ErrNoGeneration. A term that has ended cannot change it afterwards (G4).
func (c *Copy) GetGeneration(context.Context) (volease.Generation, error) {
	stored, err := c.state.get()
	if err == nil && !stored.HasGeneration {
		err = ErrNoGeneration
	}
	return stored.Generation, err
}

// OpenSession begins a session with the primary that has token, after the writes of earlier ones have finished.
func (c *Copy) OpenSession(_ context.Context, token uint64) (Session, error) {
	return c.fence.OpenSession(token)
}

// ApplyWrite runs write for the primary, or returns ErrFenced if session has ended.
func (c *Copy) ApplyWrite(session Session, write func() error) error {
	return c.fence.Admit(session, write)
}

// AdoptGeneration stores the primary's generation, after its resynchronization of this copy in session (G1).
// The zero generation never replaces another one.
func (c *Copy) AdoptGeneration(_ context.Context, session Session, generation volease.Generation) error {
	return c.ApplyWrite(session, func() error {
		_, err := c.state.update(func(s *state) error {
			if !s.HasGeneration || generation != (volease.Generation{}) {
				*s = state{HasGeneration: true, Generation: generation}
				c.divergence.resetBase(*s)
			}
			return nil
		})
		return err
	})
}
