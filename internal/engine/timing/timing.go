// Package timing holds the engine's duration constants, each with its reason. Safety depends on none
// of them. docs/design/timing.md has the rules that use them.
package timing

import "time"

// Channels.
const (
	// MinLossTimeout exceeds a full network queue, so that a queued datagram is not sent twice. It is at
	// most half the renewal interval.
	MinLossTimeout = 200 * time.Millisecond
	// RepeatInterval separates the early repeats of a small request (N6). Several fit the second of P5.
	RepeatInterval = 40 * time.Millisecond
	// AckDelay lets the acknowledgement of a push share the datagram of the request that it causes (N2).
	AckDelay = 25 * time.Millisecond
	// SlotRoundTrip is the base round trip at which a datagram takes half a slot of the window (N4).
	SlotRoundTrip = 10 * time.Millisecond
	// LocalRoundTrip is the round trip below which a window with full datagrams waiting may grow beyond its slots (N4).
	// On such a path it also replaces AckDelay.
	LocalRoundTrip = 2 * time.Millisecond
	// MaxRoundTrip bounds a sample, so that a pause is not taken for a property of the path.
	MaxRoundTrip = time.Second
)

// Waiters.
const (
	// ExpiryDelay lets the promises for the groups of one tick slot share datagrams. It adds to takeover lag.
	ExpiryDelay = 3 * time.Millisecond
	// SecondWaiterDelay leaves the first waiter a round trip and several repeats (S4).
	SecondWaiterDelay = 400 * time.Millisecond
	// OtherWaitersDelay still lets a third waiter win within the second of P5 (S4).
	OtherWaitersDelay = 600 * time.Millisecond
	// YieldDuration keeps a server that has released a term from taking it back within the second of P5.
	YieldDuration = 900 * time.Millisecond
	// MaxBacklogWait bounds how long the first waiter's queues postpone the others, within P4 (S4).
	MaxBacklogWait = 3 * time.Second
)

// Attempts and terms.
const (
	// UrgentTimeLeft is the time left below which a step is urgent. A contested first grant is half of it (S7).
	UrgentTimeLeft = 2 * time.Second
	// ExtensionSlack is what a renewal adds to a term beyond the renewal interval (R7).
	ExtensionSlack = 500 * time.Millisecond
	// ReviewInterval, plus the round trips, is how long a partial result may wait for the other members before
	// a proposer uses the reserves (R12), forwards a release (S6) or gives up a split vote (S5).
	ReviewInterval = 100 * time.Millisecond
	// TryTimeout, plus four round trips, is how long TryAcquire waits for a majority.
	TryTimeout = 2 * time.Second
	// StandbyTimeout, plus four round trips, is how long a standby has to confirm. It leaves the time for
	// an ordinary release within the second of P5.
	StandbyTimeout = 300 * time.Millisecond
)

// Housekeeping.
const (
	// SweepInterval separates the steps in which an acceptor frees idle records.
	SweepInterval = time.Second
	// SessionTimeout, plus two restart waits, is how long an acceptor keeps a silent server's waiters. A
	// shorter partition then needs no new registrations.
	SessionTimeout = 10 * time.Second
)
