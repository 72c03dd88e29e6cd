package paxoslease_test

import (
	"math/bits"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
)

// This model has one advance during a chain of cell changes. Each request names any published configuration,
// acceptors adopt those late or skip them, and renewals from before the advance arrive at any later time.

const maxChainMembers = 5

var advancedGeneration = packGeneration(firstGeneration.unpack().ComputeNext(1))

type chainMember struct {
	record packedRecord
	// epoch is the index of the member's configuration. With firstEpoch it is a paxoslease.EpochRange.
	firstEpoch, epoch uint8
	// Only copyModel sets these.
	isImporting, refusesDelayedRenewals bool
}

func (c chainMember) getEpochs() paxoslease.EpochRange {
	return paxoslease.EpochRange{First: uint64(c.firstEpoch), Last: uint64(c.epoch)}
}

type chainModel struct {
	// configurations is first, joint, second, and up to two more such pairs. A set that equals the previous one is an abort.
	configurations [7]paxoslease.Quorum
	members        [maxChainMembers]chainMember
	// publishedBeforeAdvance is the newest epoch that a renewal with firstGeneration can name.
	published, publishedBeforeAdvance uint8
	hasAdvanced                       bool
	// hasFullBarrier makes a barrier need a majority plus one (C3). The other searches show that they need only a majority.
	hasFullBarrier bool
}

func TestGenerationSearchWithCellChanges(t *testing.T) {
	t.Parallel()
	for name, sets := range map[string][]paxoslease.MemberSet{
		"replace 2 of 3": {0b00111, 0b11100},
		"5 to 3":         {0b11111, 0b00111},
		"1 to 3 to 1":    {0b001, 0b111, 0b001},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			searchAllStates(t, newChainModel(sets...))
		})
	}
}

func TestGenerationSearchWithAbort(t *testing.T) { searchAbortModel(t, 0b00111, 0b11100) }

// searchAbortModel searches the chain of sets whose last change is aborted.
func searchAbortModel(t *testing.T, sets ...paxoslease.MemberSet) {
	t.Helper()
	t.Parallel()
	initial, abortEpoch := newChainModel(sets...), 2*(len(sets)-1)
	initial.configurations[abortEpoch], initial.hasFullBarrier = initial.configurations[abortEpoch-2], true
	searchAllStates(t, initial)
}

// isAbort reports whether the configuration with the even index epoch ends an aborted change.
func (m chainModel) isAbort(epoch uint8) bool {
	return epoch > 0 && m.configurations[epoch] == m.configurations[epoch-2]
}

func newChainModel(sets ...paxoslease.MemberSet) chainModel {
	var initial chainModel
	for index, members := range sets {
		initial.configurations[2*index].Members = members
		if index > 0 {
			initial.configurations[2*index-1] = paxoslease.Quorum{Members: sets[index-1], NextMembers: members}
		}
	}
	return initial.renewAt(sets[0], firstGeneration, 0)
}

// findVoters returns the members that vote on a request for epoch (C2).
func (m chainModel) findVoters(epoch uint8) paxoslease.MemberSet {
	var voters paxoslease.MemberSet
	for index, member := range m.members {
		if own := m.configurations[member.epoch]; member.epoch <= epoch && (own.Members | own.NextMembers).Has(index) {
			voters.Add(index)
		}
	}
	return voters & (m.configurations[epoch].Members | m.configurations[epoch].NextMembers)
}

func (m chainModel) renewAt(members paxoslease.MemberSet, generation packedGeneration, epoch uint8) chainModel {
	for index, member := range m.members {
		if members.Has(index) && member.isImporting {
			m.members[index].record.observeAcceptance(generation, member.epoch+1, true) // G6
		} else if members.Has(index) {
			m.members[index].record.observeAcceptance(generation, epoch, true)
		}
	}
	return m
}

func (m chainModel) findViolation() string {
	for epoch := range m.published + 1 {
		var knowing paxoslease.MemberSet
		for index, member := range m.members {
			record := member.record.unpack()
			if !record.Refuses(firstGeneration.unpack(), false) && record.GetKnown(member.getEpochs(), uint64(epoch)).IsSet {
				knowing.Add(index)
			}
		}
		if m.hasAdvanced && m.configurations[epoch].HasMajority(knowing&m.findVoters(epoch)) {
			return staleGrant
		}
	}
	return ""
}

func (m chainModel) visitSuccessors(visit func(string, chainModel)) {
	if m.canPublish() {
		next := m
		next.published++
		if !m.hasAdvanced {
			next.publishedBeforeAdvance++
		}
		visit("publish", next)
	}
	for epoch := range m.published + 1 {
		voters := m.findVoters(epoch)
		for index, member := range m.members {
			if epoch > member.epoch {
				visit("adopt", m.adoptConfiguration(index, epoch))
			}
			if epoch <= m.publishedBeforeAdvance && voters.Has(index) && !member.refusesDelayedRenewals {
				visit("renew", m.renewAt(1<<index, firstGeneration, epoch))
			}
		}
		for members := voters; members != 0 && !m.hasAdvanced; members = (members - 1) & voters {
			if m.configurations[epoch].HasMajority(members) {
				next := m.renewAt(members, advancedGeneration, epoch)
				next.hasAdvanced = true
				visit("advance", next)
			}
		}
	}
}

// canPublish applies C2 and C3.
func (m chainModel) canPublish() bool {
	if int(m.published) == len(m.configurations)-1 || m.configurations[m.published+1].Members == 0 {
		return false
	}
	var stored paxoslease.MemberSet
	for index, member := range m.members {
		if member.epoch == m.published {
			stored.Add(index)
		}
	}
	current := m.configurations[m.published]
	if current.NextMembers != 0 {
		memberCount := bits.OnesCount16(uint16(current.Members))
		requiredCount := memberCount/2 + 1
		if m.hasFullBarrier {
			requiredCount = min(requiredCount+1, memberCount)
		}
		return m.isAbort(m.published+1) || bits.OnesCount16(uint16(stored&current.Members)) >= requiredCount
	}
	return m.configurations[m.published+1].NextMembers&^current.Members&^stored == 0
}

func (m chainModel) adoptConfiguration(index int, epoch uint8) chainModel {
	member := &m.members[index]
	previous := m.configurations[member.epoch].Members
	epochs := member.getEpochs()
	changeEpoch := epoch - epoch%2
	epochs.Extend(paxoslease.CellChange{
		Epoch:          uint64(epoch),
		IsConsecutive:  epoch == member.epoch+1,
		HasSameMembers: m.configurations[epoch].Members == previous && (changeEpoch <= member.epoch || m.isAbort(changeEpoch)),
		WasMember:      previous.Has(index),
		IsSmaller:      bits.OnesCount16(uint16(m.configurations[epoch].Members)) < bits.OnesCount16(uint16(previous)),
	})
	member.firstEpoch = uint8(epochs.First)
	member.epoch = uint8(epochs.Last)
	member.isImporting = false
	return m
}
