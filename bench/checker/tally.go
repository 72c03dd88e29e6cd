package checker

import (
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

// Indexes in tally.counters.
const (
	counterLookupCalls = iota
	counterWatchObservations
	counterLookupsFromFile
	counterNamedAnswers
	counterLookupsSpanningTerms
	counterLookupsInsideErrorBound
	counterPairsInsideErrorBound
	counterPairsSettled
	counterFirstVotes
	counterTermsWithWriteCheck
	counterSlowLinkLateGrants
	counterExcusedByRival
	counterExcusedByLostRelease
	counterExcusedByCatchUp
	counterExcusedByLostMonitor
	counterFreezesUnobserved
	counterNeverRecovered
	counterExpiredInWarmUp
	counterSuspendedMicroseconds
	counterTermsByReason // one per history.EndReason
	counterCount         = counterTermsByReason + history.EndReasonCount
)

// unknownShare counts answers about volumes with a healthy, reachable holder.
type unknownShare struct{ unknown, total int64 }

func (s unknownShare) add(other unknownShare) unknownShare {
	return unknownShare{s.unknown + other.unknown, s.total + other.total}
}

func (s unknownShare) getShare() float64 { return float64(s.unknown) / float64(max(s.total, 1)) }

// tally is the results of one worker, or of all after merge.
type tally struct {
	violations, outOfModel, unchecked findingList
	counters                          [counterCount]int64
	takeoverLags, freezes, handovers  []time.Duration
	suspensionDurations               []time.Duration
	latency                           history.LookupLatency
	callShare, watchShare             unknownShare
	shareOutsideSurges                unknownShare
	staleLookups                      []history.Answer
	neverRecovered                    []history.VolumeIndex
	// vacancyChanges holds the differences of the series of volumes without a primary.
	vacancyChanges []int64
	// These are parallel to run.checkpoints.
	checkpointViolations, checkpointVolumes, checkpointHeldVolumes []int64
}

func newTally(r *run) tally {
	return tally{
		vacancyChanges:        make([]int64, r.window.end.Sub(0)/r.seriesStep+2),
		checkpointViolations:  make([]int64, len(r.checkpoints)),
		checkpointVolumes:     make([]int64, len(r.checkpoints)),
		checkpointHeldVolumes: make([]int64, len(r.checkpoints)),
	}
}

func addElements(sums, values []int64) {
	for index, value := range values {
		sums[index] += value
	}
}

func (t *tally) merge(other *tally) {
	t.violations.merge(&other.violations)
	t.outOfModel.merge(&other.outOfModel)
	t.unchecked.merge(&other.unchecked)
	addElements(t.counters[:], other.counters[:])
	t.takeoverLags = append(t.takeoverLags, other.takeoverLags...)
	t.freezes = append(t.freezes, other.freezes...)
	t.handovers = append(t.handovers, other.handovers...)
	t.suspensionDurations = append(t.suspensionDurations, other.suspensionDurations...)
	t.latency.Merge(&other.latency)
	t.callShare, t.watchShare = t.callShare.add(other.callShare), t.watchShare.add(other.watchShare)
	t.shareOutsideSurges = t.shareOutsideSurges.add(other.shareOutsideSurges)
	t.staleLookups = append(t.staleLookups, other.staleLookups...)
	t.neverRecovered = append(t.neverRecovered, other.neverRecovered...)
	addElements(t.vacancyChanges, other.vacancyChanges)
	addElements(t.checkpointViolations, other.checkpointViolations)
	addElements(t.checkpointVolumes, other.checkpointVolumes)
	addElements(t.checkpointHeldVolumes, other.checkpointHeldVolumes)
}
