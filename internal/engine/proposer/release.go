package proposer

import (
	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/session"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// release is a volume's latest release. It covers the earlier ones, and withdraws the prepares before it.
type release struct {
	releasedBallot
	acknowledged paxoslease.MemberSet
	isWithdrawal bool
	// isPending reports that a majority may still have a record that the release removes.
	isPending bool
	// claims wait for OnReleaseComplete.
	claims []*Claim
	// groups holds the groups whose renewals extend the records of those terms.
	groups  []*session.Group
	beganAt clock.Instant
	// expiry is when every record must have expired.
	expiry clock.Instant
	// resentAt is when members last had to acknowledge the release again.
	resentAt clock.Instant
	timer    timer.Timer[*volume]
}

// releaser sends each release until every member has acknowledged it (R6).
type releaser struct {
	volumes  *volumeTable
	sessions *session.Table
	// The active members get a release before those in reserve (R12).
	sendQueue, reserveQueue *channel.SendQueue
	// withdrawalQueue has the releases that only withdraw a prepare.
	withdrawalQueue *channel.SendQueue
	timers          timer.Heap[*volume]
	// onFinished is called when a volume no longer has a release.
	onFinished   func(*volume)
	releaseCount uint64
	pendingCount int
	// progressAt is when a pending release last began or completed.
	progressAt clock.Instant
}

// begin releases the counter of v, whose term, if it had one, must have ended. claim may be nil.
func (r *releaser) begin(now clock.Instant, v *volume, released releasedBallot, claim *Claim) {
	r.releaseCount++
	if v.release == nil {
		v.release = &release{beganAt: now}
		v.release.timer.Value = v
	}
	if claim == nil && v.release.isPending {
		released = v.release.releasedBallot // A withdrawal must not hide how the previous term has ended.
	}
	released.ballot.Counter = v.counter
	v.release.releasedBallot = released
	v.release.isWithdrawal = v.state == stateWaiting && len(v.release.claims) == 0
	if !v.release.isWithdrawal {
		r.progressAt = now
	}
	if !v.release.isWithdrawal && !v.release.isPending {
		v.release.isPending = true
		r.pendingCount++
	}
	v.release.expiry = now.Add(paxoslease.MultiplyByDrift(r.sessions.Map().Timing.MaxLeaseDuration))
	r.timers.SetNoLaterThan(&v.release.timer, v.release.expiry)
	if claim != nil {
		v.release.claims = append(v.release.claims, claim)
	}
	if group := v.ballot.EndDetachment(); claim != nil && group != nil {
		v.release.groups = append(v.release.groups, group)
		// R7: the group's next renewal may overtake the release. Moving for a released term too would cost leases (bug 574).
		if released.flags.Has(wire.FlagExpired) && v.ballot.IsGrouped() {
			group.Retire()
		}
		durations := r.sessions.Durations()
		r.timers.SetNoLaterThan(&v.release.timer, now.Add(durations.RenewInterval))
		// R7: before then, steps would extend the records of a short term far beyond its deadline.
		if durations.ComputeRenewal(claim.Expiry().Sub(now)) < durations.Lease {
			r.timers.SetNoLaterThan(&v.release.timer, v.cell.computeReviewTime(now))
		}
	}
	r.send(v, v.cell.AllMembers())
}

// send makes members get the release of v, if it has one.
func (r *releaser) send(v *volume, members paxoslease.MemberSet) {
	if v.release == nil {
		return
	}
	v.release.acknowledged &^= members
	if v.release.isWithdrawal {
		v.cell.Mark(r.withdrawalQueue, members, v.getHandle())
		return
	}
	v.cell.Mark(r.sendQueue, members&v.cell.Active, v.getHandle())
	v.cell.Mark(r.reserveQueue, members&^v.cell.Active, v.getHandle())
}

// resend is send after a change of the cell or of a session. members get the full time to acknowledge again,
// because the end of their sessions would drop the groups of healthy terms, and cause the next resend.
func (r *releaser) resend(now clock.Instant, v *volume, members paxoslease.MemberSet) {
	if v.release != nil {
		v.release.resentAt = now
		r.send(v, members)
	}
}

// encode implements channel.Encoder for a volume's handle.
func (r *releaser) encode(_ clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
	v := r.volumes.FindByHandle(handle)
	if v == nil || v.release == nil {
		return
	}
	if member := v.cell.FindMember(session.FromPeer(peer)); member >= 0 && !v.release.acknowledged.Has(member) {
		batch.Append(&wire.Entry{
			Kind: wire.KindRelease, Flags: v.release.flags, Key: v.key, Handle: handle, Counter: v.release.ballot.Counter, Value: uint64(v.release.target),
		})
	}
}

// acknowledge records that members need not get the release of v.
func (r *releaser) acknowledge(now clock.Instant, v *volume, members paxoslease.MemberSet) {
	v.release.acknowledged |= members
	if v.cell.Quorum.HasMajority(v.release.acknowledged) {
		r.complete(now, v)
	}
	// A former member may have the record, and needs the release if it joins the cell again.
	if v.release.acknowledged == v.cell.AllMembers() && now >= v.cell.FormerRecordsExpiry {
		r.finish(v)
	}
}

func (r *releaser) complete(now clock.Instant, v *volume) {
	if v.release.isPending {
		v.release.isPending = false
		r.pendingCount--
		r.progressAt = now
	}
	for _, claim := range v.release.claims {
		claim.Listener.OnReleaseComplete(now, claim)
	}
	v.release.claims = nil
}

// retireReleasedGroups lets the records expire at a member that gets renewals, but not the release (R7). Once a
// majority has the release, a silent member is no reason to move terms.
func (v *volume) retireReleasedGroups() {
	for member, s := range v.cell.Members {
		mayBeRenewed := len(v.release.claims) > 0 || s.Peer.HasAnsweredSince(v.release.beganAt)
		if !v.release.acknowledged.Has(member) && mayBeRenewed {
			for _, g := range v.release.groups {
				g.Retire()
			}
		}
	}
	v.release.groups = nil
}

func (r *releaser) handleTimer(now clock.Instant, v *volume) {
	// A release that only waits in a queue is no reason to move terms, which would then depend on that queue.
	if len(v.release.claims) > 0 && now < v.release.expiry && r.sessions.IsLoaded(now) {
		r.timers.Set(&v.release.timer, now.Add(timing.MaxRoundTrip))
		return
	}
	// Until expiry, the other candidates can forward a release that a majority has (S6).
	if len(v.release.claims) > 0 || now >= v.release.expiry {
		v.retireReleasedGroups()
	}
	if now < v.release.expiry {
		r.timers.Set(&v.release.timer, v.release.expiry)
		return
	}
	r.complete(now, v)
	if giveUpAt := max(v.release.expiry, v.release.resentAt).Add(timing.SessionTimeout); now < giveUpAt {
		r.timers.Set(&v.release.timer, giveUpAt)
		return
	}
	// Such a member may still have the waiter, or the record in a group.
	for member, s := range v.cell.Members {
		if !v.release.acknowledged.Has(member) {
			s.End()
		}
	}
	r.finish(v)
}

func (r *releaser) finish(v *volume) {
	r.timers.Stop(&v.release.timer)
	v.release = nil
	r.onFinished(v)
}
