package handover

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// pageSize is the number of volumes whose holders a run begins to look up at once.
	pageSize = 4096
	// maxLateLookupCount is the number of unlocated holders for which a run with further pages does not wait. Otherwise
	// one deleted volume would delay its page by locateTimeout.
	maxLateLookupCount = pageSize / 4
	// maxOperationCount is the number of requests in progress at which a run begins no further page.
	maxOperationCount = 32768
	// maxBatchSize bounds the handovers that begin at once. A job with a low rate has batchesPerSecond instead.
	maxBatchSize     = 1024
	batchesPerSecond = 10
	// Batches shrink while lookups queue for longer than targetQueueDelay, because handovers wait in the same queues. Small
	// batches share fewer datagrams, so they keep a batchesPerJob-th of the job, and at least minBatchSize requests.
	targetQueueDelay = 10 * time.Millisecond
	batchesPerJob    = 64
	minBatchSize     = 8
	// A batch delays the next by up to clusterWait for its standby checks, and again for its successors. A slow holder or
	// application says nothing about the cluster's load, and delays it by only stopWait.
	stopWait    = 100 * time.Millisecond
	clusterWait = 3 * time.Second
)

// Run is a Job in progress. It looks up the holders of a page of requests, and then asks them in batches. A batch has
// one cell, unless that leaves it below minSize. Every run takes the cells in the same order, so that the messages of
// concurrent runs share datagrams too.
type Run struct {
	coordinator *Coordinator
	// job.Requests holds the requests that have no operation yet.
	job Job
	// page holds each operation in phaseQueued at least once, among others. batch is the latest batch.
	page, batch                   []*operation
	locatingCount, operationCount int
	// minSize and maxSize bound the size of a batch. maxSize has precedence.
	minSize, maxSize int
	// nextBatchAt follows from job.Rate.
	nextBatchAt, succeededAt clock.Instant
}

func newRun(coordinator *Coordinator, job Job) *Run {
	job.Rate, job.Timeout = cmp.Or(job.Rate, DefaultRate), cmp.Or(job.Timeout, DefaultTimeout)
	return &Run{
		coordinator: coordinator, job: job,
		minSize: max(len(job.Requests)/batchesPerJob, minBatchSize), maxSize: min(max(job.Rate/batchesPerSecond, 1), maxBatchSize),
	}
}

// SortRequests puts requests in the order in which a run should take them. Standbys of rank 0 come first in a
// rebalance, because few of the other volumes need a handover.
func SortRequests(requests []Request) {
	slices.SortFunc(requests, func(a, b Request) int {
		if order := cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Volume.Cell, b.Volume.Cell)); order != 0 {
			return order
		}
		return slices.Compare(a.Volume.Key[:], b.Volume.Key[:])
	})
}

func (r *Run) isDone() bool { return len(r.job.Requests) == 0 && r.operationCount == 0 }

// advance returns when it must be called again. It must also be called after each answer.
func (r *Run) advance(now clock.Instant) clock.Instant {
	for r.locatingCount <= min(len(r.job.Requests), maxLateLookupCount) {
		for len(r.page) > 0 && r.page[0].phase != phaseQueued {
			r.page = r.page[1:]
		}
		switch startAt := max(r.nextBatchAt, r.findBatchEnd()); {
		case len(r.page) == 0 && (len(r.job.Requests) == 0 || r.operationCount >= maxOperationCount):
			return clock.Never
		case len(r.page) == 0:
			r.beginPage(now)
		case now < startAt:
			return startAt
		default:
			r.beginBatch(now)
		}
	}
	return clock.Never
}

// findBatchEnd returns when the latest batch stops delaying the next.
func (r *Run) findBatchEnd() (end clock.Instant) {
	for _, o := range r.batch {
		if o.phase != phaseFinished {
			end = max(end, o.delaysBatchUntil)
		}
	}
	return end
}

func (r *Run) beginPage(now clock.Instant) {
	count := min(len(r.job.Requests), pageSize)
	for _, request := range r.job.Requests[:count] {
		o := &operation{Result: Result{Request: request}, run: r, startedAt: now}
		o.handle, o.timer.Value = r.coordinator.operations.Add(o), o
		r.coordinator.timers.Set(&o.timer, now)
		r.page = append(r.page, o)
	}
	r.job.Requests = r.job.Requests[count:]
	r.locatingCount += count
	r.operationCount += count
}

// computeBatchSize scales the latest batch by targetQueueDelay over the queue delay. Without a successor since that
// batch began, no lookup has left the process, and the queue delay may be out of date.
func (r *Run) computeBatchSize() int {
	if len(r.batch) == 0 || r.succeededAt <= r.batch[0].startedAt {
		return r.maxSize
	}
	queueDelay := max(r.coordinator.lookups.GetQueueDelay(), time.Microsecond)
	scaledSize := int(time.Duration(max(len(r.batch), r.minSize)) * targetQueueDelay / queueDelay)
	return min(max(scaledSize, r.minSize), r.maxSize)
}

func (r *Run) beginBatch(now clock.Instant) {
	cell, size := r.page[0].Volume.Cell, r.computeBatchSize()
	for r.batch = r.batch[:0]; len(r.page) > 0 && len(r.batch) < size; r.page = r.page[1:] {
		o := r.page[0]
		if o.Volume.Cell != cell && len(r.batch) >= r.minSize {
			break
		}
		if o.phase == phaseQueued {
			o.phase, o.startedAt, o.delaysBatchUntil = phaseRequesting, now, now.Add(stopWait)
			o.schedulePoll(now)
			r.coordinator.sendRequest(now, o)
			r.batch = append(r.batch, o)
		}
	}
	r.nextBatchAt = now.Add(time.Duration(len(r.batch)) * time.Second / time.Duration(r.job.Rate))
}

func (r *Run) removeOperation(now clock.Instant, o *operation) {
	if o.phase == phaseLocating {
		r.locatingCount--
	}
	if o.Outcome == OutcomeMoved || o.Outcome == OutcomeRemoved {
		r.succeededAt = now
	}
	o.phase = phaseFinished
	r.operationCount--
	r.coordinator.timers.Stop(&o.timer)
	r.coordinator.operations.Remove(o.handle)
}

// Cancel ends the run without further results. Applications that have got a request go on.
func (r *Run) Cancel(now clock.Instant) {
	r.job.Requests, r.page = nil, nil
	for _, o := range r.coordinator.operations.Values {
		if o != nil && o.run == r {
			r.removeOperation(now, o)
		}
	}
}
