package proposer

import (
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/session"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// EndReason tells why a Claim ended.
type EndReason uint8

// The first two reasons end a term; all but the last of the others end a claim that was never granted.
const (
	EndReleased      EndReason = iota + 1
	EndExpired                 // the deadline passed, or a suspended term could not resume
	EndCancelled               // Release or Abandon came before a grant
	EndHeldElsewhere           // Try only
	EndUnavailable             // Try only: no majority voted in time
	EndRefused                 // a read-only credential, an unknown cell, or a limit
	EndStale                   // the volume has a higher generation (G3, G4)
	EndStopped                 // Proposer.Stop, whether granted or not
)

// ClaimListener receives the events of a Claim.
type ClaimListener interface {
	OnGranted(now clock.Instant, claim *Claim)
	// OnEnded is called once for every claim, after IsValid has become false.
	OnEnded(now clock.Instant, claim *Claim, reason EndReason)
	// OnReleaseComplete follows OnEnded for every claim that was granted, once a majority has
	// acknowledged the release or every record must have expired.
	OnReleaseComplete(now clock.Instant, claim *Claim)
}

// Claim is one request for a volume's lease and then, once granted, its term. The caller sets the
// exported fields before Proposer.Acquire. The methods are safe for concurrent use.
type Claim struct {
	Volume placement.VolumeRef
	// MinToken is a token that the term's token must exceed.
	MinToken uint64
	// KeepAliveTimeout, if positive, suspends renewal whenever KeepAlive has not been called for
	// that long. The grant counts as a call.
	KeepAliveTimeout time.Duration
	Listener         ClaimListener
	// Replica is nil unless the volume uses generations.
	Replica *Replica
	// IsDraining, if set, keeps the claim from confirming standby checks while it is true (S8). Claims can share it.
	IsDraining *atomic.Bool
	// Try ends the claim, instead of waiting as a standby, if the lease cannot be won now.
	Try bool
	// Rank orders candidates: a lower rank goes first.
	Rank uint8
	// Actions has wire.FlagHandOver and wire.FlagRemoveCopy if the application accepts those requests.
	Actions wire.Flags

	isAbandoned bool
	// isRegistered is set once a Try claim has met other candidates, and so waits in their order until tryUntil (S8).
	isRegistered bool
	// busyMembers holds the members whose last answer to a prepare reported another owner. Unlike volume.blocked, it
	// outlasts the repetition of the prepare.
	busyMembers paxoslease.MemberSet
	// isRecheckDue is set while a failed standby check waits to be repeated.
	isRecheckDue bool
	// isWithdrawing and confirmedAt describe the claim as a standby; see Proposer.StopConfirming.
	isWithdrawing bool
	confirmedAt   atomic.Int64

	token      atomic.Uint64
	deadline   session.Deadline
	hasStandby atomic.Bool
	hasFailed  atomic.Bool
	isHandover atomic.Bool
	keepAlive  keepAlive

	// volume is nil before Acquire and after the end.
	volume *volume
	// next is the claim that waits behind this one for the same volume.
	next *Claim
	// successor is the standby that a release favours, or 0; see Proposer.ChooseSuccessor.
	successor wire.NodeID
	// tryUntil is when a Try claim gives up.
	tryUntil clock.Instant
}

// Token returns the term's fencing token, or 0 before the grant.
func (c *Claim) Token() uint64 { return c.token.Load() }

// Expiry returns the instant at which the term ends unless it is renewed, or 0 before the grant (R2).
func (c *Claim) Expiry() clock.Instant { return c.deadline.Get() }

// Deadline returns the earlier of Expiry and the start of a suspension (F6). It never decreases.
func (c *Claim) Deadline() clock.Instant { return c.deadline.GetValidUntil() }

// GetValidity returns the parts of Deadline.
func (c *Claim) GetValidity() liveness.Validity { return c.deadline.GetValidity() }

// IsValid reports whether the holder may act as primary at now.
func (c *Claim) IsValid(now clock.Instant) bool { return c.deadline.IsValid(now) }

// IsHeld reports whether the term is valid or suspended at now. Once it has returned false for a granted claim it
// always does (R2).
func (c *Claim) IsHeld(now clock.Instant) bool { return c.deadline.IsHeld(now) }

// Invalidate makes IsValid false at once, ahead of Proposer.Release.
func (c *Claim) Invalidate() { c.deadline.Invalidate() }

// MarkFailed makes the acceptors' monitoring count the term's release as an expiry.
func (c *Claim) MarkFailed() { c.hasFailed.Store(true) }

// ExpectSuccessor makes the answers to lookups tell a draining standby that the term will be handed over.
func (c *Claim) ExpectSuccessor() { c.isHandover.Store(true) }

// getReleaseFlags returns the flags of a release before the deadline.
func (c *Claim) getReleaseFlags() wire.Flags {
	if c.hasFailed.Load() {
		return wire.FlagTerm | wire.FlagExpired
	}
	return wire.FlagTerm
}

// ExpectsSuccessor reports whether ExpectSuccessor has been called.
func (c *Claim) ExpectsSuccessor() bool { return c.isHandover.Load() }

// Describe implements lookup.Term.
func (c *Claim) Describe() (rank uint8, actions wire.Flags) { return c.Rank, c.Actions }

// ForgetSuccessor undoes Proposer.ChooseSuccessor. Unlike the other methods, it must run on the engine's goroutine.
func (c *Claim) ForgetSuccessor() { c.successor = 0 }

// ConfirmedAt returns when the claim last confirmed a standby check, or 0.
func (c *Claim) ConfirmedAt() clock.Instant { return clock.Instant(c.confirmedAt.Load()) }

func (c *Claim) mayConfirm() bool {
	return !c.Try && !c.isWithdrawing && (c.IsDraining == nil || !c.IsDraining.Load())
}

// HasStandby reports whether the cell knows another server that waits for the lease.
func (c *Claim) HasStandby() bool { return c.hasStandby.Load() }

// KeepAlive records that the volume's worker was alive at now.
func (c *Claim) KeepAlive(now clock.Instant) { c.keepAlive.record(now) }

// keepAlive holds the last instant at which the application proved that it was alive.
type keepAlive struct{ lastAt atomic.Int64 }

func (k *keepAlive) record(now clock.Instant) { k.lastAt.Store(int64(now)) }

func (k *keepAlive) hasLapsed(now clock.Instant, timeout time.Duration) bool {
	return timeout > 0 && now.Sub(clock.Instant(k.lastAt.Load())) > timeout
}
