package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/flowcontrol"
)

// Until the first answers, which decide how the other attempts are made, the cells share
// totalProbeWindow, and each gets at least minProbeWindow.
const (
	totalProbeWindow = 24
	minProbeWindow   = 2
)

// ticket is an object's entry in a limiter: first queued, then in flight until finish.
type ticket struct {
	task       task
	limiter    *limiter
	node       listNode[*ticket]
	isInFlight bool
}

// limiter bounds one cell's operations in flight of one traffic class, and starts the others in
// order. Limits are per cell so that an unreachable cell cannot delay the others.
type limiter struct {
	scheduler     *scheduler
	queue         list[*ticket]
	queuedCount   int
	inFlightCount int
	// window shrinks while a majority does not answer; 0 means the scheduler's full window.
	window      int
	isScheduled bool
	// cell is nil unless delayWindow applies.
	cell        *cell
	delayWindow flowcontrol.Window
	// hasBacklog is set if operations were left in the queue when the last ones were started.
	hasBacklog bool
}

// scheduler runs the limiters of one traffic class in turn.
type scheduler struct {
	window int
	ready  []*limiter
	// No operation starts while the queue of uplink, if that is set, exceeds maxUplinkQueue.
	uplink         *flowcontrol.Link
	maxUplinkQueue time.Duration
	// probing holds the limiters until endProbe; it is nil afterwards, and for the classes that do not probe.
	probing []*limiter
}

// enqueue queues t, unless it is queued already. A ticket in flight first gives up its slot.
func (l *limiter) enqueue(t *ticket, work task) {
	if t.limiter == l && !t.isInFlight {
		return
	}
	t.finish()
	*t = ticket{task: work, limiter: l}
	l.queue.push(&t.node, t)
	l.queuedCount++
	l.schedule()
}

// finish removes t from its queue, or frees its slot.
func (t *ticket) finish() {
	l := t.limiter
	switch {
	case l == nil:
		return
	case t.isInFlight:
		l.inFlightCount--
		l.schedule()
	default:
		t.node.unlink()
		l.queuedCount--
	}
	*t = ticket{}
}

func (l *limiter) getWindow() int {
	switch {
	case len(l.scheduler.probing) > 0:
		return max(totalProbeWindow/len(l.scheduler.probing), minProbeWindow)
	case l.window == 0:
		return l.scheduler.window
	default:
		return l.window
	}
}

// shrinkWindow records a timeout. A silent cell is left with one operation in flight, as a probe.
func (l *limiter) shrinkWindow() {
	l.window = max(1, l.getWindow()/2)
	l.scheduler.endProbe()
}

// endProbe opens the full windows.
func (s *scheduler) endProbe() {
	limiters := s.probing
	s.probing = nil
	for _, l := range limiters {
		l.schedule()
	}
}

// growWindow records an answer from a majority.
func (l *limiter) growWindow() {
	l.delayWindow.AnsweredCount++
	if l.window != 0 {
		if l.window += 4; l.window >= l.scheduler.window {
			l.window = 0
		}
	}
	l.scheduler.endProbe()
	l.schedule()
}

func (l *limiter) getPendingCount() int { return l.inFlightCount + l.queuedCount }

func (l *limiter) canStart() bool {
	return l.queue.first != nil && l.inFlightCount < l.getWindow() && l.delayWindow.HasRoom(l.inFlightCount)
}

// markUrgent records that a handover is about to queue an operation.
func (l *limiter) markUrgent() { l.delayWindow.UrgentCount++ }

func (l *limiter) schedule() {
	mayGrow := l.cell != nil && l.queue.first != nil && l.delayWindow.AnsweredCount+l.delayWindow.UrgentCount > 0
	if !l.isScheduled && (mayGrow || l.canStart()) {
		l.isScheduled = true
		l.scheduler.ready = append(l.scheduler.ready, l)
	}
}

// findStartInstant returns when the uplink has room for further operations.
func (s *scheduler) findStartInstant() clock.Instant {
	if s.uplink == nil {
		return 0
	}
	return s.uplink.IdleAt.Add(-s.maxUplinkQueue)
}

// findWakeInstant returns when startQueued must be called again.
func (s *scheduler) findWakeInstant(now clock.Instant) clock.Instant {
	if len(s.ready) == 0 {
		return clock.Never
	}
	return max(now, s.findStartInstant())
}

// startQueued runs up to budget queued tasks, and returns the budget that is left.
func (s *scheduler) startQueued(e *Engine, now clock.Instant, budget int) int {
	index := 0
	for ; index < len(s.ready) && budget > 0 && now >= s.findStartInstant(); index++ {
		l := s.ready[index]
		if l.cell != nil {
			l.delayWindow.Adjust(now, l.cell.getUnpacedRoundTrip(now), len(e.cells), maxCellWindow, l.hasBacklog)
		}
		for ; budget > 0 && l.canStart() && now >= s.findStartInstant(); budget-- {
			t := l.queue.first.value
			t.node.unlink()
			t.isInFlight = true
			l.queuedCount--
			l.inFlightCount++
			t.task.run(e, now)
		}
		l.isScheduled, l.hasBacklog = false, l.queue.first != nil
		l.schedule()
	}
	s.ready = s.ready[:copy(s.ready, s.ready[index:])]
	return budget
}
