package reconfig

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/placement"
)

// announceNewMembers returns once a majority of every cell has stored a version that lists the members of the cells
// that target adds (C1). Those cells vote without any earlier acceptor, so only their members may get the version that
// adds them. A store that is restored without that version must know whom to ask for it.
func (p *procedure) announceNewMembers(target *placement.Map) error {
	newCells := target.Cells[len(p.head.Cells):]
	if len(newCells) == 0 {
		return nil
	}
	unlisted := slices.DeleteFunc(ListAbsentAcceptors(target.Acceptors, p.head), func(acceptor placement.Acceptor) bool {
		return !slices.ContainsFunc(newCells, func(cell placement.Cell) bool { return cell.HasMember(acceptor.ID) })
	})
	if len(unlisted) > 0 {
		err := p.commit(p.head.DeriveNext(func(next *placement.Map) { next.Acceptors = slices.Concat(next.Acceptors, unlisted) }))
		if err != nil {
			return err
		}
	}
	return p.waitForStep(StepAnnounce, p.head, nil, func() (int, blockerSet) {
		return findMissingMajorities(p.head, listCellsChangedSince(p.head, 0), p.request.Off, func(member placement.MemberID) Reason {
			return p.reports.checkStoredVersion(member, p.head.Version)
		})
	})
}

// waitForAnnouncedAcceptors returns once each acceptor whose pod head has not activated has answered with no later
// version, or is declared off (C1). A silent one may vote in a home that a restored store lacks.
func (p *procedure) waitForAnnouncedAcceptors() error {
	var announced []placement.MemberID
	for _, acceptor := range p.head.Acceptors {
		pod := placement.GetPod(acceptor.Location)
		if !slices.Contains(p.head.Pods, placement.Pod{Name: pod, ServedBy: pod}) && !p.isOff(acceptor.ID) {
			announced = append(announced, acceptor.ID)
		}
	}
	if len(announced) == 0 {
		return nil
	}
	return p.waitForStep(StepVerify, p.head, nil, func() (int, blockerSet) {
		reasons := blockerSet{}
		for _, member := range announced {
			if p.reports.checkStoredVersion(member, 0) != "" {
				reasons[member] = ReasonMayHaveNewHome
			}
		}
		// The number of cells in a lost version is unknown.
		return min(len(reasons), 1), reasons
	})
}
