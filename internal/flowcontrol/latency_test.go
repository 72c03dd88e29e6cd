package flowcontrol

import (
	"testing"
	"time"
)

func TestMinimumRoundTripFollowsLongerPathAfterAllSamples(t *testing.T) {
	var roundTrips RoundTrips
	roundTrips.Observe(time.Millisecond)
	for range roundTripSampleCount - 1 {
		roundTrips.Observe(time.Minute)
	}
	if roundTrips.Minimum != time.Millisecond || roundTrips.Latest != MaxRoundTrip {
		t.Errorf("Minimum = %v and Latest = %v, expected 1ms and %v", roundTrips.Minimum, roundTrips.Latest, MaxRoundTrip)
	}
	if roundTrips.Observe(time.Minute); roundTrips.Minimum != MaxRoundTrip {
		t.Errorf("Minimum = %v, expected %v", roundTrips.Minimum, MaxRoundTrip)
	}
}

func TestTimeoutCoversJitterAndConvergesWithoutIt(t *testing.T) {
	var latency Latency
	for index := range 100 {
		latency.Observe(time.Duration(10+index%2*40) * time.Millisecond)
	}
	if timeout := latency.GetTimeout(); timeout < 50*time.Millisecond {
		t.Errorf("GetTimeout() = %v with latencies of up to 50ms", timeout)
	}
	for range 100 {
		latency.Observe(10 * time.Millisecond)
	}
	if timeout := latency.GetTimeout().Round(time.Millisecond); timeout != 10*time.Millisecond {
		t.Errorf("GetTimeout() = %v with a constant latency of 10ms", timeout)
	}
}
