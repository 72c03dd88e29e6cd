package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/flowcontrol"
)

const (
	// The cells share the initial and the least delay window, in operations. The requests of
	// totalInitialDelayWindow take about 60 ms at 1 Mbit/s.
	totalInitialDelayWindow = 64
	totalMinDelayWindow     = 16
	// targetVoteQueueDelay exceeds targetQueueDelay, so that lookups yield first.
	targetVoteQueueDelay = 60 * time.Millisecond
	// A delay window starts over once it has not been adjusted for delayWindowLifetime.
	delayWindowLifetime = time.Second
	// Above maxSlowStartRoundTrip, the round trips of a slow start could make a handover late (P5).
	maxSlowStartRoundTrip = 25 * time.Millisecond
)

// delayWindow bounds a cell's attempts or releases in flight by the queueing delay that they cause
// (journal/narrow-links.md). It compares round trips with the one at the start of the burst, so a path
// that is only long does not shrink it.
type delayWindow struct {
	// size is 0 if there is no bound.
	size float64
	// answeredCount counts the operations that a majority has answered since the last adjustment, and
	// urgentCount the handovers that have been queued since then.
	answeredCount, urgentCount int
	// baseRoundTrip is 0 until the first answer of the burst.
	baseRoundTrip time.Duration
	expiresAt     clock.Instant
}

// adjust must be called before operations start. hasBacklog tells that the window has held operations back.
func (w *delayWindow) adjust(now clock.Instant, roundTrip time.Duration, cellCount int, hasBacklog bool) {
	answeredCount, urgentCount := float64(w.answeredCount), float64(w.urgentCount)
	w.answeredCount, w.urgentCount = 0, 0
	switch {
	case roundTrip <= flowcontrol.MaxWideRoundTrip:
		w.size = 0
	case w.size == 0 || now >= w.expiresAt:
		*w = delayWindow{size: max(2, totalInitialDelayWindow/float64(cellCount)), expiresAt: now.Add(delayWindowLifetime + 2*min(roundTrip, maxRoundTrip))}
	case hasBacklog && answeredCount > 0:
		if w.expiresAt = now.Add(delayWindowLifetime + 2*min(roundTrip, maxRoundTrip)); w.baseRoundTrip == 0 {
			w.baseRoundTrip = min(roundTrip, maxRoundTrip)
		}
		// The window triples per round trip without a queue, and halves at twice the target.
		excess := float64(roundTrip-w.baseRoundTrip) / float64(w.baseRoundTrip/2+targetVoteQueueDelay)
		w.size += answeredCount * min(max(2*(1-excess), -0.5), 2)
		w.size = min(max(w.size, 1, totalMinDelayWindow/float64(cellCount)), maxCellWindow)
	}
	if roundTrip > maxSlowStartRoundTrip {
		w.size += urgentCount
	}
}
