package reconfig

import (
	"cmp"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// GenerationsByMember holds the generations that each acceptor has exported, or is to import.
type GenerationsByMember map[placement.MemberID][]wire.VolumeGeneration

// DigestsByMember holds the digests of each acceptor's export.
type DigestsByMember map[placement.MemberID]wire.GenerationDigests

// copyState is what one pass of the step copy leaves to the next.
type copyState struct {
	// incarnations has the incarnation of each new member that was named before every one of exports.
	incarnations map[placement.MemberID]uint64
	exports      GenerationsByMember
}

// addTargets discards the exports if one of targets is named for the first time.
func (s *copyState) addTargets(targets []PushTarget) {
	for _, target := range targets {
		if incarnation, found := s.incarnations[target.Acceptor.ID]; !found || incarnation != target.Incarnation {
			s.incarnations[target.Acceptor.ID] = target.Incarnation
			clear(s.exports)
		}
	}
}

// copyGenerations gives the new members of the joint cells the generations that the old members know, so that a volume
// can fail over without its holder (G6). The barrier and its wait must have passed.
func (p *procedure) copyGenerations() error {
	if !slices.ContainsFunc(p.head.Acceptors, func(acceptor placement.Acceptor) bool { return p.reports[acceptor.ID].CanCopyGenerations }) {
		return nil
	}
	// R8: on a slow clock, a renewal that was sent before the barrier outlasts the wait by 1%.
	pause := p.head.Timing.MaxLeaseDuration / 50
	state := &copyState{incarnations: map[placement.MemberID]uint64{}, exports: GenerationsByMember{}}
	for ; ; pause = pollInterval {
		if err := p.environment.Sleep(pause); err != nil {
			return err
		}
		pendingCount, reasons, err := p.runCopyPass(state)
		if err != nil || pendingCount == 0 {
			return err
		}
		p.environment.ReportProgress(Progress{Step: StepCopy, Version: p.head.Version, CellCount: pendingCount, Blockers: reasons.list(p.head)})
	}
}

// runCopyPass counts the joint cells in which too few old members have exported, or too few new members have imported.
func (p *procedure) runCopyPass(state *copyState) (int, blockerSet, error) {
	// This reads the store after the incarnations, so no earlier incarnation has voted in the next version.
	if _, err := p.syncAcceptors(p.head.Acceptors); err != nil {
		return 0, nil, err
	}
	sources, targets := p.listCopyParticipants()
	// G6: only an incarnation that has voted since before the exports has every advance that they lack.
	targets, err := p.environment.ImportGenerations(p.head.Version, targets, nil)
	if err != nil {
		return 0, nil, err
	}
	state.addTargets(targets)
	digests, err := p.environment.GetGenerationDigests(p.head.Version, sources)
	if err != nil {
		return 0, nil, err
	}
	if err := p.updateExports(state.exports, sources, digests); err != nil {
		return 0, nil, err
	}
	imports := MergeGenerations(p.head, state.exports)
	if len(imports) > 0 {
		if targets, err = p.environment.ImportGenerations(p.head.Version, targets, imports); err != nil {
			return 0, nil, err
		}
	}
	pendingCount, reasons := p.findUncopiedCells(state.exports, targets)
	return pendingCount, reasons, nil
}

// updateExports reads those sources whose digests match no entry in exports. A failure keeps the entry.
func (p *procedure) updateExports(exports GenerationsByMember, sources []placement.Acceptor, digests DigestsByMember) error {
	sources = slices.DeleteFunc(slices.Clone(sources), func(source placement.Acceptor) bool {
		current, hasAnswered := digests[source.ID]
		exported, hasExported := exports[source.ID]
		return !hasAnswered || hasExported && maps.Equal(current, wire.ComputeGenerationDigests(exported))
	})
	if len(sources) == 0 {
		return nil
	}
	updated, err := p.environment.ExportGenerations(p.head.Version, sources)
	maps.Copy(exports, updated)
	return err
}

// listCopyParticipants returns the old and the new members of the joint cells that have reported CanCopyGenerations.
func (p *procedure) listCopyParticipants() (sources []placement.Acceptor, targets []PushTarget) {
	isOld, isNew := map[placement.MemberID]bool{}, map[placement.MemberID]bool{}
	for _, id := range ListJointCells(p.head) {
		for _, member := range p.head.Cells[id].Members {
			isOld[member] = true
		}
		for _, member := range p.head.Cells[id].NextMembers {
			isNew[member] = true
		}
	}
	for _, acceptor := range p.head.Acceptors {
		report := p.reports[acceptor.ID]
		if report.CanCopyGenerations && isOld[acceptor.ID] {
			sources = append(sources, acceptor)
		}
		if report.CanCopyGenerations && isNew[acceptor.ID] {
			targets = append(targets, PushTarget{acceptor, report.Incarnation})
		}
	}
	return sources, targets
}

// groupExports returns the exported volumes in a deterministic order, and for each the generations of the old members that know one.
func groupExports(joint *placement.Map, exports GenerationsByMember) (volumes []placement.VolumeRef, known map[placement.VolumeRef][]paxoslease.Generation) {
	known = map[placement.VolumeRef][]paxoslease.Generation{}
	for _, acceptor := range joint.Acceptors {
		for _, exported := range exports[acceptor.ID] {
			if int(exported.Cell) >= len(joint.Cells) || !slices.Contains(joint.Cells[exported.Cell].Members, acceptor.ID) {
				continue
			}
			volume := placement.VolumeRef{Key: exported.Key, Cell: exported.Cell}
			if known[volume] = append(known[volume], exported.Generation); len(known[volume]) == 1 {
				volumes = append(volumes, volume)
			}
		}
	}
	return volumes, known
}

// MergeGenerations returns, for each new member of a cell of joint, the generations that a majority of the old members has exported (G6).
func MergeGenerations(joint *placement.Map, exports GenerationsByMember) GenerationsByMember {
	volumes, known := groupExports(joint, exports)
	imports := GenerationsByMember{}
	for _, volume := range volumes {
		cell := &joint.Cells[volume.Cell]
		if generation := paxoslease.SelectCopiedGeneration(known[volume], len(cell.Members)); generation.IsSet {
			for _, member := range cell.NextMembers {
				imports[member] = append(imports[member], wire.VolumeGeneration{Key: volume.Key, Cell: volume.Cell, Generation: generation})
			}
		}
	}
	return imports
}

// computeShortfalls returns, for each cell, the fewest further exports that could complete the majority of a volume that lacks one.
func computeShortfalls(joint *placement.Map, exports GenerationsByMember) map[placement.CellID]int {
	shortfalls := map[placement.CellID]int{}
	for _, id := range ListJointCells(joint) {
		shortfalls[id] = getMajoritySize(joint.Cells[id].Members) // for a volume that is in no export
	}
	_, known := groupExports(joint, exports)
	for volume, generations := range known {
		if shortfall := getMajoritySize(joint.Cells[volume.Cell].Members) - len(generations); shortfall > 0 {
			shortfalls[volume.Cell] = min(shortfalls[volume.Cell], shortfall)
		}
	}
	return shortfalls
}

// findUncopiedCells requires a majority of the new set, or all its members that are not off. The old
// members that have not exported and are not off must be too few to complete the majority of any volume.
func (p *procedure) findUncopiedCells(exports GenerationsByMember, confirmed []PushTarget) (int, blockerSet) {
	hasImported := map[placement.MemberID]bool{}
	for _, target := range confirmed {
		hasImported[target.Acceptor.ID] = true
	}
	checkCall := func(member placement.MemberID, hasSucceeded bool) Reason {
		reason := p.reports.checkStoredVersion(member, 0)
		if hasSucceeded || reason == "" && !p.reports[member].CanCopyGenerations {
			return ""
		}
		return cmp.Or(reason, ReasonCopyFailed)
	}
	var checkExported memberCheck = func(member placement.MemberID) Reason {
		_, found := exports[member]
		return checkCall(member, found || p.isOff(member))
	}
	checkImported := func(member placement.MemberID) Reason { return checkCall(member, hasImported[member]) }
	cellCount, reasons := 0, blockerSet{}
	shortfalls := computeShortfalls(p.head, exports)
	for _, id := range ListJointCells(p.head) {
		members := p.head.Cells[id].Members
		isExported := len(members)-countMembers(members, checkExported.passes) < shortfalls[id]
		if !isExported {
			reasons.addFailing(members, checkExported)
		}
		isImported := reasons.checkMajority(p.head.Cells[id].NextMembers, p.request.Off, checkImported)
		if !isExported || !isImported {
			cellCount++
		}
	}
	return cellCount, reasons
}
