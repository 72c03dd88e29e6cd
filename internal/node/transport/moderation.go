package transport

import (
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// bulkWindowCount is the number of windows for which a full acquisition datagram indicates bulk acquisitions.
const bulkWindowCount = 10

// moderation limits the wake-ups that a burst causes, as a network card limits its interrupts. A burst
// is two datagrams of one class and different senders within the window. The socket of that class then
// does not wake the loop for one window, but is read in every iteration, so the other classes cannot
// overtake it. An isolated exchange or a lookup is never delayed, and an acquisition only among bulk
// acquisitions.
type moderation struct {
	// window is 0 if moderation is off.
	window    time.Duration
	bulkUntil clock.Instant
	classes   [ClassLookup]moderatedClass
}

type moderatedClass struct {
	lastSender    netip.AddrPort
	lastReadAt    clock.Instant
	deferredUntil clock.Instant
}

// observeDatagram records a datagram that was read at now.
func (m *moderation) observeDatagram(now clock.Instant, datagram *Datagram) {
	if m.window == 0 || datagram.Class == ClassLookup {
		return
	}
	if datagram.Class == ClassAcquisition && len(datagram.Payload) >= minSegmentSize {
		m.bulkUntil = now.Add(bulkWindowCount * m.window)
	}
	c := &m.classes[datagram.Class]
	isBurst := datagram.From != c.lastSender && now.Sub(c.lastReadAt) < m.window
	if isBurst && now >= c.deferredUntil && (datagram.Class == ClassRenewal || now < m.bulkUntil) {
		c.deferredUntil = now.Add(m.window)
	}
	c.lastSender, c.lastReadAt = datagram.From, now
}

// planSleep returns the sleep that begins now and lasts at most timeout.
func (m *moderation) planSleep(source clock.Clock, timeout time.Duration) sleepRequest {
	request := sleepRequest{timeout: timeout}
	for class := range m.classes {
		c := &m.classes[class]
		if m.window == 0 || c.deferredUntil == 0 {
			continue
		}
		// The poller's timer may expire up to timerTolerance early.
		if remaining := c.deferredUntil.Sub(source.Now()); remaining > timerTolerance {
			request.timeout, request.ignoresSocket[class] = min(request.timeout, remaining), true
		} else {
			c.deferredUntil = 0
		}
	}
	return request
}
