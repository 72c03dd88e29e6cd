package proposer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func newSteadyPair(t *testing.T, configure ...func(*clientengine.Config)) *failoverPair {
	t.Helper()
	p := &failoverPair{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
	p.holder, p.standby = p.AddServer("holder", configure...), p.AddServer("standby", configure...)
	p.held = p.holder.Hold(testbed.MakeVolume(1))
	p.waiting = p.standby.Acquire(testbed.MakeVolume(1))
	p.RunFor(6 * time.Second)
	return p
}

// checkAvailabilityDuringStarvation fails if the volume has no primary at some time, while its holder rarely gets CPU time.
func (p *failoverPair) checkAvailabilityDuringStarvation() error {
	const stall, timeSlice, stallCount = 1200 * time.Millisecond, 2 * time.Millisecond, 2
	p.starveHolder(0)
	var frozenTime time.Duration
	for range stallCount {
		p.holder.Host().Pause(false)
		for range stall / time.Millisecond {
			if p.RunFor(time.Millisecond); !p.held.IsHeld() && !p.waiting.IsHeld() {
				frozenTime += time.Millisecond
			}
		}
		p.holder.Host().Resume()
		p.RunFor(timeSlice)
	}
	if p.waiting.Token() != 0 {
		p.t.Fatal("the standby has won, expected that the monitor withholds its report")
	}
	if frozenTime > 0 {
		return fmt.Errorf("the volume had no primary for %v of %v, expected 0s", frozenTime, stallCount*stall)
	}
	return nil
}

func TestUnreportedStarvedHolderKeepsServing(t *testing.T) {
	t.Parallel()
	if err := newSteadyPair(t).checkAvailabilityDuringStarvation(); err != nil {
		t.Errorf("control with plain leases: %v", err)
	}
	if err := newSteadyPair(t, enableFailover).checkAvailabilityDuringStarvation(); err != nil {
		t.Error(err)
	}
}

// The beacons are rare, and the gap before the next monitor is longer than a fallback's first horizon.
func TestLateHolderSurvivesDeathOfMonitor(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		p.starveHolder(0)
		p.holder.Host().Resume()
		for range 8 {
			p.holder.Host().Pause(false)
			p.RunFor(900 * time.Millisecond)
			p.holder.Host().Resume()
			p.RunFor(time.Millisecond)
		}
		p.findMonitor().Stop()
		p.expectUninterruptedTerm(15 * time.Second)
		if status := p.holder.GetStatus(); status.Counters.Suspensions != 0 || status.Failover.Fallbacks != 1 {
			p.t.Errorf("got %d suspensions and the status %+v, expected none and one fallback", status.Counters.Suspensions, status.Failover)
		}
		p.holder.Stop()
		p.expectTakeover(maxFailoverTime)
	})
}

// checkFailoverAfterBurst fails if the takeover is slow when the holder crashes 4 s after stallCount short stalls.
func (p *failoverPair) checkFailoverAfterBurst(stallCount int) error {
	for range stallCount {
		p.holder.Host().Pause(false)
		p.RunFor(250 * time.Millisecond)
		p.holder.Host().Resume()
		p.RunFor(250 * time.Millisecond)
	}
	p.RunFor(4 * time.Second)
	p.holder.Stop()
	if delay := p.RunUntilTrue("the standby holds", time.Minute, p.waiting.IsHeld); delay > maxFailoverTime {
		return fmt.Errorf("the takeover took %v, expected at most %v", delay, maxFailoverTime)
	}
	return nil
}

func TestFastFailoverReturnsAfterBurstOfLoad(t *testing.T) {
	t.Parallel()
	if err := newSteadyPair(t, enableFailover).checkFailoverAfterBurst(1); err != nil {
		t.Errorf("control with one stall: %v", err)
	}
	if err := newSteadyPair(t, enableFailover).checkFailoverAfterBurst(6); err != nil {
		t.Error(err)
	}
}

// checkFailoverDuringCrashLoops fails if the takeover is slow while loopCount other servers restart three times a second.
func (p *failoverPair) checkFailoverDuringCrashLoops(loopCount int) error {
	const lifetime, crashIndex, timeoutIndex = 330 * time.Millisecond, 45, 48
	volumeIndex := 1
	for index := range timeoutIndex {
		var servers []*testbed.Server
		for loopIndex := range loopCount {
			server := p.AddServer(fmt.Sprint("crashing-", loopIndex), enableFailover, func(config *clientengine.Config) {
				config.Location = fmt.Sprint("p0/crashing-", loopIndex)
			})
			volumeIndex++
			server.Acquire(testbed.MakeVolume(volumeIndex))
			servers = append(servers, server)
		}
		if index == crashIndex {
			p.holder.Stop()
		}
		p.RunFor(lifetime)
		for _, server := range servers {
			server.Stop()
		}
	}
	if !p.waiting.IsHeld() {
		return fmt.Errorf("no takeover within %v", (timeoutIndex-crashIndex)*lifetime)
	}
	return nil
}

func TestCrashLoopsThatChangeMonitorsDelayNoFailover(t *testing.T) {
	t.Parallel()
	for _, loopCount := range []int{2, 6} {
		if err := newSteadyPair(t, enableFailover).checkFailoverDuringCrashLoops(loopCount); err != nil {
			t.Errorf("with %d crash loops: %v", loopCount, err)
		}
	}
}
