package session

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxMovedGroupSize is the size up to which the other terms of a group move instead. They fit one datagram, like a
// detachment, and the stopped term's records then expire whichever datagrams are lost.
const maxMovedGroupSize = 24

// detachment moves the records of one stopped term to a group that is never renewed, so that they expire. That
// costs one entry per member, whereas moving the other terms away costs up to maxGroupSize, and puts them at risk (P7).
type detachment struct {
	source   *Group
	targetID paxoslease.GroupID
	deadline clock.Instant
	// pending holds the members at which the renewals of source may still extend the record.
	pending paxoslease.MemberSet
}

// Detach ends the renewal of one term, which keeps its deadline and is not released. A large group is renewed as before.
func (r *Renewer) Detach(b *Ballot) {
	g := b.group
	if g == nil || g.isEnding() || len(g.ballots) <= maxMovedGroupSize {
		r.StopRenewal(b)
		return
	}
	r.Leave(b)
	d := &detachment{source: g, deadline: b.deadline.Get(), pending: g.cell.AllMembers()}
	if count := len(g.detachments); count > 0 && g.detachments[count-1].deadline == d.deadline {
		d.targetID = g.detachments[count-1].targetID
	} else {
		d.targetID = r.drawGroupID(mergedGroupIDOffset)
	}
	b.detachment, b.groupID = d, d.targetID
	g.detachments = append(g.detachments, d)
	g.hadDetachment = true
	for member := range g.cell.Members {
		r.config.OnUnattached(b.Handle, member)
	}
}

// GetUndetachedMembers returns the members that still need the request of a term after Renewer.Detach.
func (b *Ballot) GetUndetachedMembers() paxoslease.MemberSet {
	if b.detachment == nil {
		return 0
	}
	return b.detachment.pending
}

// ObserveDetached handles an answer which shows that member has no record of b in the group that b has left.
func (b *Ballot) ObserveDetached(member int) {
	if b.detachment != nil {
		b.detachment.pending.Remove(member)
	}
}

// EndDetachment must be called when the term of b ends. It returns the group whose renewals extend the term's records
// until its release arrives, or nil.
func (b *Ballot) EndDetachment() *Group {
	g := b.group
	if b.GetUndetachedMembers() != 0 && g == nil {
		g = b.detachment.source
		b.detachment.pending = 0
	}
	b.detachment = nil
	return g
}

// computeDuration returns D for the request. It extends no record, unless a shorter one could expire in transit (R8).
func (d *detachment) computeDuration(now clock.Instant, durations paxoslease.Durations) time.Duration {
	return min(durations.Lease, max(d.deadline.Sub(now), min(durations.RenewInterval, timing.ExtensionSlack)))
}

// reevaluateDetachments retires g if its next renewal may extend the record of a stopped term beyond R7. Like a release, a
// request that only waits in a queue, or for a silent minority, is no reason to move terms.
func (r *Renewer) reevaluateDetachments(now clock.Instant, g *Group) {
	g.detachments = slices.DeleteFunc(g.detachments, func(d *detachment) bool {
		durations := r.table.Durations()
		isLate := now.Add(durations.ComputeRenewal(g.earliestDeadline.Sub(now))) > d.deadline.Add(durations.ComputeRenewal(0))
		mayBeRenewed := d.pending&^g.cell.FindSilentMembers() != 0 || g.cell.Quorum.IsBlockedBy(d.pending)
		if isLate && mayBeRenewed && !r.table.IsLoaded(now) {
			g.Retire()
		}
		return d.pending == 0 || now >= d.deadline
	})
}
