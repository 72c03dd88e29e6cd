package paxoslease_test

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// This model has one advance during a chain of cell changes. Members adopt configurations late or skip them, restart,
// accept the advance one at a time, and recover from one peer at a time. Earlier renewals arrive at any later time.

const maxChainMembers = 6

var advancedGeneration = packGeneration(firstGeneration.unpack().ComputeNext(1))

// chainMember has the index of the member's configuration in its low bits, and these flags.
type chainMember uint16

const (
	epochMask chainMember = 1<<3 - 1

	isKnown chainMember = 1 << (iota + 2)
	isRecovered
	hasAdvance
	// supportsAdvance is set while the holder may count the member's acceptance (G1).
	supportsAdvance
	// isInRestartWait is set only with supportsAdvance, because the wait has no other effect here.
	isInRestartWait
	refusesEarlierRenewals
	// isReader marks the one member with a tally, and isSource the peers in it.
	isReader
	isSource
)

func (c chainMember) has(flag chainMember) bool { return c&flag != 0 }

func (c chainMember) getEpoch() uint8 { return uint8(c & epochMask) }

func (c *chainMember) set(flag chainMember, isSet bool) {
	if *c &^= flag; isSet {
		*c |= flag
	}
}

// chain is the constant part of a search.
type chain struct {
	configurations []paxoslease.Quorum
	// checksFreeze selects a search without an advance, restarts or skips, in which a change finishes only after recovery.
	checksFreeze bool
}

type chainModel struct {
	*chain
	members      [maxChainMembers]chainMember
	latestEpoch  uint8
	restartsLeft uint8
	// The advance began while advanceEpoch was the latest, and the holder counts the acceptances of holderEpoch.
	advanceEpoch, holderEpoch uint8
	hasBegun, isPublished     bool
}

// searchChain searches the changes from each of sets to the next.
func searchChain(t *testing.T, checksFreeze bool, restartCount uint8, sets ...paxoslease.MemberSet) {
	t.Helper()
	t.Parallel()
	initial := chainModel{chain: &chain{checksFreeze: checksFreeze, configurations: []paxoslease.Quorum{{Members: sets[0]}}}, restartsLeft: restartCount}
	for _, next := range sets[1:] {
		if last := len(initial.configurations) - 1; next == abort {
			initial.configurations[last] = initial.configurations[last-2]
		} else {
			joint := paxoslease.Quorum{Members: initial.configurations[last].Members, NextMembers: next}
			initial.configurations = append(initial.configurations, joint, paxoslease.Quorum{Members: next})
		}
	}
	for index := range initial.members {
		initial.members[index].set(isKnown, sets[0].Has(index))
	}
	searchAllStates(t, initial)
}

// abort, as an argument of searchChain, aborts the preceding change.
const abort paxoslease.MemberSet = 0

func TestGenerationSearchWithRecovery(t *testing.T) {
	t.Parallel()
	t.Run("3 members", func(t *testing.T) { searchChain(t, false, 6, 0b111) })
	t.Run("5 members", func(t *testing.T) { searchChain(t, false, 5, 0b11111) })
}

func TestGenerationSearchWithCellChanges(t *testing.T) {
	t.Parallel()
	t.Run("1 to 3", func(t *testing.T) { searchChain(t, false, 1, 0b001, 0b111) })
	t.Run("3 to 1", func(t *testing.T) { searchChain(t, false, 1, 0b111, 0b001) })
	t.Run("leave and rejoin", func(t *testing.T) { searchChain(t, false, 2, 0b01, 0b10, 0b01, 0b10, abort) })
	t.Run("replace 1 of 3", func(t *testing.T) { searchChain(t, false, 0, 0b0111, 0b1110) })
	t.Run("abort", func(t *testing.T) { searchChain(t, false, 0, 0b0111, 0b1110, abort) })
}

func TestGenerationSearchWithSkips(t *testing.T) {
	searchChain(t, false, 0, 0b0111, 0b1110, 0b1011)
}

func TestGenerationSearchWithoutHolder(t *testing.T) {
	t.Parallel()
	t.Run("replace all", func(t *testing.T) { searchChain(t, true, 0, 0b000111, 0b111000) })
	t.Run("5 to 4 to 3", func(t *testing.T) { searchChain(t, true, 0, 0b11111, 0b01111, 0b00111) })
}

func describeSetChange(index int, from, to paxoslease.MemberSet) paxoslease.SetChange {
	return paxoslease.SetChange{WasMember: from.Has(index), IsSmaller: bits.OnesCount16(uint16(to)) < bits.OnesCount16(uint16(from))}
}

