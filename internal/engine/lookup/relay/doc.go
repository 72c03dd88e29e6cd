// Package relay is an acceptor's side of relayed confirmation (R11 in docs/design/lookups.md). Once per renewal
// interval a Relay asks its holders for a heartbeat, and then reports which were absent and which terms were
// invalidated. It also mirrors the reports of other relays, so that a client needs only one.
//
// Guarantee: a holder that a report does not list as absent answered after the round's start, and all its
// invalidations until then precede the report's position in the log.
//
// A Relay keeps no state for a client that holds no watched term. It casts no vote, so it also works during
// the restart wait. It has no I/O, goroutines or clock.
package relay
