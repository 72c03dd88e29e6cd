package mapfetch

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestVersionCheckerAddsBoundedLoad(t *testing.T) {
	const interval = 3 * time.Second
	for name, test := range map[string]struct {
		getAnsweredRequestTime                    func(now clock.Instant) clock.Instant
		expectedRequestCount, expectedSearchCount int
	}{
		"a busy client":      {func(now clock.Instant) clock.Instant { return now.Add(-time.Second) }, 0, 0},
		"an idle client":     {func(now clock.Instant) clock.Instant { return now.Add(-interval) }, 40, 0},
		"an isolated client": {func(clock.Instant) clock.Instant { return 0 }, 40, 2},
	} {
		var checker VersionChecker
		requestCount, searchCount := 0, 0
		for now := clock.Instant(interval); now <= clock.Instant(2*time.Minute); now = now.Add(interval) {
			shouldAsk, shouldSearch := checker.Check(now, test.getAnsweredRequestTime(now))
			if shouldAsk {
				requestCount++
			}
			if shouldSearch {
				searchCount++
			}
		}
		if requestCount != test.expectedRequestCount || searchCount != test.expectedSearchCount {
			t.Errorf("%s made %d requests and %d searches in 2 minutes, expected %d and %d",
				name, requestCount, searchCount, test.expectedRequestCount, test.expectedSearchCount)
		}
	}
}
