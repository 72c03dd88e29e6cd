package tokenfloor

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Report is a peer's answer.
type Report struct {
	HighestCounter uint64
	// WallClock is in microseconds since 1970.
	WallClock int64
}

// peerState is the last exchange with one peer.
type peerState struct {
	askedAt    clock.Instant
	isAnswered bool
	// isOverdue is set if the floor was raised while the request was unanswered.
	isOverdue bool
	// wallClock arrived at receivedAt, and is 0 without a reading.
	wallClock    int64
	receivedAt   clock.Instant
	volumeFloors floorRead
}

// floorRead is the read, page by page, of the floors that a peer's HighestCounter does not cover.
type floorRead struct {
	// isRepeated is set once an earlier read has ended.
	isInProgress, isRepeated bool
	// askedAt is the time of the request whose report began the read.
	askedAt clock.Instant
}

// survey collects the peers' reports.
type survey struct {
	peers          map[placement.MemberID]*peerState
	highestCounter uint64
}

// beginRequest reports whether peer is to be asked now, which is at most once per interval.
func (s *survey) beginRequest(now clock.Instant, peer placement.MemberID, interval time.Duration) bool {
	state := s.peers[peer]
	if state == nil {
		state = &peerState{}
		s.peers[peer] = state
	} else if now < state.askedAt.Add(interval) {
		return false
	}
	state.askedAt = now
	state.isAnswered = false
	state.isOverdue = false
	return true
}

// addReport records the answer of a peer that was asked, and reports whether it is overdue.
func (s *survey) addReport(now clock.Instant, peer placement.MemberID, report Report) bool {
	s.highestCounter = max(s.highestCounter, report.HighestCounter)
	state := s.peers[peer]
	isOverdue := state.isOverdue
	*state = peerState{askedAt: state.askedAt, isAnswered: true, wallClock: report.WallClock, receivedAt: now, volumeFloors: state.volumeFloors}
	return isOverdue
}

func (s *survey) markUnansweredOverdue() {
	for _, state := range s.peers {
		state.isOverdue = !state.isAnswered
	}
}

// computeFloor advances the peers' wall clocks by the local time since they arrived, and ignores those
// older than maxAge. Of two middle clocks it takes the lower: a floor that is too high is permanent.
func (s *survey) computeFloor(now clock.Instant, ownWallClock int64, maxAge time.Duration) uint64 {
	wallClocks := []int64{ownWallClock}
	for _, state := range s.peers {
		if age := now.Sub(state.receivedAt); state.wallClock != 0 && age <= maxAge {
			wallClocks = append(wallClocks, state.wallClock+age.Microseconds())
		}
	}
	slices.Sort(wallClocks)
	median := wallClocks[(len(wallClocks)-1)/2]
	return max(s.highestCounter, uint64(min(max(median, 0), paxoslease.MaxClockCounter)))
}
