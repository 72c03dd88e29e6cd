package transport

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Each datagram finds its socket in another state: armed, still being read, or just emptied.
func TestNoDatagramMissesASleepingLoop(t *testing.T) {
	const exchangeCount = 20000
	first, second := listenOn(t, "127.0.0.1", Config{}), listenOn(t, "127.0.0.1", Config{})
	startLoop(t, second, &funcHandler{receive: func(_ clock.Instant, datagram Datagram) {
		second.Send(datagram.Class, datagram.From, datagram.Payload)
	}})
	done, count := make(chan bool), 0
	startLoop(t, first, &funcHandler{receive: func(_ clock.Instant, datagram Datagram) {
		if count++; count == exchangeCount {
			close(done)
		} else {
			first.Send(Class(count/2%ClassCount), datagram.From, datagram.Payload)
		}
	}})
	runOnLoop(t, first, func() { first.Send(ClassRenewal, second.Address(), []byte("x")) })
	receiveValue(t, done)
}
