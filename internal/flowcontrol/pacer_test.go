package flowcontrol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// testPath is a Pacer whose base round trip is 1 ms.
type testPath struct {
	Pacer
	base BaseRoundTrip
	loss LossRate
	now  clock.Instant
}

func newTestPath() *testPath {
	path := &testPath{now: clock.Instant(time.Hour)}
	path.exchangeBatch(0, time.Millisecond)
	return path
}

// exchangeBatch sends lostCount batches that get no reply and one that does.
func (p *testPath) exchangeBatch(lostCount int, roundTrip time.Duration) {
	for range lostCount + 1 {
		p.now = max(p.now.Add(time.Millisecond), p.FindSendInstant())
		p.ObserveBatch(Transmission{OpenedAt: p.now, SentAt: p.now})
	}
	p.now = p.now.Add(roundTrip)
	p.ObserveReply(p.now, p.now.Add(-roundTrip), &p.base, &p.loss, MaxWait)
}

func TestIntervalAfterRoundTrips(t *testing.T) {
	for name, test := range map[string]struct {
		roundTripsMs []int
		lostCount    int
		expectedMs   int64
	}{
		"no queue":       {[]int{1, 12, 5}, 0, 0},
		"queue":          {[]int{51}, 0, 100},
		"pause":          {[]int{3000}, 0, 0},
		"long queue":     {[]int{781, 801}, 0, 800},
		"longest jitter": {[]int{400, 480, 420, 500}, 0, 600},
		"longer path":    {[]int{80, 80, 80, 80}, 0, 0},
		"loss alone":     {[]int{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}, 1, 0},
		"rare loss":      {[]int{201, 201, 201}, 1, 400},
		"full queue":     {[]int{201, 201, 201, 201, 201, 201, 201, 201, 201, 201, 201, 201, 201, 201}, 1, 1000},
	} {
		path := newTestPath()
		for _, roundTripMs := range test.roundTripsMs {
			path.exchangeBatch(test.lostCount, time.Duration(roundTripMs)*time.Millisecond)
		}
		if interval := path.GetInterval(path.now); interval.Milliseconds() != test.expectedMs {
			t.Errorf("%s: the interval is %v, expected %dms", name, interval, test.expectedMs)
		}
	}
}

func TestThirdBatchWaitsUnlessItIsDue(t *testing.T) {
	path := newTestPath()
	path.now = path.now.Add(time.Minute)
	path.RaiseInterval(path.now, 100*time.Millisecond)
	for index := range 2 {
		if at := path.FindSendInstant(); at > path.now {
			t.Fatalf("batch %d waits for %v", index, at.Sub(path.now))
		}
		path.ObserveBatch(Transmission{OpenedAt: path.now, SentAt: path.now})
	}
	if wait := path.FindSendInstant().Sub(path.now); wait != 100*time.Millisecond {
		t.Errorf("the third batch waits for %v, expected 100ms", wait)
	}
	if path.LimitWait(path.now); path.FindSendInstant() != path.now {
		t.Error("the batch still waits after LimitWait")
	}
}
