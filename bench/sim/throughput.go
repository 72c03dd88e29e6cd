package sim

import (
	"sync/atomic"
	"time"
)

// answersPerUnknown is the least number of answers per "unknown" in a second that counts as recovered.
const answersPerUnknown = 99

// lookupThroughput counts the outcomes of VM lookups per second of the run. Unlike lookups.jsonl, it is
// no sample and has no watches.
type lookupThroughput struct {
	// The counts are indexed by second. Nodes of all shards add to them.
	answerCounts, unknownCounts []atomic.Int64
	// The latest surge covers the whole seconds from surgeStart up to surgeEnd.
	surgeStart, surgeEnd int
}

func newLookupThroughput(duration time.Duration) *lookupThroughput {
	secondCount := duration/time.Second + 1
	return &lookupThroughput{answerCounts: make([]atomic.Int64, secondCount), unknownCounts: make([]atomic.Int64, secondCount)}
}

func (t *lookupThroughput) countLookup(elapsed time.Duration, isAnswered bool) {
	if isAnswered {
		t.answerCounts[elapsed/time.Second].Add(1)
	} else {
		t.unknownCounts[elapsed/time.Second].Add(1)
	}
}

// observeSurge takes times from time 0. It is for world context.
func (t *lookupThroughput) observeSurge(start, end time.Duration) {
	t.surgeStart = int((start + time.Second - 1) / time.Second)
	t.surgeEnd = int(min(end.Seconds(), float64(len(t.answerCounts)-1)))
}

// recordFigures records nothing unless the latest surge covered a whole second.
func (t *lookupThroughput) recordFigures(recordFigure func(name string, value float64)) {
	if t.surgeEnd <= t.surgeStart {
		return
	}
	var peakCount, surgeCount int64
	recoveredAt := t.surgeEnd
	for second := range t.answerCounts {
		answerCount := t.answerCounts[second].Load()
		peakCount = max(peakCount, answerCount)
		if t.surgeStart <= second && second < t.surgeEnd {
			surgeCount += answerCount
		}
		if t.unknownCounts[second].Load()*answersPerUnknown > answerCount {
			recoveredAt = max(recoveredAt, second+1)
		}
	}
	recordFigure("peak_vm_answers_per_s", float64(peakCount))
	recordFigure("surge_vm_answers_per_s", float64(surgeCount)/float64(t.surgeEnd-t.surgeStart))
	recordFigure("surge_recovery_s", float64(recoveredAt-t.surgeEnd))
}
