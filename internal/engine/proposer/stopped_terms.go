package proposer

import "github.com/jinhae-cloud/volease/internal/support/timer"

// stoppedTermSet orders the deadlines of the held terms that are in no group, for Status.MinTimeLeft.
type stoppedTermSet struct {
	entries   map[*volume]*timer.Timer[struct{}]
	deadlines timer.Heap[struct{}]
}

// updateVolume must follow each change of whether v is such a term.
func (s *stoppedTermSet) updateVolume(v *volume) {
	entry, isStopped := s.entries[v], v.state == stateHolding && !v.ballot.IsGrouped()
	switch {
	case isStopped && entry == nil:
		if s.entries == nil {
			s.entries = map[*volume]*timer.Timer[struct{}]{}
		}
		s.entries[v] = &timer.Timer[struct{}]{}
		s.deadlines.Set(s.entries[v], v.claim.Expiry())
	case !isStopped && entry != nil:
		s.deadlines.Stop(entry)
		delete(s.entries, v)
	}
}
