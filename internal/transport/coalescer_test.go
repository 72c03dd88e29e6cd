package transport

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

func TestCoalescerIgnoresOnlyRoutineBursts(t *testing.T) {
	const ms = time.Millisecond
	coalescer := newCoalescer(2 * socketBufferSize)
	for _, step := range []struct {
		description string
		at          time.Duration
		sentCount   int
		isUrgent    bool
		expected    time.Duration
	}{
		{"an isolated reply", 100 * ms, 1, false, 0},
		{"another isolated reply", 200 * ms, 1, false, 0},
		{"a second reply within the window", 201 * ms, 1, false, 10 * ms},
		{"traffic does not extend a window", 205 * ms, 9, false, 6 * ms},
		{"a window without traffic", 211 * ms, 0, false, 0},
		{"a renewal tick", 300 * ms, 5, false, 10 * ms},
		{"a release ends the window", 301 * ms, 5, true, 0},
		{"a tick while the release awaits replies", 302 * ms, 5, false, 0},
		{"the next tick", 400 * ms, 5, false, 10 * ms},
	} {
		if actual := coalescer.recordIteration(clock.Instant(step.at), step.sentCount, step.isUrgent); actual != step.expected {
			t.Errorf("%s: ignores for %v, expected %v", step.description, actual, step.expected)
		}
	}
}

func TestSmallReceiveBufferShortensTheWindow(t *testing.T) {
	if window := newCoalescer(416 << 10).window; window > 5*time.Millisecond {
		t.Errorf("window = %v with the kernel's default buffer limit", window)
	}
}

// startIgnoringLoop returns a loop that ignores its renewal socket for window.
func startIgnoringLoop(t *testing.T, window time.Duration) (*Loop, <-chan Datagram) {
	t.Helper()
	loop := listenOn(t, "127.0.0.1", Config{})
	loop.coalescer.ignoreUntil = loop.clock.Now().Add(window)
	datagrams := startRecorder(t, loop)
	runTaskOfClass(t, loop, ClassLookup, func() {})
	return loop, datagrams
}

func TestIgnoredRenewalIsReadAtTheEndOfTheWindow(t *testing.T) {
	sender := listenOn(t, "127.0.0.1", Config{})
	startLoop(t, sender, &funcHandler{})
	receiver, datagrams := startIgnoringLoop(t, 3*MaxCoalescingDelay)
	for range 2 { // The second datagram arrives after the window.
		runOnLoop(t, sender, func() { sender.Send(ClassRenewal, receiver.Address(), []byte("renewal")) })
		receiveValue(t, datagrams)
	}
}

func TestUrgentDatagramWakesALoopThatIgnoresRenewals(t *testing.T) {
	sender := listenOn(t, "127.0.0.1", Config{})
	startLoop(t, sender, &funcHandler{})
	receiver, datagrams := startIgnoringLoop(t, time.Hour)
	for range 100 {
		runTaskOfClass(t, sender, ClassRenewal, func() {
			sender.Send(ClassRenewal, receiver.Address(), []byte("release"))
			sender.Send(ClassRenewal, receiver.Address(), []byte("release"))
		})
		for range 2 {
			if datagram := receiveValue(t, datagrams); string(datagram.Payload) != "release" {
				t.Fatalf("the handler received %q in class %d", datagram.Payload, datagram.Class)
			}
		}
	}
	if count := sender.Stats().Classes[ClassAcquisition].SentDatagrams; count != 100 {
		t.Errorf("%d wake signals were sent for 100 tasks", count)
	}
}
