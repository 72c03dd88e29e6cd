package placement

import (
	"errors"
	"slices"
	"testing"
)

// planTestMoves returns two competing moves of one volume, and a move that follows the first.
func planTestMoves(t *testing.T) (*Map, []Move) {
	t.Helper()
	m, err := LoadMap(goldenMapFile, testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	source, _ := ParseVolumeID("vl1.vol-0a1b2c.aebagbaaadmyo7wonu3ivla2n4wqss5z")
	first, firstError := m.PlanMove(source, []string{"a/p1/r1"})
	competing, competingError := m.PlanMove(source, []string{"a/p0/r1", "a/p1/r1"})
	following, followingError := m.PlanMove(first.Destination, []string{"a/p0/r1"})
	if err := errors.Join(firstError, competingError, followingError); err != nil {
		t.Fatal(err)
	}
	return m, []Move{first, competing, following}
}

func TestJointIDFormat(t *testing.T) {
	m, moves := planTestMoves(t)
	move := moves[0]
	prefix := "vl2.vol-0a1b2c.aebagbaaadmyo7wonu3ivla2n4wqss5z." + move.Destination.text[len("vl1.vol-0a1b2c."):]
	for text, parts := range map[string][2]VolumeID{
		prefix + ".prepare": {move.Source, move.Destination}, prefix + ".commit": {move.Destination, move.Source},
	} {
		id, err := ParseVolumeID(text + "\r\n")
		guard, _ := FindGuardID(id)
		ref, _ := m.Resolve(id)
		expectedRef, _ := m.Resolve(parts[0])
		if err != nil || id.String() != text || id.Name() != "vol-0a1b2c" || ref != expectedRef || guard != parts[1] {
			t.Errorf("%s was parsed as %+v with guard %v and error %v", text, id, guard, err)
		}
		if resumed, _ := m.PlanMove(id, nil); resumed != move {
			t.Errorf("the move of %s is %v, expected %v", text, resumed, move)
		}
		if _, err := m.PlanMove(id, []string{"a/p0/r1"}); !errors.Is(err, ErrMoveConflict) {
			t.Errorf("a move of %s to another home returned %v, expected ErrMoveConflict", text, err)
		}
		for index := range text {
			for _, altered := range []string{text[:index], text[:index] + string(text[index]^1) + text[index+1:]} {
				if _, err := ParseVolumeID(altered); !errors.Is(err, ErrInvalidVolumeID) {
					t.Errorf("ParseVolumeID(%q) returned %v", altered, err)
				}
			}
		}
	}
}

// moveState is three replicas, and the set of offers that any coordinator has made.
type moveState struct {
	stored [3]VolumeID
	// offerCounts has the number of steps of each move that may be delivered, at any later time.
	offerCounts [3]int
	// acknowledgedCounts has the number of replicas that have acknowledged each move's latest offer.
	acknowledgedCounts [3]int
}

func (s moveState) listSuccessors(moves []Move) (successors []moveState) {
	for moveIndex, move := range moves {
		offerCount := s.offerCounts[moveIndex]
		acknowledgedCount := s.acknowledgedCounts[moveIndex]
		canBegin := offerCount == 0 && slices.Contains(s.stored[:], move.Source)
		if canBegin || (offerCount < 3 && acknowledgedCount == len(s.stored)) {
			next := s
			next.offerCounts[moveIndex]++
			next.acknowledgedCounts[moveIndex] = 0
			successors = append(successors, next)
		}
		for step := 1; step <= offerCount; step++ {
			for replica, stored := range s.stored {
				advanced, err := AdvanceVolumeID(stored, move.listSteps()[step])
				if err != nil || (step == offerCount && replica > acknowledgedCount) {
					continue
				}
				next := s
				next.stored[replica] = advanced
				next.acknowledgedCounts[moveIndex] += countIf(step == offerCount && replica == acknowledgedCount)
				successors = append(successors, next)
			}
		}
	}
	return successors
}

// canFinish reports whether repeating the move with some replica's ID leaves all with one ID that is not joint.
func (s moveState) canFinish() bool {
	return slices.ContainsFunc(s.stored[:], func(id VolumeID) bool {
		offers := []VolumeID{id}
		if move, isJoint := parseMove(id.text); isJoint {
			offers = move.listSteps()[1:]
		}
		return !slices.ContainsFunc(s.stored[:], func(stored VolumeID) bool {
			for _, offered := range offers {
				stored, _ = AdvanceVolumeID(stored, offered)
			}
			return stored != offers[len(offers)-1]
		})
	})
}

// requiresLease reports whether the holder of id has the lease from which other takes its tokens and lookups.
func requiresLease(id, other VolumeID) bool {
	guard, _ := FindGuardID(id)
	return id.key == other.key || guard.key == other.key
}

func TestEveryInterleavingOfMovesKeepsACommonLease(t *testing.T) {
	_, moves := planTestMoves(t)
	source := moves[0].Source
	queue := []moveState{{stored: [3]VolumeID{source, source, source}}}
	isSeen := map[moveState]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		if isSeen[state] {
			continue
		}
		isSeen[state] = true
		for _, id := range state.stored {
			if slices.ContainsFunc(state.stored[:], func(other VolumeID) bool { return !requiresLease(id, other) }) {
				t.Fatalf("two replicas need no common lease: %v", state.stored)
			}
		}
		if !state.canFinish() {
			t.Fatalf("no repetition finishes the move: %v", state.stored)
		}
		queue = append(queue, state.listSuccessors(moves)...)
	}
	t.Logf("%d states", len(isSeen))
}
