package monitor

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	failoverTimeout = 450 * time.Millisecond
	beaconInterval  = 100 * time.Millisecond
	memberCount     = 5
)

type sendFunc func(to netip.AddrPort, datagram transport.Datagram)

func (f sendFunc) Send(class transport.Class, to netip.AddrPort, payload []byte) {
	f(to, transport.Datagram{Class: class, Payload: slices.Clone(payload)})
}

type lapse struct {
	owner                paxoslease.Owner
	lapsedAt, reportedAt clock.Instant
}

// node is an acceptor that has only its monitor.
type node struct {
	*Monitor
	inbox         []transport.Datagram
	lapses        []lapse
	isUnreachable bool
	// handledUntil is 0 unless datagrams are waiting.
	handledUntil clock.Instant
	// clockOffset is how far its clock is ahead of the fixture's.
	clockOffset time.Duration
}

func (n *node) GetHandledUntil() clock.Instant {
	if n.handledUntil == 0 {
		return clock.Never
	}
	return n.handledUntil
}

// fixture is one cell, whose first member monitors all owners.
type fixture struct {
	t          *testing.T
	now        clock.Instant
	keys       *keyring.Keyring
	clusterMap *placement.Map
	nodes      []*node
	monitor    *node
	// replies holds the entries that the owners have received.
	replies []wire.Entry
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	topology := placement.Topology{CellSize: memberCount, CellsPerPod: 1}
	for index := range memberCount {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + index)}), 7400)
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: fmt.Sprint("a", index), Address: address, Location: fmt.Sprint("p/r", index)})
	}
	clusterMap, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, now: clock.Instant(time.Hour), keys: keyring.Generate(clusterMap.ClusterID), clusterMap: clusterMap}
	for _, acceptor := range clusterMap.Acceptors {
		n := &node{}
		endpoint := wire.NewEndpoint(wire.NewAcceptorIdentity(acceptor.ID), f.keys, sendFunc(func(to netip.AddrPort, datagram transport.Datagram) {
			datagram.From = acceptor.Address
			f.route(to, datagram)
		}))
		n.Monitor = New(Config{Endpoint: endpoint, ID: acceptor.ID, Progress: n, OnLapse: func(now clock.Instant, owner paxoslease.Owner, lapsedAt clock.Instant) {
			n.lapses = append(n.lapses, lapse{owner, lapsedAt, now})
		}})
		n.Configure(clusterMap)
		f.nodes = append(f.nodes, n)
	}
	f.monitor = f.nodes[0]
	return f
}

func (f *fixture) route(to netip.AddrPort, datagram transport.Datagram) {
	index := slices.IndexFunc(f.clusterMap.Acceptors, func(a placement.Acceptor) bool { return a.Address == to })
	if index < 0 {
		var message wire.Message
		for message.Parse(datagram.Payload); message.Next(); {
			f.replies = append(f.replies, message.Entry)
		}
	} else if !f.nodes[index].isUnreachable {
		f.nodes[index].inbox = append(f.nodes[index].inbox, datagram)
	}
}

func (f *fixture) runIterations() {
	for _, n := range f.nodes {
		for _, datagram := range n.inbox {
			var message wire.Message
			if n.config.Endpoint.Open(datagram, &message) {
				n.Receive(f.now.Add(n.clockOffset), datagram, &message)
			}
		}
		n.inbox = nil
		n.Advance(f.now.Add(n.clockOffset))
	}
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(time.Millisecond) {
		f.runIterations()
	}
}

func makeOwner(index int) paxoslease.Owner { return paxoslease.Owner{1, byte(index), byte(index >> 8)} }

func (f *fixture) sendAs(identity wire.Identity, keys *keyring.Keyring, header wire.Header, entry wire.Entry) {
	header.Layer, header.Receiver = wire.LayerLiveness, wire.NodeID(f.clusterMap.Acceptors[0].ID)
	batch := wire.NewEndpoint(identity, keys, sendFunc(f.route)).BeginRequest(f.clusterMap.Acceptors[0].Address, header)
	batch.Append(&entry)
	batch.Finish()
}

