package paxoslease

import (
	"bytes"
	"cmp"
)

const (
	// MaxCounter is the highest valid ballot counter. A float64, and so a JSON number, holds it exactly.
	MaxCounter = 1<<53 - 1
	// MaxClockCounter is the highest floor that a wall clock can set: the year 2112 in microseconds.
	MaxClockCounter = 1 << 52
	// maxSharedLead is by how much one counter can raise a floor above MaxClockCounter.
	maxSharedLead = 1 << 20
)

// IsSharedCounter reports whether counter may raise highest, a counter that applies to all volumes.
// Any other counter stays with its volume, so that one minimum token cannot move other volumes'
// tokens to the end of the range.
func IsSharedCounter(counter, highest uint64) bool {
	return counter <= max(highest, MaxClockCounter)+maxSharedLead
}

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

// Exceeds orders the ballots of competing proposers. The lower one gives up (S5).
func (b Ballot) Exceeds(other Ballot) bool {
	return cmp.Or(cmp.Compare(b.Counter, other.Counter), bytes.Compare(b.Owner[:], other.Owner[:])) > 0
}
