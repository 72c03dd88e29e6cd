package failover

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// startDistantPair returns a pair whose holder has had roundTrip to all acceptors for two lease durations.
func startDistantPair(t *testing.T, timeout, roundTrip time.Duration) *pair {
	t.Helper()
	p := &pair{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
	p.holder = p.AddServer("holder", enableFailover, func(config *clientengine.Config) { config.FailoverTimeout = timeout })
	p.standby = p.AddServer("standby")
	p.startTerm()
	p.Block(to(p.holder), func(packet testbed.Packet) bool {
		p.Deliver(packet.Message, roundTrip)
		return true
	})
	p.RunFor(2 * leaseDuration)
	return p
}

// Bug 1365. Each timeout is at least 150 ms longer than three round trips, as the guide requires.
func TestOwnerKeepsMonitorAtLongRoundTrip(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ timeout, roundTrip time.Duration }{
		{failoverTimeout, 95 * time.Millisecond},
		{time.Second, 105 * time.Millisecond},
		{time.Second, 280 * time.Millisecond},
		{3 * time.Second, 600 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(testCase.timeout, " ", testCase.roundTrip), func(t *testing.T) {
			testbed.RunSeeds(t, traceSeedCount, func(t *testing.T) {
				p := startDistantPair(t, testCase.timeout, testCase.roundTrip)
				status := p.holder.GetStatus().Failover
				if !p.held.IsHeld() || status.State != liveness.StateMonitored || status.MonitorChanges+status.Fallbacks+status.Lapses != 0 {
					t.Errorf("got the status %+v, expected a valid term, and no change of the monitor, fallback or lapse", status)
				}
				p.holder.Stop()
				p.RunUntilTrue("the standby holds", testCase.timeout+testCase.roundTrip+200*time.Millisecond, p.waiting.IsHeld)
				p.CheckTermsAreDisjoint()
			})
		})
	}
}

func TestOwnerFindsNewMonitorAtRoundTripAboveOneSecond(t *testing.T) {
	t.Parallel()
	p := startDistantPair(t, 5*time.Second, 1500*time.Millisecond)
	p.findMonitor().Stop()
	p.RunFor(4 * leaseDuration)
	var err error
	if status := p.holder.GetStatus().Failover; status.State != liveness.StateMonitored {
		err = fmt.Errorf("got the status %+v, expected a monitored owner", status)
	}
	testenv.ExpectFailure(t, 1366, err)
}