// sendBeacon puts the owner with index into the rack index%10.
func (f *fixture) sendBeacon(index int, sentAt clock.Instant, coverage wire.Coverage) {
	f.sendAs(wire.Identity{Sender: makeOwner(index)}, f.keys, wire.Header{SentAt: sentAt, Coverage: coverage},
		wire.Entry{Kind: wire.KindBeacon, Duration: failoverTimeout, Value: uint64(index % 10)})
}

func (f *fixture) deregister(index int) {
	f.sendAs(wire.Identity{Sender: makeOwner(index)}, f.keys, wire.Header{SentAt: f.now}, wire.Entry{Kind: wire.KindDeregister})
}

// runOwners sends the beacons of those of 40 owners that satisfy isAlive.
func (f *fixture) runOwners(duration time.Duration, isAlive func(index int) bool) {
	for range duration / beaconInterval {
		for index := range 40 {
			if isAlive(index) {
				f.sendBeacon(index, f.now, wire.CoveragePlain)
			}
			f.runFor(time.Duration(2+index%2) * time.Millisecond)
		}
	}
}

func selectAll(int) bool { return true }

func (f *fixture) requireLapseCount(expected int) {
	f.t.Helper()
	for index, n := range f.nodes {
		owners := map[paxoslease.Owner]bool{}
		for _, reported := range n.lapses {
			owners[reported.owner] = true
		}
		if len(owners) != expected && !n.isUnreachable {
			f.t.Fatalf("acceptor %d has reports on %d owners, expected %d", index, len(owners), expected)
		}
	}
}

func (f *fixture) requireOnlyLapse(expected lapse) {
	f.t.Helper()
	if !slices.Equal(f.monitor.lapses, []lapse{expected}) {
		f.t.Fatalf("the monitor has reported %+v, expected %+v", f.monitor.lapses, expected)
	}
	f.requireLapseCount(1)
}

func TestSilentOwnerIsReportedAfterTimeout(t *testing.T) {
	f := newFixture(t)
	sentAt, receivedAt := f.now.Add(-time.Minute), f.now
	f.sendBeacon(0, sentAt, wire.CoveragePlain)
	f.runFor(200 * time.Millisecond)
	f.sendBeacon(0, sentAt-1, wire.CoveragePlain) // A delayed beacon changes nothing.
	f.runFor(5 * time.Second)
	lapsedAt := paxoslease.ComputeSupport(sentAt, failoverTimeout)
	f.requireOnlyLapse(lapse{makeOwner(0), lapsedAt, receivedAt.Add(failoverTimeout + timing.ReportGatherDelay)})
	if count := f.monitor.GetStatus(f.now).Counters.ReportDatagrams; count != memberCount-1 {
		t.Errorf("the report took %d datagrams, expected one per other member", count)
	}
	f.sendBeacon(0, f.now, wire.CoverageIsolated)
	f.runFor(time.Millisecond)
	if reply := f.replies[len(f.replies)-1]; reply.Kind != wire.KindBeaconReply || reply.Duration != failoverTimeout || reply.Value != uint64(lapsedAt) {
		t.Errorf("the reply is %q, expected the timeout and the reported lapse %d", &reply, lapsedAt)
	}
}

func TestIsolatedOwnerIsReportedOnceAndEarly(t *testing.T) {
	f := newFixture(t)
	f.sendBeacon(0, f.now, wire.CoveragePlain)
	f.runFor(beaconInterval)
	isolatedAt := f.now
	for range 30 {
		f.sendBeacon(0, f.now, wire.CoverageIsolated)
		f.runFor(70 * time.Millisecond)
	}
	f.requireOnlyLapse(lapse{makeOwner(0), isolatedAt.Add(70 * time.Millisecond), isolatedAt.Add(timing.IsolationReportDelay + timing.ReportGatherDelay)})
}

