package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jinhae-cloud/volease"
)

// ErrRebuilding means that a resynchronization has overwritten only part of a copy, so that its data is of no single time.
var ErrRebuilding = errors.New("replica: the rebuild of the copy is incomplete")

// Run competes for the lease until ctx ends or an error occurs, and returns the cause. It calls serve for each
// term, with a context that ends with the term or with ctx. When serve returns, Run releases the lease and,
// unless serve or this copy's disk has failed during the term, competes again. A failure marks the lease as failed,
// and so does the cancellation of ctx with an error as its cause. The copy stays a secondary until it is closed.
func (c *Copy) Run(ctx context.Context, serve func(context.Context, *Term) error) error {
	for ctx.Err() == nil {
		term, err := c.acquireTerm(ctx)
		if term != nil {
			err = c.runTerm(ctx, term, serve)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// acquireTerm returns no term and no error if the request must be repeated.
func (c *Copy) acquireTerm(ctx context.Context) (*Term, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stored, err := c.state.watchCandidacy(cancel)
	if err != nil {
		return nil, err
	}
	if !stored.HasGeneration || stored.IsRolledBack {
		if stored.IsRolledBack {
			c.logger.Warn("the write counter of the copy has gone back; waiting for its resynchronization")
		} else {
			c.logger.Warn("the copy has no generation; waiting for its resynchronization")
		}
		<-ctx.Done()
		return nil, nil
	}
	if stored.isCopied() && !c.waitForOriginals(ctx, stored) {
		return nil, nil
	}
	askMembers := func(ctx context.Context) (volease.Generation, error) { return c.askMembers(ctx, stored) }
	isSoleCopy := stored.isSoleCopy() && !stored.mayBeOutdated()
	term, err := c.acquireAs(ctx, volease.Replica{Generation: stored.Generation, IsSoleCopy: isSoleCopy, AskPeer: askMembers})
	switch {
	case err == nil && ctx.Err() != nil:
		if hasFailureCause(ctx) {
			term.lease.MarkFailed()
		}
		term.lease.StartRelease() // The request may have stated an outdated generation.
	case errors.Is(err, volease.ErrStale):
		c.staleGeneration.Store(&stored.Generation)
		c.logger.Warn("the copy is stale; waiting for its resynchronization", "generation", stored.Generation)
		sleep(ctx, c.host.config.Client.LeaseDuration())
	case ctx.Err() == nil && !errors.Is(err, ErrFenced):
		return term, err
	}
	return nil, nil
}

// acquireAs waits for the lease, and then fences the writes of earlier terms.
func (c *Copy) acquireAs(ctx context.Context, replica volease.Replica) (*Term, error) {
	options := append(slices.Concat(c.listRequestOptions(), c.config.Options, c.listRankOptions()), volease.WithMinToken(c.fence.Token()), volease.WithReplica(replica))
	lease, err := c.host.config.Client.Acquire(ctx, c.config.Volume, options...)
	if err != nil {
		return nil, err
	}
	term := &Term{owner: c, lease: lease, contacted: make(chan struct{})}
	err = term.accessDisk(func() error {
		_, err := c.fence.OpenSession(lease.Token())
		term.inheritedWrite = c.counter.getLastWriteOfTerm(c.state.getSnapshot().Generation.Token)
		return err
	})
	if err != nil {
		term.yield()
		return nil, err
	}
	c.staleGeneration.Store(nil)
	term.mirrors = newMirrorSet(c.state.getSnapshot().state, *c.version.Load(), c.term.Load().listEqualVersions())
	return term, nil
}

// askMembers asks the copies on all known servers until their answers decide whether stored is current (G4).
func (c *Copy) askMembers(ctx context.Context, stored state) (volease.Generation, error) {
	if stored.mayBeOutdated() {
		c.logger.Warn("only the acceptors could confirm that this copy is current", "error", errUnconfirmedCopy)
		return stored.Generation, errUnconfirmedCopy
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	servers, answers := c.state.getSnapshot().Servers, map[CopyID]replicaSet{}
	reports, getCallError := c.collectReports(ctx, servers, stored.Anonymous.countFirstCopies())
	stored.addAnswer(answers, stored.replicaSet)
	for silentPeers := slices.Clone(c.getPeers()); ; {
		generation, err := stored.evaluateAnswers(c.ID(), answers)
		if err == nil && generation == stored.Generation {
			err = c.checkFirstCopies(stored.replicaSet, answers, silentPeers)
		}
		if err == nil {
			return generation, nil
		}
		select {
		case r := <-reports:
			if r.addAnswer(answers, stored.replicaSet); !r.mayBeOutdated() {
				silentPeers = slices.DeleteFunc(silentPeers, func(server string) bool { return server == r.server })
			}
		case <-ctx.Done():
			c.logger.Warn("the other copy did not confirm that this one is current", "servers", servers, "error", err, "call_error", getCallError())
			return generation, err
		}
	}
}

// collectReports asks each of servers until it has sent one report to the channel, or ctx ends. The function returns the last failure.
func (c *Copy) collectReports(ctx context.Context, servers []string, firstCopyCount int) (<-chan report, func() error) {
	reports := make(chan report, len(servers))
	var callError atomic.Pointer[error]
	callError.Store(new(error))
	for _, server := range servers {
		go func() {
			for ; ctx.Err() == nil; sleep(ctx, c.host.getRetryInterval()) {
				if r, err := c.getReport(ctx, server, firstCopyCount); err == nil && !r.IsChanging {
					r.server = server
					reports <- r
					return
				} else if err != nil && ctx.Err() == nil {
					callError.Store(&err)
				}
			}
		}()
	}
	return reports, func() error { return *callError.Load() }
}

func (c *Copy) getReport(ctx context.Context, server string, firstCopyCount int) (report, error) {
	answer, err := c.sendRequest(ctx, server, request{Method: methodGetReport, FirstCopyCount: firstCopyCount})
	if err == nil {
		c.host.getDetector(server).recordAnswer(answer.Incarnation)
	}
	return answer.Report, err
}

func (c *Copy) sendRequest(ctx context.Context, server string, r request) (response, error) {
	r.Volume = c.volume
	return c.host.transport.sendRequest(ctx, server, r)
}

func (c *Copy) runTerm(ctx context.Context, term *Term, serve func(context.Context, *Term) error) error {
	lease := term.lease
	c.logger.Info("became primary", "token", lease.Token())
	c.term.Store(term)
	if rank := c.rank.Load(); rank != nil { // SetRank may have missed both the request and the term.
		lease.SetRank(*rank)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The sessions outlast ctx, or the last writes before a shutdown would make the other copies stale.
	sessionContext, stopSessions := context.WithCancel(context.WithoutCancel(ctx))
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		<-lease.Done()
		cancel()
		term.waitForPeerCalls()
		stopSessions()
	})
	goroutines.Go(func() { term.maintainCopies(sessionContext) })
	err := serve(ctx, term)
	if ctx.Err() != nil || term.checkHeld() != nil {
		err = nil
	}
	if err != nil || hasFailureCause(ctx) {
		lease.MarkFailed()
	}
	term.release()
	goroutines.Wait()
	c.logger.Info("no longer primary", "reason", lease.Err())
	if diskError := term.diskError.Load(); diskError != nil {
		return fmt.Errorf("replica: the disk of this copy has failed: %w", *diskError)
	}
	return err
}

// Promote makes this copy the sole copy without proof that it is current, so acknowledged writes may be lost
// (G5). Call it only on an operator's statement that every other copy, in the replica set or not, is off and will be
// wiped before it runs again. It takes one restart wait. It returns ErrRebuilding for a partly resynchronized copy.
func (c *Copy) Promote(ctx context.Context) error {
	stored, err := c.state.update(func(s *state) error { return c.checkNotRebuilding(*s) })
	if err != nil {
		return err
	}
	term, err := c.acquireAs(ctx, volease.Replica{Generation: stored.Generation, IsForced: true})
	if err != nil {
		return err
	}
	defer term.release()
	if err := c.checkNotRebuilding(c.state.getSnapshot().state); err != nil { // A primary may have run until now.
		return err
	}
	c.setVersion(newDataVersion()) // The operator may have restored the data.
	if _, err := term.updateState(func(s *state) { s.Checkpoints, s.IsRolledBack = nil, false }); err != nil {
		return err
	}
	err = term.advanceGeneration(ctx)
	c.servedBlocks.resetBase(c.state.getSnapshot().Generation, position{})
	if err == nil { // The operator has given up the writes of the other copies.
		_, err = term.updateState(func(s *state) { s.History, s.LastSequences = nil, nil })
	}
	return err
}

func (c *Copy) checkNotRebuilding(s state) error {
	if s.IsRebuilding {
		return fmt.Errorf("%w: a resynchronization has overwritten only part of the data in %s", ErrRebuilding, c.directory.path)
	}
	return nil
}

// hasFailureCause reports whether ctx has ended with a cause other than its own error.
func hasFailureCause(ctx context.Context) bool { return !errors.Is(context.Cause(ctx), ctx.Err()) }
