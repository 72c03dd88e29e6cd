package flowcontrol

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

const (
	// A sender's windows share totalInitialWindow and totalMinWindow, in operations. The requests of
	// totalInitialWindow take about 60 ms at 1 Mbit/s.
	totalInitialWindow = 64
	totalMinWindow     = 16
	// targetQueueDelay exceeds the target of lookups, so that those yield first.
	targetQueueDelay = 60 * time.Millisecond
	// Above maxSlowStartRoundTrip, the round trips of a slow start could make a handover late (P5).
	maxSlowStartRoundTrip = 25 * time.Millisecond
)

// Window bounds the operations in flight by the queueing delay that they cause (journal/narrow-links.md).
// It compares round trips with the one at the start of the burst, so a path that is only long does not shrink it.
type Window struct {
	// AnsweredCount counts the operations that were answered since the last Adjust, and UrgentCount the
	// handovers that were queued.
	AnsweredCount, UrgentCount int
	// size is 0 if there is no bound.
	size float64
	// baseRoundTrip is 0 until the first answer of the burst, which is over at expiresAt.
	baseRoundTrip time.Duration
	expiresAt     clock.Instant
}

// HasRoom reports whether another operation may start.
func (w *Window) HasRoom(inFlightCount int) bool { return w.size == 0 || inFlightCount < int(w.size) }

// Adjust must be called before operations start. The sender has windowCount windows, and hasBacklog tells that
// this one has held operations back.
func (w *Window) Adjust(now clock.Instant, roundTrip time.Duration, windowCount, maxSize int, hasBacklog bool) {
	answeredCount, urgentCount := float64(w.AnsweredCount), float64(w.UrgentCount)
	w.AnsweredCount, w.UrgentCount = 0, 0
	switch expiresAt := now.Add(MaxWait + 2*min(roundTrip, MaxRoundTrip)); {
	case roundTrip <= MaxWideRoundTrip:
		w.size = 0
	case w.size == 0 || now >= w.expiresAt:
		*w = Window{size: max(2, totalInitialWindow/float64(windowCount)), expiresAt: expiresAt}
	case hasBacklog && answeredCount > 0:
		if w.expiresAt = expiresAt; w.baseRoundTrip == 0 {
			w.baseRoundTrip = min(roundTrip, MaxRoundTrip)
		}
		// The window triples per round trip without a queue, and halves at twice the target.
		excess := float64(roundTrip-w.baseRoundTrip) / float64(w.baseRoundTrip/2+targetQueueDelay)
		w.size += answeredCount * min(max(2*(1-excess), -0.5), 2)
		w.size = min(max(w.size, 1, totalMinWindow/float64(windowCount)), float64(maxSize))
	}
	if roundTrip > maxSlowStartRoundTrip {
		w.size += urgentCount
	}
}
