package paxoslease

import (
	"cmp"
	"fmt"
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
	return cmp.Or(cmp.Compare(g.Token, other.Token), cmp.Compare(g.Sequence, other.Sequence)) > 0
}

// ComputeNext returns the generation to which the term with token advances from g (G1).
func (g Generation) ComputeNext(token uint64) Generation {
	return Generation{Token: token, Sequence: g.Sequence + 1, IsSet: true}
}

// Provenance orders the ways in which an acceptor has learned a generation: by epoch, and within
// an epoch a renewal before a recovery.
type Provenance uint64

// UnknownProvenance is that of a generation that is known in no epoch.
const UnknownProvenance Provenance = 0

func encodeRenewal(epoch uint64) Provenance  { return Provenance(2 * epoch) }
func encodeRecovery(epoch uint64) Provenance { return Provenance(2*epoch + 1) }

// GenerationRecord is one acceptor incarnation's knowledge of a volume's generation (G2).
type GenerationRecord struct {
	// Highest stays when a cell change makes it unknown, so that a delayed renewal cannot set a lower one.
	Highest    Generation
	Provenance Provenance
}

// Refuses reports whether a prepare or a propose that states candidate is refused (G3).
func (r GenerationRecord) Refuses(candidate Generation, isForced bool) bool {
	return !isForced && r.Highest.Exceeds(candidate)
}

// ObserveAcceptance applies an accepted request that states generation, and reports whether r may have changed.
func (r *GenerationRecord) ObserveAcceptance(generation Generation, cell CellKnowledge, isRenewal bool) bool {
	// G2: the sender of a propose may be stale.
	if !isRenewal || !generation.IsSet {
		return false
	}
	r.raise(generation, encodeRenewal(cell.Epoch))
	return true
}

// Rebind moves r to a cell that has got the volume in epoch. Highest stays, but is known there only if isKnown (V5).
func (r *GenerationRecord) Rebind(epoch uint64, isKnown bool) {
	r.Provenance = UnknownProvenance
	if isKnown {
		r.Provenance = encodeRenewal(epoch)
	}
}

// Recover applies tally if its sources are a majority of oldSet, and reports whether they are (G6).
func (r *GenerationRecord) Recover(tally RecoveryTally, oldSet MemberSet, cell CellKnowledge) bool {
	if !isMajority(tally.Sources, oldSet) {
		return false
	}
	r.raise(tally.Highest, encodeRecovery(cell.Epoch))
	return true
}

func (r *GenerationRecord) raise(generation Generation, provenance Provenance) {
	if generation.Exceeds(r.Highest) {
		r.Highest = generation
	}
	r.Provenance = max(r.Provenance, provenance)
}

// GetKnown returns the generation that is known in the current epoch of cell, or none (G2).
func (r GenerationRecord) GetKnown(cell CellKnowledge) Generation {
	if r.Provenance < cell.MinProvenance {
		return Generation{}
	}
	return r.Highest
}

// NeedsRecovery reports whether the generation is unknown, or would become so when the joint epoch of cell finishes (G6).
func (r GenerationRecord) NeedsRecovery(cell CellKnowledge) bool {
	return !r.GetKnown(cell).IsSet || cell.ForgetsRenewals && r.Provenance < encodeRecovery(cell.Epoch)
}

// RecoveryTally collects what the members of a cell's old set know about one volume in one epoch (G6).
type RecoveryTally struct {
	Highest Generation
	Sources MemberSet
}

// Add counts source, unless known is no generation.
func (t *RecoveryTally) Add(source MemberSet, known Generation) {
	if known.IsSet {
		t.Sources |= source
	}
	if known.Exceeds(t.Highest) {
		t.Highest = known
	}
}

// CellKnowledge tells which of an acceptor's generations in one cell are known (G2).
type CellKnowledge struct {
	Epoch         uint64
	MinProvenance Provenance
	// ForgetsRenewals is SetChange.ForgetsRenewals for the completion of Epoch, and false unless that is joint.
	ForgetsRenewals bool
	// KnownDigest is the sum of the key hashes of the known generations, and recoveredDigest that of those recovered in Epoch.
	KnownDigest, recoveredDigest uint64
}

// AddToDigests counts record under keyHash. The negated hash undoes that.
func (k *CellKnowledge) AddToDigests(record GenerationRecord, keyHash uint64) {
	if record.GetKnown(*k).IsSet {
		k.KnownDigest += keyHash
	}
	if record.Provenance == encodeRecovery(k.Epoch) {
		k.recoveredDigest += keyHash
	}
}

// GetCompleteDigest covers the generations that need no recovery. A peer with this KnownDigest has nothing to add.
func (k CellKnowledge) GetCompleteDigest() uint64 {
	if k.ForgetsRenewals {
		return k.recoveredDigest
	}
	return k.KnownDigest
}

// SetChange is the replacement of a cell's old set, as one acceptor sees it.
type SetChange struct{ WasMember, IsSmaller bool }

// ForgetsRenewals reports whether only recovered generations stay known. The members that have
// missed an advance must remain a minority of those that know (G2).
func (c SetChange) ForgetsRenewals() bool { return !c.WasMember || c.IsSmaller }

// CellChange is a cell's next configuration as one acceptor sees it.
type CellChange struct {
	Epoch uint64
	// IsConsecutive tells that no configuration can lie in between.
	IsConsecutive bool
	// WasJoint describes the previous configuration. HasSameMembers tells that its old set is also that of Epoch.
	WasJoint, HasSameMembers bool
	SetChange
}

// Apply adopts change (G2).
func (k *CellKnowledge) Apply(change CellChange) {
	// If the cell has left that set and returned, a majority of the set has adopted a joint configuration in between (M6).
	maySkip := change.HasSameMembers && !change.WasJoint
	switch {
	case !change.IsConsecutive && !maySkip:
		k.MinProvenance, k.KnownDigest = encodeRenewal(change.Epoch), 0
	case change.ForgetsRenewals():
		k.MinProvenance, k.KnownDigest = encodeRecovery(k.Epoch), k.recoveredDigest
	}
	k.Epoch, k.recoveredDigest = change.Epoch, 0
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
