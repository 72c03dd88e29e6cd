package transport

import (
	"net"
	"testing"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// The datagrams arrive after the poll of an iteration, as during a pause, and need several iterations.
func TestHandledUntilWaitsForQueuedRenewals(t *testing.T) {
	const sentCount = 3 * MaxBatchSize
	source := clock.NewAcceptorClock()
	loop := listenOn(t, "127.0.0.1", Config{Clock: source})
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(loop.Address()))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	arrivedAt, receivedCount, result := clock.Never, 0, make(chan int, 1)
	err = loop.Submit(ClassRenewal, func(clock.Instant) {
		for range sentCount {
			if _, err := connection.Write([]byte{1}); err != nil {
				t.Error(err)
			}
		}
		arrivedAt = source.Now()
	})
	if err != nil {
		t.Fatal(err)
	}
	startLoop(t, loop, &funcHandler{
		receive: func(clock.Instant, Datagram) { receivedCount++ },
		advance: func(clock.Instant) clock.Instant {
			if loop.GetHandledUntil() >= arrivedAt {
				result <- receivedCount
				arrivedAt = clock.Never
			}
			return arrivedAt
		},
	})
	if count := receiveValue(t, result); count != sentCount {
		t.Errorf("GetHandledUntil has passed the arrival of %d datagrams after %d were handled", sentCount, count)
	}
}
