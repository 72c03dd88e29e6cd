package transport

import (
	"net/netip"
	"time"
)

// Filter intercepts a Loop's datagrams for fault injection. A datagram continues only if
// the filter passes it to the Link: at once or later, once or several times, unchanged or
// altered. All methods except Attach run on the loop goroutine. Addresses are base
// addresses. A payload is read-only, and valid only during the call.
type Filter interface {
	// Attach is called once, by Listen, before any other method.
	Attach(link Link)
	// FilterOutgoing receives each datagram that the node sends.
	FilterOutgoing(class Class, to netip.AddrPort, payload []byte)
	// FilterIncoming receives each datagram that is read from a socket.
	FilterIncoming(class Class, from netip.AddrPort, payload []byte)
	// ReleaseDue passes retained datagrams that are due to the Link. It returns the system
	// time until the next one is due; isPending is false if there is none. It is called at
	// the end of every loop iteration.
	ReleaseDue() (delay time.Duration, isPending bool)
}

// Link is the part of a Loop behind its Filter. Transmit and Deliver copy payload, and may
// be called only from the Filter's methods.
type Link interface {
	// Transmit writes a datagram to the socket of class.
	Transmit(class Class, to netip.AddrPort, payload []byte)
	// Deliver queues a datagram for the Handler.
	Deliver(class Class, from netip.AddrPort, payload []byte)
	// Wake causes a loop iteration. Any goroutine may call it.
	Wake()
}

// SleepScaler is implemented by a substituted clock whose rate differs from the system's,
// so that the Loop wakes when that clock reaches a deadline.
type SleepScaler interface {
	// ScaleSleep returns the system time in which the clock advances by duration.
	ScaleSleep(duration time.Duration) time.Duration
}

// loopLink implements Link without adding its methods to Loop.
type loopLink struct{ loop *Loop }

func (k loopLink) Transmit(class Class, to netip.AddrPort, payload []byte) {
	k.loop.transmit(class, to, payload)
}

func (k loopLink) Deliver(class Class, from netip.AddrPort, payload []byte) {
	k.loop.admission.Enqueue(k.loop.clock.Now(), Datagram{Class: class, From: from, Payload: payload})
}

func (k loopLink) Wake() { k.loop.poller.interrupt() }
