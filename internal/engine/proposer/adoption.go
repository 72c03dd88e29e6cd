package proposer

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/session"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// adoption takes the volumes to their cells in a new map, in steps. Until its turn, a volume and its group keep their outdated
// cell, and so act like those of a server that lacks the map (C2).
type adoption struct {
	rebindings []placement.Rebinding
	// successors has the new cell for each outdated one. It is nil unless an adoption is in progress.
	successors map[*cell]*cell
	nextHandle int
	// laterMaps wait for the end of the adoption, in order. laterClaims are for the cells that only those have.
	laterMaps   []*placement.Map
	laterClaims []*Claim
}

func (p *Proposer) findOrAddCell(id placement.CellID) *cell {
	c := p.cells[id]
	if c == nil {
		c = &cell{p.sessions.AddCell(id), &cellQueues{}}
		p.cells[id] = c
	}
	return c
}

// SetMap adopts a newer map. In a changed cell, terms keep their deadlines and need the new quorum to
// advance them (R2), and promises no longer count (S2).
func (p *Proposer) SetMap(now clock.Instant, clusterMap *placement.Map) {
	p.adoption.laterMaps = append(p.adoption.laterMaps, clusterMap)
	if len(p.adoption.laterMaps) == 1 && p.adoption.successors == nil {
		p.advanceAdoption(now)
	}
}

func (a *adoption) isPending() bool { return a.successors != nil || len(a.laterMaps) > 0 }

func (p *Proposer) beginAdoption(now clock.Instant, clusterMap *placement.Map) {
	p.channel.SetRenewInterval(clusterMap.Timing.RenewInterval)
	p.failover.tracker.SetMap(now, clusterMap)
	a, previous := &p.adoption, p.sessions.Map()
	a.successors, a.nextHandle = map[*cell]*cell{}, p.volumes.CountHandles()
	for _, changed := range p.sessions.SetMap(now, clusterMap) {
		outdated := p.cells[changed.ID]
		p.cells[changed.ID] = &cell{changed, outdated.cellQueues}
		a.successors[outdated] = p.cells[changed.ID]
	}
	if len(a.successors) > 0 { // V2: a cell that loses a volume changes.
		a.rebindings, a.nextHandle = placement.ListRebindings(previous, clusterMap), 0
	}
}

func (p *Proposer) advanceAdoption(now clock.Instant) {
	a := &p.adoption
	if !a.isPending() {
		return
	}
	if a.successors == nil {
		p.beginAdoption(now, a.laterMaps[0])
		a.laterMaps = slices.Delete(a.laterMaps, 0, 1)
		p.restartLaterClaims(now)
	}
	for count := 0; a.nextHandle < p.volumes.CountHandles(); a.nextHandle++ {
		if count >= maxVolumesPerIteration {
			return
		}
		if v := p.volumes.FindByHandle(uint32(a.nextHandle)); v != nil {
			count += p.adoptGroup(now, v)
		}
	}
	a.rebindings, a.successors = nil, nil
	p.standbys.adoptConfigurations()
}

func (p *Proposer) restartLaterClaims(now clock.Instant) {
	claims := p.adoption.laterClaims
	p.adoption.laterClaims = nil
	for _, claim := range claims {
		p.Acquire(now, claim)
	}
}

// adoptGroup takes v and the other volumes of its group to their new cells, and returns their number.
func (p *Proposer) adoptGroup(now clock.Instant, v *volume) (volumeCount int) {
	successor := p.adoption.successors[v.cell]
	if successor == nil {
		return 1
	}
	p.renewer.CheckTerms(now, &v.ballot)
	handles := v.ballot.ListGroupHandles()
	var grouped *session.Ballot
	remaining := make([]*volume, 0, len(handles))
	for _, handle := range handles {
		member := p.volumes.FindByHandle(handle)
		if member != nil && !p.rebindIfListed(now, member) {
			grouped, remaining = &member.ballot, append(remaining, member)
		}
	}
	if grouped != nil {
		p.renewer.AdoptConfiguration(grouped, successor.Cell)
	}
	for _, member := range remaining {
		p.adoptConfiguration(now, member, successor)
	}
	if grouped != nil {
		p.renewer.SendRound(now, grouped)
	}
	return len(handles)
}

// adoptConfiguration follows session.Renewer.AdoptConfiguration.
func (p *Proposer) adoptConfiguration(now clock.Instant, v *volume, successor *cell) {
	successor.InheritChange(now, v.cell.Cell)
	v.cell = successor
	accepted, standbyKnownTo := v.accepted, v.standbyKnownTo
	p.resynchronize(now, v, allIndexes)
	if v.state != stateHolding {
		return
	}
	v.accepted = v.cell.ConvertFormerSet(accepted)
	v.standbyKnownTo = v.cell.ConvertFormerSet(standbyKnownTo)
	if v.claim.Replica != nil {
		v.cell.Mark(p.requester.deferredQueue, v.ballot.Attached(), v.getHandle()) // G2: they may no longer know the generation.
	}
}

// rebindIfListed reports whether the map gives v to another cell, and then moves it there.
func (p *Proposer) rebindIfListed(now clock.Instant, v *volume) bool {
	index, isRebound := placement.SearchRebindings(p.adoption.rebindings, v.key)
	if isRebound {
		p.rebindVolume(now, v, p.findOrAddCell(p.adoption.rebindings[index].To))
	}
	return isRebound
}

// rebindVolume applies V4. A term keeps its ballot and its deadline, which only a group of target extends from now on.
func (p *Proposer) rebindVolume(now clock.Instant, v *volume, target *cell) {
	source := v.cell
	if v.state == stateProposing { // V4: its acceptances belong to a group of source.
		p.withdraw(now, v)
		p.becomeWaiting(now, v, v.isDemoted)
	}
	v.cell = target
	target.InheritChange(now, source.Cell)
	p.sessions.AddUses(source.Cell, -1)
	p.sessions.AddUses(target.Cell, 1)
	accepted, standbyKnownTo := v.accepted, v.standbyKnownTo
	p.resynchronize(now, v, allIndexes)
	p.renewer.Rebind(now, &v.ballot, target.Cell)
	if v.state == stateHolding {
		v.accepted = target.ConvertSet(source.Members, accepted)
		v.standbyKnownTo = target.ConvertSet(source.Members, standbyKnownTo)
		p.checkTerm(now, v)
	}
}
