package wire

import (
	"hash/crc32"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// The kinds of LayerLiveness. A datagram of an owner has one entry, and speaks only for its sender. For the
// operators, a beacon's Handle counts the sender's lapses since its start, and its Counter the suspensions of its terms.
// A reply's Counter is the time since the receiver's last slot, at which its beacons are to arrive, in microseconds.
// Its header's Stamp has the monitor's incarnation, and the time from which it remembers its reports of the receiver (F15).
// A monitor's KindFixedBeacon to another monitor asks only for that Counter, which is then the phase of their pod's slots.
const (
	KindFixedBeacon Kind = iota + 48 // a KindBeacon of release d0ca6e42, whose monitors are safe only if Duration never changes (F14)
	KindBeaconReply                  // grants the liveness lease for Duration; Value is the latest lapse that was reported for the receiver, or 0 (F2)
	KindDeregister                   // the sender must not be reported; it has no reply
	KindLapse                        // from a monitor: Ballot.Owner had no liveness lease at its instant Value (F3); the reply is empty
	KindBeacon                       // asks for a liveness lease of Duration; Value is ComputeRackHash of the sender's location (F1)
)

// The flags of a KindBeacon.
const (
	FlagLate     Flags = 1 // it has left late, because the sender lacks CPU time (F13)
	FlagHeldDown Flags = 2 // the next one follows up to a third of Duration later than usual (F14)
)

// FlagUninterrupted is for a KindAccept to an owner with a failover timeout. It tells that no report has expired that
// owner's records at the sender within max_lease_duration (F7).
const FlagUninterrupted Flags = 2

var livenessLayouts = map[Kind]layout{
	KindBeacon:      {"beacon", fieldRequest | fieldDuration | fieldValue},
	KindFixedBeacon: {"fixed_beacon", fieldRequest | fieldDuration | fieldValue},
	KindBeaconReply: {"beacon_reply", fieldRequest | fieldDuration | fieldValue},
	KindDeregister:  {"deregister", fieldDuration},
	KindLapse:       {"lapse", fieldBallot | fieldValue},
}

// ComputeRackHash returns the value by which a monitor tells the racks of its owners apart (F9).
func ComputeRackHash(location string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(location))) }

// Coverage tells which lapses of an owner leave the acceptances of a request in force. Its values are part of the
// format. A receiver takes an unknown one for CoveragePlain, and echoes that.
type Coverage uint8

// The coverages.
const (
	CoveragePlain     Coverage = iota // all lapses, for as long as the acceptances last (F4)
	CoverageFallback                  // the same, from an owner with a failover timeout (F8)
	CoverageMonitored                 // the lapses until the send time (F4)
	CoverageIsolated                  // none, because the sender has no liveness lease; it also flags a beacon (F11)
	CoverageRevoking                  // as CoverageMonitored, and no earlier request covers more (F12)

	coverageCount
)

// IsPlain reports whether no lapse voids the acceptances of a request with c.
func (c Coverage) IsPlain() bool { return c == CoveragePlain || c == CoverageFallback }

// ComputeCoverage returns the latest lapse that the request h, or the one that h answers, covers on its sender's
// clock, or 0 for none. A plain request covers plainDuration after its send time.
func (h *Header) ComputeCoverage(plainDuration time.Duration) clock.Instant {
	switch {
	case h.Coverage.IsPlain():
		return h.SentAt.Add(plainDuration)
	case h.Coverage == CoverageIsolated:
		return 0
	default:
		return h.SentAt
	}
}
