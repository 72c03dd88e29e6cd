package consensus

import (
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Drain tracks which map an acceptor process enforced one restart wait ago (M4). The zero value is that of a new process.
// It is not safe for concurrent use.
type Drain struct {
	drained MapID
	pending []pendingDrain
}

type pendingDrain struct {
	id       MapID
	deadline clock.Instant
}

// ObserveMap records that m is synced and enforced. The caller reads now after both, also for the map that it starts with.
func (d *Drain) ObserveMap(now clock.Instant, m *placement.Map) {
	d.GetDrained(now) // bounds pending
	d.pending = append(d.pending, pendingDrain{ComputeMapID(m), now.Add(paxoslease.ComputeRestartWait(m.Timing.MaxLeaseDuration))})
}

// GetDrained returns the newest map such that the acceptor supports no lease of an earlier one.
func (d *Drain) GetDrained(now clock.Instant) MapID {
	for len(d.pending) > 0 && now >= d.pending[0].deadline {
		d.drained, d.pending = d.pending[0].id, d.pending[1:]
	}
	return d.drained
}
