package liveness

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
	timeout     = timing.DefaultFailoverTimeout
	ownLocation = "r0"
)

type sendFunc func(to netip.AddrPort, datagram transport.Datagram)

func (f sendFunc) Send(class transport.Class, to netip.AddrPort, payload []byte) {
	f(to, transport.Datagram{Class: class, Payload: slices.Clone(payload)})
}

// sentEntry is a datagram of the owner.
type sentEntry struct {
	wire.Header
	entry   wire.Entry
	monitor placement.Acceptor
}

// fixture drives one Tracker, only at the instants that it asks for. It is also the Listener.
type fixture struct {
	*Tracker
	t              *testing.T
	now, advanceAt clock.Instant
	keys           *keyring.Keyring
	clusterMap     *placement.Map
	sent           []sentEntry
	// handledCount is the number of entries in sent that have been answered or lost.
	handledCount int
	// isMonitorDown and areAcceptorsDown drop the beacons and the probes.
	isMonitorDown, areAcceptorsDown bool
	// replyTemplate has the flags and the values of the monitor's replies.
	replyTemplate wire.Entry
	hasProbe      bool

	probeCount, restoreCount int
	revokedAt                []clock.Instant
}

func buildMap(t *testing.T, firstIndex int) *placement.Map {
	t.Helper()
	topology := placement.Topology{CellSize: 5, CellsPerPod: 1}
	for index := firstIndex; index < firstIndex+5; index++ {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + index)}), 7400)
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: fmt.Sprint("a", index), Address: address, Location: fmt.Sprint("r", index%5)})
	}
	clusterMap, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	return clusterMap
}

// newFixture returns an owner that has been monitored for a second, and whose latest beacon has just been answered.
func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{t: t, now: clock.Instant(time.Hour), clusterMap: buildMap(t, 0)}
	f.keys = keyring.Generate(f.clusterMap.ClusterID)
	endpoint := wire.NewEndpoint(wire.Identity{Sender: paxoslease.Owner{1}}, f.keys, sendFunc(f.recordDatagram))
	f.Tracker = NewTracker(Config{Timeout: timeout, Endpoint: endpoint, Map: f.clusterMap, Location: ownLocation, Seed: 1, Listener: f})
	f.runFor(time.Second + time.Millisecond)
	f.requireState(StateMonitored)
	return f
}

func (f *fixture) recordDatagram(to netip.AddrPort, datagram transport.Datagram) {
	var message wire.Message
	if !message.Parse(datagram.Payload) || !message.Next() {
		f.t.Fatal("the owner has sent a malformed datagram")
	}
	message.Class = datagram.Class
	f.sent = append(f.sent, sentEntry{message.Header, message.Entry, *f.beacons.monitor})
	if to != f.beacons.monitor.Address {
		f.t.Fatalf("the owner has sent a datagram to %s, expected its monitor", to)
	}
}

func (f *fixture) deliverReply(beacon sentEntry) {
	var message wire.Message
	endpoint := wire.NewEndpoint(wire.NewAcceptorIdentity(beacon.monitor.ID), f.keys, sendFunc(func(_ netip.AddrPort, datagram transport.Datagram) {
		message.Parse(datagram.Payload)
	}))
	entry := f.replyTemplate
	entry.Kind, entry.Duration = wire.KindBeaconReply, beacon.entry.Duration
	entry.Counter += uint64((time.Duration(beacon.SentAt) % timing.BeaconPeriod).Microseconds())
	batch := endpoint.BeginReply(transport.Datagram{}, &beacon.Header)
	batch.Append(&entry)
	batch.Finish()
	f.Receive(f.now, &message)
	f.advanceAt = f.now
}

func (f *fixture) deliverAcceptorReply(location string, sentAt clock.Instant) {
	acceptors := f.config.Map.Acceptors
	index := slices.IndexFunc(acceptors, func(a placement.Acceptor) bool { return a.Location == location })
	f.ObserveAcceptorReply(f.now, &wire.Header{Sender: wire.NewAcceptorIdentity(acceptors[index].ID).Sender, SentAt: sentAt})
	f.advanceAt = f.now
}

func (f *fixture) adoptMap(clusterMap *placement.Map) {
	f.SetMap(f.now, clusterMap)
	f.advanceAt = f.now
}

// runFor answers each datagram within the same millisecond.
func (f *fixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(time.Millisecond) {
		for f.now >= f.advanceAt {
			f.advanceAt = f.Advance(f.now)
			if f.advanceAt <= f.now {
				f.advanceAt = f.now + 1
			}
			f.deliverReplies()
		}
	}
}

func (f *fixture) deliverReplies() {
	for ; f.handledCount < len(f.sent); f.handledCount++ {
		if beacon := f.sent[f.handledCount]; beacon.entry.Kind == wire.KindBeacon && !f.isMonitorDown {
			f.deliverReply(beacon)
		}
	}
	if f.hasProbe && !f.areAcceptorsDown {
		f.deliverAcceptorReply("r1", f.now)
	}
	f.hasProbe = false
}

func (f *fixture) pause(duration time.Duration) { f.now = f.now.Add(duration) }

func (f *fixture) runUntilState(state State, limit time.Duration) time.Duration {
	f.t.Helper()
	start := f.now
	for f.state != state && f.now.Sub(start) < limit {
		f.runFor(time.Millisecond)
	}
	f.requireState(state)
	return f.now.Sub(start)
}

func (f *fixture) requireState(expected State) {
	f.t.Helper()
	if f.state != expected {
		f.t.Fatalf("the state is %s, expected %s", f.state, expected)
	}
}

func (f *fixture) requireCoverage(expected wire.Coverage) {
	f.t.Helper()
	if actual := f.SelectCoverage(f.now); actual != expected {
		f.t.Fatalf("requests have coverage %d in state %s, expected %d", actual, f.state, expected)
	}
}

func (f *fixture) getLastSent() sentEntry { return f.sent[len(f.sent)-1] }

func (*fixture) OnLeaseEnded(clock.Instant)         {}
func (*fixture) OnLeaseDeadline(clock.Instant)      {}
func (*fixture) UpdateValidity(clock.Instant)       {}
func (*fixture) HasLocalMajority() bool             { return false }
func (*fixture) OnReported()                        {}
func (*fixture) CountSuspensions() uint64           { return 0 }
func (f *fixture) RestoreCoverage()                 { f.restoreCount++ }
func (f *fixture) RevokeCoverage(now clock.Instant) { f.revokedAt = append(f.revokedAt, now) }

func (f *fixture) ProbeAcceptors(clock.Instant) {
	f.probeCount++
	f.hasProbe = true
}
