package consensus

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

var (
	// ErrPreempted means that another proposer has interfered. The caller decides again on the proposer's map, which may be newer.
	ErrPreempted = errors.New("another controller is changing the map")
	// ErrNoQuorum means that too few acceptors have granted a request. A later commit may still complete the proposal.
	ErrNoQuorum = errors.New("too few acceptors vote on the map")
	// ErrOtherSigner means that the map names another signing key than the proposer's.
	ErrOtherSigner = errors.New("the map names another signing key")
)

// Environment performs a proposer's I/O.
type Environment interface {
	// Send sends request to all acceptors concurrently, and passes each reply to observe, one at a time. It returns as soon as
	// observe returns true, or every acceptor has replied or timed out. The other requests stay in flight, unobserved.
	// An error, such as a cancellation, ends the operation; an acceptor's failure is none.
	Send(acceptors []placement.Acceptor, request Request, observe func(Reply) (isDone bool)) error
	// StoreMap durably stores a version that the proposer has committed or learned.
	StoreMap(signed placement.SignedMap) error
}

// Proposer is the proposer's side of M3. It is not safe for concurrent use.
type Proposer struct {
	Environment Environment
	SigningKey  ed25519.PrivateKey
	// TrustedKeys must include the public key of SigningKey.
	TrustedKeys placement.ClusterPublicKey
	// Random draws the ballots' nonces, so no two proposers may have the same seed.
	Random *rand.Rand
	// Current is the newest known map. It may be of any age at the start.
	Current placement.SignedMap

	highestCounter uint64
}

// Proposal is a successor of Proposer.Current.
type Proposal struct {
	Next *placement.Map
	// Drained justifies the cells that Next finishes.
	Drained DrainReports
	// Quorum replaces the majority of the enrolled directories in a first start, a migration or a recovery (M7, M9).
	Quorum *Quorum
	// ReplacesSigner is Request.ReplacesSigner.
	ReplacesSigner bool
}

// AdoptMap stores the verified map offered and makes it Current, if it descends from Current.
func (p *Proposer) AdoptMap(offered placement.SignedMap) error {
	if _, isNewer, err := (State{Current: p.Current}).AdoptMap(offered); !isNewer {
		return err
	}
	if err := p.Environment.StoreMap(offered); err != nil {
		return err
	}
	p.Current = offered
	return nil
}

func (p *Proposer) adoptDocument(document []byte) error {
	signed, err := verifyDocument(document, p.TrustedKeys)
	if err != nil {
		return err
	}
	return p.AdoptMap(signed)
}

// CheckSigner returns ErrOtherSigner if acceptors would refuse the proposer's key.
func (p *Proposer) CheckSigner() error {
	if m, signer := p.Current.Map, placement.DeriveSigner(p.SigningKey); !isSigner(m, signer) {
		return fmt.Errorf("%w: version %d names %v, but the signing key is that of %v", ErrOtherSigner, m.Version, m.Membership.Signer, signer)
	}
	return nil
}

// Commit runs one ballot. It returns nil once proposal.Next is chosen, signed, stored and Current. The caller then publishes it.
func (p *Proposer) Commit(proposal Proposal) error {
	base := p.Current.Map
	if err := CheckTransition(base, proposal.Next, proposal.Drained); err != nil {
		return err
	}
	quorum := GetMajorityQuorum(base)
	if proposal.Quorum != nil {
		quorum = *proposal.Quorum
	}
	// The second quorum keeps a version from being chosen whose own successor could not be.
	return p.runBallot(placement.EncodeBody(proposal.Next), proposal.ReplacesSigner, quorum, GetMajorityQuorum(proposal.Next))
}

// ConfirmNewest returns nil if readers has accepted no successor of Current. No acceptor writes then. Otherwise it completes
// that proposal, and returns ErrPreempted.
func (p *Proposer) ConfirmNewest(readers Quorum) error {
	accepted, err := p.collectVotes(Request{Phase: PhaseRead}, readers)
	if err != nil || accepted == nil {
		return err
	}
	return cmp.Or(p.runBallot(accepted.Body, false, GetMajorityQuorum(p.Current.Map)), ErrPreempted)
}

// runBallot proposes ownBody, unless a promise has another body. All quorums must promise, and the first must accept.
func (p *Proposer) runBallot(ownBody []byte, replacesSigner bool, quorums ...Quorum) error {
	p.highestCounter++
	request := Request{Phase: PhasePrepare, Ballot: Ballot{p.highestCounter, p.Random.Uint64()}, ReplacesSigner: replacesSigner}
	accepted, err := p.collectVotes(request, quorums...)
	if err != nil {
		return err
	}
	request.Phase, request.Body = PhaseAccept, ownBody
	if accepted != nil {
		request.Body = accepted.Body
	}
	if _, err := p.collectVotes(request, quorums[0]); err != nil {
		return err
	}
	if err := p.adoptDocument(slices.Concat(request.Body, ed25519.Sign(p.SigningKey, request.Body))); err != nil {
		return err
	}
	if !slices.Equal(request.Body, ownBody) {
		return ErrPreempted
	}
	return nil
}

// collectVotes sends request to every listed acceptor until all quorums have granted it. It returns the accepted
// proposal with the highest ballot among their replies, if any.
func (p *Proposer) collectVotes(request Request, quorums ...Quorum) (*Request, error) {
	votes := tally{proposer: p, request: p.signRequest(request), quorums: quorums, voteCounts: make([]int, len(quorums)), replies: map[placement.MemberID]Reply{}}
	if err := p.Environment.Send(votes.listAcceptors(), votes.request, votes.addReply); err != nil {
		return nil, err
	}
	if votes.later.Map != nil {
		if err := p.AdoptMap(votes.later); err != nil {
			return nil, err
		}
		return nil, ErrPreempted
	}
	return votes.accepted, votes.checkQuorums()
}

// Publish sends Current to acceptors, waits for at most replyCount replies, and adopts the newest map in them. The result has
// an entry for each reply.
func (p *Proposer) Publish(acceptors []placement.Acceptor, replyCount int) (map[placement.MemberID]Refusal, error) {
	newest, refusals := p.Current, map[placement.MemberID]Refusal{}
	err := p.Environment.Send(acceptors, p.signRequest(Request{Phase: PhasePublish}), func(reply Reply) bool {
		if later, found := p.findDescendant(newest, reply); found {
			newest = later
		}
		refusals[reply.Member] = reply.Refusal
		return len(refusals) >= replyCount
	})
	if err != nil {
		return nil, err
	}
	return refusals, p.AdoptMap(newest)
}

// findDescendant returns the map in reply if that is signed and descends from ancestor.
func (p *Proposer) findDescendant(ancestor placement.SignedMap, reply Reply) (signed placement.SignedMap, found bool) {
	if reply.Refusal != RefusalLaterMap || slices.Equal(reply.Document, ancestor.Document) {
		return signed, false
	}
	signed, err := verifyDocument(reply.Document, p.TrustedKeys)
	if err == nil {
		_, found, _ = State{Current: ancestor}.AdoptMap(signed)
	}
	return signed, found
}

func (p *Proposer) signRequest(request Request) Request {
	body := p.Current.GetBody()
	request.Base, request.Signer = ComputeMapID(p.Current.Map), placement.DeriveSigner(p.SigningKey)
	request.BaseBody, request.BaseSignature = body, p.Current.Document[len(body):]
	request.Signature = ed25519.Sign(p.SigningKey, request.encodeSignedFields())
	return request
}
