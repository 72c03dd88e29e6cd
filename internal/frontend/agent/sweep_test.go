package agent

import (
	"testing"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

func TestTimeoutDuringAgentStallIsNotCounted(t *testing.T) {
	for stallDuration, expectedCount := range map[time.Duration]uint64{time.Second: 1, 8 * time.Second: 0, 15 * time.Second: 0} {
		f := newFixture()
		claims := f.addHeldClaim(maxKeepAliveTimeout)
		f.now = f.now.Add(stallDuration)
		f.sweep()
		f.advanceClock(max(0, maxKeepAliveTimeout-stallDuration))
		expectState(t, f.sendKeepAlive(claims), stateEnded, voleasev1.Reason_REASON_KEEP_ALIVE_TIMEOUT)
		if count := f.getStats().KeepAliveTimeoutCount; count != expectedCount {
			t.Errorf("KeepAliveTimeoutCount = %d after a stall of %v, expected %d", count, stallDuration, expectedCount)
		}

		f.recordEnd(f.volume, reasonReleased)
		f.addHeldClaim(maxKeepAliveTimeout)
		f.advanceClock(maxKeepAliveTimeout)
		if count := f.getStats().KeepAliveTimeoutCount; count != expectedCount+1 {
			t.Errorf("KeepAliveTimeoutCount = %d after a later timeout, expected %d", count, expectedCount+1)
		}
	}
}
