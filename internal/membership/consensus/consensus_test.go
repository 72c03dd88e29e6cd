package consensus

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

var (
	signingKey = makeKey(0)
	trusted    = slices.Concat(placement.DerivePublicKey(signingKey), placement.DerivePublicKey(makeKey(1)))
)

func makeKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
}

func makeAcceptor(name rune) placement.Acceptor {
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(name)}), 7400)
	return placement.Acceptor{ID: placement.ComputeMemberID(string(name), address), Name: string(name), Address: address, Location: string(name)}
}

func listMembers(names string) (members []placement.MemberID) {
	for _, name := range names {
		members = append(members, makeAcceptor(name).ID)
	}
	return members
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func deriveMap(t *testing.T, m *placement.Map, edit func(*placement.Map)) *placement.Map {
	t.Helper()
	next, err := m.DeriveNext(edit)
	requireErrorIs(t, err, nil)
	return next
}

func setCell(members, nextMembers string) func(*placement.Map) {
	return func(m *placement.Map) {
		m.Cells[0].Members, m.Cells[0].NextMembers = listMembers(members), listMembers(nextMembers)
	}
}

func signMap(m *placement.Map) placement.SignedMap {
	return placement.SignedMap{Map: m, Document: placement.SignMap(m, signingKey)}
}

// network is an Environment with the enrolled acceptors A to E. Each phase reaches the acceptors in reached, in that order.
type network struct {
	t            *testing.T
	legacy, base *placement.Map
	states       map[rune]State
	reached      map[Phase]string
	beforeAccept func()
	random       *rand.Rand
}

func newNetwork(t *testing.T) *network {
	t.Helper()
	n, topology := &network{t: t, states: map[rune]State{}, random: rand.New(rand.NewPCG(1, 2))}, placement.Topology{CellsPerPod: 1}
	for _, name := range "ABCDE" {
		topology.Acceptors, n.states[name] = append(topology.Acceptors, makeAcceptor(name)), State{DirectoryID: placement.DirectoryID{byte(name)}}
	}
	var err error
	n.legacy, _, err = placement.BuildMap(topology, placement.ClusterID{1})
	requireErrorIs(t, err, nil)
	n.base = deriveMap(t, n.legacy, func(next *placement.Map) {
		next.ConvertLegacy(placement.DeriveSigner(signingKey))
		for name, state := range n.states {
			next.Membership.States[makeAcceptor(name).ID] = placement.AcceptorState{DirectoryID: state.DirectoryID}
		}
		setCell("ABC", "")(next)
	})
	return n
}

func (n *network) Send(_ []placement.Acceptor, request Request, observe func(Reply) bool) error {
	names := n.reached[request.Phase]
	if hook := n.beforeAccept; hook != nil && request.Phase == PhaseAccept {
		n.beforeAccept = nil
		hook()
	}
	for _, name := range names {
		next, isChanged, reply := n.states[name].HandleRequest(makeAcceptor(name).ID, trusted, request)
		if isChanged {
			n.states[name] = next
		}
		if observe(reply) {
			break
		}
	}
	return nil
}

func (*network) StoreMap(placement.SignedMap) error { return nil }

// newProposer returns a proposer at base whose first ballot has counter.
func (n *network) newProposer(counter uint64) *Proposer {
	return &Proposer{Environment: n, SigningKey: signingKey, TrustedKeys: trusted, Random: n.random, Current: signMap(n.base), highestCounter: counter - 1}
}

// requireCommit lets p propose to deny the server value, and requires the error and the denied server of its map afterwards.
func (n *network) requireCommit(p *Proposer, value, prepared, accepting string, expectedErr error, expectedValue string) {
	n.t.Helper()
	n.reached = map[Phase]string{PhasePrepare: prepared, PhaseAccept: accepting, PhasePublish: accepting}
	err := p.Commit(Proposal{Next: deriveMap(n.t, p.Current.Map, func(next *placement.Map) { next.DeniedServers = []string{value} })})
	if actual := strings.Join(p.Current.Map.DeniedServers, ""); actual != expectedValue {
		n.t.Fatalf("the signed value is %q, expected %q", actual, expectedValue)
	}
	requireErrorIs(n.t, err, expectedErr)
}

func TestCommitNeedsMajorityInBothPhases(t *testing.T) {
	n := newNetwork(t)
	n.requireCommit(n.newProposer(1), "x", "AB", "ABCDE", ErrNoQuorum, "")
	n.requireCommit(n.newProposer(2), "x", "ABC", "ABB", ErrNoQuorum, "")
	n.states['C'] = State{DirectoryID: placement.DirectoryID{1}}
	n.requireCommit(n.newProposer(3), "x", "ABC", "ABC", ErrNoQuorum, "")
	n.requireCommit(n.newProposer(4), "x", "ABD", "ADE", nil, "x")
}

func TestCommitAdoptsAcceptedValueWithHighestBallot(t *testing.T) {
	for _, order := range []string{"ABC", "CAB"} {
		n := newNetwork(t)
		n.requireCommit(n.newProposer(1), "x", "ABC", "A", ErrNoQuorum, "")
		n.requireCommit(n.newProposer(2), "y", "CDE", "CDE", nil, "y")
		n.requireCommit(n.newProposer(3), "z", order, order, ErrPreempted, "y")
	}
}

func TestPromiseRefusesLowerBallot(t *testing.T) {
	n := newNetwork(t)
	n.beforeAccept = func() { n.requireCommit(n.newProposer(2), "y", "CDE", "", ErrNoQuorum, "") }
	n.requireCommit(n.newProposer(1), "x", "ABC", "ABC", ErrPreempted, "")
	if !(Ballot{1, 1}).isBelow(Ballot{1, 2}) {
		t.Error("ballots with one counter are not ordered by their nonces")
	}
}

func TestAcceptorWithLaterMapOnlyReturnsIt(t *testing.T) {
	n := newNetwork(t)
	first := n.newProposer(1)
	n.requireCommit(first, "x", "ABC", "ABC", nil, "x")
	_, err := first.Publish(nil, 3)
	requireErrorIs(t, err, nil)
	n.requireCommit(n.newProposer(2), "y", "ABC", "ABC", ErrPreempted, "x")
}

func TestOnlyNamedSignerCommits(t *testing.T) {
	n := newNetwork(t)
	other := n.newProposer(1)
	other.SigningKey = makeKey(1)
	n.requireCommit(other, "x", "ABC", "ABC", ErrOtherSigner, "")
	other.SigningKey = makeKey(2)
	forged := other.signRequest(Request{
		Phase: PhaseAccept, ReplacesSigner: true,
		Body: placement.EncodeBody(deriveMap(t, n.base, func(next *placement.Map) { next.DeniedServers = []string{"forged"} })),
	})
	if _, isChanged, reply := n.states['A'].HandleRequest(1, trusted, forged); isChanged || reply.Refusal != RefusalUntrustedKey {
		t.Fatalf("a request under an untrusted key gets the refusal %q", reply.Refusal)
	}
	n.states['A'] = State{DirectoryID: n.states['A'].DirectoryID, Current: signMap(n.base), Accepted: &forged}
	n.requireCommit(n.newProposer(2), "y", "ABCD", "BCD", nil, "y")
}

func TestCommitRefusesUnsafeOrUnusableSuccessor(t *testing.T) {
	n := newNetwork(t)
	n.reached = map[Phase]string{PhasePrepare: "ABC", PhaseAccept: "ABC"}
	if err := n.newProposer(1).Commit(Proposal{Next: deriveMap(t, n.base, setCell("CDE", ""))}); err == nil {
		t.Fatal("a replacement without a joint configuration was committed")
	}
	unusable := deriveMap(t, n.base, func(next *placement.Map) { delete(next.Membership.States, makeAcceptor('A').ID) })
	requireErrorIs(t, n.newProposer(2).Commit(Proposal{Next: unusable}), ErrNoQuorum)
}

func TestAcceptorAdoptsOnlyDescendants(t *testing.T) {
	n := newNetwork(t)
	laterLegacy := deriveMap(t, n.legacy, setCell("ABC", ""))
	_, _, err := State{Current: signMap(n.base)}.AdoptMap(signMap(deriveMap(t, laterLegacy, func(next *placement.Map) { next.ConvertLegacy(n.base.Membership.Signer) })))
	requireErrorIs(t, err, placement.ErrForkedChain)
	_, _, err = State{Current: signMap(n.legacy), Promised: Ballot{Counter: 1}}.AdoptMap(signMap(laterLegacy))
	requireErrorIs(t, err, ErrLegacyMap)
}

func TestCheckTransition(t *testing.T) {
	stable := newNetwork(t).base
	declareLost := func(m *placement.Map, version uint64) *placement.Map {
		return deriveMap(t, m, func(next *placement.Map) {
			for _, member := range listMembers("AB") {
				next.Membership.States[member] = placement.AcceptorState{LostVersion: version}
			}
		})
	}
	joint, fork := deriveMap(t, stable, setCell("ABC", "CDE")), deriveMap(t, stable, setCell("ABC", "BCD"))
	lost, finish := declareLost(joint, joint.Version+1), setCell("CDE", "")
	for name, test := range map[string]struct {
		base         *placement.Map
		edit         func(*placement.Map)
		drained      *placement.Map
		drainedNames string
		isPermitted  bool
	}{
		"begin":                        {stable, setCell("ABC", "CDE"), nil, "", true},
		"abort":                        {joint, setCell("ABC", ""), nil, "", true},
		"finish":                       {joint, finish, joint, "AB", true},
		"replace directly":             {stable, finish, stable, "ABCDE", false},
		"change the new set":           {joint, setCell("ABC", "BCD"), joint, "ABCDE", false},
		"finish with a third set":      {joint, setCell("BCD", ""), joint, "ABCDE", false},
		"old minority":                 {joint, finish, joint, "CDE", false},
		"earlier version":              {joint, finish, stable, "ABCDE", false},
		"other chain":                  {lost, finish, fork, "ABCDE", false},
		"recovery":                     {lost, finish, lost, "CD", true},
		"recovery before statement":    {lost, finish, joint, "CDE", false},
		"recovery without a survivor":  {lost, finish, lost, "DE", false},
		"recovery with a new minority": {lost, finish, lost, "C", false},
	} {
		reports := DrainReports{}
		for _, member := range listMembers(test.drainedNames) {
			reports[member] = ComputeMapID(test.drained)
		}
		if err := CheckTransition(test.base, deriveMap(t, test.base, test.edit), reports); (err == nil) != test.isPermitted {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
	if CheckTransition(joint, declareLost(joint, joint.Version), nil) == nil {
		t.Error("a statement with an earlier version is permitted")
	}
}

func TestCommitMargin(t *testing.T) {
	n, running := newNetwork(t), Directories{makeAcceptor('E').ID: {1}}
	for index, name := range "ABCD" {
		running[makeAcceptor(name).ID] = n.states[name].DirectoryID
		if count := CountSpareVoters(n.base, running); count != index-2 {
			t.Errorf("%d of 5 enrolled directories give %d spare voters", index+1, count)
		}
	}
	for pods, expectsWarning := range map[string]bool{"aaaaa": false, "aaaaabbbbb": true, "aaaabbbbcccc": true, "aaaaabbbbbccccc": false} {
		var acceptors []placement.Acceptor
		for _, pod := range pods {
			acceptors = append(acceptors, placement.Acceptor{Location: string(pod) + "/r0"})
		}
		if warning := DescribeCommitRisk(acceptors); (warning != "") != expectsWarning {
			t.Errorf("the pods %s give the warning %q", pods, warning)
		}
	}
}
