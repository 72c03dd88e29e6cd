package acceptor

import (
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// ScanPageSize bounds the records that one call of ScanVolumes reads.
const ScanPageSize = 8192

// VolumeState is what one acceptor's record says about the use of a volume.
type VolumeState uint8

// The values of VolumeState.
const (
	VolumeIdle    VolumeState = iota // no acceptance is live, and no responsive server waits
	VolumeAwaited                    // no acceptance is live, but a responsive server waits
	VolumeLive                       // an acceptance is live, but has had no renewal, or its holder gets no replies
	VolumeOverdue                    // an acceptance is live, but its holder has missed a heartbeat
	VolumeRenewed                    // a responsive holder renews its term
)

// ScanVolumes calls visit for each volume that is not idle, in the page that begins at position. It returns the position
// of the next page, or 0 after the last. A record keeps its position, so a scan from 0 visits each lasting record once.
func (e *Engine) ScanVolumes(now clock.Instant, position uint32, visit func(placement.VolumeRef, VolumeState)) (nextPosition uint32) {
	return e.scanRecords(position, func(stored *slot) {
		if state, cell := e.classifyRecord(now, stored); state != VolumeIdle {
			visit(placement.VolumeRef{Key: stored.key, Cell: cell}, state)
		}
	})
}

func (e *Engine) scanRecords(position uint32, visit func(*slot)) (nextPosition uint32) {
	shardIndex := position / maxShardSize
	shardEnd := shardIndex*maxShardSize + e.store.table.shards[shardIndex].count
	for pageEnd := min(position+ScanPageSize, shardEnd); position < pageEnd; position++ {
		if stored := e.store.table.get(recordID(position)); stored != nil {
			visit(stored)
		}
	}
	if position < shardEnd {
		return position
	}
	return (shardIndex + 1) % shardCount * maxShardSize
}

// GetVolumeState returns the state of the volume with key.
func (e *Engine) GetVolumeState(now clock.Instant, key placement.VolumeKey) VolumeState {
	stored, _ := e.store.table.find(&key)
	state, _ := e.classifyRecord(now, stored)
	return state
}

// IsVolumeInUse reports whether the volume with key has a holder, a waiter, or a stale copy that asks for the lease. The latter
// has no waiter, and repeats its request after one lease duration.
func (e *Engine) IsVolumeInUse(now clock.Instant, key placement.VolumeKey) bool {
	refusals := e.staleCandidates.list(key)
	return e.GetVolumeState(now, key) != VolumeIdle || len(refusals) > 0 && now.Sub(refusals[len(refusals)-1].RefusedAt) < 2*e.config.MaxLeaseDuration
}

// classifyRecord returns the state of stored, which may be nil, and its cell unless it is idle.
func (e *Engine) classifyRecord(now clock.Instant, stored *slot) (VolumeState, placement.CellID) {
	if stored == nil {
		return VolumeIdle, 0
	}
	if g := e.findHolderGroup(now, stored); g != nil {
		if !e.sessions.isAlive(now, g.session) {
			return VolumeOverdue, g.cell
		}
		if stored.hasRenewal() && !g.session.lacksRenewalReply {
			return VolumeRenewed, g.cell
		}
		return VolumeLive, g.cell
	}
	for _, id := range e.waiters.list(stored) {
		if owner := e.waiters.getSession(id); owner.canWait() && e.sessions.isAlive(now, owner) {
			return VolumeAwaited, e.waiters.get(id).cell
		}
	}
	return VolumeIdle, 0
}
