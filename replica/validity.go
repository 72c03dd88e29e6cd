package replica

import (
	"context"
	"errors"
)

// errSuspended reaches no caller of the package.
var errSuspended = errors.New("replica: the term is suspended")

// checkHeld returns nil while the term is valid or suspended. The fence reveals a successor even if the clock has stopped.
func (t *Term) checkHeld() error {
	if !t.lease.IsHeld() || t.owner.fence.Token() != t.lease.Token() {
		return ErrNotPrimary
	}
	return nil
}

// checkValidity is the only test of whether this copy may answer a request or change its state as the primary.
func (t *Term) checkValidity() error {
	isValid := t.lease.IsValid()
	if err := t.checkHeld(); err != nil || isValid {
		return err
	}
	return errSuspended
}

// repeatAfterSuspension calls attempt again whenever it has found the term suspended, and the term has resumed. Nobody has
// held the lease in between (F6). The caller must hold neither the state's lock nor the fence's, which a successor needs.
func (t *Term) repeatAfterSuspension(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); !errors.Is(err, errSuspended) {
			return err
		}
		if t.lease.WaitUntilValid(ctx) != nil && ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (t *Term) waitForValidity(ctx context.Context) error {
	return t.repeatAfterSuspension(ctx, t.checkValidity)
}

// updateState checks the lease under the state's lock, so that no change follows an answer to the next holder (G4).
// During a suspension it waits, at most until the lease ends.
func (t *Term) updateState(change func(*state)) (stored state, err error) {
	apply := func(s *state) error {
		if err := t.checkValidity(); err != nil {
			return err
		}
		change(s)
		return t.owner.config.CheckData()
	}
	err = t.repeatAfterSuspension(context.Background(), func() error {
		return t.writeDisk(func() (err error) {
			stored, err = t.owner.state.update(apply)
			return err
		})
	})
	return stored, err
}

// getHeldTerm returns nil unless this copy is primary. The term may be suspended.
func (c *Copy) getHeldTerm() *Term {
	if term := c.term.Load(); term != nil && term.checkHeld() == nil {
		return term
	}
	return nil
}

// endSupersededTerm fails the requests that wait for a term which a successor has fenced, and which so cannot resume.
func (c *Copy) endSupersededTerm() {
	if term := c.term.Load(); term != nil && term.lease.IsHeld() && term.lease.Token() < c.fence.Token() {
		term.lease.StartRelease()
	}
}
