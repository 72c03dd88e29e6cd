package acceptor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// minBurstSize is the number of events per period from which their datagrams are worth saving.
const minBurstSize = 65

// burstDetector tells the events of a drain, a restart or a mass takeover from ordinary ones.
type burstDetector struct {
	eventCount    int
	periodBeganAt clock.Instant
}

// observeEvent reports whether the event is part of a burst.
func (d *burstDetector) observeEvent(now clock.Instant, period time.Duration) bool {
	if now.Sub(d.periodBeganAt) >= period {
		*d = burstDetector{periodBeganAt: now}
	}
	d.eventCount++
	return d.eventCount >= minBurstSize
}
