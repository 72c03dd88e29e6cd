package consensus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// tally counts the replies to one request.
type tally struct {
	proposer *Proposer
	request  Request
	quorums  []Quorum
	// voteCounts is parallel to quorums.
	voteCounts []int
	replies    map[placement.MemberID]Reply
	accepted   *Request
	// later is a descendant of the request's base that an acceptor has returned.
	later       placement.SignedMap
	isPreempted bool
}

// listAcceptors returns the receivers of the request.
func (t *tally) listAcceptors() []placement.Acceptor {
	return slices.Concat(t.proposer.Current.Map.Acceptors, t.quorums[0].Unlisted)
}

// addReply counts reply, and reports whether the outcome is known.
func (t *tally) addReply(reply Reply) bool {
	if _, isDuplicate := t.replies[reply.Member]; isDuplicate {
		return false
	}
	if accepted := reply.Accepted; accepted != nil && (t.accepted == nil || t.accepted.Ballot.isBelow(accepted.Ballot)) {
		if accepted.Phase == PhaseAccept && accepted.Base == t.request.Base && accepted.isSignedBy(t.proposer.TrustedKeys) {
			t.accepted = accepted
		} else {
			reply.Refusal = "has accepted a proposal that no key in cluster_public_key has signed"
		}
	}
	t.replies[reply.Member] = reply
	if later, found := t.proposer.findDescendant(t.proposer.Current, reply); found {
		t.later = later
		return true
	}
	if reply.Refusal == RefusalLowBallot {
		t.proposer.highestCounter = max(t.proposer.highestCounter, reply.Promised.Counter)
		t.isPreempted = true
		return true
	}
	isComplete := true
	for index, quorum := range t.quorums {
		if reply.Refusal == "" {
			t.voteCounts[index] += quorum.countVote(reply.Member, reply.DirectoryID)
		}
		isComplete = isComplete && t.voteCounts[index] >= quorum.Size
	}
	return isComplete
}

// checkQuorums returns nil if every quorum has granted the request.
func (t *tally) checkQuorums() error {
	if t.isPreempted {
		return ErrPreempted
	}
	for index, quorum := range t.quorums {
		if t.voteCounts[index] >= quorum.Size {
			continue
		}
		if err := t.proposer.CheckSigner(); err != nil && !t.request.ReplacesSigner {
			return err
		}
		return fmt.Errorf("%w: version %d has %d of the %d votes that it needs: %s",
			ErrNoQuorum, t.request.Base.Version+1, t.voteCounts[index], quorum.Size, t.describeMissingVotes(quorum))
	}
	return nil
}

func (t *tally) describeMissingVotes(quorum Quorum) string {
	const maxListedCount = 8
	var causes []string
	for _, acceptor := range t.listAcceptors() {
		directory, isVoter := quorum.Voters[acceptor.ID]
		switch reply, hasReplied := t.replies[acceptor.ID]; {
		case !isVoter:
		case !hasReplied:
			causes = append(causes, acceptor.Name+" does not answer")
		case reply.Refusal != "":
			causes = append(causes, acceptor.Name+" "+string(reply.Refusal))
		case reply.DirectoryID != directory:
			causes = append(causes, acceptor.Name+" has a new state directory")
		}
	}
	if len(causes) > maxListedCount {
		causes = append(causes[:maxListedCount], "...")
	}
	return strings.Join(causes, ", ")
}
