package reconfig

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// mergeNewMembers returns the acceptors of head and the members of the cells that target adds, each of those in the pod
// that it has in target.
func mergeNewMembers(head, target *placement.Map) []placement.Acceptor {
	acceptors := slices.Clone(head.Acceptors)
	for _, member := range target.Acceptors {
		if !slices.ContainsFunc(target.Cells[len(head.Cells):], func(cell placement.Cell) bool { return cell.HasMember(member.ID) }) {
			continue
		}
		index := slices.IndexFunc(acceptors, func(acceptor placement.Acceptor) bool { return acceptor.ID == member.ID })
		if index < 0 {
			acceptors = append(acceptors, member)
		} else if placement.GetPod(acceptors[index].Location) != placement.GetPod(member.Location) {
			acceptors[index].Location = member.Location
		}
	}
	return acceptors
}

// announceNewMembers returns once a majority of every cell has stored a version that lists the members of the cells
// that target adds (C1). Those cells vote without any earlier acceptor, so only their members may get the version that
// adds them. A store that is restored without that version must know whom to ask for it.
func (p *procedure) announceNewMembers(target *placement.Map) error {
	if len(target.Cells) == len(p.head.Cells) {
		return nil
	}
	if acceptors := mergeNewMembers(p.head, target); !slices.Equal(acceptors, p.head.Acceptors) {
		err := p.commit(p.head.DeriveNext(func(next *placement.Map) { next.Acceptors = acceptors }))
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

// ListAnnouncedAcceptors returns the acceptors of m whose pod is not active and lacks a home: its own, or that of its
// pair with another listed pod. A later version may have added that home (C1).
func ListAnnouncedAcceptors(m *placement.Map) []placement.MemberID {
	isListed := map[string]bool{}
	for _, acceptor := range m.Acceptors {
		isListed[placement.GetPod(acceptor.Location)] = true
	}
	homeCounts := map[string]int{}
	for _, home := range m.Homes {
		if isListed[home.Pods[0]] && isListed[home.Pods[len(home.Pods)-1]] {
			for _, pod := range home.Pods {
				homeCounts[pod]++
			}
		}
	}
	var announced []placement.MemberID
	for _, acceptor := range m.Acceptors {
		pod := placement.GetPod(acceptor.Location)
		if homeCounts[pod] < len(isListed) && !slices.Contains(m.Pods, placement.Pod{Name: pod, ServedBy: pod}) {
			announced = append(announced, acceptor.ID)
		}
	}
	return announced
}

// waitForAnnouncedAcceptors returns once no lease can rest on a home that a restored store lacks (C1): each announced
// acceptor has answered with no later version after its restart wait, or has been off for a restart wait.
func (p *procedure) waitForAnnouncedAcceptors() error {
	if err := p.waitForLostHomeLeases(); err != nil {
		return err
	}
	announced := slices.DeleteFunc(ListAnnouncedAcceptors(p.head), p.isOff)
	if len(announced) == 0 {
		return nil
	}
	return p.waitForStep(StepVerify, p.head, nil, func() (int, blockerSet) {
		reasons := blockerSet{}
		for _, member := range announced {
			if p.reports.checkStoredVersion(member, 0) != "" {
				reasons[member] = ReasonMayHaveNewHome
			} else if p.reports[member].RestartWaitLeft > 0 {
				reasons[member] = ReasonRestartWait // It may have been wiped of the later version.
			}
		}
		// The number of cells in a lost version is unknown.
		return min(len(reasons), 1), reasons
	})
}

// waitForLostHomeLeases sleeps for one restart wait if an announced acceptor is in Request.Off. It must precede the
// commit that removes that acceptor, after which no run would know that it has to wait.
func (p *procedure) waitForLostHomeLeases() error {
	if !slices.ContainsFunc(ListAnnouncedAcceptors(p.head), p.isOff) {
		return nil
	}
	// The wait must start after a pass in which no acceptor in Request.Off has answered (C3).
	if _, err := p.syncAcceptors(p.head.Acceptors); err != nil {
		return err
	}
	restartWait := p.getRestartWait()
	p.environment.ReportProgress(Progress{Step: StepExpire, Version: p.head.Version, Duration: restartWait})
	return p.environment.Sleep(restartWait)
}
