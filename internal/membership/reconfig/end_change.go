package reconfig

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// commitMemberSets ends a change with the member sets that selectMemberSets keeps. That version keeps each announced
// acceptor outside off that is silent or in its restart wait, because it may have voted in a home that a restored store lacks (C1).
func (p *procedure) commitMemberSets(keepsNextMembers bool, off []placement.MemberID) error {
	announced := ListAnnouncedAcceptors(p.head)
	if len(announced) > 0 && p.reports == nil {
		if _, err := p.syncAcceptors(p.head.Acceptors); err != nil {
			return err
		}
	}
	return p.commit(p.head.DeriveNext(func(next *placement.Map) {
		selectMemberSets(next, keepsNextMembers)
		for _, acceptor := range p.head.Acceptors {
			if !slices.Contains(announced, acceptor.ID) || slices.Contains(off, acceptor.ID) || slices.Contains(next.Acceptors, acceptor) {
				continue
			}
			if p.reports.checkStoredVersion(acceptor.ID, 0) != "" || p.reports[acceptor.ID].RestartWaitLeft > 0 {
				next.Acceptors = append(next.Acceptors, acceptor)
			}
		}
	}))
}
