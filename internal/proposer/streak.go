package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// streak counts events that follow each other closely. The zero value has none.
type streak struct {
	count     int
	expiresAt clock.Instant
}

// add records an event, and returns the count. The streak ends unless another event follows within maxGap.
func (s *streak) add(now clock.Instant, maxGap time.Duration) int {
	*s = streak{s.getCount(now) + 1, now.Add(maxGap)}
	return s.count
}

func (s *streak) getCount(now clock.Instant) int {
	if now >= s.expiresAt {
		return 0
	}
	return s.count
}
