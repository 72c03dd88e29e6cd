package proposer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// newPairInRack returns a pair in the rack r1 of a cell whose members are at locations.
func newPairInRack(t *testing.T, locations ...string) *failoverPair {
	t.Helper()
	topology := placement.Topology{CellSize: len(locations), CellsPerPod: 1}
	for index, location := range locations {
		topology.Acceptors = append(topology.Acceptors, testbed.DescribeAcceptor(index, location))
	}
	setLocation := func(config *clientengine.Config) { config.Location = "r1" }
	p := &failoverPair{Testbed: testbed.NewWithTopology(t, topology), t: t}
	p.holder, p.standby = p.AddServer("holder", enableFailover, setLocation), p.AddServer("standby", enableFailover, setLocation)
	p.held, p.waiting = p.holder.Hold(testbed.MakeVolume(1)), p.standby.Acquire(testbed.MakeVolume(1))
	p.RunFor(6*time.Second + time.Duration(p.holder.Owner[0])*13*time.Millisecond)
	return p
}

func TestMajorityInOwnRackOutlastsAllMonitors(t *testing.T) {
	for _, locations := range [][]string{{"r1", "r1", "r2"}, {"r1", "r1", "r1", "r2", "r2"}} {
		t.Run(fmt.Sprint(len(locations)), func(t *testing.T) {
			testbed.RunSeeds(t, failoverSeedCount, func(t *testing.T) {
				p := newPairInRack(t, locations...)
				for _, a := range p.Acceptors[slices.Index(locations, "r2"):] {
					a.Stop()
				}
				p.expectUninterruptedTerm(time.Minute)
				p.held.Release()
				p.expectTakeover(time.Second)
				p.RunUntilTrue("a new server holds", time.Second, p.AddServer("new", enableFailover, func(config *clientengine.Config) {
					config.Location = "r1"
				}).Acquire(testbed.MakeVolume(2)).IsHeld)
			})
		})
	}
}

func TestIsolatedRackWithMinorityCausesNoFallback(t *testing.T) {
	p := newPairInRack(t, "r1", "r1", "r2", "r3", "r4")
	for _, a := range p.Acceptors[2:] {
		p.Block(testbed.MatchNode(p.holder), testbed.MatchNode(a))
	}
	p.expectTakeover(maxFailoverTime)
	if status := p.holder.GetStatus().Failover; status.Fallbacks != 0 {
		t.Errorf("expected no fallback; status: %+v", status)
	}
}

// The monitor resumes first, and its first reply answers an old beacon.
func TestTermResumesWhenRiskEndsAfterLapse(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		monitor := p.findMonitor()
		beacons := p.Block(testbed.MatchFrom(p.holder), testbed.MatchKind(wire.KindBeacon))
		others := p.Block(testbed.MatchNode(p.holder), func(packet testbed.Packet) bool { return !testbed.MatchKind(wire.KindBeaconReply)(packet) })
		monitor.Host().Pause(false)
		p.RunFor(450 * time.Millisecond)
		beacons.WaitForMatch(time.Second)
		oldBeacon := beacons.Packets[len(beacons.Packets)-1]
		p.RunFor(300 * time.Millisecond)
		p.Deliver(oldBeacon.Message, 0)
		monitor.Host().Resume()
		p.RunFor(time.Millisecond)
		beacons.Remove()
		beacons.Deliver()
		p.RunFor(20 * time.Millisecond)
		others.Remove()
		p.RunUntilTrue("the term is valid", 300*time.Millisecond, p.held.IsHeld)
	})
}

func TestShortPartitionOnLongLinkEndsNoTerm(t *testing.T) {
	for _, delay := range []time.Duration{40 * time.Millisecond, 50 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runFailoverPairs(t, func(p *failoverPair) { p.expectTermToOutlastShortPartitions(delay) })
		})
	}
}

// expectTermToOutlastShortPartitions cuts the holder's end of a link with delay each way, at several phases of the beacons.
func (p *failoverPair) expectTermToOutlastShortPartitions(delay time.Duration) {
	const duration = 300 * time.Millisecond
	var cutAt time.Duration
	p.Block(testbed.MatchNode(p.holder), func(packet testbed.Packet) bool {
		passesAt := p.holder.Host().GetTime()
		if packet.To == p.holder.Address() {
			passesAt += delay
		}
		if passesAt < cutAt || passesAt >= cutAt+duration {
			p.Deliver(packet.Message, delay)
		}
		return true
	})
	for index := range 10 {
		cutAt = p.Now() + 15*time.Second + 11*time.Millisecond
		if p.RunUntil(cutAt + time.Second); !p.held.IsHeld() {
			p.t.Fatalf("the term is invalid after partition %d, with EndReason %d", index, p.held.EndReason)
		}
	}
}

func TestStandbyConfirmsRightAfterItsReportedLapse(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		p.standby.Host().Pause(false)
		p.RunFor(600 * time.Millisecond)
		p.standby.Host().Resume()
		p.RunFor(150 * time.Millisecond)
		p.holder.Submit(func(now clock.Instant) {
			p.holder.Engine.Transfer(now, &p.held.Claim, "standby", func(_ clock.Instant, err error) {
				if err != nil {
					p.t.Errorf("Transfer returned error %v", err)
				}
			})
		})
		p.expectTakeover(50 * time.Millisecond)
	})
}

// delayHolder delays the holder's datagrams by delay each way.
func (p *failoverPair) delayHolder(delay time.Duration) {
	p.Block(testbed.MatchNode(p.holder), func(packet testbed.Packet) bool {
		p.Deliver(packet.Message, delay)
		return true
	})
}

// Bug 1083. Only a reply from the third other rack can start the fallback.
func TestFirstProbesReachLastAcceptorInAnotherRack(t *testing.T) {
	testbed.RunSeeds(t, failoverSeedCount, func(t *testing.T) {
		p := newPairInRack(t, "r1", "r1", "r2", "r3", "r4")
		p.delayHolder(30 * time.Millisecond)
		p.RunFor(6 * time.Second)
		monitor := p.findMonitor()
		monitor.Stop()
		p.Acceptors[2+slices.IndexFunc(p.Acceptors[2:], func(a *testbed.Acceptor) bool { return a != monitor })].Stop()
		p.expectUninterruptedTerm(time.Second)
	})
}

// Bug 1082. The monitor has expired its record, and a third member is down. With little time left, rounds follow each other closely.
func TestNewRoundsDoNotProlongSuspension(t *testing.T) {
	testbed.RunSeeds(t, failoverSeedCount, func(t *testing.T) {
		p := &failoverPair{Testbed: testbed.New(t, 3, placement.Timing{}), t: t}
		p.holder = p.AddServer("holder", enableFailover)
		p.held = p.holder.Hold(testbed.MakeVolume(1))
		var isCutOff bool
		p.Block(testbed.MatchNode(p.holder), func(testbed.Packet) bool { return isCutOff })
		p.delayHolder(50 * time.Millisecond)
		p.RunFor(10*time.Second + time.Duration(p.holder.Owner[0])*13*time.Millisecond)
		monitor := p.findMonitor()
		p.Acceptors[slices.IndexFunc(p.Acceptors, func(a *testbed.Acceptor) bool { return a != monitor })].Stop()
		p.Block(testbed.MatchKind(wire.KindLapse))
		isCutOff = true
		p.RunFor(p.held.Expiry().Sub(p.holder.Host().Now()) - 4*time.Second)
		isCutOff = false
		p.RunUntilTrue("the term has ended", time.Second, func() bool { return p.held.EndReason != 0 })
	})
}
