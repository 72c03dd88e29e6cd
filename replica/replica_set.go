package replica

import (
	"fmt"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease"
)

// maxHistoryLength limits replicaSet.History.
const maxHistoryLength = 16

// CopyID identifies one copy of a volume. It is random, and is drawn when an empty or a copied directory is opened.
type CopyID string

// replicaSet is a generation with the copies that may have it. Its methods are the rules G1 and G4, without I/O.
// It is immutable. The zero value is that of an empty copy.
type replicaSet struct {
	HasGeneration bool               `json:"has_generation"`
	Generation    volease.Generation `json:"generation"`
	// Members is sorted.
	Members   []CopyID         `json:"members,omitzero"`
	Anonymous anonymousMembers `json:"anonymous,omitzero"`
	// History has the tokens of the last generations before Generation, in ascending order.
	History []uint64 `json:"history,omitzero"`
	// LastSequences has, for tokens of History, the last write of that term that its successor had.
	LastSequences map[uint64]uint64 `json:"last_sequences,omitzero"`
}

// anonymousMembers are members whose IDs are unknown: the other copy of a directory of format 1, or the other first
// copies after Copy.Initialize. They are recognized by their generation, because a replaced copy has a lower one and a
// replacement has none. The first complete advance removes them.
type anonymousMembers struct {
	Count         int                `json:"count"`
	MinGeneration volease.Generation `json:"min_generation"`
}

// countFirstCopies returns the number of other first copies, which Copy.Initialize may have underestimated, or 0 once they are known.
func (a anonymousMembers) countFirstCopies() int {
	if a.MinGeneration != (volease.Generation{}) {
		return 0
	}
	return a.Count
}

func sortMembers(lists ...[]CopyID) []CopyID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func (s replicaSet) isSoleCopy() bool { return len(s.Members)+s.Anonymous.Count == 1 }

func (s replicaSet) hasExactly(members []CopyID) bool {
	return s.Anonymous.Count == 0 && slices.Equal(s.Members, members)
}

func (s replicaSet) hasGenerationOf(other replicaSet) bool {
	return s.HasGeneration && other.HasGeneration && s.Generation == other.Generation
}

func (s replicaSet) hasAtLeast(generation volease.Generation) bool {
	return s.HasGeneration && s.Generation.Compare(generation) >= 0
}

// beginAdvance returns what the holder with token stores before it publishes: a new generation with the union (G1, step 2).
func (s replicaSet) beginAdvance(token uint64, target []CopyID) replicaSet {
	next := replicaSet{HasGeneration: true, Generation: s.Generation.Next(token), Members: sortMembers(s.Members, target), Anonymous: s.Anonymous}
	if next.History, next.LastSequences = s.History, s.LastSequences; token != s.Generation.Token {
		next.History = append(slices.Clip(s.History[max(0, len(s.History)+1-maxHistoryLength):]), s.Generation.Token)
	}
	return next
}

// finishAdvance returns what the holder stores after it has published (G1, step 4).
func (s replicaSet) finishAdvance(target []CopyID) replicaSet {
	return replicaSet{HasGeneration: true, Generation: s.Generation, Members: target, History: s.History, LastSequences: s.LastSequences}
}

// hasSkippedTerm reports whether the generation of s provably descends from none that the term with token has created.
func (s replicaSet) hasSkippedTerm(token uint64) bool {
	tokens := append(slices.Clip(s.History), s.Generation.Token)
	return token > tokens[0] && !slices.Contains(tokens, token)
}

// addLastWrite records the last write with which a later term has begun, if that is from the term of the generation.
func (s replicaSet) addLastWrite(last position) replicaSet {
	if last.Token == 0 || last.Token != s.Generation.Token {
		return s
	}
	sequences := map[uint64]uint64{}
	maps.Copy(sequences, s.LastSequences)
	maps.DeleteFunc(sequences, func(token, _ uint64) bool { return !slices.Contains(s.History, token) })
	sequences[last.Token], s.LastSequences = last.Sequence, sequences
	return s
}

// hasSkippedWrite reports whether the generation of s provably descends from a copy without the write at p.
func (s replicaSet) hasSkippedWrite(p position) bool {
	last, isKnown := s.LastSequences[p.Token]
	return isKnown && last < p.Sequence
}

// mergeSet returns what a recipient stores: the higher generation and, for equal ones, the smaller set (G1).
func (s replicaSet) mergeSet(received replicaSet) replicaSet {
	isSmaller := len(received.Members)+received.Anonymous.Count < len(s.Members)+s.Anonymous.Count
	if !s.hasAtLeast(received.Generation) || s.hasGenerationOf(received) && isSmaller {
		return received
	}
	return s
}

// evaluateAnswers applies G4 for the copy own. It returns a generation above that of s if a copy has one, the generation of
// s if all other members have answered, and an error otherwise.
func (s replicaSet) evaluateAnswers(own CopyID, answers map[CopyID]replicaSet) (volease.Generation, error) {
	anonymousCount := 0
	for id, answer := range answers {
		if answer.Generation.Compare(s.Generation) > 0 {
			return answer.Generation, nil
		}
		if id != own && answer.hasAtLeast(s.Anonymous.MinGeneration) {
			anonymousCount++
		}
	}
	for _, id := range s.Members {
		if _, hasAnswered := answers[id]; !hasAnswered && id != own {
			return s.Generation, fmt.Errorf("the member %s has not answered", id)
		}
	}
	if anonymousCount < s.Anonymous.Count {
		return s.Generation, fmt.Errorf("%d of %d other copies with generation %s have answered", anonymousCount, s.Anonymous.Count, s.Anonymous.MinGeneration)
	}
	return s.Generation, nil
}

// pairState is the content of the state file in format 1, which had a fixed pair of copies without IDs.
type pairState struct {
	HasGeneration bool               `json:"has_generation"`
	Generation    volease.Generation `json:"generation"`
	IsSoleCopy    bool               `json:"is_sole_copy"`
	// Advance states, if IsPending is set, that the other copy may still have the generation Previous.
	Advance struct {
		IsPending bool               `json:"is_pending"`
		Previous  volease.Generation `json:"previous"`
	} `json:"advance"`
}

// convertToSet migrates the state of the copy that gets the ID own.
func (p pairState) convertToSet(own CopyID) replicaSet {
	if !p.HasGeneration {
		return replicaSet{}
	}
	set := replicaSet{HasGeneration: true, Generation: p.Generation, Members: []CopyID{own}}
	switch {
	case p.IsSoleCopy:
	case p.Advance.IsPending:
		set.Anonymous = anonymousMembers{Count: 1, MinGeneration: p.Advance.Previous}
	default:
		set.Anonymous = anonymousMembers{Count: 1, MinGeneration: p.Generation}
	}
	return set
}
