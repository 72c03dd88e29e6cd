package paxoslease

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// Digest summarizes a set of one owner's terms. It does not depend on their order.
type Digest uint64

// ComputeDigest returns the digest of the set that has only the term with counter on the volume
// with key. A set's digest is the sum of its elements' digests.
func ComputeDigest(key *[12]byte, counter uint64) Digest {
	state := mixBits(binary.LittleEndian.Uint64(key[:]))
	state = mixBits(state ^ uint64(binary.LittleEndian.Uint32(key[8:])))
	return Digest(mixBits(state ^ counter))
}

func mixBits(value uint64) uint64 {
	value = (value + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>31) * 0x94d049bb133111eb
	return bits.RotateLeft64(value^value>>29, 17)
}

// GroupRecord is an acceptor's side of a group (R10): the digest of the records that are attached
// to it, and an expiry that applies to them all. A record must be detached whenever its acceptance
// is released or replaced, and must then keep the group's expiry if it is still live.
type GroupRecord struct {
	Digest Digest
	Expiry clock.Instant
}

// Renew extends the group if the holder renews exactly the attached records. It then has the effect
// of one renewal (R5) of each. A term that the holder has dropped changes the digest, so the group
// cannot keep its record alive.
func (g *GroupRecord) Renew(digest Digest, expiry clock.Instant) bool {
	if digest != g.Digest {
		return false
	}
	g.Expiry = max(g.Expiry, expiry)
	return true
}

// Group is a holder's side of a group (R10): terms in one cell that are renewed together.
type Group struct {
	Support
	Digest Digest
	// horizon is the latest deadline that the requests sent so far could support.
	horizon clock.Instant
}

// Membership records when a term joined a Group.
type Membership struct{ horizon clock.Instant }

// Join adds the term with the given digest. Every later request of the group covers it.
func (g *Group) Join(digest Digest) Membership {
	g.Digest += digest
	return Membership{g.horizon}
}

// Leave removes the term with the given digest. It must not use the group's deadline afterwards.
func (g *Group) Leave(digest Digest) { g.Digest -= digest }

// RecordRequest must be called for each request, at or after its send time.
func (g *Group) RecordRequest(now clock.Instant, duration time.Duration) {
	g.horizon = max(g.horizon, ComputeSupport(now, duration))
}

// Covers reports whether the group's deadline applies to a member. It does once it is beyond what
// the requests from before the member joined could support.
func (g *Group) Covers(membership Membership) bool { return g.Deadline > membership.horizon }
