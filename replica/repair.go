package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/jinhae-cloud/volease"
)

// BlockSize is the unit in which a Copy records what it has served without all other copies.
const BlockSize = 1 << blockShift

const blockShift = 12

// ErrNoCurrentData means that the other copies may lack data of an extent that this one has acknowledged or returned.
var ErrNoCurrentData = errors.New("replica: the other copy may have outdated data")

var errNoPeerSession = errors.New("replica: no other copy has a session")

// RepairLocal replaces an extent that this copy cannot read with another copy's data, or returns ErrNoCurrentData. readPeer must
// read the extent within ApplyWrite of the copy on its session's Server, and writeLocal store the result durably. Order it with
// the reads and writes of Resynchronize, as a write. A failure does not end the term.
func (c *Copy) RepairLocal(ctx context.Context, extent Extent, readPeer func(context.Context, Session) error, writeLocal func() error) error {
	t := c.term.Load()
	if t == nil {
		return ErrNotPrimary
	}
	if err := t.beginRequest(ctx, extent); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sources, err := t.listRepairSources(extent)
	for _, source := range sources {
		callContext, cancel := c.host.transport.limitCall(ctx, c.host.config.PeerTimeout, extent.Size)
		err = readPeer(callContext, source.mirror.session)
		cancel()
		if err == nil {
			return c.fence.admitToken(t.lease.Token(), func() error { return t.writeRepair(source, extent, writeLocal) })
		}
	}
	return err
}

// repairSource is a copy that has all data of an extent that was acknowledged or read.
type repairSource struct {
	mirror *mirror
	// mayDiffer is set if either copy may also have an interrupted write there.
	mayDiffer bool
}

// listRepairSources returns the sources with equal data first, and an error if there is no source.
func (t *Term) listRepairSources(extent Extent) (sources []repairSource, err error) {
	err = errNoPeerSession
	for _, l := range t.links.listLinks() {
		m := l.mirror.Load()
		if m == nil {
			continue
		}
		s := t.mirrors.getState(m)
		isMirrored := s.isAttached && (s.hasServedData || m.ctx.Err() == nil)
		switch {
		case isMirrored && !s.dirtyRegions.overlapsExtent(extent),
			!t.owner.state.getSnapshot().Checkpoints.findDifferences(s.checkpoints).overlapsExtent(extent):
			sources = append([]repairSource{{mirror: m}}, sources...)
		case s.hasServedData, !m.report.IsRolledBack && t.owner.servedBlocks.isCurrentOn(s.set, m.report.Counter.Begun, extent):
			sources = append(sources, repairSource{mirror: m, mayDiffer: true})
		default:
			err = fmt.Errorf("%w: offset %d may have changed since the copy on %s was current", ErrNoCurrentData, extent.Offset, l.server)
		}
	}
	if len(sources) > 0 {
		return sources, nil
	}
	return nil, err
}

func (t *Term) writeRepair(source repairSource, extent Extent, writeLocal func() error) error {
	if err := t.checkHeld(); err != nil {
		return err
	}
	defer t.repairCount.Add(1)
	t.owner.logger.Warn("replacing unreadable data with the other copy's", "offset", extent.Offset, "size", extent.Size)
	if source.mayDiffer { // The repair is then a write that only the source has.
		sequence, finishWrite := t.writes.addWrite()
		defer finishWrite()
		version, mirrors := t.mirrors.beginWrite()
		t.owner.setVersion(version)
		for _, m := range mirrors {
			if m != source.mirror {
				m.fail(errors.New("a repair has changed the primary's data"))
				t.mirrors.changeMirror(m, func(s *mirrorState) { s.hasServedData = false })
			}
		}
		w := mirroredWrite{Extent: extent, Position: position{Token: t.lease.Token(), Sequence: sequence}}
		if err := t.writeDisk(func() error { return t.owner.markIntent(w) }); err != nil {
			return err
		}
	}
	return t.accessDisk(writeLocal)
}

// servedBlocks has the blocks that this process has read or written since its copy had the generation base. A copy with
// base or a later generation has all data of the other blocks that was acknowledged or read. That permits a repair within a
// region that the write-intent bitmap has marked.
type servedBlocks struct {
	mutex sync.Mutex
	base  volease.Generation
	// acknowledged is the last write before the first recorded block. It reveals a source that has been rolled back.
	acknowledged position
	blocks       blockSet
}

// resetBase is called when the copy has served nothing under a generation after base.
func (b *servedBlocks) resetBase(base volease.Generation, acknowledged position) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.base, b.acknowledged, b.blocks = base, acknowledged, blockSet{}
}

// addExtent records a request that is answered under generation, after the write at acknowledged.
func (b *servedBlocks) addExtent(generation volease.Generation, acknowledged position, extent Extent) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.blocks) == 0 {
		b.acknowledged = acknowledged
	}
	if generation != b.base {
		b.blocks.addExtent(extent)
	}
}

// isCurrentOn reports whether a copy with set, which has begun the write at begun, has the served data of extent.
func (b *servedBlocks) isCurrentOn(set replicaSet, begun position, extent Extent) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.blocks.overlapsExtent(extent) && set.hasAtLeast(b.base) && !begun.isBefore(b.acknowledged)
}
