package paxoslease_test

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
)

// This model has 3 restarting acceptors and 2 crashing replicas. Terms are exclusive (P1), the votes for one
// are atomic, a restarted acceptor has no token floor until it recovers, and the data is one Boolean per replica.

const (
	staleGrant = "a stale replica is granted the lease"
	freeze     = "no replica can win"

	memberCount = 3
	allMembers  = paxoslease.MemberSet(1<<memberCount - 1)
)

var cellQuorum = paxoslease.Quorum{Members: allMembers}

type modelLimits struct {
	maxToken, maxSequence uint8
	hasOverrides          bool
	// hasSessionAdvances adds the advances that package replica takes before the first write of a term or session.
	hasSessionAdvances bool
}

type modelReplica struct {
	generation packedGeneration
	// delayedGeneration is on its way from the other replica.
	delayedGeneration   packedGeneration
	isSoleCopy, isStale bool
}

// modelTerm is the reported term. Its token is 0 if there is none.
type modelTerm struct {
	holder, token uint8
	isAdvancing   bool
	current       paxoslease.MemberSet
}

type volumeModel struct {
	limits   modelLimits
	records  [memberCount]packedRecord
	promised [memberCount]uint8
	replicas [2]modelReplica
	term     modelTerm
	// A renewal with delayedRenewal may still reach the members in delayedTo, which have not restarted since (R8).
	delayedRenewal packedGeneration
	delayedToken   uint8
	delayedTo      paxoslease.MemberSet
}

func searchVolumeModel(t *testing.T, limits modelLimits) {
	t.Helper()
	t.Parallel()
	searchAllStates(t, volumeModel{limits: limits, replicas: [2]modelReplica{{generation: firstGeneration}, {generation: firstGeneration}}})
}

func TestGenerationSearchWithRestarts(t *testing.T) {
	searchVolumeModel(t, modelLimits{maxToken: 2, maxSequence: 2})
}

func TestGenerationSearchWithOverrides(t *testing.T) {
	searchVolumeModel(t, modelLimits{maxToken: 2, maxSequence: 1, hasOverrides: true})
}

func TestGenerationSearchWithSessionAdvances(t *testing.T) {
	searchVolumeModel(t, modelLimits{maxToken: 2, maxSequence: 2, hasSessionAdvances: true})
}

func (m volumeModel) findViolation() string {
	if m.term.token != 0 {
		if m.replicas[m.term.holder].isStale {
			return staleGrant
		}
		return ""
	}
	canWin := func(index uint8, peerAnswer packedGeneration, isForced bool) bool {
		return m.runAttempt(index, m.limits.maxToken+1, allMembers, peerAnswer, isForced).term.token != 0
	}
	for index := range uint8(2) {
		if (m.replicas[index].isSoleCopy && !canWin(index, 0, false)) || (m.limits.hasOverrides && !canWin(index, 0, true)) {
			return freeze
		}
	}
	first := m.replicas[0].generation
	second := m.replicas[1].generation
	if first != 0 && second != 0 && !canWin(0, second, false) && !canWin(1, first, false) {
		return freeze
	}
	return ""
}

// runAttempt returns the state after the replica with index has proposed token to members.
func (m volumeModel) runAttempt(index, token uint8, members paxoslease.MemberSet, peerAnswer packedGeneration, isForced bool) volumeModel {
	replica := m.replicas[index]
	candidate := paxoslease.Candidate{Generation: replica.generation.unpack(), IsSoleCopy: replica.isSoleCopy, IsForced: isForced}
	if uint64(token) <= candidate.GetMinToken() || (replica.generation == 0 && !isForced) {
		return m
	}
	var accepted, knowing paxoslease.MemberSet
	for member := range memberCount {
		if !members.Has(member) || token <= m.promised[member] || m.records[member].unpack().Refuses(candidate.Generation, isForced) {
			continue
		}
		m.promised[member] = token
		m.records[member].observeAcceptance(replica.generation, false)
		accepted.Add(member)
		if m.records[member].unpack().GetKnown(paxoslease.CellKnowledge{}).IsSet {
			knowing.Add(member)
		}
	}
	if cellQuorum.HasMajority(accepted) && candidate.MayReportGrant(cellQuorum.HasMajority(knowing), peerAnswer.unpack()) {
		m.term = modelTerm{holder: index, token: token}
	}
	return m
}

// normalize sorts the members, which are interchangeable, and drops a renewal that can reach none.
func (m volumeModel) normalize() volumeModel {
	var keys [memberCount]int
	for member := range keys {
		keys[member] = int(m.records[member].highest)<<16 | int(m.promised[member])<<8 | int(m.term.current>>member&1)<<1 | int(m.delayedTo>>member&1)
	}
	slices.Sort(keys[:])
	m.term.current = 0
	m.delayedTo = 0
	for member, key := range keys {
		m.records[member].highest = packedGeneration(key >> 16)
		m.promised[member] = uint8(key >> 8)
		m.delayedTo |= paxoslease.MemberSet(key&1) << member
		m.term.current |= paxoslease.MemberSet(key>>1&1) << member
	}
	if m.delayedTo == 0 {
		m.delayedRenewal = 0
		m.delayedToken = 0
	}
	return m
}

