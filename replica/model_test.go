package replica

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
)

// The model searches all interleavings of the production rules in replica_set.go, for three copies. The cell is one register
// that can forget its generation; package paxoslease searches the acceptors that implement it.
const (
	modelCopyCount = 3
	modelMaxToken  = 3
)

var modelAdvanceCount = flag.Int("advances", 2, "number of advances in TestModelHasNoStaleGrantOrFreeze")

// setIndex is an index in setModel.sets. 0 is the set of an empty copy.
type setIndex uint16

// copyMask has one bit for each copy.
type copyMask uint8

func (m copyMask) hasCopy(index int) bool { return m>>index&1 != 0 }

type modelCopy struct {
	set setIndex
	// isWiped gives the copy its second ID.
	isWiped, hasAllWrites bool
}

type modelPhase uint8

const (
	phaseVacant modelPhase = iota
	phaseServing
	phaseStored
	phasePublished
)

type modelTerm struct {
	phase  modelPhase
	holder int
	// recipients may be sent the holder's stored set.
	target, recipients copyMask
}

type modelState struct {
	copies [modelCopyCount]modelCopy
	term   modelTerm
	// known has the generation that a majority of the cell knows.
	known setIndex
	// delayed is a message that can still reach delayedRecipient.
	delayed             setIndex
	delayedRecipient    copyMask
	token, advanceCount uint8
}

func (s modelState) getID(index int) CopyID {
	return CopyID(map[bool]string{false: "abc", true: "ABC"}[s.copies[index].isWiped][index : index+1])
}

func (s modelState) listIDs(mask copyMask) (ids []CopyID) {
	for index := range s.copies {
		if mask.hasCopy(index) {
			ids = append(ids, s.getID(index))
		}
	}
	return sortMembers(ids)
}

func (s modelState) hasWipedCopy() bool {
	return slices.ContainsFunc(s.copies[:], func(c modelCopy) bool { return c.isWiped })
}

// setKey is a comparable replicaSet.
type setKey struct {
	generation volease.Generation
	members    [2 * modelCopyCount]CopyID
	anonymous  anonymousMembers
}

type setModel struct {
	sets    []replicaSet
	indexes map[setKey]setIndex
}

func (m *setModel) internSet(set replicaSet) setIndex {
	if !set.HasGeneration {
		return 0
	}
	key := setKey{generation: set.Generation, anonymous: set.Anonymous}
	copy(key.members[:], set.Members)
	if m.indexes[key] == 0 {
		m.indexes[key], m.sets = setIndex(len(m.sets)), append(m.sets, set)
	}
	return m.indexes[key]
}

// canWin applies G3, or G4 with the answers of the copies in running.
func (m *setModel) canWin(s modelState, index int, running copyMask) bool {
	set := m.sets[s.copies[index].set]
	if !set.HasGeneration || s.known != 0 {
		return set.hasAtLeast(m.sets[s.known].Generation)
	}
	answers := map[CopyID]replicaSet{}
	for other, c := range s.copies {
		if running.hasCopy(other) {
			answers[s.getID(other)] = m.sets[c.set]
		}
	}
	generation, err := set.evaluateAnswers(s.getID(index), answers, running == 1<<modelCopyCount-1)
	return set.isSoleCopy() || err == nil && generation == set.Generation
}

func (m *setModel) visitSuccessors(s modelState, visit func(modelState)) {
	next := s
	next.known = 0
	visit(next)
	for index, c := range s.copies {
		isHolder := s.term.phase != phaseVacant && s.term.holder == index
		if next = s; s.delayedRecipient.hasCopy(index) && !isHolder {
			next.copies[index].set, next.delayed, next.delayedRecipient = m.internSet(m.sets[c.set].mergeSet(m.sets[s.delayed])), 0, 0
			visit(next)
		}
		if next = s; !s.hasWipedCopy() && s.term.phase == phaseVacant && !s.delayedRecipient.hasCopy(index) {
			next.copies[index] = modelCopy{isWiped: true}
			visit(next)
		}
		for running := copyMask(0); running < 1<<modelCopyCount && s.term.phase == phaseVacant && s.token < modelMaxToken; running++ {
			if next = s; m.canWin(s, index, running) {
				next.token, next.term = s.token+1, modelTerm{phase: phaseServing, holder: index}
				visit(next)
				break
			}
		}
	}
	if s.term.phase != phaseVacant {
		m.visitHolderSteps(s, visit)
	}
}

