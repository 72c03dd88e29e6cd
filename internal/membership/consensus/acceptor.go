package consensus

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// ErrLegacyMap means that a map of the formats 1 to 3 was offered after the migration had begun.
var ErrLegacyMap = errors.New("the map has a format that this acceptor has migrated from")

// State is what an acceptor stores (M1). Its methods return a modified copy.
type State struct {
	DirectoryID placement.DirectoryID
	Current     placement.SignedMap
	// Promised and Accepted concern the successor of Current. Accepted keeps its signature, so that no reply can
	// make a proposer sign a body that no holder of a signing key has proposed.
	Promised Ballot
	Accepted *Request
	// IsUpgraded means that the directory was a release's with a map store, and not provisional. It votes under
	// legacy maps, unless IsUnconfirmed: such a directory has no identity, and may be a backup from before the migration.
	IsUpgraded, IsUnconfirmed bool
}

// IsUnmigrated reports whether the directory proves that the migration had not begun when it was last written.
func (s State) IsUnmigrated() bool { return s.IsUpgraded && s.Promised == Ballot{} }

// IsEnrolled reports whether the acceptor self may vote on leases under Current (M2).
func (s State) IsEnrolled(self placement.MemberID) bool {
	m := s.Current.Map
	if m == nil {
		return false
	}
	if m.IsLegacy() {
		return s.IsUpgraded && !s.IsUnconfirmed
	}
	return m.GetState(self).DirectoryID == s.DirectoryID
}

// AdoptMap returns the state with the verified map offered, if that descends from Current (M2). An ancestor changes nothing.
func (s State) AdoptMap(offered placement.SignedMap) (next State, isChanged bool, err error) {
	if current := s.Current.Map; current != nil {
		if err := placement.CheckSameChain(current, offered.Map); err != nil || offered.Map.Version <= current.Version {
			return s, false, err
		}
		if hasMigrated := !current.IsLegacy() || s.Promised != (Ballot{}); hasMigrated && offered.Map.IsLegacy() {
			return s, false, ErrLegacyMap
		}
	}
	isLegacy := offered.Map.IsLegacy()
	return State{DirectoryID: s.DirectoryID, Current: offered, IsUpgraded: s.IsUpgraded && isLegacy, IsUnconfirmed: s.IsUnconfirmed && isLegacy}, true, nil
}

// HandleRequest is the acceptor's side of M3. An acceptor that is not enrolled replies too, and the proposer does not count it.
func (s State) HandleRequest(self placement.MemberID, trusted placement.ClusterPublicKey, request Request) (next State, isChanged bool, reply Reply) {
	next, refusal := s.adoptBase(trusted, &request)
	if refusal == "" && (request.Phase == PhasePrepare || request.Phase == PhaseAccept) {
		next, refusal = next.castVote(request)
	}
	reply = Reply{Member: self, DirectoryID: s.DirectoryID, Refusal: refusal, Promised: next.Promised}
	if refusal == RefusalLaterMap {
		reply.Document = next.Current.Document
	} else if refusal == "" && (request.Phase == PhasePrepare || request.Phase == PhaseRead) {
		reply.Accepted = next.Accepted
	}
	return next, next.Current.Map != s.Current.Map || next.Promised != s.Promised || next.Accepted != s.Accepted, reply
}

// adoptBase returns a state whose map is request.Base, or a refusal.
func (s State) adoptBase(trusted placement.ClusterPublicKey, request *Request) (State, Refusal) {
	switch current := s.Current.Map; {
	case !request.isSignedBy(trusted):
		return s, RefusalUntrustedKey
	case current == nil || current.Version < request.Base.Version:
	case ComputeMapID(current) == request.Base:
		return s, ""
	case current.Contradicts(request.Base.Version, request.Base.Hash):
		return s, RefusalOtherChain
	default:
		return s, RefusalLaterMap
	}
	body := request.BaseBody
	if len(body) == 0 && s.Accepted != nil {
		body = s.Accepted.Body
	}
	if sha256.Sum256(body) != request.Base.Hash {
		return s, RefusalNeedsBase
	}
	base, err := verifyDocument(slices.Concat(body, request.BaseSignature), trusted)
	if err != nil {
		return s, RefusalUntrustedKey
	}
	next := s
	if s.Accepted == nil {
		next.Promised = Ballot{} // A migration that began on an outdated legacy map can start again on the later one.
	}
	if next, _, err = next.AdoptMap(base); err != nil {
		return s, RefusalOtherChain
	}
	return next, ""
}

func (s State) castVote(request Request) (State, Refusal) {
	if !request.ReplacesSigner && !isSigner(s.Current.Map, request.Signer) {
		return s, RefusalOtherSigner
	}
	if request.Ballot.isBelow(s.Promised) {
		return s, RefusalLowBallot
	}
	s.Promised = request.Ballot
	if request.Phase == PhaseAccept {
		request.BaseBody, request.BaseSignature = nil, nil
		s.Accepted = &request
	}
	return s, ""
}

func isSigner(m *placement.Map, signer placement.Signer) bool {
	return m.IsLegacy() || m.Membership.Signer == signer
}

func verifyDocument(document []byte, trusted placement.ClusterPublicKey) (placement.SignedMap, error) {
	m, err := placement.VerifyMap(document, trusted)
	return placement.SignedMap{Map: m, Document: document}, err
}
