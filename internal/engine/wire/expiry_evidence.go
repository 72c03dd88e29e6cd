package wire

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// Term identifies one lease of a volume in the acceptors' expiry logs.
type Term struct {
	Key   placement.VolumeKey `json:"key"`
	Token uint64              `json:"token"`
}

// ExpiryEvidence is what one acceptor knows about a Term that another has logged as expired.
type ExpiryEvidence uint8

// The bits of ExpiryEvidence.
const (
	EvidenceExpired  ExpiryEvidence = 1 << iota // the log has the term
	EvidenceVacant                              // the log has the volume as without a primary
	EvidenceTermLive                            // the term has a live record
	EvidenceHeld                                // some ballot has a live record of the volume
	EvidenceComplete                            // the log has been copied under the requester's map, so a missing entry is evidence too
	EvidenceUnseen                              // the volume is neither held nor vacant, and has no entry or release of this or a later ballot
)

// ExpiryDigest summarizes one cell of an acceptor's expiry log.
type ExpiryDigest struct {
	// Expiries and Vacancies are sums of the hashes of the terms with EvidenceExpired and with EvidenceVacant.
	Expiries, Vacancies uint64
	// IsComplete corresponds to EvidenceComplete.
	IsComplete bool
}

// ReleaseSummary has upper bounds of the counters whose release an acceptor may have seen.
type ReleaseSummary struct {
	// BoundsByPrefix has the highest bounds, by the first 16 bits of a key. CommonBound applies to all other keys.
	BoundsByPrefix map[uint16]uint64 `json:"bounds_by_prefix,omitempty"`
	CommonBound    uint64            `json:"common_bound,omitempty"`
}