func TestStartingOwnerHasWholeTimeout(t *testing.T) {
	f := newFixture(t)
	f.sendBeacon(0, f.now, wire.CoverageIsolated)
	f.runFor(failoverTimeout - time.Millisecond)
	f.runOwners(time.Second, selectAll)
	f.requireLapseCount(0)
}

func TestDeregisteredOwnerIsNotReported(t *testing.T) {
	f := newFixture(t)
	sentAt := f.now
	f.sendBeacon(0, sentAt, wire.CoveragePlain)
	f.runFor(beaconInterval)
	f.deregister(0)
	f.sendBeacon(0, sentAt+1, wire.CoveragePlain)
	f.runFor(20 * time.Second)
	f.requireLapseCount(0)
	if len(f.replies) != 1 || len(f.monitor.owners) != 0 {
		t.Errorf("%d beacons were answered and %d owners remain, expected 1 and 0", len(f.replies), len(f.monitor.owners))
	}
}

// The beacons of the failed rack have arrived in one slot, a millisecond apart.
func TestFailedRackIsReportedInOneBatch(t *testing.T) {
	f := newFixture(t)
	f.runOwners(time.Second, selectAll)
	for index := 3; index < 40; index += 10 {
		f.sendBeacon(index, f.now, wire.CoveragePlain)
		f.runFor(time.Millisecond)
	}
	lastDueAt := f.now.Add(failoverTimeout)
	f.runOwners(time.Second, func(index int) bool { return index%10 != 3 })
	f.requireLapseCount(4)
	if count := f.monitor.GetStatus(f.now).Counters.ReportDatagrams; count != memberCount-1 {
		t.Errorf("4 reports took %d datagrams, expected one per other member", count)
	}
	if delay := f.monitor.lapses[3].reportedAt.Sub(lastDueAt); delay > timing.ReportGatherDelay {
		t.Errorf("the last report is %s late, expected at most %s", delay, timing.ReportGatherDelay)
	}
}

func TestOnlyRackIsReportedInFull(t *testing.T) {
	f := newFixture(t)
	for index := range 200 {
		f.sendBeacon(10*index, f.now, wire.CoveragePlain)
	}
	f.runFor(failoverTimeout + 30*time.Millisecond)
	f.requireLapseCount(200)
}

func TestMassSilenceIsNotReported(t *testing.T) {
	f := newFixture(t)
	f.runOwners(time.Second, selectAll)
	f.runOwners(3*time.Second, func(index int) bool { return index%10 < 3 })
	isAlive := func(index int) bool { return index != 9 }
	f.runOwners(900*time.Millisecond, isAlive)
	f.requireLapseCount(0)
	f.runOwners(300*time.Millisecond, isAlive)
	f.requireLapseCount(1)
}

// runHeldDownOwners is runOwners for the owners that satisfy isAlive, of which those that satisfy isHeldDown send a late beacon every 600 ms.
func (f *fixture) runHeldDownOwners(duration time.Duration, isHeldDown, isAlive func(index int) bool) {
	const period = 6 * beaconInterval
	for range duration / period {
		for index := range 40 {
			if isHeldDown(index) {
				f.sendAs(wire.Identity{Sender: makeOwner(index)}, f.keys, wire.Header{SentAt: f.now},
					wire.Entry{Kind: wire.KindBeacon, Flags: wire.FlagLate | wire.FlagHeldDown, Duration: 6 * failoverTimeout, Value: uint64(index % 10)})
			}
		}
		f.runOwners(period, func(index int) bool { return isAlive(index) && !isHeldDown(index) })
	}
}

// The owners of the racks 0 to 2 hold down, or none in the control, and owner 15 falls silent.
func TestOverloadHoldsDownReports(t *testing.T) {
	for heldDownRackCount, expectedCount := range map[int]int{3: 0, 0: 1} {
		f := newFixture(t)
		isHeldDown, isAlive := func(index int) bool { return index%10 < heldDownRackCount }, func(index int) bool { return index != 15 }
		f.runHeldDownOwners(12*time.Second, isHeldDown, selectAll) // It exceeds the retention of a silent owner.
		if status := f.monitor.GetStatus(f.now); status.OverdueCount != 0 {
			t.Errorf("%d owners are overdue, expected 0", status.OverdueCount)
		}
		f.runHeldDownOwners(3*time.Second, isHeldDown, isAlive)
		f.requireLapseCount(expectedCount)
		f.runOwners(timing.ReportHoldDown+2*beaconInterval, isAlive)
		f.requireLapseCount(1)
	}
}

