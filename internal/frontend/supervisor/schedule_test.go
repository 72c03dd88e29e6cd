package supervisor

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

type fixedLease time.Duration

func (l fixedLease) TimeLeft() time.Duration { return time.Duration(l) }

func TestMarginsFollowShortenedLeaseDuration(t *testing.T) {
	var plan schedule
	now := hostclock.Now()
	plan.computeDeadlines(now, fixedLease(10*time.Second), 10*time.Second)
	next := plan.computeDeadlines(now, fixedLease(1400*time.Millisecond), 2*time.Second)
	if timeLeft := next.Terminate.GetTimeLeft(now); timeLeft < 750*time.Millisecond || timeLeft > 900*time.Millisecond {
		t.Errorf("SIGTERM is due in %v, expected about 900ms: a quarter of 2s before the deadline", timeLeft)
	}
}
