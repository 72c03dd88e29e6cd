package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

type fixedClock clock.Instant

func (c fixedClock) Now() clock.Instant { return clock.Instant(c) }

func TestOnlyABurstFromSeveralSendersIsDeferred(t *testing.T) {
	const window, startedAt = time.Millisecond, clock.Instant(time.Second)
	first, second := netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")
	for name, test := range map[string]struct {
		window, gap, expectedTimeout time.Duration
		sender                       netip.AddrPort
		class                        Class
		size                         int
	}{
		"burst":                {window: window, gap: window / 2, sender: second, expectedTimeout: window},
		"one sender":           {window: window, gap: window / 2, sender: first, expectedTimeout: time.Hour},
		"far apart":            {window: window, gap: window, sender: second, expectedTimeout: time.Hour},
		"bulk acquisitions":    {window: window, sender: second, class: ClassAcquisition, size: MaxDatagramSize, expectedTimeout: window},
		"one bulk acquisition": {window: window, sender: first, class: ClassAcquisition, size: MaxDatagramSize, expectedTimeout: time.Hour},
		"single acquisitions":  {window: window, sender: second, class: ClassAcquisition, size: 100, expectedTimeout: time.Hour},
		"lookups":              {window: window, sender: second, class: ClassLookup, size: MaxDatagramSize, expectedTimeout: time.Hour},
		"switched off":         {sender: second, expectedTimeout: time.Hour},
	} {
		m, now := moderation{window: test.window}, startedAt.Add(test.gap)
		m.observeDatagram(startedAt, &Datagram{Class: test.class, From: first, Payload: make([]byte, test.size)})
		m.observeDatagram(now, &Datagram{Class: test.class, From: test.sender})
		expected := sleepRequest{timeout: test.expectedTimeout}
		expected.ignoresSocket[test.class] = test.expectedTimeout == window
		if actual := m.planSleep(fixedClock(now), time.Hour); actual != expected {
			t.Errorf("%s: planSleep = %+v, expected %+v", name, actual, expected)
		}
		if actual := m.planSleep(fixedClock(now.Add(window)), time.Hour); actual != (sleepRequest{timeout: time.Hour}) {
			t.Errorf("%s: planSleep = %+v after the window, expected an ordinary sleep", name, actual)
		}
	}
}

// startDeferringLoop returns a sender, and a receiver that has just handled a burst of renewals.
func startDeferringLoop(t *testing.T, config Config) (sender, receiver *Loop, datagrams <-chan Datagram) {
	t.Helper()
	receiver = listenOn(t, "127.0.0.1", config)
	for range 2 {
		sender = listenOn(t, "127.0.0.1", Config{})
		startLoop(t, sender, &funcHandler{})
		runOnLoop(t, sender, func() { sender.Send(ClassRenewal, receiver.Address(), []byte("burst")) })
	}
	datagrams = startRecorder(t, receiver)
	receiveValue(t, datagrams)
	receiveValue(t, datagrams)
	return sender, receiver, datagrams
}

func TestDeferredReleaseIsHandledBeforeTheAcquisitionThatWakesTheLoop(t *testing.T) {
	sender, receiver, datagrams := startDeferringLoop(t, Config{BatchWindow: time.Hour})
	for _, class := range []Class{ClassRenewal, ClassAcquisition} {
		runOnLoop(t, sender, func() { sender.Send(class, receiver.Address(), []byte("x")) })
	}
	for _, expected := range []Class{ClassRenewal, ClassAcquisition} {
		if actual := receiveValue(t, datagrams).Class; actual != expected {
			t.Fatalf("handled class %d, expected %d", actual, expected)
		}
	}
}

func TestRenewalsAreHandledDuringAndAfterADeferral(t *testing.T) {
	sender, receiver, datagrams := startDeferringLoop(t, Config{BatchWindow: 5 * time.Millisecond, Clock: clock.NewAcceptorClock()})
	for range 3 {
		runOnLoop(t, sender, func() { sender.Send(ClassRenewal, receiver.Address(), []byte("x")) })
		receiveValue(t, datagrams)
	}
}