func TestOwnerOfEarlierReleaseIsAnsweredAndReported(t *testing.T) {
	f := newFixture(t)
	f.sendAs(wire.Identity{Sender: makeOwner(0)}, f.keys, wire.Header{SentAt: f.now}, wire.Entry{Kind: wire.KindFixedBeacon, Duration: failoverTimeout})
	f.runFor(failoverTimeout + beaconInterval)
	if f.requireLapseCount(1); len(f.replies) != 1 {
		t.Errorf("got %d replies, expected 1", len(f.replies))
	}
}

func TestWaitingBeaconPreventsReport(t *testing.T) {
	f := newFixture(t)
	f.sendBeacon(0, f.now, wire.CoveragePlain)
	f.runFor(failoverTimeout - 10*time.Millisecond)
	f.monitor.handledUntil = f.now
	f.runFor(beaconInterval)
	f.monitor.handledUntil = 0
	f.runOwners(time.Second, selectAll)
	f.requireLapseCount(0)
}

func TestStalledMonitorLetsOwnersRecover(t *testing.T) {
	f := newFixture(t)
	f.sendBeacon(0, f.now, wire.CoveragePlain)
	f.runFor(time.Millisecond)
	f.now = f.now.Add(4 * time.Second)
	f.sendBeacon(0, f.now.Add(-3*time.Second), wire.CoverageIsolated)
	f.runFor(timing.ReportHoldDown - time.Millisecond)
	f.requireLapseCount(0)
	f.runFor(beaconInterval)
	f.requireLapseCount(1)
}

func TestReportIsRetransmittedUntilAcknowledgedOrWithdrawn(t *testing.T) {
	f := newFixture(t)
	late := f.nodes[1]
	late.isUnreachable = true
	f.sendBeacon(0, f.now, wire.CoveragePlain)
	f.sendBeacon(1, f.now, wire.CoveragePlain)
	f.runFor(5 * time.Second)
	f.sendBeacon(1, f.now, wire.CoveragePlain)
	f.deregister(1)
	late.isUnreachable = false
	f.runFor(timing.MaxReportTimeout + time.Millisecond)
	if len(late.lapses) != 1 || late.lapses[0].owner != makeOwner(0) {
		t.Errorf("the late member has the reports %+v, expected only that on owner 0", late.lapses)
	}
	before := f.monitor.GetStatus(f.now).Counters.ReportDatagrams
	f.runFor(5 * time.Second)
	if after := f.monitor.GetStatus(f.now).Counters.ReportDatagrams; after != before || before > 20 {
		t.Errorf("the monitor has sent %d datagrams until the acknowledgement and %d in all, expected at most 20 and no further one", before, after)
	}
}

func TestServerCredentialSpeaksOnlyForItself(t *testing.T) {
	f := newFixture(t)
	keys, err := f.keys.DeriveServer("mallory")
	if err != nil {
		t.Fatal(err)
	}
	own := wire.Identity{Sender: wire.BindOwner(makeOwner(1), keys), Name: "mallory"}
	asAcceptor, asOther := own, wire.Identity{Sender: makeOwner(0), Name: "mallory"}
	asAcceptor.IsAcceptor = true
	report := wire.Entry{Kind: wire.KindLapse, Ballot: paxoslease.Ballot{Owner: makeOwner(0)}, Value: uint64(f.now)}
	beacon := wire.Entry{Kind: wire.KindBeacon, Duration: failoverTimeout}
	f.sendAs(own, keys, wire.Header{SentAt: f.now}, report)
	f.sendAs(asAcceptor, keys, wire.Header{SentAt: f.now}, report)
	f.sendAs(asOther, keys, wire.Header{SentAt: f.now}, beacon)
	f.runFor(time.Second)
	f.requireLapseCount(0)
	f.sendAs(own, keys, wire.Header{SentAt: f.now}, beacon)
	f.runFor(time.Millisecond)
	if dropCount := f.monitor.config.Endpoint.Counters.DroppedForbidden; dropCount != 3 || len(f.replies) != 1 {
		t.Errorf("%d datagrams were dropped and %d answered, expected 3 and 1", dropCount, len(f.replies))
	}
}