// load returns the production state of a member.
func (m chainModel) load(index int) (record paxoslease.GenerationRecord, knowledge paxoslease.CellKnowledge) {
	member := m.members[index]
	own := m.configurations[member.getEpoch()]
	knowledge = paxoslease.CellKnowledge{
		Epoch: uint64(member.getEpoch()) + 1, MinProvenance: 1,
		ForgetsRenewals: own.NextMembers.Has(index) && describeSetChange(index, own.Members, own.NextMembers).ForgetsRenewals(),
	}
	if record.Highest = firstGeneration.unpack(); member.has(hasAdvance) {
		record.Highest = advancedGeneration.unpack()
	}
	if member.has(isKnown) {
		record.Provenance = paxoslease.Provenance(2 * knowledge.Epoch)
	}
	if member.has(isRecovered) {
		record.Provenance++
	}
	return record, knowledge
}

// store is the inverse of load.
func (m *chainModel) store(index int, record paxoslease.GenerationRecord, knowledge paxoslease.CellKnowledge) {
	member := &m.members[index]
	*member = *member&^epochMask | chainMember(knowledge.Epoch-1)
	member.set(isKnown, record.GetKnown(knowledge).IsSet)
	member.set(isRecovered, uint64(record.Provenance) > 2*knowledge.Epoch && m.configurations[member.getEpoch()].NextMembers != 0)
	member.set(hasAdvance, packGeneration(record.Highest) == advancedGeneration)
}

func (m chainModel) selectMembers(isSelected func(index int, member chainMember) bool) (selected paxoslease.MemberSet) {
	for index, member := range m.members {
		if isSelected(index, member) {
			selected.Add(index)
		}
	}
	return selected
}

func (m chainModel) isMember(index int) bool {
	own := m.configurations[m.members[index].getEpoch()]
	return (own.Members | own.NextMembers).Has(index)
}

// canGrant applies G3 in epoch to a candidate with firstGeneration.
func (m chainModel) canGrant(epoch uint8) bool {
	accepting := m.selectMembers(func(index int, member chainMember) bool {
		record, _ := m.load(index)
		return member.getEpoch() == epoch && !member.has(isInRestartWait) && !record.Refuses(firstGeneration.unpack(), false)
	})
	knowing := accepting & m.selectMembers(func(_ int, member chainMember) bool { return member.has(isKnown) })
	return m.configurations[epoch].HasMajority(accepting) && m.configurations[epoch].SelectOldSet().HasMajority(knowing)
}

func (m chainModel) findViolation() string {
	for epoch := range m.latestEpoch + 1 {
		if m.isPublished && m.canGrant(epoch) {
			return staleGrant
		}
	}
	if !m.checksFreeze {
		return ""
	}
	for index := range m.members {
		for m.members[index].getEpoch() < m.latestEpoch {
			m.adoptConfiguration(index, m.members[index].getEpoch()+1)
		}
	}
	if !m.canGrant(m.latestEpoch) {
		return freeze
	}
	return ""
}

// stepFunc visits the state after apply, if isEnabled.
type stepFunc func(step string, isEnabled bool, apply func(next *chainModel))

func (m chainModel) visitSuccessors(visit func(string, chainModel)) {
	var next chainModel
	takeStep := func(step string, isEnabled bool, apply func(next *chainModel)) {
		if isEnabled {
			next = m
			if apply(&next); next != m {
				visit(step, next.normalize())
			}
		}
	}
	takeStep("commit", m.canCommit(), func(next *chainModel) { next.latestEpoch++ })
	for epoch := range uint8(len(m.configurations)) {
		takeStep("begin the advance", !m.hasBegun && !m.checksFreeze, func(next *chainModel) {
			next.hasBegun, next.advanceEpoch, next.holderEpoch = true, m.latestEpoch, epoch
		})
	}
	supporting := m.selectMembers(func(_ int, member chainMember) bool { return member.has(supportsAdvance) })
	takeStep("publish", m.holderEpoch <= m.latestEpoch && m.configurations[m.holderEpoch].HasMajority(supporting), func(next *chainModel) {
		next.isPublished, next.holderEpoch = true, 0
		for index := range next.members {
			next.members[index].set(supportsAdvance|isInRestartWait, false)
		}
	})
	for index := range m.members {
		if m.computeRoles(index) != 0 {
			m.visitMemberSteps(index, takeStep)
			m.visitRecoverySteps(index, takeStep)
		}
	}
}

