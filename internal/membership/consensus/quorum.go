package consensus

import (
	"fmt"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// CountMembers returns how many of members satisfy counts.
func CountMembers(members []placement.MemberID, counts func(placement.MemberID) bool) int {
	count := 0
	for _, member := range members {
		if counts(member) {
			count++
		}
	}
	return count
}

// HasMajority reports whether more than half of members satisfy counts.
func HasMajority(members []placement.MemberID, counts func(placement.MemberID) bool) bool {
	return CountMembers(members, counts) > len(members)/2
}

// HasQuorum reports whether the members that satisfy counts are a majority of each member set of cell.
func HasQuorum(cell placement.Cell, counts func(placement.MemberID) bool) bool {
	return HasMajority(cell.Members, counts) && (!cell.IsJoint() || HasMajority(cell.NextMembers, counts))
}

// Directories has one directory ID per acceptor.
type Directories map[placement.MemberID]placement.DirectoryID

// Quorum is satisfied by the votes of Size of Voters.
type Quorum struct {
	Voters Directories
	Size   int
	// Unlisted has the Voters that only the proposed map lists (M7).
	Unlisted []placement.Acceptor
}

// GetMajorityQuorum returns the quorum that chooses the successor of m: a majority of its enrolled directories (M3).
func GetMajorityQuorum(m *placement.Map) Quorum {
	voters := Directories{}
	for member, state := range m.Membership.States {
		if state.IsEnrolled() {
			voters[member] = state.DirectoryID
		}
	}
	return Quorum{Voters: voters, Size: len(voters)/2 + 1}
}

// countVote returns 1 if member votes with directory, and otherwise 0.
func (q Quorum) countVote(member placement.MemberID, directory placement.DirectoryID) int {
	if enrolled, isVoter := q.Voters[member]; isVoter && enrolled == directory {
		return 1
	}
	return 0
}

// CountSpareVoters returns how many of the running directories can stop before the successor of m cannot be
// committed (M8). It is negative if they are too few already, and so for every legacy map.
func CountSpareVoters(m *placement.Map, running Directories) int {
	quorum, voteCount := GetMajorityQuorum(m), 0
	for member, directory := range running {
		voteCount += quorum.countVote(member, directory)
	}
	return voteCount - quorum.Size
}

// DescribeCommitRisk returns a warning unless a majority of acceptors survives the loss of any pod and two more acceptors (M8).
// It returns "" for a single pod, whose loss leaves nothing to repair.
func DescribeCommitRisk(acceptors []placement.Acceptor) string {
	const extraFailureCount = 2
	podSizes, largestPod := map[string]int{}, ""
	for _, acceptor := range acceptors {
		pod := placement.GetPod(acceptor.Location)
		if podSizes[pod]++; podSizes[pod] > podSizes[largestPod] {
			largestPod = pod
		}
	}
	remainingCount, majoritySize := max(0, len(acceptors)-podSizes[largestPod]-extraFailureCount), len(acceptors)/2+1
	if len(podSizes) <= 1 || remainingCount >= majoritySize {
		return ""
	}
	return fmt.Sprintf("repairs and other changes of the map need %d of the %d acceptors, but the loss of pod %s and %d more acceptors leaves %d; add acceptors in other pods",
		majoritySize, len(acceptors), largestPod, extraFailureCount, remainingCount)
}