func TestOwnersAreBounded(t *testing.T) {
	f := newFixture(t)
	for index := range MaxOwners + 1 {
		f.sendBeacon(index, f.now, wire.CoveragePlain)
	}
	f.runFor(time.Millisecond)
	if status := f.monitor.GetStatus(f.now); status.OwnerCount != MaxOwners || status.Counters.RefusedBeacons != 1 || len(f.replies) != MaxOwners {
		t.Errorf("status = %+v with %d replies, expected MaxOwners and one refusal", status, len(f.replies))
	}
}

// runLateOwners is runOwners for all owners but the first, with wire.FlagLate on the beacons of those that satisfy isLate.
func (f *fixture) runLateOwners(duration time.Duration, isLate func(index int) bool) {
	for range duration / beaconInterval {
		for index := 1; index < 40; index++ {
			f.sendAs(wire.Identity{Sender: makeOwner(index)}, f.keys, wire.Header{SentAt: f.now},
				wire.Entry{Kind: wire.KindBeacon, Flags: wire.FlagLate.If(isLate(index)), Duration: failoverTimeout, Value: uint64(index % 10)})
		}
		f.runFor(beaconInterval)
	}
}

func TestSaturationHoldsDownReports(t *testing.T) {
	f := newFixture(t)
	f.runOwners(time.Second, selectAll)
	f.runLateOwners(1300*time.Millisecond, func(index int) bool { return index%3 == 0 })
	f.requireLapseCount(0)
	f.runLateOwners(2*time.Second, func(int) bool { return false })
	f.requireLapseCount(1)
}

// The racks 5 to 9 are late. The four owners of rack 0 are silent, and three of the four of rack 1.
func TestOverloadOfOtherRacksDelaysNoReportOfFailedRack(t *testing.T) {
	f := newFixture(t)
	f.runOwners(time.Second, selectAll)
	for range 5 {
		for index := range 40 {
			if index%10 > 1 || index == 1 {
				f.sendAs(wire.Identity{Sender: makeOwner(index)}, f.keys, wire.Header{SentAt: f.now},
					wire.Entry{Kind: wire.KindBeacon, Flags: wire.FlagLate.If(index%10 >= 5), Duration: failoverTimeout, Value: uint64(index % 10)})
			}
		}
		f.runFor(beaconInterval)
	}
	f.requireLapseCount(4)
}

func TestOneLateRackDelaysNoReport(t *testing.T) {
	f := newFixture(t)
	f.runOwners(time.Second, selectAll)
	f.runLateOwners(500*time.Millisecond, func(index int) bool { return index%10 == 1 || index < 6 })
	f.requireLapseCount(1)
}