// canCommit applies M6. Only checksFreeze adds the wait for recovery, on which safety must not depend.
func (m chainModel) canCommit() bool {
	if int(m.latestEpoch) == len(m.configurations)-1 {
		return false
	}
	current := m.configurations[m.latestEpoch]
	drained := m.selectMembers(func(_ int, member chainMember) bool { return member.getEpoch() == m.latestEpoch })
	ready := drained & m.selectMembers(func(index int, _ chainMember) bool {
		record, knowledge := m.load(index)
		return !record.NeedsRecovery(knowledge)
	})
	return m.configurations[m.latestEpoch+1].Members == current.Members ||
		paxoslease.Quorum{Members: current.Members}.HasMajority(drained) && (!m.checksFreeze || paxoslease.Quorum{Members: current.NextMembers}.HasMajority(ready))
}

func (m chainModel) visitMemberSteps(index int, takeStep stepFunc) {
	member := m.members[index]
	for epoch := member.getEpoch() + 1; epoch <= m.latestEpoch; epoch++ {
		takeStep("adopt", !m.checksFreeze || epoch == member.getEpoch()+1, func(next *chainModel) { next.adoptConfiguration(index, epoch) })
	}
	takeStep("restart", m.restartsLeft > 0, func(next *chainModel) {
		next.restartsLeft--
		next.members[index] = member & (epochMask | supportsAdvance | isSource)
		next.members[index].set(isInRestartWait, member.has(supportsAdvance))
		next.members[index].set(refusesEarlierRenewals, m.hasBegun) // R8
	})
	takeStep("end the restart wait", member.has(isInRestartWait), func(next *chainModel) { next.members[index] &^= isInRestartWait | supportsAdvance })
	canVote := m.isMember(index) && !member.has(isInRestartWait)
	isDeliverable := !m.hasBegun || !member.has(refusesEarlierRenewals) && member.getEpoch() <= m.advanceEpoch
	takeStep("renew", canVote && isDeliverable, func(next *chainModel) { next.renew(index, firstGeneration) })
	// An acceptance that the holder does not count would only make the member refuse the stale copy.
	takeStep("accept the advance", canVote && m.hasBegun && !m.isPublished && member.getEpoch() == m.holderEpoch, func(next *chainModel) {
		next.renew(index, advancedGeneration)
		next.members[index] |= supportsAdvance
	})
}

// visitRecoverySteps omits the peers with advancedGeneration, which would only make the reader refuse the stale copy.
func (m chainModel) visitRecoverySteps(index int, takeStep stepFunc) {
	reader := m.members[index]
	if record, knowledge := m.load(index); !m.isMember(index) || reader.has(isInRestartWait) || reader.has(hasAdvance) || !record.NeedsRecovery(knowledge) {
		return
	}
	own := m.configurations[reader.getEpoch()]
	oldSet := own.Members
	for peerIndex, peer := range m.members {
		takeStep("read a peer", oldSet.Has(peerIndex) && !peer.has(hasAdvance) && peer.getEpoch() == reader.getEpoch(), func(next *chainModel) {
			var tally paxoslease.RecoveryTally
			if reader.has(isReader) {
				tally.Add(m.selectMembers(func(_ int, member chainMember) bool { return member.has(isSource) }), firstGeneration.unpack())
			}
			peerRecord, peerKnowledge := m.load(peerIndex)
			tally.Add(1<<peerIndex, peerRecord.GetKnown(peerKnowledge))
			record, knowledge := m.load(index)
			isPending := !record.Recover(tally, oldSet, knowledge) && tally.Sources != 0
			next.store(index, record, knowledge)
			for other := range next.members {
				next.members[other].set(isReader, isPending && other == index)
				next.members[other].set(isSource, isPending && tally.Sources.Has(other))
			}
		})
	}
}

func (m *chainModel) renew(index int, generation packedGeneration) {
	record, knowledge := m.load(index)
	record.ObserveAcceptance(generation.unpack(), knowledge, true)
	m.store(index, record, knowledge)
}

func (m *chainModel) adoptConfiguration(index int, epoch uint8) {
	previousEpoch := m.members[index].getEpoch()
	previous, next := m.configurations[previousEpoch], m.configurations[epoch]
	record, knowledge := m.load(index)
	knowledge.Apply(paxoslease.CellChange{
		Epoch: uint64(epoch) + 1, IsConsecutive: epoch == previousEpoch+1, WasJoint: previous.NextMembers != 0,
		HasSameMembers: next.Members == previous.Members, SetChange: describeSetChange(index, previous.Members, next.Members),
	})
	m.store(index, record, knowledge)
	m.members[index].set(isReader, false)
}

