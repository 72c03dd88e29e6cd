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
	// RelayLogRounds is the number of rounds whose retractions a relay keeps. A relay frees a slot only
	// when twice as many rounds have passed since its last challenge.
	RelayLogRounds = 4
	// StandingRounds is the number of reports that answer one KindSubscribe with FlagStanding.
	StandingRounds = 8

	retractionSize = 6
	allTermsFlag   = 1 << 15
	// listFlag marks a report that lists the slots without a vouch, in place of the bitmap.
	listFlag = 1 << 15
)

// RelayRef names a holder's slot at one incarnation of a relay, in one round (R11).
type RelayRef struct {
	Acceptor    NodeID
	Incarnation uint64
	Slot        uint32
	Round       uint64
}

// GetMaxReportParts bounds the entries of one report. A relay's has the retractions for all followers.
func GetMaxReportParts(isForRelay bool) int {
	if isForRelay {
		return 32
	}
	return 8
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
// the bitmap's length in two bytes, the bitmap, and the log. See Compact for the other form.
type Report []byte

// NewReport returns a report for slotCount slots with an empty log.
func NewReport(slotCount int) Report {
	report := make(Report, 2+(slotCount+7)/8)
	binary.LittleEndian.PutUint16(report, uint16(len(report)-2))
	return report
}

// IsWellFormed reports whether the other methods may be called.
func (r Report) IsWellFormed() bool { return r.hasLogOf(retractionSize) }

func (r Report) hasLogOf(itemSize int) bool {
	return len(r) >= 2 && r.getLogOffset() <= len(r) && (len(r)-r.getLogOffset())%itemSize == 0
}

func (r Report) getLogOffset() int { return 2 + int(binary.LittleEndian.Uint16(r)&^listFlag) }

func (r Report) isList() bool { return binary.LittleEndian.Uint16(r)&listFlag != 0 }

// Compact returns the shorter form of a report without a log: its bitmap, or a list of the slots that have not
// vouched. In a list, the slots beyond the bitmap count as vouched. They were assigned after the round, so their
// holders have confirmed each announced term directly since its start.
func (r Report) Compact() Report {
	if r.isList() {
		return r
	}
	list := NewReport(0)
	for slot := range uint32(8 * (len(r) - 2)) {
		if !r.HasVouched(slot) {
			list = binary.LittleEndian.AppendUint16(list, uint16(slot))
		}
	}
	if len(list) >= len(r) {
		return r
	}
	binary.LittleEndian.PutUint16(list, uint16(len(list)-2)|listFlag)
	return list
}

// SetVouched marks slot as having vouched.
func (r Report) SetVouched(slot int) { r[2+slot/8] |= 1 << (slot % 8) }

// RemoveVouches returns a report with only the log of r.
func (r Report) RemoveVouches() Report { return append(NewReport(0), r[r.getLogOffset():]...) }

// HasVouched reports whether the holder in slot vouched in the round.
func (r Report) HasVouched(slot uint32) bool {
	if r.isList() {
		for list := r[2:r.getLogOffset()]; len(list) >= 2; list = list[2:] {
			if uint32(binary.LittleEndian.Uint16(list)) == slot {
				return false
			}
		}
		return true
	}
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

// ReportAssembler joins the parts of a report. The zero value expects a first part.
type ReportAssembler struct {
	Report    Report
	partCount int
	// The parts of one report have the same kind, round and nonce.
	kind         Kind
	round, nonce uint64
}

// Add takes entry if it is a first part or the next one, and reports whether it completes a.Report.
func (a *ReportAssembler) Add(entry *Entry, maxPartCount int) bool {
	if entry.Kind != a.kind || entry.Relay.Round != a.round || entry.Counter != a.nonce {
		if entry.Position != 0 {
			return false
		}
		*a = ReportAssembler{Report: a.Report[:0], kind: entry.Kind, round: entry.Relay.Round, nonce: entry.Counter}
	}
	if int(entry.Position) != a.partCount || a.partCount == maxPartCount {
		return false
	}
	a.Report, a.partCount = append(a.Report, entry.Data...), a.partCount+1
	if entry.Flags&FlagLastPart == 0 {
		return false
	}
	*a = ReportAssembler{Report: a.Report}
	return true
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
