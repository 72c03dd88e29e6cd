package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease"
)

// Run competes for the lease until ctx ends or an error occurs, and returns the cause. It calls serve for each
// term, with a context that ends with the term or with ctx. When serve returns, Run releases the lease and,
// unless serve or this copy's disk has failed during the term, competes again. A failure marks the lease as failed,
// and so does the cancellation of ctx with an error as its cause.
func (c *Copy) Run(ctx context.Context, serve func(context.Context, *Term) error) error {
	for ctx.Err() == nil {
		lease, err := c.acquireLease(ctx)
		if lease != nil {
			err = c.runTerm(ctx, lease, serve)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// acquireLease returns no lease and no error if the request must be repeated.
func (c *Copy) acquireLease(ctx context.Context) (*volease.Lease, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.state.setChangeHandler(cancel)
	stored, err := c.state.get()
	if err != nil {
		return nil, err
	}
	if !stored.HasGeneration {
		c.config.Logger.Warn("the copy has no generation; waiting for its resynchronization")
		<-ctx.Done()
		return nil, nil
	}
	lease, err := c.acquireAs(ctx, volease.Replica{Generation: stored.Generation, IsSoleCopy: stored.IsSoleCopy, AskPeer: c.askPeer})
	switch {
	case err == nil && ctx.Err() != nil:
		if hasFailureCause(ctx) {
			lease.MarkFailed()
		}
		lease.StartRelease() // The request may have stated an outdated generation.
	case errors.Is(err, volease.ErrStale):
		c.config.Logger.Warn("the copy is stale; waiting for its resynchronization", "generation", stored.Generation)
		sleep(ctx, c.config.Client.LeaseDuration())
	case ctx.Err() == nil && !errors.Is(err, ErrFenced):
		return lease, err
	}
	return nil, nil
}

// acquireAs waits for the lease, and then fences the writes of earlier terms.
func (c *Copy) acquireAs(ctx context.Context, replica volease.Replica) (*volease.Lease, error) {
	options := append(slices.Clip(c.config.Options), volease.WithMinToken(c.fence.Token()), volease.WithReplica(replica))
	lease, err := c.config.Client.Acquire(ctx, c.config.Volume, options...)
	if err != nil {
		return nil, err
	}
	term := &Term{owner: c, lease: lease}
	err = term.accessDisk(func() error {
		_, err := c.fence.OpenSession(lease.Token())
		return err
	})
	if err != nil {
		term.yield()
		return nil, err
	}
	return lease, nil
}

func (c *Copy) askPeer(ctx context.Context) (volease.Generation, error) {
	for {
		generation, err := c.config.Peer.GetGeneration(ctx)
		if err == nil {
			return generation, nil
		}
		sleep(ctx, c.getRetryInterval())
		if ctx.Err() != nil {
			c.config.Logger.Warn("the other copy did not confirm that this one is current", "error", err)
			return generation, err
		}
	}
}

func (c *Copy) runTerm(ctx context.Context, lease *volease.Lease, serve func(context.Context, *Term) error) error {
	c.config.Logger.Info("became primary", "token", lease.Token())
	term := &Term{owner: c, lease: lease}
	c.term.Store(term)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The mirror outlasts ctx, or the last writes before a shutdown would make the other copy stale.
	mirrorContext, stopMirror := context.WithCancel(context.WithoutCancel(ctx))
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		<-lease.Done()
		cancel()
		stopMirror()
	})
	goroutines.Go(func() { term.maintainMirror(mirrorContext) })
	err := serve(ctx, term)
	if ctx.Err() != nil || !lease.IsValid() {
		err = nil
	}
	if err != nil || hasFailureCause(ctx) {
		lease.MarkFailed()
	}
	term.release()
	goroutines.Wait()
	c.config.Logger.Info("no longer primary", "reason", lease.Err())
	if diskError := term.diskError.Load(); diskError != nil {
		return fmt.Errorf("replica: the disk of this copy has failed: %w", *diskError)
	}
	return err
}

// Promote makes this copy the sole copy without proof that it is current, so acknowledged writes may be lost
// (G5). Call it only on an operator's statement that the other copy is off and will be wiped before it runs
// again. It takes one restart wait.
func (c *Copy) Promote(ctx context.Context) error {
	stored, err := c.state.get()
	if err != nil {
		return err
	}
	lease, err := c.acquireAs(ctx, volease.Replica{Generation: stored.Generation, IsForced: true})
	if err != nil {
		return err
	}
	term := &Term{owner: c, lease: lease}
	defer term.release()
	return term.advanceGeneration(ctx)
}

func (c *Copy) getRetryInterval() time.Duration { return c.config.PeerTimeout / 10 }

// hasFailureCause reports whether ctx has ended with a cause other than its own error.
func hasFailureCause(ctx context.Context) bool { return !errors.Is(context.Cause(ctx), ctx.Err()) }

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
