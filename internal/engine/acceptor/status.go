package acceptor

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/monitor"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Counters counts an acceptor's work since it started. Operations are counted per entry.
type Counters struct {
	wire.Counters
	Prepares        uint64
	Proposes        uint64
	Renewals        uint64
	GroupRenewals   uint64
	GroupMismatches uint64
	Releases        uint64
	Locates         uint64
	BusyReplies     uint64
	Rejections      uint64
	Refusals        uint64
	// EarlyExpiries counts the reports that have expired the groups of an owner, and EarlyExpiredRecords their records (F5).
	EarlyExpiries, EarlyExpiredRecords uint64
}

// Status is a snapshot of an acceptor.
type Status struct {
	RestartWaitLeft time.Duration
	RecordCount     int
	OwnerCount      int
	// FailureCounts counts the terms of each cell that have ended here without a deliberate release.
	FailureCounts map[placement.CellID]uint64
	// HighestCounter is at least the floor and every counter seen that satisfies paxoslease.IsSharedCounter.
	HighestCounter uint64
	// MinRenewalMargin is the least time that a group with the full lease duration had left when its
	// renewal arrived, over the last 10 to 20 s. It is 0 if there was no such renewal.
	MinRenewalMargin time.Duration
	// UnrecoveredCells has the acceptor's cells in which no majority has answered a pass in the current epoch (G6), in ascending order.
	UnrecoveredCells []placement.CellID
	// UnreadPeers has the members that the latest pass of some cell has yet to read.
	UnreadPeers []placement.MemberID
	// UnknownMaps is in ascending order of servers.
	UnknownMaps []UnknownMap
	Monitor     monitor.Status
	Counters    Counters
	OldKeyUse   wire.OldKeyUse
}

// GetStatus returns a snapshot of the acceptor.
func (e *Engine) GetStatus(now clock.Instant) Status {
	counters := e.counters
	counters.Counters = e.endpoint.Counters
	counters.Locates = e.lookups.GetLocateCount()
	status := Status{
		RestartWaitLeft:  e.voter.gate.ComputeWaitLeft(now),
		RecordCount:      e.store.table.count,
		OwnerCount:       len(e.sessions.open),
		FailureCounts:    maps.Clone(e.store.failureCounts),
		HighestCounter:   e.store.highestCounter,
		MinRenewalMargin: e.margin.getMinimum(now),
		Monitor:          e.monitor.GetStatus(now),
		UnknownMaps:      e.listUnknownMaps(now),
		Counters:         counters,
		OldKeyUse:        e.endpoint.OldKeyUse,
	}
	e.recovery.describeProgress(&status)
	return status
}

// RecordView describes one volume's record. The holder's fields are set only while an
// acceptance is live, and are a hint: that server may never have won, or may have stopped (R9).
type RecordView struct {
	Exists          bool
	PromisedCounter uint64
	Holder          string
	HolderAddress   netip.AddrPort
	Token           uint64
	TimeLeft        time.Duration
	TombstoneCount  int
	WaiterCount     int
	// IsWaiterListFull is set if a further waiter would be refused.
	IsWaiterListFull bool
	// IsOverdue is set if the holder has missed a heartbeat.
	IsOverdue bool
	// IsUnrenewed is set until the holder's first renewal, which proves a grant.
	IsUnrenewed bool
	// HolderCoverage is that of the holder's latest request.
	HolderCoverage wire.Coverage
	// LapsedHolder names the last holder of a free record, if a report of its lapse has expired that (F5).
	LapsedHolder string
	// Generation is the highest that the acceptor has, and StaleCandidates are the servers last refused for a lower one.
	Generation      paxoslease.Generation
	StaleCandidates []StaleCandidate
}

// Inspect returns the record of key.
func (e *Engine) Inspect(now clock.Instant, key placement.VolumeKey) RecordView {
	var record cursor
	e.store.load(&key, &record)
	view := RecordView{Exists: record.slot != nil, PromisedCounter: record.Promised.Counter, WaiterCount: len(e.waiters.list(record.slot))}
	view.IsWaiterListFull = view.WaiterCount >= MaxWaitersPerVolume && e.waiters.findSilentSession(now, record.slot) == nil
	view.Generation, view.StaleCandidates = e.generations.byKey.get(key).Highest, slices.Clone(e.staleCandidates.list(key))
	if record.IsLive(now) {
		holder := e.store.getSession(record.slot)
		view.Holder = holder.name
		view.HolderAddress = holder.address
		view.Token = record.Accepted.Counter
		view.TimeLeft = record.Expiry.Sub(now)
		view.IsOverdue = !e.sessions.isAlive(now, holder)
		view.IsUnrenewed = !record.slot.hasRenewal()
		view.HolderCoverage = holder.coverage.kind
	} else if e.store.hasExpiredEarly(&record) {
		view.LapsedHolder = e.store.getSession(record.slot).name
	}
	for _, tombstone := range record.Tombstones {
		if now < tombstone.Expiry {
			view.TombstoneCount++
		}
	}
	return view
}

const marginPeriod = 10 * time.Second

// marginWindow keeps the minimum of the values of the current and the previous period.
type marginWindow struct {
	period            int64
	current, previous time.Duration
}

func (w *marginWindow) rotate(now clock.Instant) {
	period := int64(now) / int64(marginPeriod)
	if period == w.period {
		return
	}
	if period > w.period+1 {
		w.current = 0
	}
	w.period, w.current, w.previous = period, 0, w.current
}

func (w *marginWindow) observe(now clock.Instant, margin time.Duration) {
	if w.rotate(now); w.current == 0 || margin < w.current {
		w.current = margin
	}
}

func (w *marginWindow) getMinimum(now clock.Instant) time.Duration {
	if w.rotate(now); w.current == 0 || w.previous == 0 {
		return max(w.current, w.previous)
	}
	return min(w.current, w.previous)
}
