package flowcontrol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

func TestWindowLimitsQueueButNotLongPath(t *testing.T) {
	const maxSize = 1024
	for _, test := range []struct {
		baseRoundTrip, operationTime time.Duration
		minSize, maxSize             int
	}{
		{400 * time.Millisecond, 0, maxSize, maxSize},
		{2 * time.Millisecond, time.Millisecond, totalMinWindow, 3 * totalInitialWindow},
	} {
		var window Window
		now, roundTrip := clock.Instant(time.Hour), test.baseRoundTrip
		for range 2000 {
			window.AnsweredCount++
			window.Adjust(now, roundTrip, 1, maxSize, true)
			now, roundTrip = now.Add(time.Millisecond), test.baseRoundTrip+time.Duration(window.size)*test.operationTime
		}
		if !window.HasRoom(test.minSize-1) || window.HasRoom(test.maxSize) {
			t.Errorf("%+v: the size is %.0f", test, window.size)
		}
	}
}
