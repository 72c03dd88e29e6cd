package node

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/bench/scenario/copies"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
)

// questionInterval is how often a winner asks a peer that has not answered.
const questionInterval = 100 * time.Millisecond

// CopyCommand is what the launcher's copies.Model tells a server.
type CopyCommand struct {
	// Stored and Publications are keyed by volume, and Answers by question ID.
	Stored       map[int32]paxoslease.Candidate
	Publications map[int32]paxoslease.Generation
	Answers      map[uint64]paxoslease.Generation
}

// CopyReportKind is the event of a CopyReport.
type CopyReportKind uint8

// The events.
const (
	CopyGranted CopyReportKind = iota
	CopyPublished
	// CopyAsksPeer has a QuestionID instead of a token.
	CopyAsksPeer
)

// CopyReport is what a server tells the launcher's copies.Model.
type CopyReport struct {
	Kind       CopyReportKind
	Term       copies.Term
	QuestionID uint64
}

func convertGeneration(generation paxoslease.Generation) volease.Generation {
	return volease.Generation{Token: generation.Token, Sequence: generation.Sequence}
}

func (s *server) reportTerm(kind CopyReportKind, t *term) {
	s.sendReport(Report{Copy: &CopyReport{Kind: kind, Term: copies.Term{Volume: t.volume, Host: s.spec.Host, Token: t.lease.Token()}}})
}

func (s *server) applyCopyCommand(command *CopyCommand) {
	for volume, stored := range command.Stored {
		previous := s.disk[volume]
		s.disk[volume] = stored
		if r := s.byVolume[volume]; r != nil && stored != previous {
			s.stateNewGeneration(r, stored)
		}
	}
	for volume, generation := range command.Publications {
		if r := s.byVolume[volume]; r != nil && r.term != nil {
			go s.publishGeneration(r.term, convertGeneration(generation))
		}
	}
	for questionID, generation := range command.Answers {
		if answers, isOpen := s.questions.LoadAndDelete(questionID); isOpen {
			answers.(chan volease.Generation) <- convertGeneration(generation)
		}
	}
}

func (s *server) stateNewGeneration(r *replica, stored paxoslease.Candidate) {
	isWaiting := r.isAdded && r.term == nil
	if isWaiting && (!stored.Generation.IsSet || s.leases.UpdateReplica(context.Background(), r.id, convertGeneration(stored.Generation), stored.IsSoleCopy) != nil) {
		s.leases.Cancel(r.id)
	}
	r.isStale = false
	s.reconcile(r)
}

// publishGeneration reports nothing if generation is that of an earlier term.
func (s *server) publishGeneration(t *term, generation volease.Generation) {
	if t.lease.PublishGeneration(context.Background(), generation) == nil {
		s.reportTerm(CopyPublished, t)
	}
}

func (s *server) canCompete(r *replica) bool {
	return !s.spec.HasGenerations || (!r.isStale && s.disk[r.Volume].Generation.IsSet)
}

// postponeClaim makes a stale replica ask again after one lease duration, unless its copy has changed since it asked.
func (s *server) postponeClaim(r *replica) {
	r.isStale = r.stated == s.disk[r.Volume]
	time.AfterFunc(s.client.LeaseDuration(), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if r.isStale && s.byVolume[r.Volume] == r {
			r.isStale = false
			s.reconcile(r)
		}
	})
}

// describeCopy returns the option that states the copy of r, if the scenario has generations.
func (s *server) describeCopy(r *replica) volease.AcquireOption {
	if !s.spec.HasGenerations {
		return volease.AcquireOption{}
	}
	volume := r.Volume
	r.stated = s.disk[volume]
	return volease.WithReplica(volease.Replica{
		Generation: convertGeneration(r.stated.Generation), IsSoleCopy: r.stated.IsSoleCopy,
		AskPeer: func(ctx context.Context) (volease.Generation, error) { return s.askPeer(ctx, volume) },
	})
}

func (s *server) askPeer(ctx context.Context, volume int32) (volease.Generation, error) {
	question := &CopyReport{Kind: CopyAsksPeer, Term: copies.Term{Volume: volume, Host: s.spec.Host}, QuestionID: rand.Uint64()}
	answers := make(chan volease.Generation, 1)
	s.questions.Store(question.QuestionID, answers)
	defer s.questions.Delete(question.QuestionID)
	for {
		s.sendReport(Report{Copy: question})
		select {
		case generation := <-answers:
			return generation, nil
		case <-ctx.Done():
			return volease.Generation{}, ctx.Err()
		case <-time.After(questionInterval):
		}
	}
}
