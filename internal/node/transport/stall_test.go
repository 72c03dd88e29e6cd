package transport

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestOnlyStallMakesWholeSocketStale(t *testing.T) {
	const timeout, datagramCount = 3 * time.Second, 2 * maxReadsPerIteration
	for elapsed, expectedCount := range map[time.Duration]int{timeout + maxStall: 0, timeout + maxStall + 1: datagramCount} {
		sender, receiver := listenOn(t, "127.0.0.1", Config{}), listenOn(t, "127.0.0.1", Config{})
		startRecorder(t, sender)
		receivedCount, staleCount := 0, 0
		handler := &funcHandler{
			receive: func(_ clock.Instant, datagram Datagram) {
				receivedCount++
				if datagram.IsStale {
					staleCount++
				}
			},
			advance: func(now clock.Instant) clock.Instant { return now.Add(timeout) },
		}
		receiver.runIteration(handler, readiness{})
		for range datagramCount {
			runOnLoop(t, sender, func() { sender.Send(ClassLookup, receiver.Address(), []byte{1}) })
		}
		receiver.clock = fixedClock(time.Second + elapsed)
		for deadline := time.Now().Add(testTimeout); receivedCount < datagramCount && time.Now().Before(deadline); {
			receiver.runIteration(handler, readiness{ClassLookup: true})
		}
		if receivedCount != datagramCount || staleCount != expectedCount {
			t.Errorf("after %v, %d of %d datagrams are stale, expected %d of %d", elapsed, staleCount, receivedCount, expectedCount, datagramCount)
		}
	}
}
