package volease

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// Errors about generations.
var (
	// ErrStale means that another replica has a higher generation, so this one may lack acknowledged writes.
	// Acquire again after it has been resynchronized.
	ErrStale = errors.New("volease: the volume has a higher generation than this replica")
	// ErrInvalidGeneration means that Lease.PublishGeneration got a generation that is not from Generation.Next
	// with the lease's token, or that the lease was acquired without WithReplica.
	ErrInvalidGeneration = proposer.ErrInvalidGeneration
)

// Generation orders the copies of a volume. The first copies begin with the zero value. Package replica takes all
// the steps that docs/guides/replicas.md requires; the calls here are for stores that cannot use it.
type Generation struct {
	// Token is that of the term that created the generation.
	Token    uint64 `json:"token"`
	Sequence uint64 `json:"sequence"`
}

// Next returns the generation to which the holder with token advances from g.
func (g Generation) Next(token uint64) Generation {
	next := g.convert().ComputeNext(token)
	return Generation{Token: next.Token, Sequence: next.Sequence}
}

// Compare returns -1, 0 or 1 if g is lower than, equal to or higher than other.
func (g Generation) Compare(other Generation) int {
	return cmp.Or(cmp.Compare(g.Token, other.Token), cmp.Compare(g.Sequence, other.Sequence))
}

// String returns "token.sequence".
func (g Generation) String() string { return fmt.Sprintf("%d.%d", g.Token, g.Sequence) }

func (g Generation) convert() paxoslease.Generation {
	return paxoslease.Generation{Token: g.Token, Sequence: g.Sequence, IsSet: true}
}

// Replica describes the copy for which a lease is requested.
type Replica struct {
	// Generation is the one that the copy has stored durably, together with its replica set.
	Generation Generation
	// IsSoleCopy means that the stored replica set has no other member.
	IsSoleCopy bool
	// AskPeer asks every other member of the stored replica set for its generation, and returns the highest, or
	// an error unless all have answered. A member without a generation counts as the zero value, but only if it still
	// has the ID that the set names. A copy that may have been emptied or restored must not answer. Each answer must
	// be read after the call began, at a time when no term of that member can change it. AskPeer is called on a
	// goroutine of its own if the cell knows no generation, as for a new volume, and again for each further
	// attempt. It must return when ctx ends.
	AskPeer func(ctx context.Context) (Generation, error)
	// IsForced grants the lease without proof, after one restart wait. Acknowledged writes may be lost. Only
	// an operator may decide this, when every other copy is off and will be wiped. The holder must advance first.
	IsForced bool
}

// WithReplica grants the lease only if the copy lacks no acknowledged write. The request ends with ErrStale, or
// waits, otherwise. Cancel and repeat it whenever the stored generation changes.
func WithReplica(replica Replica) AcquireOption {
	return AcquireOption{func(claim *proposer.Claim) {
		candidate := paxoslease.Candidate{Generation: replica.Generation.convert(), IsSoleCopy: replica.IsSoleCopy, IsForced: replica.IsForced}
		claim.Replica = &proposer.Replica{Candidate: candidate}
		if replica.AskPeer != nil {
			lease := getLease(claim)
			claim.Replica.AskPeer = func(_ Instant, question proposer.PeerQuestion) { go lease.askPeer(question, replica.AskPeer) }
		}
	}}
}

func (l *Lease) askPeer(question proposer.PeerQuestion, ask func(context.Context) (Generation, error)) {
	ctx, cancel := context.WithTimeout(context.Background(), question.Deadline.Sub(l.client.Now()))
	defer cancel()
	generation, err := ask(ctx)
	if err != nil {
		l.client.config.Logger.Debug("the other replica did not report its generation", "volume", l.id, "error", err)
		return
	}
	_ = l.client.submit(transport.ClassAcquisition, func(now Instant) { // Close ends the claim.
		l.client.engine.ObservePeerGeneration(now, &l.claim, question, generation.convert())
	})
}

// PublishGeneration returns nil once a majority of the cell has accepted generation, which this replica must
// have stored durably. From then on no replica with a lower one can win, and this one may reduce its replica set.
func (l *Lease) PublishGeneration(ctx context.Context, generation Generation) error {
	return l.waitForPublication(ctx, func(now Instant, claim *proposer.Claim, onDone func(Instant, error)) {
		l.client.engine.PublishGeneration(now, claim, generation.convert(), onDone)
	})
}

// RepublishGeneration returns nil once a majority of the cell has again accepted the lease's present generation. Call it
// before you publish a generation that another copy lacks: if this server has stopped receiving, that copy can then take over.
func (l *Lease) RepublishGeneration(ctx context.Context) error {
	return l.waitForPublication(ctx, l.client.engine.RepublishGeneration)
}

func (l *Lease) waitForPublication(ctx context.Context, begin func(now Instant, claim *proposer.Claim, onDone func(Instant, error))) error {
	var result error
	done := make(chan struct{})
	err := l.client.submit(transport.ClassRenewal, func(now Instant) {
		begin(now, &l.claim, func(_ Instant, err error) {
			result = err
			l.client.wakeCaller(done)
		})
	})
	if err == nil {
		err = l.client.waitFor(ctx, done)
	}
	if err != nil {
		return err
	}
	if !errors.Is(result, proposer.ErrNotHeld) {
		return result
	}
	if err := l.client.waitFor(ctx, l.Done()); err != nil {
		return err
	}
	return l.Err()
}