func (m *setModel) visitHolderSteps(s modelState, visit func(modelState)) {
	takeStep := func(change func(next *modelState)) {
		next := s
		change(&next)
		visit(next)
	}
	storedIndex := s.copies[s.term.holder].set
	stored := m.sets[storedIndex]
	takeStep(func(next *modelState) { next.term = modelTerm{} })
	takeStep(func(next *modelState) { // A majority accepts a renewal.
		if next.known = m.internSet(replicaSet{HasGeneration: true, Generation: stored.Generation}); s.term.phase == phaseStored {
			next.term.phase = phasePublished
		}
	})
	takeStep(func(next *modelState) { // The holder acknowledges a write.
		for index := range s.copies {
			if stored.Anonymous.Count == 0 && !slices.Contains(stored.Members, s.getID(index)) {
				next.copies[index].hasAllWrites = false
			}
		}
	})
	for index, c := range s.copies {
		if s.term.recipients.hasCopy(index) && index != s.term.holder {
			takeStep(func(next *modelState) { next.copies[index].set = m.internSet(m.sets[c.set].mergeSet(stored)) })
			takeStep(func(next *modelState) { next.delayed, next.delayedRecipient = storedIndex, 1<<index })
		}
	}
	if s.term.phase == phasePublished {
		takeStep(func(next *modelState) {
			next.copies[s.term.holder].set = m.internSet(stored.finishAdvance(s.listIDs(s.term.target)))
			next.term.phase, next.term.recipients = phaseServing, s.term.target
		})
	}
	for target := range copyMask(1 << modelCopyCount) {
		if target.hasCopy(s.term.holder) && int(s.advanceCount) < *modelAdvanceCount && s.token < modelMaxToken {
			takeStep(func(next *modelState) { m.beginAdvance(next, target) })
		}
	}
}

// beginAdvance resynchronizes target, and stores the next generation.
func (m *setModel) beginAdvance(s *modelState, target copyMask) {
	stored := m.sets[s.copies[s.term.holder].set]
	s.term.phase, s.term.target, s.term.recipients = phaseStored, target, 0
	for index := range s.copies {
		if target.hasCopy(index) {
			if s.copies[index].hasAllWrites = true; stored.hasGenerationOf(m.sets[s.copies[index].set]) {
				s.term.recipients |= 1 << index
			}
		}
	}
	s.copies[s.term.holder].set = m.internSet(stored.beginAdvance(uint64(s.token), s.listIDs(target)))
	s.advanceCount++
}

// findViolation requires a current holder and, unless a disk is lost, that some copy can win while all run.
func (m *setModel) findViolation(s modelState) string {
	if s.term.phase != phaseVacant && !s.copies[s.term.holder].hasAllWrites {
		return "a copy that lacks an acknowledged write has the lease"
	}
	for index := range s.copies {
		if s.term.phase != phaseVacant || s.hasWipedCopy() || m.canWin(s, index, 1<<modelCopyCount-1) {
			return ""
		}
	}
	return "no copy can win"
}

func (m *setModel) formatTrace(s modelState, parents map[modelState]modelState) string {
	var line strings.Builder
	if parents[s] != s {
		line.WriteString(m.formatTrace(parents[s], parents))
	}
	fmt.Fprintf(&line, "\nterm %+v, cell %v", s.term, m.sets[s.known])
	for index, c := range s.copies {
		fmt.Fprintf(&line, ", %s %v hasAllWrites=%t", s.getID(index), m.sets[c.set], c.hasAllWrites)
	}
	return line.String()
}

func TestModelHasNoStaleGrantOrFreeze(t *testing.T) {
	if testing.Short() {
		t.Skip("the search has no concurrency")
	}
	migrate := func(id CopyID, sequence uint64, isSoleCopy, isPending bool) replicaSet {
		p := pairState{HasGeneration: true, Generation: volease.Generation{Sequence: sequence}, IsSoleCopy: isSoleCopy}
		p.Advance.IsPending, p.Advance.Previous.Sequence = isPending, sequence-1
		return p.convertToSet(id)
	}
	initialize := func(anonymousCount int, members ...CopyID) replicaSet {
		return replicaSet{HasGeneration: true, Members: members, Anonymous: anonymousMembers{Count: anonymousCount}}
	}
	for name, start := range map[string]struct {
		sets    [modelCopyCount]replicaSet
		current copyMask
	}{
		"InitializeSet":                   {[...]replicaSet{initialize(0, "a", "b"), initialize(0, "a", "b"), {}}, 0b011},
		"Initialize on three copies":      {[...]replicaSet{initialize(2, "a"), initialize(2, "b"), initialize(2, "c")}, 0b111},
		"migrated pair":                   {[...]replicaSet{migrate("a", 1, false, false), migrate("b", 1, false, false), {}}, 0b011},
		"migrated advance":                {[...]replicaSet{migrate("a", 3, false, true), migrate("b", 2, false, false), migrate("c", 1, false, false)}, 0b011},
		"migrated sole and replaced copy": {[...]replicaSet{migrate("a", 2, false, false), migrate("b", 1, false, false), migrate("c", 3, true, false)}, 0b100},
	} {
		m := &setModel{sets: []replicaSet{{}}, indexes: map[setKey]setIndex{}}
		var initial modelState
		for index, set := range start.sets {
			initial.copies[index] = modelCopy{set: m.internSet(set), hasAllWrites: start.current.hasCopy(index)}
		}
		parents := map[modelState]modelState{initial: initial}
		for queue := []modelState{initial}; len(queue) > 0; queue = queue[1:] {
			s := queue[0]
			if violation := m.findViolation(s); violation != "" {
				t.Fatalf("%s: %s:%s", name, violation, m.formatTrace(s, parents))
			}
			m.visitSuccessors(s, func(next modelState) {
				if _, isVisited := parents[next]; !isVisited {
					parents[next], queue = s, append(queue, next)
				}
			})
		}
		t.Logf("%s: %d states", name, len(parents))
	}
}
