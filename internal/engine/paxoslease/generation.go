package paxoslease

import (
	"cmp"
	"fmt"
	"slices"
)

// Generation orders the copies of a volume. The zero value is no generation, which is below (0, 0).
type Generation struct {
	// Token is that of the term that created the generation.
	Token    uint64
	Sequence uint64
	IsSet    bool
}

// String returns "token.sequence", or "" for no generation.
func (g Generation) String() string {
	if !g.IsSet {
		return ""
	}
	return fmt.Sprintf("%d.%d", g.Token, g.Sequence)
}

// Exceeds reports whether g is higher than other.
func (g Generation) Exceeds(other Generation) bool {
	if !g.IsSet || !other.IsSet {
		return g.IsSet
	}
	return compareGenerations(g, other) > 0
}

// compareGenerations orders two generations that are set.
func compareGenerations(g, other Generation) int {
	return cmp.Or(cmp.Compare(g.Token, other.Token), cmp.Compare(g.Sequence, other.Sequence))
}

// ComputeNext returns the generation to which the term with token advances from g (G1).
func (g Generation) ComputeNext(token uint64) Generation {
	return Generation{Token: token, Sequence: g.Sequence + 1, IsSet: true}
}

// GenerationRecord is one acceptor incarnation's knowledge of a volume's generation (G2).
type GenerationRecord struct {
	// Highest stays when a cell change makes it unknown, so that a delayed renewal cannot set a lower one.
	Highest Generation
	// Epoch is the newest configuration that a renewal with a generation has named.
	Epoch uint64
}

// Refuses reports whether a prepare or a propose that states candidate is refused (G3).
func (r GenerationRecord) Refuses(candidate Generation, isForced bool) bool {
	return !isForced && r.Highest.Exceeds(candidate)
}

// ObserveAcceptance applies an accepted request that states generation, and reports whether r may have changed.
func (r *GenerationRecord) ObserveAcceptance(generation Generation, epoch uint64, isRenewal bool) bool {
	// G2: the sender of a propose may be stale.
	if !isRenewal || !generation.IsSet {
		return false
	}
	if generation.Exceeds(r.Highest) {
		r.Highest = generation
	}
	r.Epoch = max(r.Epoch, epoch)
	return true
}

// GetKnown returns the generation that is known to a request for requestEpoch, or none (G2).
func (r GenerationRecord) GetKnown(epochs EpochRange, requestEpoch uint64) Generation {
	minEpoch := epochs.First
	if requestEpoch > epochs.Last {
		minEpoch = requestEpoch
	}
	if r.Epoch < minEpoch {
		return Generation{}
	}
	return r.Highest
}

// EpochRange holds the configurations of a cell, up to the acceptor's current one, across which its generations stay known.
type EpochRange struct{ First, Last uint64 }

// CellChange is a cell's next configuration as one acceptor sees it. The sets that it compares are those
// without the joining members of a joint configuration.
type CellChange struct {
	Epoch uint64
	// IsConsecutive tells that no configuration can lie in between.
	IsConsecutive bool
	// HasSameMembers tells that the sets are equal, and that the last change to end in between, if any, was aborted.
	HasSameMembers bool
	WasMember      bool
	IsSmaller      bool
}

// Extend applies change. The members that have missed an advance must remain a minority of those that know (G2).
func (e *EpochRange) Extend(change CellChange) {
	e.Last = change.Epoch
	if !change.IsConsecutive && !change.HasSameMembers || !change.WasMember || change.IsSmaller {
		e.First = change.Epoch
	}
}

// SelectCopiedGeneration returns the lowest generation that no member of some majority exceeds, or none (G6). known has
// one generation for each of the memberCount old members that knows one, and is reordered.
func SelectCopiedGeneration(known []Generation, memberCount int) Generation {
	index := memberCount / 2
	if index >= len(known) {
		return Generation{}
	}
	slices.SortFunc(known, compareGenerations)
	return known[index]
}

// Candidate is what a replica has stored when it asks for the lease.
type Candidate struct {
	Generation Generation
	IsSoleCopy bool
	// IsForced is the operator's override (G5).
	IsForced bool
}

// GetMinToken returns the token that the candidate's counter must exceed (G3).
func (c Candidate) GetMinToken() uint64 { return c.Generation.Token }

// MayReportGrant reports whether a candidate that has won lacks no acknowledged write (G3, G4). peerAnswer is
// the other replica's answer to a question that was asked after winning, or none.
func (c Candidate) MayReportGrant(hasKnowingMajority bool, peerAnswer Generation) bool {
	isConfirmed := peerAnswer.IsSet && !peerAnswer.Exceeds(c.Generation)
	return hasKnowingMajority || c.IsSoleCopy || isConfirmed || c.IsForced
}
