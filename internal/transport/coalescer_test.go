package transport

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

func TestCoalescerIgnoresOnlyRoutineBursts(t *testing.T) {
	const window = MaxCoalescingDelay
	var policy coalescer
	for _, step := range []struct {
		description string
		at          time.Duration
		sentCount   uint64
		isUrgent    bool
		expected    time.Duration
	}{
		{"an isolated reply", 10 * window, 1, false, 0},
		{"a renewal tick", 20 * window, 5, false, window},
		{"traffic does not extend a window", 20*window + window/4, 9, false, window * 3 / 4},
		{"the end of the window", 21 * window, 0, false, 0},
		{"the next tick", 30 * window, 5, false, window},
		{"a release ends the window", 30*window + window/2, 5, true, 0},
	} {
		if actual := policy.recordIteration(clock.Instant(step.at), step.sentCount, step.isUrgent); actual != step.expected {
			t.Errorf("%s: ignores for %v, expected %v", step.description, actual, step.expected)
		}
	}
}

// startIgnoringLoop returns a loop that ignores its renewal socket for window.
func startIgnoringLoop(t *testing.T, window time.Duration) (*Loop, <-chan Datagram) {
	t.Helper()
	loop := listenOn(t, "127.0.0.1", Config{})
	loop.coalescer.ignoreUntil = loop.clock.Now().Add(window)
	datagrams := startRecorder(t, loop)
	runOnLoop(t, loop, func() {})
	return loop, datagrams
}

func TestIgnoredRenewalIsReadAtTheEndOfTheWindow(t *testing.T) {
	sender := listenOn(t, "127.0.0.1", Config{})
	startLoop(t, sender, &funcHandler{})
	receiver, datagrams := startIgnoringLoop(t, 30*time.Millisecond)
	for range 2 { // The second datagram arrives after the window.
		runOnLoop(t, sender, func() { sender.Send(ClassRenewal, receiver.Address(), []byte("renewal")) })
		receiveValue(t, datagrams)
	}
}

func TestIgnoredReleaseIsHandledBeforeALaterAcquisition(t *testing.T) {
	sender := listenOn(t, "127.0.0.1", Config{})
	startLoop(t, sender, &funcHandler{})
	receiver, datagrams := startIgnoringLoop(t, time.Hour)
	for range 100 {
		runOnLoop(t, sender, func() {
			sender.Send(ClassRenewal, receiver.Address(), []byte("release"))
			sender.Send(ClassAcquisition, receiver.Address(), []byte("prepare"))
		})
		for _, expected := range []string{"release", "prepare"} {
			if actual := receiveValue(t, datagrams).Payload; string(actual) != expected {
				t.Fatalf("the handler received %q, expected %q", actual, expected)
			}
		}
	}
}
