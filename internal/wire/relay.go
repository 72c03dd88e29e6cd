package wire

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
)

const (
	// MaxRelaySlots bounds the holders of one relay.
	MaxRelaySlots = 4096
	// MaxRetractions bounds the terms that one KindVouch retracts one by one.
	MaxRetractions = 128
	// MaxDataSize bounds Entry.Data.
	MaxDataSize = 1000
	// MaxReportParts bounds the KindReport entries of one report.
	MaxReportParts = 8
	// RelayLogRounds is the number of rounds whose retractions a relay keeps. A relay frees a slot only
	// when twice as many rounds have passed since its last challenge.
	RelayLogRounds = 4
	// StandingRounds is the number of reports that answer one KindSubscribe with FlagStanding.
	StandingRounds = 8

	retractionSize = 6
	allTermsFlag   = 1 << 15
)

// RelayRef names a holder's slot at one incarnation of a relay, in one round (R11).
type RelayRef struct {
	Acceptor    NodeID
	Incarnation uint64
	Slot        uint32
	Round       uint64
}

// ComputeMaxRoundDuration returns the longest time that a relay's round waits for holders.
func ComputeMaxRoundDuration(renewInterval time.Duration) time.Duration { return renewInterval / 3 }

// ComputeQuietPeriod returns how long each of a round's two steps waits after the last vouch.
func ComputeQuietPeriod(renewInterval time.Duration) time.Duration {
	return min(renewInterval/8, 125*time.Millisecond)
}

// ComputeMinVouchedTimeLeft returns the time left below which a term is confirmed only directly. A
// follower that loses the holder or the relay notices well within it.
func ComputeMinVouchedTimeLeft(leaseDuration time.Duration) time.Duration { return leaseDuration / 2 }

// KeyHash stands for a volume in a retraction. A collision costs one direct confirmation.
type KeyHash uint32

// HashKey returns the KeyHash of key.
func HashKey(key *placement.VolumeKey) KeyHash {
	return KeyHash(binary.LittleEndian.Uint32(key[:]) ^ binary.LittleEndian.Uint32(key[8:]))
}

// Retraction withdraws a holder's confirmation of one term, or of all its terms.
type Retraction struct {
	Slot  uint32
	IsAll bool
	Hash  KeyHash
}

// AppendTo appends the encoding of r, as part of a report's log.
func (r Retraction) AppendTo(log []byte) []byte {
	slot := uint16(r.Slot)
	if r.IsAll {
		slot |= allTermsFlag
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(log, slot), uint32(r.Hash))
}

// Report is the outcome of a relay's round: which slots vouched, and a log of retractions. It is
// the bitmap's length in two bytes, the bitmap, and the log.
type Report []byte

// NewReport returns a report for slotCount slots with an empty log.
func NewReport(slotCount int) Report {
	report := make(Report, 2+(slotCount+7)/8)
	binary.LittleEndian.PutUint16(report, uint16(len(report)-2))
	return report
}

// IsWellFormed reports whether the other methods may be called.
func (r Report) IsWellFormed() bool {
	return len(r) >= 2 && r.getLogOffset() <= len(r) && (len(r)-r.getLogOffset())%retractionSize == 0
}

func (r Report) getLogOffset() int { return 2 + int(binary.LittleEndian.Uint16(r)) }

// SetVouched marks slot as having vouched.
func (r Report) SetVouched(slot int) { r[2+slot/8] |= 1 << (slot % 8) }

// ClearVouches leaves only the log.
func (r Report) ClearVouches() { clear(r[2:r.getLogOffset()]) }

// HasVouched reports whether the holder in slot vouched in the round.
func (r Report) HasVouched(slot uint32) bool {
	index := 2 + int(slot/8)
	return index < r.getLogOffset() && r[index]&(1<<(slot%8)) != 0
}

// Retractions iterates over the log.
func (r Report) Retractions(yield func(Retraction) bool) {
	for log := r[r.getLogOffset():]; len(log) > 0; log = log[retractionSize:] {
		slot := binary.LittleEndian.Uint16(log)
		if !yield(Retraction{uint32(slot &^ allTermsFlag), slot&allTermsFlag != 0, KeyHash(binary.LittleEndian.Uint32(log[2:]))}) {
			return
		}
	}
}

// RetractionSet indexes the log of a report.
type RetractionSet struct {
	// slots has a bit for each slot with a retraction.
	slots [MaxRelaySlots / 64]uint64
	keys  []uint64
}

func (r Retraction) computeSortKey() uint64 {
	if r.IsAll {
		return uint64(r.Slot)<<33 | 1<<32
	}
	return uint64(r.Slot)<<33 | uint64(r.Hash)
}

// Load replaces the content of s by the log of report.
func (s *RetractionSet) Load(report Report) {
	*s = RetractionSet{keys: s.keys[:0]}
	for retraction := range report.Retractions {
		s.slots[retraction.Slot%MaxRelaySlots/64] |= 1 << (retraction.Slot % 64)
		s.keys = append(s.keys, retraction.computeSortKey())
	}
	slices.Sort(s.keys)
}

// Covers reports whether the term with hash, of the holder in slot, has been retracted.
func (s *RetractionSet) Covers(slot uint32, hash KeyHash) bool {
	if s.slots[slot/64]&(1<<(slot%64)) == 0 {
		return false
	}
	_, hasTerm := slices.BinarySearch(s.keys, Retraction{Slot: slot, Hash: hash}.computeSortKey())
	_, hasAll := slices.BinarySearch(s.keys, Retraction{Slot: slot, IsAll: true}.computeSortKey())
	return hasTerm || hasAll
}
