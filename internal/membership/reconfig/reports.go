package reconfig

import (
	"cmp"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// reportSet is the result of one pass over acceptors.
type reportSet map[placement.MemberID]Report

// memberCheck returns why a member does not count, or "".
type memberCheck func(placement.MemberID) Reason

func (check memberCheck) passes(member placement.MemberID) bool { return check(member) == "" }

// checkStoredVersion returns why member is not known to have stored version or a later one, or "".
func (r reportSet) checkStoredVersion(member placement.MemberID, version uint64) Reason {
	switch report, found := r[member]; {
	case !found:
		return ReasonUnreachable
	case report.RefusesKey:
		return ReasonRefusesKey
	case report.StoredVersion < version:
		return ReasonNotStored
	}
	return ""
}

// checkStored returns why member has not confirmed a push of head, or "".
func (r reportSet) checkStored(member placement.MemberID, head *placement.Map) Reason {
	reason := r.checkStoredVersion(member, head.Version)
	if reason == "" && !r[member].IsPushed {
		return ReasonNotStored
	}
	return reason
}

func (r reportSet) checkUDP(member placement.MemberID) Reason {
	if r[member].IsUDPUnreachable {
		return ReasonNoUDP
	}
	return ""
}

// makeUsabilityCheck returns the check that the servers of head could get a member's vote after a push (C2).
func (r reportSet) makeUsabilityCheck(head *placement.Map) memberCheck {
	// Servers send with the primary key of the current members.
	var keyIDs []uint32
	for _, cell := range head.Cells {
		for _, member := range cell.Members {
			if report := r[member]; len(report.KeyIDs) > 0 && !slices.Contains(keyIDs, report.PrimaryKeyID) {
				keyIDs = append(keyIDs, report.PrimaryKeyID)
			}
		}
	}
	return func(member placement.MemberID) Reason {
		report := r[member]
		if reason := cmp.Or(r.checkStoredVersion(member, 0), r.checkUDP(member)); reason != "" {
			return reason
		}
		if slices.ContainsFunc(keyIDs, func(id uint32) bool { return !slices.Contains(report.KeyIDs, id) }) {
			return ReasonLacksKey
		}
		if report.RestartWaitLeft > 0 {
			return ReasonRestartWait
		}
		return ""
	}
}

// findUnusableSets counts the joint cells of head whose new members have no usable majority.
func (r reportSet) findUnusableSets(head *placement.Map) (int, blockerSet) {
	cellCount, reasons := 0, blockerSet{}
	checkUsable := r.makeUsabilityCheck(head)
	for _, id := range ListJointCells(head) {
		if members := head.Cells[id].NextMembers; !hasMajority(members, checkUsable.passes) {
			cellCount++
			reasons.addFailing(members, checkUsable)
		}
	}
	return cellCount, reasons
}

// findUnrecoveredCells counts the joint cells with a majority in which a new member is still recovering generations (G6).
func (r reportSet) findUnrecoveredCells(head *placement.Map, isOff func(placement.MemberID) bool) (int, blockerSet) {
	cellCount, reasons := 0, blockerSet{}
	for _, id := range ListJointCells(head) {
		isPending := false
		cell := &head.Cells[id]
		hasSources := hasMajority(cell.Members, func(member placement.MemberID) bool { return !isOff(member) && r[member].StoredVersion >= cell.Epoch })
		for _, member := range cell.NextMembers {
			if hasSources && slices.Contains(r[member].UnrecoveredCells, id) {
				reasons[member], isPending = ReasonGenerations, true
			}
		}
		if isPending {
			cellCount++
		}
	}
	return cellCount, reasons
}

// isWithheld reports whether a push of head would stop cells that still work in their old configuration (C2).
func (r reportSet) isWithheld(head *placement.Map) bool {
	cellCount, _ := r.findUnusableSets(head)
	return cellCount > 0 && IsChangeUnstarted(head, r)
}

// isWithoutMap reports whether member has answered, and has no map.
func (r reportSet) isWithoutMap(member placement.MemberID) bool {
	report, found := r[member]
	return found && max(report.MapVersion, report.StoredVersion) == 0
}

// IsChangeUnstarted reports whether head has joint cells that no acceptor in reports knows of.
func IsChangeUnstarted(head *placement.Map, reports map[placement.MemberID]Report) bool {
	jointVersion := findLastChangeVersion(head)
	for _, report := range reports {
		if max(report.MapVersion, report.StoredVersion) >= jointVersion {
			return false
		}
	}
	return len(ListJointCells(head)) > 0
}

func (r reportSet) isConfirmed(cell placement.Cell) bool {
	return IsCellConfirmed(cell, func(member placement.MemberID) uint64 { return r[member].StoredVersion })
}

// IsCellConfirmed reports whether so many members of each set of cell have stored its configuration, and nothing
// later, that no barrier can have retired that set: a barrier misses at most a minority less one (C3).
func IsCellConfirmed(cell placement.Cell, getStoredVersion func(placement.MemberID) uint64) bool {
	isSetConfirmed := func(members []placement.MemberID) bool {
		storedCount := countMembers(members, func(member placement.MemberID) bool { return getStoredVersion(member) >= cell.Epoch })
		return storedCount >= max(1, len(members)-getMajoritySize(members))
	}
	return isSetConfirmed(cell.Members) && (!cell.IsJoint() || isSetConfirmed(cell.NextMembers))
}

// MakeTargetCheck returns the check that isCellConfirmed holds for the cells of m that a push to an acceptor relies on (C4): those that
// list it as an old, new or planned member. If it votes in no cell of m, it relies on all, because a later version may have added it to any.
func MakeTargetCheck(m *placement.Map, isCellConfirmed func(placement.Cell) bool) func(placement.MemberID) bool {
	isVoter, hasUnconfirmedCell := map[placement.MemberID]bool{}, map[placement.MemberID]bool{}
	for _, cell := range m.Cells {
		voters := slices.Concat(cell.Members, cell.NextMembers)
		for _, member := range voters {
			isVoter[member] = true
		}
		if !isCellConfirmed(cell) {
			for _, member := range slices.Concat(voters, cell.PlannedMembers) {
				hasUnconfirmedCell[member] = true
			}
		}
	}
	return func(member placement.MemberID) bool {
		return len(hasUnconfirmedCell) == 0 || isVoter[member] && !hasUnconfirmedCell[member]
	}
}

// selectAnswering returns the acceptors that are in r.
func (r reportSet) selectAnswering(acceptors []placement.Acceptor) []placement.Acceptor {
	var answering []placement.Acceptor
	for _, acceptor := range acceptors {
		if _, found := r[acceptor.ID]; found {
			answering = append(answering, acceptor)
		}
	}
	return answering
}

// findMissingMajorities counts those of cells in which check passes neither for a majority of Members nor for all
// that are not off. If cells is empty, any one cell of m suffices.
func findMissingMajorities(m *placement.Map, cells []placement.CellID, off []placement.MemberID, check memberCheck) (int, blockerSet) {
	isSatisfied := func(cell placement.Cell) bool { return blockerSet{}.checkMajority(cell.Members, off, check) }
	if len(cells) == 0 && !slices.ContainsFunc(m.Cells, isSatisfied) {
		cells = listCellsChangedSince(m, 0)
	}
	cellCount, reasons := 0, blockerSet{}
	for _, id := range cells {
		if !reasons.checkMajority(m.Cells[id].Members, off, check) {
			cellCount++
		}
	}
	return cellCount, reasons
}

// blockerSet collects the acceptors that delay a step.
type blockerSet map[placement.MemberID]Reason

func (s blockerSet) addFailing(members []placement.MemberID, check memberCheck) {
	for _, member := range members {
		if reason := check(member); reason != "" {
			s[member] = reason
		}
	}
}

// checkMajority reports whether check passes for a majority of members or for all that are not off, and otherwise adds the others to s.
func (s blockerSet) checkMajority(members, off []placement.MemberID, check memberCheck) bool {
	var checkUnlessOff memberCheck = func(member placement.MemberID) Reason {
		if slices.Contains(off, member) {
			return ""
		}
		return check(member)
	}
	if hasMajority(members, check.passes) || countMembers(members, checkUnlessOff.passes) == len(members) {
		return true
	}
	s.addFailing(members, checkUnlessOff)
	return false
}

// list returns the blockers in the order of m.Acceptors.
func (s blockerSet) list(m *placement.Map) []Blocker {
	var blockers []Blocker
	for _, acceptor := range m.Acceptors {
		if reason, found := s[acceptor.ID]; found {
			blockers = append(blockers, Blocker{acceptor, reason})
		}
	}
	return blockers
}
