package consensus

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// MapID identifies a map. The zero value means no map.
type MapID struct {
	Version uint64            `json:"version"`
	Hash    [sha256.Size]byte `json:"hash"`
}

// ComputeMapID returns the MapID of m.
func ComputeMapID(m *placement.Map) MapID { return MapID{m.Version, m.ComputeHash()} }

// Ballot orders the attempts to choose one version. Nonce is random per attempt.
type Ballot struct {
	Counter uint64 `json:"counter"`
	Nonce   uint64 `json:"nonce"`
}

func (b Ballot) isBelow(other Ballot) bool {
	return cmp.Or(cmp.Compare(b.Counter, other.Counter), cmp.Compare(b.Nonce, other.Nonce)) < 0
}

// Phase is the kind of a Request.
type Phase string

// The phases. A commit consists of the first three.
const (
	PhasePrepare Phase = "prepare"
	PhaseAccept  Phase = "accept"
	// PhasePublish only exchanges maps: the side with the earlier version adopts the other's.
	PhasePublish Phase = "publish"
	// PhaseRead also returns the accepted proposal, without a promise.
	PhaseRead Phase = "read"
)

// Request is a proposer's message about the successor of the map Base.
type Request struct {
	Phase  Phase  `json:"phase"`
	Base   MapID  `json:"base"`
	Ballot Ballot `json:"ballot"`
	// Body is the unsigned successor, in PhaseAccept.
	Body   []byte           `json:"body,omitempty"`
	Signer placement.Signer `json:"signer"`
	// ReplacesSigner permits a Signer that Base does not name.
	ReplacesSigner bool `json:"replaces_signer,omitempty"`
	// Signature covers the fields above.
	Signature []byte `json:"signature"`
	// BaseBody and BaseSignature form the document of Base. A transport may omit BaseBody until it gets RefusalNeedsBase.
	BaseBody      []byte `json:"base_body,omitempty"`
	BaseSignature []byte `json:"base_signature,omitempty"`
}

// encodeSignedFields starts with another prefix than a map, so that no request's signature is valid for a map.
func (r *Request) encodeSignedFields() []byte {
	return fmt.Appendf(nil, "volease commit request %q %d %x %d %d %x %t",
		r.Phase, r.Base.Version, r.Base.Hash, r.Ballot.Counter, r.Ballot.Nonce, sha256.Sum256(r.Body), r.ReplacesSigner)
}

func (r *Request) isSignedBy(trusted placement.ClusterPublicKey) bool {
	signer := ed25519.PublicKey(r.Signer[:])
	return slices.ContainsFunc(trusted, func(key ed25519.PublicKey) bool { return key.Equal(signer) }) &&
		ed25519.Verify(signer, r.encodeSignedFields(), r.Signature)
}

// Refusal is why an acceptor has not granted a Request.
type Refusal string

// The refusals. Each completes a sentence whose subject is the acceptor.
const (
	RefusalUntrustedKey Refusal = "lacks the signing key in its cluster_public_key"
	RefusalOtherSigner  Refusal = "has a map that names another signing key"
	RefusalNeedsBase    Refusal = "lacks the map"
	RefusalOtherChain   Refusal = "has a map of another chain"
	RefusalLaterMap     Refusal = "has a later map"
	RefusalLowBallot    Refusal = "has promised a higher ballot"
)

// Reply answers a Request.
type Reply struct {
	Member      placement.MemberID    `json:"member"`
	DirectoryID placement.DirectoryID `json:"directory_id"`
	// Refusal is empty if the request is granted.
	Refusal  Refusal `json:"refusal,omitempty"`
	Promised Ballot  `json:"promised"`
	// Accepted is State.Accepted, in PhasePrepare and PhaseRead.
	Accepted *Request `json:"accepted,omitempty"`
	// Document is the acceptor's signed map, with RefusalLaterMap.
	Document []byte `json:"document,omitempty"`
}
