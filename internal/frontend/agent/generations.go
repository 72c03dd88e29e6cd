package agent

import (
	"context"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// replicaRequest is a client's copy of a volume. The table's mutex protects all fields but Replica.
type replicaRequest struct {
	volease.Replica
	// question is 0 unless answers waits for the other replica's generation.
	question uint64
	answers  chan volease.Generation
	// latest is the highest generation that Acquire or PublishGeneration has named.
	latest volease.Generation
}

// getQuestion returns the open question of r, which may be nil, or 0.
func (r *replicaRequest) getQuestion() uint64 {
	if r == nil {
		return 0
	}
	return r.question
}

// canAdvanceTo reports whether r, which may be nil, is not ahead of next. No earlier generation has a higher token than next.
func (r *replicaRequest) canAdvanceTo(next volease.Generation) bool {
	return r != nil && (r.latest.Token < next.Token || r.latest.Sequence <= next.Sequence)
}

func convertGeneration(generation *voleasev1.Generation) volease.Generation {
	return volease.Generation{Token: generation.GetToken(), Sequence: generation.GetSequence()}
}

func parseReplicas(request *voleasev1.AcquireRequest, acquisitions []acquisition) error {
	switch {
	case len(request.Replicas) == 0:
	case len(request.Replicas) != len(acquisitions):
		return newArgumentError("replicas has %d elements, expected 0 or %d", len(request.Replicas), len(acquisitions))
	case !request.Standby:
		return newArgumentError("replicas requires standby, because KeepAlive reports peer_question")
	}
	for i, replica := range request.Replicas {
		acquisitions[i].replica = &replicaRequest{
			Replica: volease.Replica{Generation: convertGeneration(replica.Generation), IsSoleCopy: replica.SoleCopy, IsForced: replica.Force},
			latest:  convertGeneration(replica.Generation),
		}
	}
	return nil
}

func (t *table) buildReplicaOption(request acquisition) volease.AcquireOption {
	replica := request.replica.Replica
	replica.AskPeer = func(ctx context.Context) (volease.Generation, error) {
		select {
		case generation := <-t.openQuestion(request):
			return generation, nil
		case <-ctx.Done():
			return volease.Generation{}, ctx.Err()
		}
	}
	return volease.WithReplica(replica)
}

// openQuestion replaces the question of request. Its ID is new, so that an answer was obtained after this call (G4).
func (t *table) openQuestion(request acquisition) <-chan volease.Generation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request.replica.question = rand.Uint64() | 1
	request.replica.answers = make(chan volease.Generation, 1)
	if c := t.byVolume[request.volume]; c != nil {
		c.notifyChange()
	}
	return request.replica.answers
}

func (t *table) answerQuestions(claims []*claim, request *voleasev1.AnswerPeerQuestionRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i, c := range claims {
		if question := c.replica.getQuestion(); question != 0 && question == request.PeerQuestions[i] {
			c.replica.question = 0
			c.replica.answers <- convertGeneration(request.Generations[i])
		}
	}
}

// AnswerPeerQuestion implements voleasev1.AgentServiceHandler.
func (a *Agent) AnswerPeerQuestion(ctx context.Context, request *voleasev1.AnswerPeerQuestionRequest) (*voleasev1.LeaseResponse, error) {
	from := a.describeCaller(ctx)
	if count := len(request.LeaseIds); len(request.PeerQuestions) != count || len(request.Generations) != count {
		return nil, newArgumentError("peer_questions has %d elements and generations has %d, expected %d each",
			len(request.PeerQuestions), len(request.Generations), count)
	}
	claims, err := a.resolveLeaseIDs(request.LeaseIds, from)
	if err != nil {
		return nil, err
	}
	a.table.answerQuestions(claims, request)
	return a.table.buildResponse(claims, from), nil
}

// PublishGeneration implements voleasev1.AgentServiceHandler.
func (a *Agent) PublishGeneration(ctx context.Context, request *voleasev1.PublishGenerationRequest) (*voleasev1.LeaseResponse, error) {
	from := a.describeCaller(ctx)
	if len(request.Generations) != len(request.LeaseIds) {
		return nil, newArgumentError("generations has %d elements, expected %d", len(request.Generations), len(request.LeaseIds))
	}
	claims, err := a.resolveLeaseIDs(request.LeaseIds, from)
	if err != nil {
		return nil, err
	}
	var isPublished []bool
	leases, err := a.table.beginPublications(claims, request.Generations)
	if err == nil {
		isPublished, err = publishGenerations(ctx, leases, request.Generations)
	}
	if err != nil {
		a.table.recordCancellation(claims)
		return nil, err
	}
	response := a.table.buildResponse(claims, from)
	for i, lease := range response.Leases {
		lease.GenerationPublished = isPublished[i]
	}
	return response, nil
}

// beginPublications returns the lease of each claim that has been granted, and nil for the others. It refuses
// the whole request if the library would refuse one generation.
func (t *table) beginPublications(claims []*claim, generations []*voleasev1.Generation) ([]heldLease, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	leases := make([]heldLease, len(claims))
	for i, c := range claims {
		if leases[i] = c.lease; c.lease == nil {
			continue
		}
		if generation := convertGeneration(generations[i]); generation.Token != c.lease.Token() || !c.replica.canAdvanceTo(generation) {
			return nil, newArgumentError("generations[%d]: %w", i, volease.ErrInvalidGeneration)
		}
	}
	for i, c := range claims {
		if c.lease != nil {
			c.replica.latest = convertGeneration(generations[i])
		}
	}
	return leases, nil
}

func publishGenerations(ctx context.Context, leases []heldLease, generations []*voleasev1.Generation) ([]bool, error) {
	isPublished := make([]bool, len(leases))
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for i, lease := range leases {
		if lease == nil {
			continue
		}
		group.Go(func() error {
			isPublished[i] = lease.PublishGeneration(ctx, convertGeneration(generations[i])) == nil
			return ctx.Err() // The response reports the end of a lease.
		})
	}
	return isPublished, group.Wait()
}

// getLease returns nil if c has not been granted.
func (t *table) getLease(c *claim) heldLease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return c.lease
}
