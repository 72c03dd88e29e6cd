package proposer

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// exchangeFullWindow fills w at now, and answers all entries after latency. It returns their number.
func exchangeFullWindow(w *congestionWindow, now clock.Instant, latency, baseLatency time.Duration) int {
	entryCount := 0
	for ; !w.isBlocked(now); entryCount++ {
		w.observeEntry(now, now)
	}
	w.observeReply(now.Add(latency), now, entryCount, baseLatency)
	return entryCount
}

func TestCongestionWindowFollowsBandwidthAndIgnoresDelay(t *testing.T) {
	for name, path := range map[string]struct {
		delay, timePerEntry time.Duration
		minSize, maxSize    int
	}{
		"wide":     {time.Millisecond, 0, maxCongestionWindow, maxCongestionWindow},
		"long":     {400 * time.Millisecond, 0, maxCongestionWindow, maxCongestionWindow},
		"1 Mbit/s": {time.Millisecond, 300 * time.Microsecond, minCongestionWindow, 256},
	} {
		var w congestionWindow
		now := clock.Instant(time.Hour)
		for roundIndex := range 30 {
			latency := path.delay + time.Duration(w.size)*path.timePerEntry
			size := exchangeFullWindow(&w, now, latency, path.delay)
			if now = now.Add(latency); roundIndex > 6 && (size < path.minSize || size > path.maxSize) {
				t.Fatalf("%s path: %d entries in flight in round %d, expected %d to %d", name, size, roundIndex, path.minSize, path.maxSize)
			}
		}
	}
}

func TestQueueForPeersCPUDoesNotShrinkCongestionWindow(t *testing.T) {
	for _, retryAfter := range []time.Duration{0, 100 * time.Millisecond} {
		e, now := &Engine{sender: &peer{acceptor: &acceptorState{}}}, clock.Instant(time.Hour)
		w := &e.sender.lookupWindow
		for _, latency := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
			w.observeEntry(now, now)
			e.message.SentAt, now = now, now.Add(latency)
			e.observeLookupReply(now, 1)
			e.message.RetryAfter = retryAfter
		}
		if hasShrunk := w.size < initialCongestionWindow; hasShrunk != (retryAfter == 0) {
			t.Errorf("RetryAfter %s: the window has %d entries, expected fewer than %d only without RetryAfter", retryAfter, w.size, initialCongestionWindow)
		}
	}
}
