package paxoslease

// MaxCounter is the highest valid ballot counter.
const MaxCounter = 1 << 62

// Owner is the random incarnation that a proposer draws at process start. Two processes
// with one server name are different owners.
type Owner [16]byte

// Ballot identifies one attempt, and the term that it may become. Counter 0 means no ballot.
type Ballot struct {
	Counter uint64
	Owner   Owner
}

// Covers reports whether releasing b also releases other: the same owner, and no higher counter.
func (b Ballot) Covers(other Ballot) bool {
	return b.Owner == other.Owner && other.Counter <= b.Counter
}
