package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// Counters counts a proposer's work since it started.
type Counters struct {
	wire.Counters
	Attempts               uint64
	AttemptTimeouts        uint64
	Grants                 uint64
	Renewals               uint64
	RenewalRetransmissions uint64
	GroupsDissolved        uint64
	GroupsRefilled         uint64
	Expirations            uint64 // terms that ended at their deadline
	Releases               uint64 // released ballots, including those of failed attempts
	ReleasesRelayed        uint64
	Confirmations          uint64 // questions answered for other nodes
	RelayedConfirmations   uint64 // terms of other servers that relays confirmed
	RelayFailures          uint64 // reports that were missing or unusable
	Lookups                uint64
	LookupsUnknown         uint64
	LookupsShed            uint64 // answered "unknown" because MaxPendingLookups were pending
}

// Status is a snapshot of a proposer.
type Status struct {
	MapVersion uint64
	HeldCount  int
	// WaitingCount is the number of claims that have not been granted.
	WaitingCount       int
	WatchCount         int
	PendingLookupCount int
	// MinTimeLeft is the least time that a held term has left, or 0 if none is held.
	MinTimeLeft time.Duration
	Counters    Counters
}

// GetStatus returns a snapshot of the proposer.
func (e *Engine) GetStatus(now clock.Instant) Status {
	status := Status{
		MapVersion: e.clusterMap.Version, HeldCount: e.heldCount, WaitingCount: e.claimCount - e.heldCount,
		WatchCount: e.watchCount, PendingLookupCount: e.pendingLookupCount, Counters: e.counters,
	}
	status.Counters.Counters = e.endpoint.Counters
	earliest := clock.Never
	for v := range e.volumes.All {
		if v.state == stateHolding {
			earliest = min(earliest, v.claim.Deadline())
		}
	}
	if earliest != clock.Never {
		status.MinTimeLeft = max(0, earliest.Sub(now))
	}
	return status
}
