package clientengine

import (
	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/proposer"
)

// guardTerm confirms a guard only while its holder is the primary. Client.MoveVolume relies on that for the order of tokens.
type guardTerm struct{ *proposer.Claim }

func (t guardTerm) IsValid(now clock.Instant) bool {
	return t.Claim.IsValid(now) && t.Guarded.IsValid(now)
}

func (t guardTerm) Deadline() clock.Instant { return min(t.Claim.Deadline(), t.Guarded.Deadline()) }
