package clientengine

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

type lookupCounters = lookup.Counters

// Counters counts a client's work since it started.
type Counters struct {
	wire.Counters
	proposer.Statistics
	lookupCounters
	Renewals                 uint64 // of terms, for the full lease duration
	RenewalRetransmissions   uint64 // datagrams to acceptors that timed out or were repeated
	GroupsDissolved          uint64 // groups whose terms moved to another
	GroupsRefilled           uint64 // groups whose terms were sent to a member that lacked them
	Suspensions, Resumptions uint64 // of terms
}

// Status is a snapshot of a client.
type Status struct {
	MapVersion uint64
	HeldCount  int
	// SuspendedCount is the number of held terms that are suspended.
	SuspendedCount int
	// WaitingCount is the number of claims that have not been granted.
	WaitingCount       int
	WatchCount         int
	PendingLookupCount int
	// MinTimeLeft is the least time that a held term has left, or 0 if none is held.
	MinTimeLeft time.Duration
	Failover    liveness.Status
	Counters    Counters
}

// GetStatus returns a snapshot of the client.
func (e *Engine) GetStatus(now clock.Instant) Status {
	leases := e.Proposer.GetStatus(now)
	lookups := e.Client.GetStatus()
	return Status{
		MapVersion: e.mapVersion, HeldCount: leases.HeldCount, WaitingCount: leases.WaitingCount, MinTimeLeft: leases.MinTimeLeft,
		SuspendedCount: leases.SuspendedCount, Failover: leases.Failover,
		WatchCount: lookups.WatchCount, PendingLookupCount: lookups.PendingLookupCount,
		Counters: Counters{
			Counters: e.endpoint.Counters, Statistics: leases.Statistics, lookupCounters: lookups.Counters,
			Renewals: leases.Renewer.Renewals, RenewalRetransmissions: leases.Channel.Timeouts + leases.Channel.Repeats,
			GroupsDissolved: leases.Renewer.GroupsMoved, GroupsRefilled: leases.Renewer.GroupsRepaired,
			Suspensions: leases.Renewer.Suspensions, Resumptions: leases.Renewer.Resumptions,
		},
	}
}