func (m volumeModel) visitSuccessors(visitNormalized func(string, volumeModel)) {
	visit := func(step string, next volumeModel) { visitNormalized(step, next.normalize()) }
	for member := range memberCount {
		m.visitMemberSteps(member, visit)
	}
	for index := range uint8(2) {
		if delayed := m.replicas[index].delayedGeneration; delayed != 0 {
			next := m
			next.replicas[index].generation = max(m.replicas[index].generation, delayed)
			next.replicas[index].delayedGeneration = 0
			visit("receive the generation", next)
		}
		if m.term.token == 0 {
			m.visitAttempts(index, visit)
		}
	}
	if m.term.token != 0 {
		m.visitHolderSteps(visit)
	}
}

func (m volumeModel) visitMemberSteps(member int, visit func(string, volumeModel)) {
	next := m
	next.records[member] = packedRecord{}
	next.promised[member] = 0
	next.delayedTo.Remove(member)
	next.term.current.Remove(member) // G1: its support ends within the restart wait.
	visit("restart an acceptor", next)
	var tally paxoslease.RecoveryTally
	for peer, record := range m.records {
		tally.Add(1<<peer, record.highest.unpack())
	}
	if record := m.records[member].unpack(); record.NeedsRecovery(paxoslease.CellKnowledge{}) && record.Recover(tally, allMembers, paxoslease.CellKnowledge{}) {
		next = m
		next.records[member].highest = packGeneration(record.Highest)
		next.promised[member] = slices.Max(m.promised[:])
		visit("recover", next)
	}
	if m.delayedTo.Has(member) {
		next = m
		next.records[member].observeAcceptance(m.delayedRenewal, true)
		next.promised[member] = max(m.promised[member], m.delayedToken)
		visit("deliver the delayed renewal", next)
	}
	if m.term.token != 0 {
		next = m
		next.records[member].observeAcceptance(m.replicas[m.term.holder].generation, true)
		next.promised[member] = max(m.promised[member], m.term.token)
		if m.term.isAdvancing {
			next.term.current.Add(member)
		}
		visit("renew", next)
	}
}

func (m volumeModel) visitAttempts(index uint8, visit func(string, volumeModel)) {
	// G5: the other copy is wiped, a restart wait has passed, and this copy's data counts as current.
	overridden := m
	overridden.replicas[1-index] = modelReplica{isStale: true}
	if m.limits.hasOverrides {
		visit("wipe a disk", overridden)
	}
	overridden.replicas[index] = modelReplica{generation: max(m.replicas[index].generation, firstGeneration)}
	overridden.delayedTo = 0
	highestToken := max(m.records[0].highest, m.records[1].highest, m.records[2].highest).unpack().Token
	for token := uint8(1); token <= m.limits.maxToken; token++ {
		for members := range allMembers + 1 {
			visit("propose", m.runAttempt(index, token, members, 0, false))
			visit("propose and ask", m.runAttempt(index, token, members, m.replicas[1-index].generation, false))
			if m.limits.hasOverrides && uint64(token) > highestToken {
				visit("override", overridden.runAttempt(index, token, members, 0, true))
			}
		}
	}
}

// visitHolderSteps takes the steps of G1.
func (m volumeModel) visitHolderSteps(visit func(string, volumeModel)) {
	takeStep := func(step string, isEnabled bool, apply func(next *volumeModel, own, other *modelReplica)) {
		if isEnabled {
			next := m
			apply(&next, &next.replicas[m.term.holder], &next.replicas[1-m.term.holder])
			visit(step, next)
		}
	}
	holder := m.replicas[m.term.holder]
	takeStep("end the term", true, func(next *volumeModel, _, _ *modelReplica) { next.term = modelTerm{} })
	takeStep("delay a renewal", true, func(next *volumeModel, own, _ *modelReplica) {
		next.delayedRenewal = own.generation
		next.delayedTo = allMembers
		next.delayedToken = m.term.token
	})
	canAdvance := (!holder.isSoleCopy || m.limits.hasSessionAdvances) && holder.generation.unpack().Sequence < uint64(m.limits.maxSequence)
	takeStep("store a new generation", canAdvance, func(next *volumeModel, own, _ *modelReplica) {
		own.generation = packGeneration(own.generation.unpack().ComputeNext(uint64(m.term.token)))
		next.term.isAdvancing = true
		next.term.current = 0
	})
	takeStep("set the flag and write alone", cellQuorum.HasMajority(m.term.current), func(next *volumeModel, own, other *modelReplica) {
		own.isSoleCopy = true
		other.isStale = true
		next.term.isAdvancing = false
		next.term.current = 0
	})
	isOtherEmpty := m.replicas[1-m.term.holder].generation == 0
	takeStep("give an empty copy the first generation", holder.isSoleCopy && isOtherEmpty, func(_ *volumeModel, _, other *modelReplica) {
		other.generation = firstGeneration
	})
	sendGeneration := func(next *volumeModel, own, other *modelReplica) {
		other.delayedGeneration = own.generation
		next.term.isAdvancing = false
		next.term.current = 0
	}
	takeStep("resynchronize", holder.isSoleCopy && !isOtherEmpty, func(next *volumeModel, own, other *modelReplica) {
		other.isStale = false
		own.isSoleCopy = false
		sendGeneration(next, own, other)
	})
	hasEqualData := !holder.isSoleCopy && !m.replicas[1-m.term.holder].isStale
	takeStep("send a new generation before its publication", m.limits.hasSessionAdvances && m.term.isAdvancing && hasEqualData, sendGeneration)
}
