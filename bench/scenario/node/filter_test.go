package node

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

var testPayload = []byte("payload")

// recordingLink is a transport.Link without sockets.
type recordingLink struct{ transmitted, delivered [][]byte }

func (l *recordingLink) Transmit(_ transport.Class, _ netip.AddrPort, payload []byte) {
	l.transmitted = append(l.transmitted, bytes.Clone(payload))
}

func (l *recordingLink) Deliver(_ transport.Class, _ netip.AddrPort, payload []byte) {
	l.delivered = append(l.delivered, bytes.Clone(payload))
}

func (l *recordingLink) Wake() {}

// filterFixture is the filter of host 0, whose only peer is host 1.
type filterFixture struct {
	*faultFilter
	t       *testing.T
	link    *recordingLink
	peer    netip.AddrPort
	reports *gob.Decoder
}

func newFilterFixture(t *testing.T) *filterFixture {
	t.Helper()
	self, peer := testenv.FindFreeAddress(t), testenv.FindFreeAddress(t)
	state, file, err := sharedstate.Create([]netfault.Location{{Rack: 0}, {Rack: 1}}, []sharedstate.Socket{{Address: self}, {Address: peer, Host: 1}}, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	state.SetTimeZero(sharedstate.ReadReferenceClock())
	reader, writer := io.Pipe()
	spec := Spec{Address: self, RoundTrips: netfault.RoundTrips{Pod: 250 * time.Microsecond}}
	filter := newFaultFilter(&process{spec: spec, state: state, host: state.GetHost(0), reports: gob.NewEncoder(writer)})
	fixture := &filterFixture{faultFilter: filter, t: t, link: &recordingLink{}, peer: peer, reports: gob.NewDecoder(reader)}
	filter.Attach(fixture.link)
	return fixture
}

// addRule applies rule to the traffic from host 0 to host 1 for an hour.
func (f *filterFixture) addRule(rule netfault.Rule) {
	f.t.Helper()
	rule.End, rule.From, rule.To = time.Hour, netfault.NewHostSet([]int32{0}), netfault.NewHostSet([]int32{1})
	if err := f.process.state.Rules.Append(&rule); err != nil {
		f.t.Fatal(err)
	}
}

func (f *filterFixture) send() { f.FilterOutgoing(transport.ClassLookup, f.peer, testPayload) }

func TestShortBaseDelayNeedsNoTimer(t *testing.T) {
	f := newFilterFixture(t)
	f.send()
	if _, isPending := f.ReleaseDue(); isPending || len(f.link.transmitted) != 1 || f.traffic.ByteCount.Load() != int64(len(testPayload)) {
		t.Errorf("pending %v, transmitted %q, %d bytes counted", isPending, f.link.transmitted, f.traffic.ByteCount.Load())
	}
}

func TestPartitionAndForeignAddressesGetNothing(t *testing.T) {
	f := newFilterFixture(t)
	f.FilterOutgoing(transport.ClassLookup, netip.AddrPortFrom(f.peer.Addr(), f.peer.Port()+1), testPayload)
	f.addRule(netfault.Rule{Kind: netfault.KindPartition, Sides: []int32{0, 1}})
	if f.send(); len(f.link.transmitted) != 0 {
		t.Errorf("transmitted %q", f.link.transmitted)
	}
}

func TestDelayedDatagramIsACorruptedCopy(t *testing.T) {
	f := newFilterFixture(t)
	delay := netfault.Interval{Min: 2 * time.Millisecond, Max: 2 * time.Millisecond}
	f.addRule(netfault.Rule{Kind: netfault.KindLink, Link: netfault.Impairment{Delay: delay, Corrupt: 1}})
	sentAt := time.Now()
	f.send()
	for isPending := true; isPending; {
		_, isPending = f.ReleaseDue()
	}
	if elapsed := time.Since(sentAt); elapsed < delay.Min || len(f.link.transmitted) != 1 {
		t.Fatalf("transmitted %q after %v, expected one datagram after %v", f.link.transmitted, elapsed, delay.Min)
	}
	if string(testPayload) != "payload" || bytes.Equal(f.link.transmitted[0], testPayload) {
		t.Errorf("the sender's buffer is %q and the copy is %q", testPayload, f.link.transmitted[0])
	}
}

func TestReplayedDatagramGoesThroughTheLauncher(t *testing.T) {
	f := newFilterFixture(t)
	f.addRule(netfault.Rule{Kind: netfault.KindReplay, DeliverAfter: netfault.Interval{Min: time.Minute, Max: time.Minute}})
	earliest := sharedstate.ReadReferenceClock().Add(time.Minute)
	f.send()
	var report Report
	if err := f.reports.Decode(&report); err != nil {
		t.Fatal(err)
	}
	if stored := report.Datagram; len(f.link.transmitted) != 1 || stored.To != f.peer || stored.DueAt < earliest {
		t.Fatalf("transmitted %q and stored %+v", f.link.transmitted, stored)
	}
	f.injectDatagram(report.Datagram)
	if f.ReleaseDue(); len(f.link.delivered) != 1 || !bytes.Equal(f.link.delivered[0], testPayload) {
		t.Errorf("delivered %q", f.link.delivered)
	}
}

func TestDialTimesOutUnlessTheHostIsOn(t *testing.T) {
	f := newFilterFixture(t)
	listener, err := net.Listen("tcp", f.peer.String())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialer := NewDialer(f.process.state, 0, netfault.RoundTrips{})
	connection, err := dialer.DialContext(t.Context(), "tcp", f.peer.String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	expectTimeout := func(cause string) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		if _, err := dialer.DialContext(ctx, "tcp", f.peer.String()); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("after a %s, the error is %v, expected a timeout", cause, err)
		}
	}
	f.process.state.GetHost(1).IsPoweredOff.Store(true)
	expectTimeout("power_off")
	f.process.state.GetHost(1).IsPoweredOff.Store(false)
	f.addRule(netfault.Rule{Kind: netfault.KindPartition, Sides: []int32{0, 1}})
	expectTimeout("partition")
}

func TestDueQueueOrdersByTimeThenInsertion(t *testing.T) {
	var queue dueQueue[int]
	for value, dueAt := range []history.Time{5, 1, 5, 3, 1, 5} {
		queue.push(dueAt, value)
	}
	var order []int
	for queue.getNextTime() != history.Never {
		order = append(order, queue.pop())
	}
	if expected := []int{1, 4, 3, 0, 2, 5}; !slices.Equal(order, expected) {
		t.Errorf("order is %v, expected %v", order, expected)
	}
}
