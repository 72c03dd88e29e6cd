package paxoslease_test

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// This model adds restarts and G6 to a chainModel with one cell change. Each export and import is a step of its own, any
// of them may be missing, and the command may start again. An advance is atomic, because it needs the support of its members (G1).

const jointEpoch = 1

type copyModel struct {
	chain            chainModel
	restartsLeft     uint8
	hasPassedBarrier bool
	// exported holds the members that have exported a generation in this pass, and advancedCount counts those with advancedGeneration.
	exported      paxoslease.MemberSet
	advancedCount uint8
}

func searchCopyModel(t *testing.T, first, second paxoslease.MemberSet) {
	t.Helper()
	t.Parallel()
	searchAllStates(t, copyModel{chain: newChainModel(first, second), restartsLeft: 1})
}

func TestGenerationSearchWithCopy(t *testing.T) {
	t.Run("1 to 3", func(t *testing.T) { searchCopyModel(t, 0b0001, 0b1110) })
	t.Run("3 to 1", func(t *testing.T) { searchCopyModel(t, 0b0111, 0b1000) })
	t.Run("shrink 3 to 1", func(t *testing.T) { searchCopyModel(t, 0b111, 0b001) })
}

func (m copyModel) findViolation() string { return m.chain.findViolation() }

func (m copyModel) visitSuccessors(visit func(string, copyModel)) {
	takeStep := func(step string, isEnabled bool, apply func(next *copyModel)) {
		if isEnabled {
			next := m
			apply(&next)
			visit(step, next.normalize())
		}
	}
	m.chain.visitSuccessors(func(step string, chain chainModel) {
		takeStep(step, true, func(next *copyModel) { next.chain = chain })
	})
	joint := m.chain.configurations[jointEpoch]
	isJoint := m.chain.published == jointEpoch
	takeStep("pass the barrier and wait", isJoint && !m.hasPassedBarrier && m.chain.canPublish(), func(next *copyModel) {
		next.hasPassedBarrier = true
		for index := range next.chain.members {
			next.chain.members[index].refusesDelayedRenewals = m.chain.hasAdvanced // R8
		}
	})
	takeStep("begin a pass", isJoint && m.hasPassedBarrier, func(next *copyModel) {
		next.exported, next.advancedCount = 0, 0
		for index, member := range m.chain.members {
			next.chain.members[index].isImporting = member.epoch == jointEpoch && joint.NextMembers.Has(index)
		}
	})
	copied := m.selectCopiedGeneration()
	for index, member := range m.chain.members {
		takeStep("restart", m.restartsLeft > 0 && (joint.Members|joint.NextMembers).Has(index), func(next *copyModel) {
			next.restartsLeft--
			next.chain.members[index] = chainMember{firstEpoch: member.epoch, epoch: member.epoch, refusesDelayedRenewals: m.chain.hasAdvanced}
		})
		known := packGeneration(member.record.unpack().GetKnown(member.getEpochs(), jointEpoch))
		canExport := m.hasPassedBarrier && member.epoch == jointEpoch && joint.Members.Has(index) && !m.exported.Has(index)
		takeStep("export", canExport && known != 0, func(next *copyModel) {
			next.exported.Add(index)
			if known == advancedGeneration {
				next.advancedCount++
			}
		})
		isJoining := member.epoch == jointEpoch && (joint.NextMembers &^ joint.Members).Has(index)
		takeStep("joint import", isJoint && isJoining, func(next *copyModel) {
			next.chain.members[index].record.observeAcceptance(firstGeneration, jointEpoch, true)
		})
		takeStep("import", member.isImporting && copied != 0, func(next *copyModel) {
			next.chain.members[index].record.observeAcceptance(copied, jointEpoch+1, true)
		})
	}
}

// normalize sorts the members that are in the same sets, which are interchangeable, and drops exports that no import can use.
func (m copyModel) normalize() copyModel {
	members := &m.chain.members
	if m.chain.published > jointEpoch && !slices.ContainsFunc(members[:], func(member chainMember) bool { return member.isImporting }) {
		m.exported, m.advancedCount = 0, 0
	}
	var keys [maxChainMembers]uint64
	for index, member := range members {
		for _, value := range []uint8{uint8(member.record.highest), member.record.epoch, member.firstEpoch, member.epoch} {
			keys[index] = keys[index]<<8 | uint64(value)
		}
		for _, flag := range []bool{member.isImporting, member.refusesDelayedRenewals, m.exported.Has(index)} {
			if keys[index] <<= 1; flag {
				keys[index]++
			}
		}
	}
	joint := m.chain.configurations[jointEpoch]
	for a := range members {
		for b := a + 1; b < len(members); b++ {
			if keys[a] > keys[b] && joint.Members.Has(a) == joint.Members.Has(b) && joint.NextMembers.Has(a) == joint.NextMembers.Has(b) {
				keys[a], keys[b], members[a], members[b] = keys[b], keys[a], members[b], members[a]
				if m.exported.Has(a) != m.exported.Has(b) {
					m.exported ^= 1<<a | 1<<b
				}
			}
		}
	}
	return m
}

func (m copyModel) selectCopiedGeneration() packedGeneration {
	known := make([]paxoslease.Generation, bits.OnesCount16(uint16(m.exported)))
	for index := range known {
		known[index] = firstGeneration.unpack()
		if index < int(m.advancedCount) {
			known[index] = advancedGeneration.unpack()
		}
	}
	return packGeneration(paxoslease.SelectCopiedGeneration(known, bits.OnesCount16(uint16(m.chain.configurations[jointEpoch].Members))))
}

func TestRemovingCopyRuleFailsSearch(t *testing.T) {
	const rules, model = "generation.go", "generation_copy_test.go"
	var mutants []mutation.Mutant
	// The patterns for this file are split, so that they do not match themselves.
	for _, m := range []struct{ name, file, old, replacement string }{
		{"a minority of the old members suffices", rules, "index := memberCount / 2", "index := 0"},
		{"the lowest generation is copied", rules, "return known[index]", "return known[0]"},
		{"the copy precedes the barrier", model, " && m.chain." + "canPublish()", ""},
		{"renewals outlast the wait", model, "m.chain.hasAdvanced " + "// R8", "false"},
		{"a later incarnation imports", model, "chainMember{" + "firstEpoch", "chainMember{isImporting: member.isImporting, firstEpoch"},
		{"exports precede the first import", model, "next.exported, " + "next.advancedCount = 0, 0", ""},
		{"a joint import outlasts the joint version", model, "(firstGeneration, " + "jointEpoch,", "(firstGeneration, jointEpoch+1,"},
		{"a pass begins after the final version", model, "isJoint && " + "m.hasPassedBarrier", "m.hasPassedBarrier"},
	} {
		mutants = append(mutants, mutation.Mutant{
			Name: m.name, Edits: []mutation.Edit{{File: "internal/engine/paxoslease/" + m.file, Old: m.old, New: m.replacement}},
			Package: "internal/engine/paxoslease", Tests: "^TestGenerationSearchWithCopy$", ExpectedOutput: staleGrant + " after:",
		})
	}
	mutation.Run(t, mutants)
}
