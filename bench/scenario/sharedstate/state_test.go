package sharedstate

import (
	"net/netip"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

var testSockets = []Socket{
	{netip.MustParseAddrPort("127.9.0.2:100"), 1, history.RoleAcceptor},
	{netip.MustParseAddrPort("127.9.0.1:103"), 0, history.RoleServer},
	{netip.MustParseAddrPort("127.9.0.2:103"), 1, history.RoleServer},
}

// openTwice returns two mappings of one State, as the launcher and a node have.
func openTwice(t *testing.T) (writer, reader *State) {
	t.Helper()
	writer, file, err := Create(make([]netfault.Location, 2), testSockets, 4)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if reader, err = Open(file); err != nil {
		t.Fatal(err)
	}
	return writer, reader
}

func TestFindSocketKnowsOnlyTheFleet(t *testing.T) {
	_, reader := openTwice(t)
	for _, expected := range testSockets {
		if actual, isFound := reader.FindSocket(expected.Address); !isFound || actual != expected {
			t.Errorf("FindSocket(%v) = %v, %v", expected.Address, actual, isFound)
		}
	}
	for _, address := range []string{"127.9.0.1:100", "[::1]:100"} {
		if _, isFound := reader.FindSocket(netip.MustParseAddrPort(address)); isFound {
			t.Errorf("FindSocket(%s) found a socket", address)
		}
	}
}

func TestLogIsReadOnceInOrder(t *testing.T) {
	writer, reader := openTwice(t)
	var offset int64
	for id := range uint32(3) {
		expected := &netfault.Rule{ID: id, End: netfault.Forever, From: netfault.HostSet{1 << 63}}
		if err := writer.Rules.Append(expected); err != nil {
			t.Fatal(err)
		}
		if difference := cmp.Diff(expected, reader.Rules.ReadNext(&offset)); difference != "" {
			t.Error(difference)
		}
	}
	if rule := reader.Rules.ReadNext(&offset); rule != nil || !reader.LookupChanges.IsEmpty() {
		t.Errorf("read %v after the end, or the other log is not empty", rule)
	}
}

func TestHolderEndsWithItsProcess(t *testing.T) {
	launcher, server := openTwice(t)
	server.SetHolder(2, 0)
	server.SetHolder(2, 1)
	server.ClearHolder(2, 0)
	if holder := launcher.GetHolder(2); holder != 1 {
		t.Errorf("holder is %d, expected 1", holder)
	}
	launcher.GetHost(1).EndTerms()
	if holder := launcher.GetHolder(2); holder != NoHost {
		t.Errorf("after the stop, holder is %d, expected NoHost", holder)
	}
}

func TestClockFollowsItsSegments(t *testing.T) {
	launcher, node := openTwice(t)
	writer, reader := &launcher.GetHost(0).Clock, &node.GetHost(0).Clock
	fast := writer.Restart(1000, 2)
	if sleep := reader.ScaleSleep(time.Second); sleep != time.Second/2 {
		t.Errorf("at rate 2, one second takes %v", sleep)
	}
	stopped := writer.SetRate(0)
	if expected := 1000 + 2*int64(stopped.At-fast.At); stopped.Local != expected || reader.Now() != clock.Instant(expected) {
		t.Errorf("the clock stopped at %d and reads %d, expected %d", stopped.Local, reader.Now(), expected)
	}
	slow := writer.SetRate(0.5)
	for instant, expected := range map[int64]history.Time{1002: fast.At + 1, stopped.Local: stopped.At, stopped.Local + 5: slow.At + 10} {
		if actual := reader.ConvertToReference(clock.Instant(instant)); actual != expected {
			t.Errorf("ConvertToReference(%d) = %d, expected %d", instant, actual, expected)
		}
	}
}

func TestClockIsMonotonicWhileItsRateChanges(t *testing.T) {
	launcher, node := openTwice(t)
	writer, reader := &launcher.GetHost(0).Clock, &node.GetHost(0).Clock
	writer.Restart(1000, 1)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for index := range 100_000 {
			writer.SetRate(float64(index % 3))
		}
	}()
	for previous := reader.Now(); ; {
		now := reader.Now()
		if now < previous {
			t.Fatalf("the clock went from %d to %d", previous, now)
		}
		previous = now
		select {
		case <-done:
			return
		default:
		}
	}
}
