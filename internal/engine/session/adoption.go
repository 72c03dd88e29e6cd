package session

import (
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// ListGroupHandles returns the handles of b and of the other ballots in its group.
func (b *Ballot) ListGroupHandles() []uint32 {
	if b.group == nil {
		return []uint32{b.Handle}
	}
	handles := make([]uint32, len(b.group.ballots))
	for index, member := range b.group.ballots {
		handles[index] = member.Handle
	}
	return handles
}

// CheckTerms must precede AdoptConfiguration and Rebind, whose renewals must skip the same terms of the group of b as a tick's.
func (r *Renewer) CheckTerms(now clock.Instant, b *Ballot) {
	if g := b.group; g != nil && (g.needsCheck() || g.isOverdue(now)) {
		r.checkTerms(now, g)
	}
}

// AdoptConfiguration moves b, with its group, to the successor of its cell. The terms stay attached at the members that remain.
// Only later answers advance a deadline (R2), and an attempt must be accepted anew, because the token floors may have risen.
func (r *Renewer) AdoptConfiguration(b *Ballot, successor *Cell) {
	g := b.group
	if b.GetUndetachedMembers() != 0 { // Their indexes are void.
		b.detachment.source.Retire()
	}
	if g == nil {
		return
	}
	g.detachForgotten()
	outdated, former := g.cell, g.support
	outdated.groupCount--
	successor.groupCount++
	g.cell, g.support, g.coverage = successor, paxoslease.GroupSupport{}, liveness.Coverage{}
	for formerIndex, s := range successor.formerMembers {
		if member := successor.FindMember(s); member >= 0 {
			g.support.SetInstance(member, former.GetInstance(formerIndex))
		}
	}
	g.attachments = nil
	g.refusedAt, g.round.answered, g.earlierAnswers.answered, g.postponed.repaired = 0, 0, 0, 0
	if len(g.detachments) > 0 {
		g.Retire()
	}
	for _, member := range g.ballots {
		var attached paxoslease.MemberSet
		if member.deadline != nil {
			attached = successor.ConvertFormerSet(member.Attached())
		}
		if member.formerSupport != nil {
			*member.formerSupport = member.formerSupport.convert(outdated, successor)
		}
		g.setAttached(member, attached)
	}
	r.markIfSuspended(g)
}

// SendRound follows AdoptConfiguration. It renews the group of b, which attaches its terms at the new members.
func (r *Renewer) SendRound(now clock.Instant, b *Ballot) {
	g := b.group
	if g == nil {
		return
	}
	r.sendRound(now, g, r.earlyQueue, g.cell.AllMembers())
	if r.liveness.IsEnabled() && g.isNewInitialGroup() && g.termCount > 0 { // Until its first round, a lapse would end its terms (F7).
		g.round.isExpedited = true
		r.markChanged(g)
	}
}

// Rebind takes b out of the groups of its previous cell (V4). A term that is being renewed moves to a group of target, and
// survives a lapse meanwhile like any term that moves (F7).
func (r *Renewer) Rebind(now clock.Instant, b *Ballot, target *Cell) {
	if source := b.EndDetachment(); source != nil {
		source.Retire()
	}
	if b.group != nil {
		r.moveTerm(now, b, target, false)
	}
}

// convert returns s, whose indexes are those of source, with those of target. A member keeps a record whichever cell it is in. While
// a term has not expired, no change can have drained its configuration (M6), so each quorum since then intersects that of target.
func (s *formerSupport) convert(source, target *Cell) formerSupport {
	converted := formerSupport{members: target.ConvertSet(source.Members, s.members), roundCount: s.roundCount}
	for sourceIndex, member := range source.Members {
		if index := target.FindMember(member); index >= 0 {
			converted.until[index] = s.until[sourceIndex]
		}
	}
	return converted
}
