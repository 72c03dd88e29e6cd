package kernel

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/transport"
)

func checkArrivals(t *testing.T, receiver *recordingHandler, expectedMilliseconds ...int) {
	t.Helper()
	isEqual := func(arrival time.Duration, milliseconds int) bool {
		return arrival == time.Duration(milliseconds)*time.Millisecond
	}
	if !slices.EqualFunc(receiver.arrivals, expectedMilliseconds, isEqual) {
		t.Errorf("%s has arrivals at %v, expected %d ms", receiver.node.Address(), receiver.arrivals, expectedMilliseconds)
	}
}

func TestBottleneckIsOneQueueForBothDirectionsAndAllClasses(t *testing.T) {
	world := NewWorld(Config{Delay: time.Millisecond})
	inside := startRecorder(world, 0)
	neighbor := startRecorder(world, 1)
	outside := startRecorder(world, 2)
	bottleneck := world.AddBottleneck([]*Host{inside.node.Host(), neighbor.node.Host()}, 100, 35*time.Millisecond)
	sendDatagrams(neighbor, outside, transport.ClassLookup, 3)
	sendDatagrams(outside, inside, transport.ClassRenewal, 3)
	sendDatagrams(inside, neighbor, transport.ClassLookup, 1)
	world.RunFor(time.Second)
	checkArrivals(t, outside, 11, 21, 31)
	checkArrivals(t, inside, 40)
	checkArrivals(t, neighbor, 1)
	expected := BottleneckStats{ForwardedDatagrams: 4, Drops: 2, PeakQueueDelay: 29 * time.Millisecond}
	if stats := bottleneck.GetStats(); stats != expected {
		t.Errorf("stats are %+v, expected %+v", stats, expected)
	}
}

func TestDatagramPassesBottlenecksOfBothEnds(t *testing.T) {
	world := NewWorld(Config{Delay: time.Millisecond})
	sender := startRecorder(world, 0)
	receiver := startRecorder(world, 1)
	world.AddBottleneck([]*Host{sender.node.Host()}, 100, 10*time.Millisecond)
	world.AddBottleneck([]*Host{receiver.node.Host()}, 10, time.Second)
	sendDatagrams(sender, receiver, transport.ClassRenewal, 3)
	world.RunFor(time.Second)
	checkArrivals(t, receiver, 111, 211)
}

func TestSlowSenderOccupiesBottleneckOnlyFromDeparture(t *testing.T) {
	world := NewWorld(Config{Delay: time.Millisecond, Cost: CostModel{Datagram: time.Millisecond}})
	slow := startRecorder(world, 0)
	fast := startRecorder(world, 1)
	receiver := startRecorder(world, 2)
	slow.node.Host().LimitCPU(0.01)
	world.AddBottleneck([]*Host{slow.node.Host(), fast.node.Host()}, 100, time.Second)
	sendDatagrams(slow, receiver, transport.ClassRenewal, 1)
	sendDatagrams(fast, receiver, transport.ClassRenewal, 1)
	world.RunFor(time.Second)
	checkArrivals(t, receiver, 12, 111)
}