// Owner 0 is silent, and the owners 10, 20 and 30 are in its rack.
func TestLatenessInOwnRackDelaysReport(t *testing.T) {
	const symptomDuration = timing.LatenessPeriod + timing.ReportHoldDown
	for name, test := range map[string]struct {
		lateIndexes   []int
		lateDuration  time.Duration
		expectedDelay time.Duration
	}{
		"one late beacon":        {[]int{10}, beaconInterval, failoverTimeout},
		"two owners late once":   {[]int{10, 20}, beaconInterval, symptomDuration},
		"one owner late twice":   {[]int{10}, 2 * beaconInterval, symptomDuration},
		"lateness for 5 s":       {[]int{10, 20, 30}, 5*time.Second + beaconInterval, 5*time.Second + symptomDuration},
		"lateness in other rack": {[]int{11, 21, 31}, 5 * time.Second, failoverTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runOwners(time.Second, selectAll)
			silentAt := f.now
			f.sendBeacon(0, silentAt, wire.CoverageMonitored)
			f.runLateOwners(test.lateDuration, func(index int) bool { return slices.Contains(test.lateIndexes, index) })
			f.runLateOwners(2*time.Second, func(int) bool { return false })
			f.requireLapseCount(1)
			if delay := f.monitor.lapses[0].reportedAt.Sub(silentAt); delay < test.expectedDelay || delay > test.expectedDelay+beaconInterval {
				t.Errorf("the report came after %s, expected %s", delay, test.expectedDelay)
			}
		})
	}
}

func TestOwnLatenessDelaysReport(t *testing.T) {
	for lateCount, expectedDelay := range map[int]time.Duration{1: failoverTimeout, 2: timing.StarvationPeriod} {
		f := newFixture(t)
		for range lateCount {
			f.runFor(time.Millisecond)
			f.sendAs(wire.Identity{Sender: makeOwner(0)}, f.keys, wire.Header{SentAt: f.now},
				wire.Entry{Kind: wire.KindBeacon, Flags: wire.FlagLate, Duration: failoverTimeout})
		}
		f.runFor(expectedDelay - beaconInterval)
		f.requireLapseCount(0)
		f.runFor(2 * beaconInterval)
		f.requireLapseCount(1)
		if count := f.monitor.GetStatus(f.now).Counters.LateBeacons; count != uint64(lateCount) {
			t.Errorf("LateBeacons = %d, expected %d", count, lateCount)
		}
	}
}

func TestStarvedOwnerOfRackWithHoldDownsIsNotReported(t *testing.T) {
	f := newFixture(t)
	f.runOwners(time.Second, selectAll)
	isHeldDown := func(index int) bool { return index == 10 || index == 20 }
	f.runHeldDownOwners(2*time.Second, isHeldDown, func(index int) bool { return index%10 != 0 })
	f.runHeldDownOwners(2*time.Second, isHeldDown, selectAll)
	f.requireLapseCount(0)
}

func TestOnlyQueueThatDelaysMostBeaconsHoldsDownReports(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{50 * time.Millisecond: 1, 90 * time.Millisecond: 0} {
		f := newFixture(t)
		f.runOwners(time.Second, selectAll)
		f.runFor(delay)
		for range 8 {
			for index := 1; index < 40; index++ {
				f.sendBeacon(index, f.now.Add(-delay), wire.CoveragePlain)
			}
			f.runFor(beaconInterval)
		}
		f.requireLapseCount(expectedCount)
	}
}

func TestOwnerWithPlainCoverageIsNotReported(t *testing.T) {
	f := newFixture(t)
	f.sendBeacon(0, f.now, wire.CoverageFallback)
	f.runFor(time.Second)
	f.requireLapseCount(0)
	f.sendBeacon(0, f.now, wire.CoverageRevoking)
	f.runFor(time.Second)
	f.requireLapseCount(1)
}

func TestOwnShortStallDelaysNoReport(t *testing.T) {
	f := newFixture(t)
	f.runOwners(time.Second, selectAll)
	for index := 1; index < 40; index++ {
		f.sendBeacon(index, f.now, wire.CoveragePlain)
	}
	f.now = f.now.Add(90 * time.Millisecond)
	f.runOwners(400*time.Millisecond, func(index int) bool { return index > 0 })
	f.requireLapseCount(1)
}

func TestIsolatedOwnerDoesNotProlongHoldDown(t *testing.T) {
	f := newFixture(t)
	f.runOwners(time.Second, selectAll)
	f.runLateOwners(beaconInterval, selectAll)
	for range 16 {
		f.sendBeacon(0, f.now, wire.CoverageIsolated)
		f.runLateOwners(beaconInterval, func(int) bool { return false })
	}
	f.requireLapseCount(1)
}
