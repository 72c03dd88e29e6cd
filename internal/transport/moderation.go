package transport

import (
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// moderation limits the wake-ups that a burst of renewals causes, as a network card limits its
// interrupts. A burst is two renewal-class datagrams of different senders within the window. The
// renewal socket then does not wake the loop for one window, but is read in every iteration, so
// the other classes cannot overtake it. An isolated exchange is never delayed.
type moderation struct {
	// window is 0 if moderation is off.
	window        time.Duration
	lastSender    netip.AddrPort
	lastReadAt    clock.Instant
	deferredUntil clock.Instant
}

// observeRenewal records a renewal-class datagram that was read at now.
func (m *moderation) observeRenewal(now clock.Instant, from netip.AddrPort) {
	if now >= m.deferredUntil && from != m.lastSender && now.Sub(m.lastReadAt) < m.window {
		m.deferredUntil = now.Add(m.window)
	}
	m.lastSender, m.lastReadAt = from, now
}

// planSleep returns the sleep that begins now and lasts at most timeout.
func (m *moderation) planSleep(source clock.Clock, timeout time.Duration) sleepRequest {
	if m.deferredUntil != 0 {
		// The poller's timer may expire up to timerTolerance early.
		if remaining := m.deferredUntil.Sub(source.Now()); remaining > timerTolerance {
			return sleepRequest{timeout: min(timeout, remaining), ignoresRenewals: true}
		}
		m.deferredUntil = 0
	}
	return sleepRequest{timeout: timeout}
}
