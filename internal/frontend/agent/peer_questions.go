package agent

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// peerQuestion collects the generation of every other copy in a replica set (G4).
type peerQuestion struct {
	id             uint64
	pendingCopyIDs []string
	highest        volease.Generation
	// result receives highest after the last answer.
	result chan volease.Generation
}

// getQuestion returns the ID of the open question of r, which may be nil, or 0.
func (r *replicaRequest) getQuestion() uint64 {
	if r == nil || r.question == nil {
		return 0
	}
	return r.question.id
}

func (r *replicaRequest) recordAnswer(questionID uint64, copyID string, generation volease.Generation) {
	if questionID == 0 || questionID != r.getQuestion() || !slices.Contains(r.question.pendingCopyIDs, copyID) {
		return
	}
	q := r.question
	q.pendingCopyIDs = slices.DeleteFunc(q.pendingCopyIDs, func(id string) bool { return id == copyID })
	if generation.Compare(q.highest) > 0 {
		q.highest = generation
	}
	if len(q.pendingCopyIDs) == 0 {
		q.result <- q.highest
		r.question = nil
	}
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
	r := request.replica
	r.question = &peerQuestion{id: rand.Uint64() | 1, pendingCopyIDs: slices.Clone(r.otherCopyIDs), result: make(chan volease.Generation, 1)}
	if c := t.byVolume[request.volume]; c != nil {
		c.notifyChange()
	}
	return r.question.result
}

func (t *table) answerQuestions(claims []*claim, request *voleasev1.AnswerPeerQuestionRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i, c := range claims {
		c.replica.recordAnswer(request.PeerQuestions[i], request.CopyIds[i], convertGeneration(request.Generations[i]))
	}
}

// AnswerPeerQuestion implements voleasev1.AgentServiceHandler.
func (a *Agent) AnswerPeerQuestion(ctx context.Context, request *voleasev1.AnswerPeerQuestionRequest) (*voleasev1.LeaseResponse, error) {
	from := a.describeCaller(ctx)
	count := len(request.LeaseIds)
	if len(request.CopyIds) == 0 {
		request.CopyIds = slices.Repeat([]string{fixedPeerID}, count)
	}
	if len(request.PeerQuestions) != count || len(request.Generations) != count || len(request.CopyIds) != count {
		return nil, newArgumentError("peer_questions has %d elements, generations has %d and copy_ids has %d, expected %d each",
			len(request.PeerQuestions), len(request.Generations), len(request.CopyIds), count)
	}
	claims, err := a.resolveLeaseIDs(request.LeaseIds, from)
	if err != nil {
		return nil, err
	}
	a.table.answerQuestions(claims, request)
	return a.table.buildResponse(claims, from), nil
}
