package proposer

import (
	"github.com/jinhae-cloud/volease/internal/engine/session"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func (p *Proposer) findOrAddCell(id placement.CellID) *cell {
	c := p.cells[id]
	if c == nil {
		c = &cell{Cell: p.sessions.AddCell(id)}
		p.cells[id] = c
	}
	return c
}

// rebindVolumes moves each volume to its cell in the current map, and adds those cells to changed. It must follow the
// adoption of the cells' new configurations.
func (p *Proposer) rebindVolumes(now clock.Instant, previous *placement.Map, changed map[*session.Cell]bool) {
	for _, rebinding := range placement.ListRebindings(previous, p.sessions.Map()) {
		if v := p.volumes.Find(rebinding.Key); v != nil {
			target := p.findOrAddCell(rebinding.To)
			changed[target.Cell] = true
			p.rebindVolume(now, v, target)
		}
	}
}

// rebindVolume applies V4. A term keeps its ballot and its deadline, which only a group of target extends from now on.
func (p *Proposer) rebindVolume(now clock.Instant, v *volume, target *cell) {
	source := v.cell
	if v.state == stateProposing { // V4: its acceptances belong to a group of source.
		p.withdraw(now, v)
		p.becomeWaiting(now, v, v.isDemoted)
	}
	p.renewer.StopRenewal(&v.ballot)
	if group := v.ballot.EndDetachment(); group != nil {
		group.Retire()
	}
	v.cell = target
	target.InheritChange(source.Cell)
	p.sessions.AddUses(source.Cell, -1)
	p.sessions.AddUses(target.Cell, 1)
	accepted, standbyKnownTo := v.accepted, v.standbyKnownTo
	p.resynchronize(now, v, allIndexes)
	if v.state == stateHolding {
		v.accepted = target.ConvertSet(source.Members, accepted)
		v.standbyKnownTo = target.ConvertSet(source.Members, standbyKnownTo)
		p.checkTerm(now, v)
	}
}
