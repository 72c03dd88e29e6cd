package lookup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// An acceptor or a server that acquisitions saturate reads no datagram of the lookup class.
func TestRelayConfirmsWhileLookupsStarve(t *testing.T) {
	c := newRelayedCell(t)
	answers := c.b.Watch(volume)
	c.RunFor(2 * renewInterval)
	c.Block(func(p testbed.Packet) bool { return p.Class == transport.ClassLookup })
	count := len(answers.All)
	if c.RunFor(3 * renewInterval); len(answers.All) != count+3 || answers.GetLastHolder() != "a" {
		t.Errorf("the answers are %+v, expected 3 that name a", answers.All[count:])
	}
}

// The clocks stop while a round's heartbeats or reports are delayed, so that these seem to be on time.
func TestStoppedClocksGiveNoStaleAnswer(t *testing.T) {
	stopped := map[string]func(*relayedCell) []*kernel.Node{
		"watcher": func(c *relayedCell) []*kernel.Node { return []*kernel.Node{c.vm.Node} },
		"relay":   func(c *relayedCell) []*kernel.Node { return []*kernel.Node{c.relay.Node} },
		"both":    func(c *relayedCell) []*kernel.Node { return []*kernel.Node{c.vm.Node, c.relay.Node} },
	}
	for name, listNodes := range stopped {
		t.Run(name, func(t *testing.T) {
			for _, c := range []*relayedCell{newRelayedCell(t), newForwardedCell(t, 0).relayedCell} {
				delayed := c.Block(from(c.a), withKind(wire.KindRelayHeartbeat))
				delayed.WaitForMatch(2 * renewInterval)
				for _, node := range listNodes(c) {
					node.Host().Pause(true)
				}
				delayed.Deliver()
				c.handOver()
				c.RunFor(500 * time.Millisecond)
				for _, node := range listNodes(c) {
					node.Host().Resume()
				}
				delayed.Remove()
				c.requireRelayed("b")
			}
		})
	}
}

// The watcher's clock stops before a round, and reaches the time for that round's report long after it.
func TestClockOfWatcherThatStopsBeforeRoundGivesNoStaleAnswer(t *testing.T) {
	for _, c := range []*relayedCell{newRelayedCell(t), newForwardedCell(t, 0).relayedCell} {
		delayed := c.Block(to(c.vm), withKind(wire.KindSchedule))
		c.RunFor(time.Second)
		c.vm.Host().Pause(true)
		c.Capture(from(c.a), withKind(wire.KindRelayHeartbeat)).WaitForMatch(renewInterval)
		c.handOver()
		c.vm.Host().Resume()
		c.RunFor(renewInterval - 800*time.Millisecond)
		count := len(c.answers.All)
		delayed.Deliver()
		if len(c.answers.All) == count {
			t.Error("the watch got no answer from the delayed report")
		}
		delayed.Remove()
		c.requireRelayed("b")
	}
}

func TestRelayedAnswerIsRecentAndCheap(t *testing.T) {
	const roundCount, maxAge = 8, 200 * time.Millisecond
	c := newRelayedCell(t)
	c.vm.Watch(c.b.Hold(testbed.MakeVolume(2)).Volume)
	serverAnswers := c.b.Watch(volume)
	c.RunFor(3 * renewInterval)
	c.waitForReport()
	serverDatagrams := c.Capture(involving(c.b), isLookupLayer)
	readerDatagrams := c.Capture(involving(c.vm))
	for range roundCount {
		c.waitForReport()
		for watcher, answers := range map[*testbed.Server]*testbed.Answers{c.vm: c.answers, c.b: serverAnswers} {
			if age := watcher.Host().Now().Sub(answers.All[len(answers.All)-1].AskedAt); age > maxAge {
				t.Errorf("the answer is %s old, expected at most %s", age, maxAge)
			}
		}
	}
	if len(serverDatagrams.Packets) != 3*roundCount || len(readerDatagrams.Packets) != 2*roundCount {
		t.Errorf("%d rounds took %d datagrams of a server and %d of a reader, expected 3 and 2 per round",
			roundCount, len(serverDatagrams.Packets), len(readerDatagrams.Packets))
	}
}

func TestLookupLayerIsSilentWithoutWatchedTerms(t *testing.T) {
	c := newCell(t)
	c.a.Hold(testbed.MakeVolume(1))
	watched := c.a.Hold(volume)
	vm := c.AddReader("vm")
	vm.Watch(volume)
	c.RunFor(leaseDuration)
	watched.Release()
	c.RunFor(time.Second)
	vm.Stop()
	c.RunFor(leaseDuration)
	datagrams := c.Capture(isLookupLayer)
	c.RunFor(leaseDuration)
	if len(datagrams.Packets) > 0 {
		t.Errorf("%d datagrams, expected none", len(datagrams.Packets))
	}
}

func TestHolderReturnsToRelayWhoseRequestWasLate(t *testing.T) {
	c := newRelayedCell(t)
	delayed := c.Block(from(c.relay), to(c.a), isLookupLayer)
	c.Capture(to(c.a), withKind(wire.KindSchedule)).WaitForMatch(2 * renewInterval)
	delayed.Remove()
	c.RunFor(renewInterval)
	c.Capture(from(c.a), to(c.relay), withKind(wire.KindRelayHeartbeat)).WaitForMatch(renewInterval)
	c.requireRelayed("a")
}

// watchFleet lets b watch volumesPerHolder volumes of each of holderCount new servers, until all are relayed.
func (c *cell) watchFleet(holderCount, volumesPerHolder int) (watches []*testbed.Answers) {
	for index := range holderCount {
		holder := c.AddServer(fmt.Sprint("server-", index))
		watches = append(watches, watchAll(c.b, acquireRange(holder, index*volumesPerHolder, volumesPerHolder))...)
	}
	c.RunFor(2 * leaseDuration)
	return watches
}

func TestMissingReportCostsOneDatagramPerHolder(t *testing.T) {
	const holderCount = 100
	c := newCell(t)
	c.watchFleet(holderCount, 10)
	c.Block(to(c.b), withKind(wire.KindReport))
	direct := c.Capture(withKind(wire.KindConfirm))
	direct.WaitForMatch(maxAnswerGap)
	c.RunFor(time.Second)
	if len(direct.Packets) != holderCount {
		t.Errorf("%d datagrams, expected %d", len(direct.Packets), holderCount)
	}
}

func TestReportCancelsUnansweredQueries(t *testing.T) {
	for _, lostKind := range []wire.Kind{wire.KindReport, wire.KindRelayHeartbeat} {
		c := newCell(t)
		watches := c.watchFleet(200, 1)
		c.Block(isConfirmation)
		lost := c.Block(withKind(lostKind))
		direct := c.Capture(withKind(wire.KindConfirm, wire.KindLocate))
		direct.WaitForMatch(maxAnswerGap)
		lost.Remove()
		c.RunFor(2 * renewInterval)
		direct.Packets = nil
		c.RunFor(2 * renewInterval)
		isUnknown := func(watch *testbed.Answers) bool { return watch.GetLastHolder() == "" }
		if index := slices.IndexFunc(watches, isUnknown); index >= 0 || len(direct.Packets) > 0 {
			t.Errorf("kind %d lost: watch %d is unknown and %d requests followed, expected -1 and 0", lostKind, index, len(direct.Packets))
		}
	}
}
