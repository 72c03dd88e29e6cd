package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jinhae-cloud/volease"
)

// ErrNoCurrentData means that the other copy may lack data of an extent that this one has acknowledged or returned.
var ErrNoCurrentData = errors.New("replica: the other copy may have outdated data")

var errNoPeerSession = errors.New("replica: the other copy has no session")

// peerSession is a session with the other copy, and the generation that it had in that session, if hasGeneration is set.
type peerSession struct {
	session       Session
	generation    volease.Generation
	hasGeneration bool
}

// RepairLocal replaces an extent that this copy cannot read with the other copy's data, or returns ErrNoCurrentData. readPeer must
// read the extent within that copy's ApplyWrite, and writeLocal store the result durably. Order it with the reads and
// writes of Config.Resynchronize, as a write. A failure does not end the term.
func (c *Copy) RepairLocal(ctx context.Context, extent Extent, readPeer func(context.Context, Session) error, writeLocal func() error) error {
	t := c.term.Load()
	if t == nil {
		return ErrNotPrimary
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	base, hasDiverged := c.divergence.getOldestBase(extent)
	peer := t.peerSession.Load()
	switch {
	case hasDiverged:
		return fmt.Errorf("%w: this copy has served offset %d alone", ErrNoCurrentData, extent.Offset)
	case peer == nil:
		return errNoPeerSession
	case !peer.hasGeneration || isOlderGeneration(peer.generation, base):
		return fmt.Errorf("%w: it does not have generation %s or a later one", ErrNoCurrentData, base)
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.PeerTimeout)
	defer cancel()
	if err := readPeer(ctx, peer.session); err != nil {
		return err
	}
	defer t.repairCount.Add(1)
	return c.fence.admitToken(t.lease.Token(), func() error {
		if err := t.checkLease(); err != nil {
			return err
		}
		c.config.Logger.Warn("replacing unreadable data with the other copy's", "offset", extent.Offset, "size", extent.Size)
		return t.accessDisk(writeLocal)
	})
}

// isOlderGeneration reports whether generation precedes base, by token and then by sequence number.
func isOlderGeneration(generation, base volease.Generation) bool {
	return cmp.Or(cmp.Compare(generation.Token, base.Token), cmp.Compare(generation.Sequence, base.Sequence)) < 0
}