// computeRoles returns two bits per configuration, for the sets that have the member with index.
func (m chainModel) computeRoles(index int) (roles uint32) {
	for _, configuration := range m.configurations {
		roles = roles<<2 | uint32(configuration.Members>>index&1)<<1 | uint32(configuration.NextMembers>>index&1)
	}
	return roles
}

// normalize drops a tally without a reader, and sorts adjacent members with the same roles, which are interchangeable.
func (m chainModel) normalize() chainModel {
	hasReader := slices.ContainsFunc(m.members[:], func(member chainMember) bool { return member.has(isReader) })
	start := 0
	for index := range m.members {
		m.members[index].set(isSource, hasReader && m.members[index].has(isSource))
		if index+1 == len(m.members) || m.computeRoles(index+1) != m.computeRoles(index) {
			slices.Sort(m.members[start : index+1])
			start = index + 1
		}
	}
	return m
}

func TestRemovingRecoveryRuleFailsSearch(t *testing.T) {
	const rules, model = "generation.go", "generation_cells_test.go"
	var mutants []mutation.Mutant
	// The patterns for the models are split, so that they do not match themselves.
	for _, m := range []struct{ name, file, old, replacement, search, violation string }{
		{"G2 a joining member keeps renewals", rules, "!c.WasMember || ", "", "WithCellChanges", staleGrant},
		{"G2 a smaller cell keeps renewals", rules, " || c.IsSmaller", "", "WithCellChanges", staleGrant},
		{"G2 a skip to another set is ignored", rules, "change.HasSameMembers && ", "", "WithSkips", staleGrant},
		{"G2 a skip from a joint epoch is ignored", rules, " && !change.WasJoint", "", "WithCellChanges", staleGrant},
		{"G2 recovered generations are forgotten", rules, "encodeRecovery(k.Epoch),", "encodeRenewal(change.Epoch),", "WithoutHolder", freeze},
		{"G2 an unknown value is discarded", model, "== advancedGeneration" + ")", "== advancedGeneration && member.has(isKnown))", "WithCellChanges", staleGrant},
		{"G3 the new set knows instead", "quorum.go", "Quorum{Members: q.Members}", "Quorum{Members: max(q.Members, q.NextMembers)}", "WithCellChanges", staleGrant},
		{"G3 both sets must know", "quorum.go", "Quorum{Members: q.Members}", "q", "WithoutHolder", freeze},
		{"G3 the new set need not accept", model, "m.configurations[epoch].HasMajority" + "(accepting) && ", "", "WithCellChanges", staleGrant},
		{"G6 one source suffices", rules, "!isMajority(tally.Sources, oldSet)", "tally.Sources == 0", "WithRecovery", staleGrant},
		{"G6 an unknown source counts", rules, "if known.IsSet {", "if true {", "WithRecovery", staleGrant},
		{"G6 a renewal replaces the recovery", rules, "cell.ForgetsRenewals &&", "false &&", "WithoutHolder", freeze},
		{"G6 in the restart wait", model, "reader.has" + "(isInRestartWait) || ", "", "WithRecovery", staleGrant},
		{"G6 from any epoch", model, " && peer.getEpoch() == " + "reader.getEpoch()", "", "WithCellChanges", staleGrant},
		{"G6 from the new set", model, "oldSet := " + "own.Members", "oldSet := max(own.Members, own.NextMembers)", "WithCellChanges", staleGrant},
		{"G6 without the floors", "generation_model_test.go", "slices.Max(m.promised[:])", "m.promised[member]", "WithRestarts", staleGrant},
		{"G1 an earlier epoch counts", model, "member.getEpoch() == " + "m.holderEpoch", "member.getEpoch() <= m.holderEpoch", "WithCellChanges", staleGrant},
		{"M2 a restart loses the map", model, "(epochMask | " + "supportsAdvance", "(supportsAdvance", "WithCellChanges", staleGrant},
	} {
		mutants = append(mutants, mutation.Mutant{
			Name: m.name, Edits: []mutation.Edit{{File: "internal/engine/paxoslease/" + m.file, Old: m.old, New: m.replacement}},
			Package: "internal/engine/paxoslease", Tests: "^TestGenerationSearch" + m.search + "$", ExpectedOutput: m.violation + " after:",
		})
	}
	mutation.Run(t, mutants)
}
