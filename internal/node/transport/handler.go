package transport

import (
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// MaxDatagramSize is the largest UDP payload that a node sends or accepts.
const MaxDatagramSize = 1200

// Class is a traffic class. A lower value has priority over a higher one (see Admission). A node
// with base address host:port sends and receives class c on UDP port port+c.
type Class uint8

// The traffic classes, in priority order.
const (
	ClassRenewal Class = iota // renewals and releases
	ClassAcquisition
	ClassLookup
	ClassCount = 3
)

// Datagram is one received UDP payload.
type Datagram struct {
	Class Class
	// IsStale tells that the datagram has probably waited in its socket for longer than MaxQueueDelay. See Admission.ReadSocket.
	IsStale bool
	// From is the sender's base address.
	From netip.AddrPort
	// Payload is valid only until Handler.Receive returns.
	Payload []byte
}

// Sender transmits datagrams without blocking and without a delivery guarantee.
type Sender interface {
	// Send copies payload and transmits it to the node with base address to.
	Send(class Class, to netip.AddrPort, payload []byte)
}

// ProgressReporter is a driver that tells how far behind its receive queue is.
type ProgressReporter interface {
	// GetHandledUntil returns an instant before which every datagram of ClassRenewal that arrived has been passed to the
	// Handler or dropped. Once the queue is empty, it reaches the instant of the previous Advance.
	GetHandledUntil() clock.Instant
}

// Handler is a single-threaded node without I/O of its own. The event loop and the
// simulator both drive it.
type Handler interface {
	// Receive processes one datagram. now must be read after the datagram arrived.
	Receive(now clock.Instant, datagram Datagram)
	// Advance runs due timers, passes all batched output to the Sender and returns the
	// instant of the next timer, or clock.Never. The driver calls it after every batch of
	// other calls and at the returned instant. A result that is not after now means that
	// more work is ready.
	Advance(now clock.Instant) clock.Instant
}
